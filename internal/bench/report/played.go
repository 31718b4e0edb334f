package report

import (
	"iter"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
)

func (m *Measurements) addPlay(id trace.SegmentID, start time.Duration) {
	if first, isFound := m.FirstPlayedAt[id]; !isFound || start < first {
		m.FirstPlayedAt[id] = start
	}
}

// iteratePlayedCosts yields the start and the cost of each segment that was played and not ready at the start.
func (m *Measurements) iteratePlayedCosts(replayed *trace.Trace) iter.Seq2[time.Duration, time.Duration] {
	return func(yield func(start, cost time.Duration) bool) {
		for id, start := range m.FirstPlayedAt {
			if !m.Cluster.ReadyAtStart.Contains(id) && !yield(start, m.Cluster.ComputeCost(replayed, id)) {
				return
			}
		}
	}
}

// ComputePlayedCost returns the cost of one encode of each segment that was played and not ready at the start.
func (m *Measurements) ComputePlayedCost(replayed *trace.Trace) (total time.Duration) {
	for _, cost := range m.iteratePlayedCosts(replayed) {
		total += cost
	}
	return total
}

func (r *Report) addPlayedLoads(replayed *trace.Trace, measured *Measurements) {
	var scoredCost time.Duration
	intervalCosts := map[time.Duration]time.Duration{}
	for start, cost := range measured.iteratePlayedCosts(replayed) {
		if intervalCosts[start.Truncate(IntervalLength)] += cost; start >= replayed.ScoreStart() {
			scoredCost += cost
		}
	}
	r.PlayedLoad = computeRatio(scoredCost, replayed.Duration-replayed.ScoreStart()) / float64(r.WorkerSlots)
	for index := range r.Intervals {
		start := time.Duration(index) * IntervalLength
		length := min(IntervalLength, replayed.Duration-start)
		r.Intervals[index].PlayedLoad = computeRatio(intervalCosts[start], length) / float64(r.WorkerSlots)
	}
}
