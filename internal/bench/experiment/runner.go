// Package experiment compares policies over many simulations, and checks the scheduler against its targets.
package experiment

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/profile"
)

// traceDuration is the length of every simulated trace.
const traceDuration = 240 * time.Second

// Runner simulates each scenario once for each seed, on all cores, at an encode cost of 1 s.
type Runner struct {
	Seeds          []uint
	WorkerCount    int
	SchedulerCount int
	// StartBuffer is viewer.Player.StartBuffer in every scenario.
	StartBuffer time.Duration
}

// scenario describes one simulation, apart from its seed.
type scenario struct {
	workload string
	// peakLoad selects the viewer count, before the storm and extraLines are added.
	peakLoad   float64
	stormAt    time.Duration
	extraLines []trace.Line
	// workerCount defaults to Runner.WorkerCount, and policy to policy.Deadline.
	workerCount int
	policy      string
	lookAhead   time.Duration
	slowRatio   float64
	player      viewer.Player
	faults      []simulator.Fault
	isExcluded  func(seed uint64, title *trace.Title) bool
	// keepsHistory fills run.encodes and run.statements.
	keepsHistory bool
}

// run is the outcome of one scenario for one seed.
type run struct {
	*report.Measurements
	seed       uint64
	trace      *trace.Trace
	work       *report.MustWork
	encodes    []encodeRecord
	statements []statementRecord
}

type statementRecord struct {
	at               time.Duration
	viewerIndex      int
	titleIndex       int32
	backgroundStatus string
}

type encodeRecord struct {
	segment                 trace.SegmentID
	tier                    demand.Tier
	endedAt, busyTime       time.Duration
	isComplete, isFirstPart bool
}

// result pools the runs of one scenario.
type result struct {
	scenario
	report.Experience
	runs []*run
	// load and measuredPeakLoad are means over the runs.
	load, measuredPeakLoad float64
	encodeP99              float64
}

func (r Runner) runScenarios(ctx context.Context, scenarios []scenario) ([]*result, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	var results []*result
	for _, current := range scenarios {
		current.workerCount, current.policy = cmp.Or(current.workerCount, r.WorkerCount), cmp.Or(current.policy, policy.Deadline)
		runs := make([]*run, len(r.Seeds))
		results = append(results, &result{scenario: current, runs: runs})
		for index, seed := range r.Seeds {
			group.Go(func() (err error) {
				runs[index], err = r.runSeed(ctx, current, uint64(seed))
				return err
			})
		}
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, pooled := range results {
		pooled.poolRuns()
	}
	return results, nil
}

func (r Runner) runSeed(ctx context.Context, s scenario, seed uint64) (outcome *run, err error) {
	outcome, s.player.StartBuffer = &run{seed: seed}, r.StartBuffer
	config := simulator.Config{
		Cluster: report.Cluster{
			WorkerSlots: s.workerCount,
			Encoder:     profile.Settings{Name: profile.NameFake, FakeCost: time.Second, FakeSlowRatio: s.slowRatio},
		},
		SlotsPerWorker: 1, RoundTrip: simulator.DefaultRoundTrip, PublishDelay: simulator.DefaultPublishDelay,
		Player: s.player, Faults: s.faults,
		IsExcluded: func(title *trace.Title) bool { return s.isExcluded != nil && s.isExcluded(seed, title) },
	}
	if s.keepsHistory {
		config.OnDemand = func(at time.Duration, owner *viewer.Viewer, statuses simulator.WindowStatuses) {
			record := statementRecord{at, owner.Index, owner.Title.Index, statuses[demand.Background]}
			outcome.statements = append(outcome.statements, record)
		}
		config.OnEncode = func(at time.Duration, encode *simulator.Encode) {
			outcome.encodes = append(outcome.encodes,
				encodeRecord{encode.Segment, encode.Tier, at, encode.BusyTime, encode.IsComplete(), encode.Part.Start == 0})
		}
	}
	selected := policy.Config{Name: s.policy, SchedulerCount: r.SchedulerCount, LookAhead: s.lookAhead}
	if config.NewPolicy, err = selected.GetConstructor(); err != nil {
		return nil, err
	}
	if config.Trace, err = s.buildTrace(seed, config.Cluster); err != nil {
		return nil, err
	}
	config.Cluster.ReadyAtStart = workload.ListPopularSegments(config.Trace)
	outcome.trace, outcome.work = config.Trace, report.ComputeMustWork(config.Trace, trace.Subset{}, config.Cluster)
	outcome.Measurements, err = simulator.Run(ctx, config)
	return outcome, err
}

func (s scenario) buildTrace(seed uint64, cluster report.Cluster) (built *trace.Trace, err error) {
	config := workload.Config{Name: s.workload, Duration: traceDuration, Seed: seed}
	if config.ViewerCount, err = workload.FindViewerCount(config, cluster, s.peakLoad); err != nil {
		return nil, err
	}
	config.StormAt = s.stormAt
	lines, err := workload.Generate(config)
	if err != nil {
		return nil, err
	}
	lines = append(lines, s.extraLines...)
	trace.SortLines(lines)
	return trace.Build(lines)
}

func (r *result) poolRuns() {
	var scored report.Counters
	var encodeTime histogram.Histogram
	for _, current := range r.runs {
		scored.Merge(current.Scored)
		encodeTime.Merge(current.work.EncodeTime)
	}
	r.Experience, r.encodeP99 = scored.Summarize(), encodeTime.Summarize().P99
	r.load = r.computeMean(func(current *run) float64 { return current.work.ComputeMeanLoad() })
	r.measuredPeakLoad = r.computeMean(func(current *run) float64 { return current.work.ComputePeakLoad() })
}

func (r *result) computeSum(measure func(*run) float64) (sum float64) {
	for _, current := range r.runs {
		sum += measure(current)
	}
	return sum
}

func (r *result) computeMean(measure func(*run) float64) float64 {
	return r.computeSum(measure) / float64(len(r.runs))
}

func (r *result) computeMax(measure func(*run) float64) float64 {
	return measure(slices.MaxFunc(r.runs, func(a, b *run) int { return cmp.Compare(measure(a), measure(b)) }))
}

// period is the trace time [start, end), in whole report intervals.
type period struct{ start, end time.Duration }

// mergePeriod returns the counters of one period of runs. Its viewer counts are valid only for a single run.
func mergePeriod(within period, runs ...*run) *report.Counters {
	merged := &report.Counters{}
	for _, current := range runs {
		for _, interval := range current.Intervals[within.start/report.IntervalLength : within.end/report.IntervalLength] {
			merged.Merge(interval)
		}
	}
	return merged
}
