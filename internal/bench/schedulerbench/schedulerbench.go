// Package schedulerbench measures the scheduler tier alone. The schedulers are child
// processes. Production routers and workers drive them over TCP, but no segment is
// encoded or stored, so the schedulers are the only part that can limit throughput.
package schedulerbench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/worker"
)

const (
	gatewayCount = 16
	warmUpTime   = 8 * time.Second
	// generatorGCPercent keeps collections in the load generator from adding to the measured latency.
	generatorGCPercent = 1000
)

type config struct {
	schedulerCount, workerCount, viewerCount int
	claimsPerSecond                          int
	// schedulerCoreCount confines all schedulers to that many cores, from core 0.
	schedulerCoreCount int
	slotTime, duration time.Duration
}

type result struct {
	SchedulerCount      int     `json:"shards"`
	StatementsPerSecond float64 `json:"statements_per_s"`
	ClaimsPerSecond     float64 `json:"claims_per_s"`
	// DuplicateCount is the number of claims for a segment that had been claimed before.
	DuplicateCount int64               `json:"duplicate_count"`
	DemandToClaim  client.Distribution `json:"demand_to_claim_s"`
	SchedulerCores float64             `json:"shard_cores_used"`
	SchedulerBytes int                 `json:"shard_resident_bytes"`
}

// NewCommand returns the "scheduler" command of playhead-bench.
func NewCommand() *cobra.Command {
	var settings config
	command := &cobra.Command{
		Use: "scheduler", Short: "Measure the claim rate and latency of the scheduler tier alone", Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			measured, err := runBenchmark(command.Context(), settings)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(measured)
		},
	}
	flags := command.Flags()
	flags.IntVar(&settings.schedulerCount, "shards", 4, "scheduler processes")
	flags.IntVar(&settings.schedulerCoreCount, "shard-cores", 8, "cores that all schedulers share, from core 0")
	flags.IntVar(&settings.workerCount, "workers", 1000, "single-slot workers, each connected to every scheduler")
	flags.IntVar(&settings.viewerCount, "viewers", 200_000, "viewers, each restating demand every 2 s")
	flags.IntVar(&settings.claimsPerSecond, "claims-per-second", 60_000, "rate at which missing segments are demanded")
	flags.DurationVar(&settings.slotTime, "slot-time", 5*time.Millisecond, "time for which a claim occupies its slot")
	flags.DurationVar(&settings.duration, "duration", 10*time.Second, "measured time, after a warm-up of "+warmUpTime.String())
	command.AddCommand(newSchedulerCommand())
	return command
}

func runBenchmark(ctx context.Context, settings config) (measured result, err error) {
	if min(settings.schedulerCount, settings.schedulerCoreCount, settings.workerCount, settings.viewerCount,
		int(settings.duration)) < 1 {
		return measured, errors.New("--shards, --shard-cores, --workers, --viewers and --duration must be positive")
	}
	debug.SetGCPercent(generatorGCPercent)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	var schedulers []*schedulerProcess
	var addresses []string
	for number := range settings.schedulerCount {
		scheduler, err := startScheduler(ctx, settings, number)
		if err != nil {
			return measured, err
		}
		schedulers, addresses = append(schedulers, scheduler), append(addresses, scheduler.address)
		group.Go(func() error { return scheduler.forwardReadyKeys(ctx) })
	}
	viewers, logger := newPopulation(settings, schedulers), slog.New(slog.DiscardHandler)
	for number := range settings.workerCount {
		self := node.New(fmt.Sprint("worker-", number), logger)
		group.Go(func() error {
			return worker.Run(ctx, self, worker.Config{Schedulers: addresses, Slots: 1, Executor: viewers})
		})
	}
	for number := range gatewayCount {
		router, err := schedulerclient.NewRouter(schedulerclient.Config{Addresses: addresses, Logger: logger})
		if err != nil {
			return measured, err
		}
		go router.Run(ctx)
		go viewers.stateDemand(ctx, router, number)
	}
	measured, err = measureInterval(ctx, settings.duration, viewers, schedulers)
	cancel()
	return measured, errors.Join(group.Wait(), err)
}

func measureInterval(
	ctx context.Context, duration time.Duration, viewers *population, schedulers []*schedulerProcess,
) (result, error) {
	measured := result{SchedulerCount: len(schedulers)}
	var totals measurements
	// Each pass measures the time since the previous one, so the second pass discards the warm-up.
	for _, interval := range []time.Duration{warmUpTime, duration} {
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return measured, ctx.Err()
		}
		totals, measured.SchedulerCores, measured.SchedulerBytes = viewers.takeMeasurements(), 0, 0
		for _, scheduler := range schedulers {
			cpuSeconds, residentBytes, err := scheduler.takeUsage()
			if err != nil {
				return measured, err
			}
			measured.SchedulerCores += cpuSeconds / interval.Seconds()
			measured.SchedulerBytes += residentBytes
		}
	}
	measured.DemandToClaim, measured.DuplicateCount = totals.latencies.Summarize(), totals.duplicateCount
	measured.ClaimsPerSecond = float64(measured.DemandToClaim.Count) / duration.Seconds()
	measured.StatementsPerSecond = float64(totals.statementCount) / duration.Seconds()
	return measured, nil
}
