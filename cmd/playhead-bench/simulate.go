package main

import (
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/worker"
)

const (
	maxSchedulerCount   = 64
	maxLargeWorkerCount = 10_000
	maxDelay            = time.Second
	maxLookAhead        = 24 * time.Hour
	// minConcurrentEventsPerRoundTrip is the rate of trace events of about 6,000 viewers at the default round trip.
	minConcurrentEventsPerRoundTrip = 0.15
)

func newSimulateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "simulate",
		Short: "Replay a trace in virtual time against the production scheduler or a baseline policy",
		Args:  cobra.NoArgs,
	}
	cluster, viewers := addClusterFlags(command), addViewerFlags(command)
	cluster.addWarmFlag(command)
	tracePath, reportPath := addTraceFlag(command), addReportFlag(command)
	download, calibrationPaths := addDownloadFlags(command), addCalibrationFlag(command)
	var config simulator.Config
	var selected policy.Config
	flags := command.Flags()
	flags.StringVar(&selected.Name, "policy", policy.Deadline, strings.Join(policy.ListNames(), ", "))
	flags.DurationVar(&selected.LookAhead, "look-ahead", 0, "playback time that a baseline encodes ahead (default: as shipped)")
	flags.IntVar(&selected.SchedulerCount, "schedulers", 2, "number of schedulers")
	flags.IntVar(&config.SlotsPerWorker, "worker-slots", 1, "slots of each worker")
	flags.IntVar(&config.LargeWorkerCount, "large-workers", 0, "number of further workers with four cores, which use threads")
	flags.Float64Var(&config.SpeedSpread, "speed-spread", 0, "largest deviation of a worker's speed from the mean, such as 0.3")
	flags.DurationVar(&config.RoundTrip, "round-trip", simulator.DefaultRoundTrip, "network delay between any two nodes")
	flags.DurationVar(&config.PublishDelay, "publish-delay", simulator.DefaultPublishDelay, "time from an encode to its commit")
	faults := flags.StringSlice("fault", nil,
		strings.Join(simulator.FaultKinds, "|")+":SHARE:AT:DURATION, such as kill:0.3:100s:30s")
	hardware := flags.String("hardware", "ideal",
		"fake, ffmpeg or resident replaces the delays and costs by those measured on single-core machines")
	flags.IntVar(&config.GatewayCount, "gateways", 1, "number of gateways")
	flags.DurationVar(&config.DemandDelay, "demand-delay", 0,
		"time by which the requests of every second viewer overtake its demand")
	flags.Float64Var(&config.StoreBytesPerSecond, "store-bytes-per-second", 0,
		"rate of publishes that the store takes (default: no limit)")
	overrides := flags.String("tuning", "{}", "YAML with lowercase fields of the scheduler's Tuning, such as 'minwaittarget: 500ms'")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if selected.Tuning, err = parseTuning(*overrides); err != nil {
			return fmt.Errorf("--tuning: %w", err)
		}
		config.Player, config.IsExcluded, config.Download = viewers.Player, viewers.isExcluded, download.Download
		if config.NewPolicy, err = selected.GetConstructor(); err != nil {
			return err
		}
		if err := validateSimulation(config, selected); err != nil {
			return err
		}
		config.Faults = make([]simulator.Fault, len(*faults))
		for index, text := range *faults {
			if config.Faults[index], err = simulator.ParseFault(text); err != nil {
				return err
			}
		}
		if config.Trace, err = cluster.readTrace(command, *tracePath, *calibrationPaths...); err != nil {
			return err
		}
		config.Download, err = download.addToTrace(config.Trace)
		if err := cmp.Or(err, config.Trace.CheckCosts()); err != nil {
			return err
		}
		eventsPerRoundTrip := float64(len(config.Trace.Events)) * config.RoundTrip.Seconds() / (config.Trace.Duration.Seconds() + 1)
		config.IsConcurrent = selected.IsProduction() && eventsPerRoundTrip >= minConcurrentEventsPerRoundTrip
		config.Cluster = cluster.Cluster
		config.Cluster.WorkerSlots = cluster.WorkerSlots*config.SlotsPerWorker + config.LargeWorkerCount*simulator.LargeWorkerSlots
		if err := config.ApplyHardware(*hardware); err != nil {
			return err
		}
		measured, err := simulator.Run(command.Context(), config)
		if err != nil {
			return err
		}
		return writeReport(command, *reportPath, report.Build(config.Trace, measured))
	}
	return command
}

func parseTuning(overrides string) (*tuning.Tuning, error) {
	parsed, decoder := tuning.NewDefault(), yaml.NewDecoder(strings.NewReader(overrides))
	decoder.KnownFields(true)
	if err := decoder.Decode(parsed); err != nil {
		return nil, err
	}
	return parsed, parsed.Validate()
}

func validateSimulation(config simulator.Config, selected policy.Config) error {
	switch {
	case config.RoundTrip < time.Microsecond || config.RoundTrip > maxDelay:
		return fmt.Errorf("--round-trip is %s, expected %s to %s", config.RoundTrip, time.Microsecond, maxDelay)
	case !(config.SpeedSpread >= 0 && config.SpeedSpread < 1):
		return fmt.Errorf("--speed-spread is %g, expected at least 0 and below 1", config.SpeedSpread)
	case config.LargeWorkerCount < 0 || config.LargeWorkerCount > maxLargeWorkerCount:
		return fmt.Errorf("--large-workers is %d, expected 0 to %d", config.LargeWorkerCount, maxLargeWorkerCount)
	case config.PublishDelay < 0 || config.PublishDelay > maxDelay:
		return fmt.Errorf("--publish-delay is %s, expected 0 to %s", config.PublishDelay, maxDelay)
	case config.DemandDelay < 0 || config.DemandDelay > maxDelay:
		return fmt.Errorf("--demand-delay is %s, expected 0 to %s", config.DemandDelay, maxDelay)
	case !(config.StoreBytesPerSecond == 0 || config.StoreBytesPerSecond >= 1):
		return fmt.Errorf("--store-bytes-per-second is %g, expected 0 or at least 1", config.StoreBytesPerSecond)
	case selected.LookAhead < 0 || selected.LookAhead > maxLookAhead:
		return fmt.Errorf("--look-ahead is %s, expected 0 to %s", selected.LookAhead, maxLookAhead)
	case selected.IsProduction() && selected.LookAhead != 0:
		return fmt.Errorf("--look-ahead applies only to baselines, not to --policy %s", selected.Name)
	case !selected.IsProduction() && config.Download.ConnectionCount > 0:
		return fmt.Errorf("--download needs the gateway's sessions, which --policy %s lacks", selected.Name)
	case !selected.IsProduction() && config.Player.IsStock:
		return fmt.Errorf("--stock needs the gateway's playhead estimator, which --policy %s lacks", selected.Name)
	}
	return cmp.Or(validateCount("schedulers", selected.SchedulerCount, maxSchedulerCount),
		validateCount("gateways", config.GatewayCount, maxSchedulerCount),
		validateCount("worker-slots", config.SlotsPerWorker, worker.MaxSlots))
}
