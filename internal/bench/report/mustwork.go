package report

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/histogram"
)

const (
	// PeakInterval is the time over which the peak load is averaged.
	PeakInterval = 30 * time.Second
	// workResolution is the time resolution of loads.
	workResolution = 20 * time.Millisecond
)

// MustWork is the encode cost of each distinct segment that was not ready at
// the start, at the time when it first enters a must window if nobody stalls.
// It depends on the trace alone, not on the policy.
type MustWork struct {
	// EncodeTime is the distribution of those costs in the scored period.
	EncodeTime histogram.Histogram

	trace      *trace.Trace
	cluster    Cluster
	counted    trace.SegmentSet
	longestJob time.Duration
	arrivals   []workArrival
	bursts     bursts
	// cumulative[step] is the work that entered before step*workResolution.
	cumulative []time.Duration
}

// ComputeMustWork replays one subset of a trace whose titles all have a known cost.
func ComputeMustWork(replayed *trace.Trace, subset trace.Subset, cluster Cluster) *MustWork {
	work := &MustWork{
		trace: replayed, cluster: cluster, counted: trace.SegmentSet{},
		cumulative: make([]time.Duration, replayed.Duration/workResolution+2),
	}
	work.counted.AddAll(cluster.ReadyAtStart)
	viewer.NewPopulation(viewer.Config{Trace: replayed, Subset: subset, Recorder: workRecorder{work}}).Finish()
	for step := 1; step < len(work.cumulative); step++ {
		work.cumulative[step] += work.cumulative[step-1]
	}
	work.bursts = findBursts(work.arrivals, cluster.WorkerSlots, work.longestJob)
	return work
}

// ComputeLoad returns the must work of [start, end) over the capacity of the workers.
func (w *MustWork) ComputeLoad(start, end time.Duration) float64 {
	startStep, endStep := start/workResolution, min(end, w.trace.Duration)/workResolution
	work := w.cumulative[endStep] - w.cumulative[startStep]
	return computeRatio(work, (endStep-startStep)*workResolution) / float64(w.cluster.WorkerSlots)
}

// ComputeMeanLoad returns the load of the scored period.
func (w *MustWork) ComputeMeanLoad() float64 {
	return w.ComputeLoad(w.trace.ScoreStart(), w.trace.Duration)
}

// ComputePeakLoad returns the highest load of any 30 s of the scored period, or the mean if that period is shorter.
func (w *MustWork) ComputePeakLoad() (peak float64) {
	lastStart := max(w.trace.Duration-PeakInterval, w.trace.ScoreStart())
	for start := w.trace.ScoreStart(); start <= lastStart; start += workResolution {
		peak = max(peak, w.ComputeLoad(start, start+PeakInterval))
	}
	return peak
}

// ComputeBurstOverload returns the scored time in burst overload.
func (w *MustWork) ComputeBurstOverload() time.Duration {
	return w.bursts.sumDuration(w.trace.ScoreStart(), w.trace.Duration)
}

type workRecorder struct{ *MustWork }

func (r workRecorder) RecordWait(wait viewer.Wait) {
	if r.counted.Contains(wait.Segment) {
		return
	}
	r.counted.Add(wait.Segment)
	cost := r.cluster.ComputeCost(r.trace, wait.Segment)
	r.cumulative[wait.EnteredAt/workResolution+1] += cost
	r.arrivals = append(r.arrivals, workArrival{wait.EnteredAt, cost})
	r.longestJob = max(r.longestJob, r.cluster.computeLongestPartCost(r.trace, wait.Segment))
	if wait.EnteredAt >= r.trace.ScoreStart() {
		r.EncodeTime.Add(cost)
	}
}

func (workRecorder) RecordPlay(trace.SegmentID, time.Duration, time.Duration) {}

func (workRecorder) RecordStall(int, trace.SegmentID, time.Duration, time.Duration) {}
