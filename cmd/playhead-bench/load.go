package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
)

func addFailoverFlag(flags *pflag.FlagSet, failover *load.Failover) {
	flags.Var(failover, "failover", "how viewers leave a gateway: for the next one after a timeout, or as the Go client does")
}

func addReplayFlags(flags *pflag.FlagSet, config *load.Config) {
	flags.Var(&config.Subset, "shard", "play only this part of the viewers")
	flags.DurationVar(&config.DemandTimeout, "demand-timeout", 0,
		"time without an answer to its demand after which a viewer leaves a gateway "+
			"(default: 600ms, or 2s with one gateway or after a slow answer)")
	addFailoverFlag(flags, &config.Failover)
	flags.BoolVar(&config.PrefersOriginals, "originals", false, "play the original of each title that has one")
	flags.StringSliceVar(&config.SourceServerURLs, "source-servers", nil, "URLs of all serve-objects servers, for the read ratio")
	flags.BoolVar(&config.UsesWarmRanges, "warm-ranges", false,
		"implies --warm; viewers who start in a popular stretch request only the first 4 KiB of each segment")
	flags.UintVar(&config.HashInterval, "hash-one-in", 1,
		"hash and parse one in so many segments, and discard the bytes of the others")
}

func validateDemandTimeout(flags *pflag.FlagSet, config load.Config) error {
	if config.DemandTimeout <= 0 && flags.Changed("demand-timeout") {
		return fmt.Errorf("--demand-timeout is %s, expected more than 0", config.DemandTimeout)
	} else if config.DemandTimeout > 0 && config.Failover != load.FailoverTimeout {
		return fmt.Errorf("--demand-timeout does not apply to --failover %s", &config.Failover)
	}
	return nil
}

func newLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "load",
		Short: "Replay a trace against a running cluster, and verify every response",
		Args:  cobra.NoArgs,
	}
	gateways, viewers := addGatewayFlags(command), addViewerFlags(command)
	tracePath, reportPath, calibrationPaths := addTraceFlag(command), addReportFlag(command), addCalibrationFlag(command)
	var config load.Config
	download := addDownloadFlags(command)
	flags := command.Flags()
	addReplayFlags(flags, &config)
	isWarm := flags.Bool("warm", false, "count the popular stretches of calibrated titles as ready at the start")
	startSeconds := flags.Int64("start-at", 0, "Unix time of trace time 0, the same for every subset (default: when ready)")
	measurementsPath := flags.String("measurements", "", "file for the raw measurements, which merge reads")
	historyPath := flags.String("history", "", "file for every request and its outcome, which audit and check read")
	command.MarkFlagsMutuallyExclusive("warm-ranges", "history")
	command.MarkFlagsMutuallyExclusive("hash-one-in", "history")
	command.MarkFlagsMutuallyExclusive("download", "measurements")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if err := errors.Join(checkWritable(*reportPath), checkWritable(*measurementsPath),
			validateDemandTimeout(flags, config)); err != nil {
			return err
		}
		if config.Gateways, err = gateways.openGateways(); err != nil {
			return err
		}
		defer config.Gateways.Close()
		if config.Trace, err = readTraceFile(command, *tracePath, *calibrationPaths...); err != nil {
			return err
		}
		if config.Download, err = download.addToCalibratedTrace(command, config.Trace, *calibrationPaths); err != nil {
			return err
		}
		if *isWarm || config.UsesWarmRanges {
			config.ReadyAtStart = workload.ListPopularSegments(config.Trace)
		}
		if *startSeconds != 0 {
			config.StartAt = time.Unix(*startSeconds, 0)
		}
		config.Player, config.IsExcluded, config.Logger = viewers.Player, viewers.isExcluded, newLogger(command)
		var recorded *history.Writer
		if *historyPath != "" {
			if recorded, err = history.Create(*historyPath); err != nil {
				return err
			}
			defer func() { err = errors.Join(err, recorded.Close()) }()
			recorded.ObserveReplay(&config, config.Trace.ScoreStart())
		}
		measured, err := load.Run(command.Context(), config)
		if err != nil {
			return err
		}
		err = writeFile(command, cmp.Or(*measurementsPath, os.DevNull), measured.Write)
		result := report.Build(config.Trace, measured)
		if recorded != nil {
			recorded.WriteLoad(result)
		}
		return errors.Join(err, writeReport(command, *reportPath, result))
	}
	return command
}

func newMergeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "merge MEASUREMENTS...",
		Short: "Combine the measurements of every subset of a load run into one report",
		Args:  cobra.MinimumNArgs(1),
	}
	tracePath, reportPath, calibrationPaths := addTraceFlag(command), addReportFlag(command), addCalibrationFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		replayed, err := readTraceFile(command, *tracePath, *calibrationPaths...)
		if err != nil {
			return err
		}
		parts, err := readFiles(command, paths, report.ReadMeasurements)
		if err != nil {
			return err
		}
		merged, err := report.Merge(replayed, parts)
		if err != nil {
			return err
		}
		return writeReport(command, *reportPath, report.Build(replayed, merged))
	}
	return command
}

func newWarmCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "warm",
		Short: "Encode the popular stretches of the archive workload on a running cluster",
		Args:  cobra.NoArgs,
	}
	flags, calibrationPaths := addGatewayFlags(command), addCalibrationFlag(command)
	tracePath := command.Flags().String("trace", "", "encode only the popular titles that this trace plays")
	fillsCaches := command.Flags().Bool("fill-caches", false, "then request each segment from every gateway")
	command.RunE = func(command *cobra.Command, _ []string) error {
		gateways, err := flags.openGateways()
		if err != nil {
			return err
		}
		defer gateways.Close()
		titles, err := readPopularTitles(command, *tracePath, *calibrationPaths)
		if err != nil {
			return err
		}
		return load.WarmPopularStretches(command.Context(), gateways, titles, *fillsCaches, newLogger(command))
	}
	return command
}

func readPopularTitles(command *cobra.Command, tracePath string, calibrationPaths []string) ([]*trace.Title, error) {
	if tracePath == "" {
		titles, err := readCalibration(command, calibrationPaths)
		return workload.ListPopularTitles(titles), err
	}
	replayed, err := readTraceFile(command, tracePath, calibrationPaths...)
	if err != nil {
		return nil, err
	}
	return slices.DeleteFunc(replayed.Titles, func(title *trace.Title) bool { return !workload.IsPopular(title) }), nil
}

func newAuditLoadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit-load MEASUREMENTS",
		Short: "Fetch every ready segment of one generator, from gateways that have just started",
		Args:  cobra.ExactArgs(1),
	}
	gateways, tracePath, calibrationPaths := addGatewayFlags(command), addTraceFlag(command), addCalibrationFlag(command)
	isWarm := command.Flags().Bool("warm", false, "divide the popular stretches between the generators")
	outputPath := command.Flags().String("output", "", "file for the measurements with the results of the audit, which merge reads")
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, paths []string) error {
		measured, err := readFile(command, paths[0], report.ReadMeasurements)
		if err := cmp.Or(err, checkWritable(*outputPath)); err != nil {
			return err
		}
		config := load.Config{Logger: newLogger(command)}
		if config.Trace, err = readTraceFile(command, *tracePath, *calibrationPaths...); err != nil {
			return err
		}
		if *isWarm {
			config.ReadyAtStart = workload.ListPopularSegments(config.Trace)
		}
		if config.Gateways, err = gateways.openGateways(); err != nil {
			return err
		}
		defer config.Gateways.Close()
		if err = load.AuditMeasurements(command.Context(), config, measured); err == nil && measured.ViolationCount > 0 {
			err = fmt.Errorf("found %d violations, first: %s", measured.ViolationCount, measured.Violations[0])
		}
		return errors.Join(err, writeFile(command, *outputPath, measured.Write))
	}
	return command
}
