package chaos

import (
	"context"
	"log/slog"
	"math"
	"time"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
)

const (
	// probeLoad is the part of Config.Load that the probes cause.
	probeLoad = 0.05
	// maxPeakExcess keeps the peak of a run at 80% within the range of P4.
	maxPeakExcess = 0.1
	// probeCostRatio is the cost of a 360p segment over that of a 720p one.
	probeCostRatio = 0.59
	candidateCount = 24
	loadExtension  = 6 * time.Second
	// demandTimeout and the 2 s between statements add up to less than the deadline of P4.
	// With a longer one, a viewer of a paused gateway misses that deadline whatever the cluster does.
	demandTimeout = 600 * time.Millisecond
)

func (c Config) computeProbeInterval() time.Duration {
	return time.Duration(float64(c.Encoder.FakeCost) * probeCostRatio / probeLoad / float64(c.WorkerCount-1))
}

// chooseTrace returns, of several scatter traces, the one whose mean load is nearest
// to the target. With few workers, one viewer more or less changes the load by several percent.
func chooseTrace(config Config, titles *calibration.Catalog) (best *trace.Trace, err error) {
	viewerLoad, bestDistance := config.Load-probeLoad, math.Inf(1)
	for candidate := range uint64(candidateCount) {
		generation := workload.Config{
			Name: "scatter", Duration: config.Duration, Seed: config.Seed*candidateCount + candidate, Titles: titles,
		}
		peakLoad := viewerLoad + maxPeakExcess*float64(candidate%3)/2
		if generation.ViewerCount, err = workload.FindViewerCount(generation, config.describeRemainingWorkers(), peakLoad); err != nil {
			continue
		}
		generated, err := workload.BuildTrace(generation)
		if err != nil {
			return nil, err
		}
		work := report.ComputeMustWork(generated, trace.Subset{}, config.describeRemainingWorkers())
		burstRatio := work.ComputeBurstOverload().Seconds() / config.Duration.Seconds()
		if distance := math.Abs(work.ComputeMeanLoad()-viewerLoad) + burstRatio; distance < bestDistance {
			best, bestDistance = generated, distance
		}
	}
	if best == nil {
		return nil, err
	}
	return best, nil
}

func (c Config) describeRemainingWorkers() report.Cluster {
	return report.Cluster{WorkerSlots: c.WorkerCount - 1, Encoder: c.Encoder}
}

// replayTrace plays the viewers. Unless they play originals, it records their load
// on the remaining workers together with that of the probes.
func (r *run) replayTrace(ctx context.Context, replayed *trace.Trace, playsOriginals bool) error {
	replay := r.configureReplay(replayed)
	if playsOriginals {
		replay.PrefersOriginals, replay.OnStart = true, nil
	}
	measured, err := load.Run(ctx, replay)
	if err != nil || playsOriginals {
		return err
	}
	measured.Cluster = r.config.describeRemainingWorkers()
	result := report.Build(replayed, measured)
	result.Load, result.PeakLoad = result.Load+probeLoad, result.PeakLoad+probeLoad
	for index := range result.Intervals {
		result.Intervals[index].Load += probeLoad
	}
	r.history.WriteLoad(result)
	return nil
}

// extendLoad plays a further trace of loadExtension, whose load is not recorded.
func (r *run) extendLoad(ctx context.Context, seed uint64) error {
	config := r.config
	config.Seed, config.Duration = seed, loadExtension
	replayed, err := chooseTrace(config, r.titles)
	if err != nil {
		return err
	}
	replay := r.configureReplay(replayed)
	replay.OnStart = nil
	_, err = load.Run(ctx, replay)
	return err
}

func (r *run) configureReplay(replayed *trace.Trace) load.Config {
	replay := load.Config{Gateways: r.gateways, Trace: replayed, DemandTimeout: demandTimeout, Logger: slog.New(slog.DiscardHandler)}
	replay.Player.StartBuffer = r.config.StartBuffer
	r.history.ObserveReplay(&replay, warmUpTime)
	return replay
}
