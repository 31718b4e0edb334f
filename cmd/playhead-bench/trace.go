package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
)

const maxPeakLoad = 100

func newTraceCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trace " + strings.Join(workload.ListNames(), "|"),
		Short: "Write the trace of a workload to standard output",
		Example: `  playhead-bench trace browse --viewers 100 --seconds 300 --seed 1 > browse.jsonl
  playhead-bench trace browse --peak-load 0.9 --workers 100 > browse.jsonl`,
		Args: cobra.ExactArgs(1),
	}
	var config workload.Config
	flags := command.Flags()
	flags.IntVar(&config.ViewerCount, "viewers", 100, "number of concurrent viewers; for overload, at the peak")
	seconds := flags.Float64("seconds", 300, "length of the trace")
	flags.Uint64Var(&config.Seed, "seed", 1, "random seed, which also selects the cold titles")
	flags.DurationVar(&config.StormAt, "storm-at", 0, "time at which 30% of the viewers jump to one cold moment, in any workload")
	flags.DurationVar(&config.ArrivalDuration, "arrive-within", 0, "time over which viewers arrive evenly (default: most in 10s)")
	flags.Float64Var(&config.OriginalShare, "original-share", 0, "share of the viewers who play only originals")
	peakLoad := flags.Float64("peak-load", 0,
		"choose --viewers, or with --viewers their warm share, so that the peak load on --workers is just below this value")
	cluster, calibrationPaths := addClusterFlags(command), addCalibrationFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if !(*seconds >= 1 && *seconds <= trace.MaxSeconds) {
			return fmt.Errorf("--seconds is %g, expected 1 to %d", *seconds, trace.MaxSeconds)
		}
		config.Name, config.Duration = arguments[0], trace.ConvertSeconds(*seconds)
		if config.Titles, err = readCalibration(command, *calibrationPaths); err != nil {
			return err
		}
		if flags.Changed("peak-load") {
			if err := cmp.Or(validatePeakLoad(*peakLoad), cluster.validate()); err != nil {
				return err
			}
			if err := fitPeakLoad(command, &config, cluster.Cluster, *peakLoad); err != nil {
				return err
			}
		}
		lines, err := workload.Generate(config)
		if err != nil {
			return err
		}
		return trace.Write(command.OutOrStdout(), lines)
	}
	return command
}

func fitPeakLoad(command *cobra.Command, config *workload.Config, cluster report.Cluster, peakLoad float64) (err error) {
	if command.Flags().Changed("viewers") {
		if config.PopularShare, err = workload.FindPopularShare(*config, cluster, peakLoad); err == nil {
			command.PrintErrf("%.2f%% of the viewers play warm stretches\n", 100*config.PopularShare)
		}
	} else if config.ViewerCount, err = workload.FindViewerCount(*config, cluster, peakLoad); err == nil {
		command.PrintErrf("--viewers %d\n", config.ViewerCount)
	}
	return err
}

func validatePeakLoad(peakLoad float64) error {
	if !(peakLoad > 0 && peakLoad <= maxPeakLoad) {
		return fmt.Errorf("--peak-load is %g, expected more than 0 and at most %d", peakLoad, maxPeakLoad)
	}
	return nil
}

// traceSummary is the output of inspect.
type traceSummary struct {
	DurationSeconds float64 `json:"duration_s"`
	ViewerCount     int     `json:"viewer_count"`
	TitleCount      int     `json:"title_count"`
	*report.Work
	// FakeCostForPeakLoad is empty if the trace has no must work.
	FakeCostForPeakLoad string `json:"fake_cost_for_peak_load,omitempty"`
}

func newInspectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "inspect",
		Short: "Compute the load of a trace without a cluster, and the encode cost that gives a target load",
		Args:  cobra.NoArgs,
	}
	tracePath, cluster, calibrationPaths := addTraceFlag(command), addClusterFlags(command), addCalibrationFlag(command)
	cluster.addWarmFlag(command)
	peakLoad := command.Flags().Float64("peak-load", 0.89, "target of fake_cost_for_peak_load")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if err := validatePeakLoad(*peakLoad); err != nil {
			return err
		}
		replayed, err := cluster.readTrace(command, *tracePath, *calibrationPaths...)
		if err != nil {
			return err
		}
		summary := traceSummary{
			DurationSeconds: replayed.Duration.Seconds(), ViewerCount: len(replayed.ViewerIDs), TitleCount: len(replayed.Titles),
			Work: report.ComputeMustWork(replayed, trace.Subset{}, cluster.Cluster).Summarize(),
		}
		if summary.PeakLoad > 0 {
			cost := time.Duration(float64(cluster.Encoder.FakeCost) * *peakLoad / summary.PeakLoad)
			summary.FakeCostForPeakLoad = cost.Truncate(time.Microsecond).String()
		}
		return writeJSON(command.OutOrStdout(), summary)
	}
	return command
}
