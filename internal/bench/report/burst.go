package report

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// promisedLoad is the load below which no must segment may be late.
const promisedLoad = 0.9

// workArrival is the cost of one segment, at the trace time when it first enters a must window.
type workArrival struct{ at, cost time.Duration }

// burst is the trace time [start, end) of one burst overload.
type burst struct{ start, end time.Duration }

// bursts is sorted and disjoint.
type bursts []burst

// findBursts returns the times at which the work of the last t seconds exceeds slotCount * (0.9*t + 3 s - longestJob)
// for some t. The highest excess over 0.9*t*slotCount is the backlog of a queue that drains at that rate. It sorts arrivals.
func findBursts(arrivals []workArrival, slotCount int, longestJob time.Duration) (found bursts) {
	slices.SortFunc(arrivals, func(a, b workArrival) int { return cmp.Compare(a.at, b.at) })
	drainRate, maxBacklog := promisedLoad*float64(slotCount), float64(slotCount)*float64(demand.MustDeadline-longestJob)
	var backlog float64
	var previousAt time.Duration
	for _, arrival := range arrivals {
		backlog, previousAt = max(backlog-drainRate*float64(arrival.at-previousAt), 0)+float64(arrival.cost), arrival.at
		if backlog <= maxBacklog {
			continue
		}
		if len(found) == 0 || found[len(found)-1].end < arrival.at {
			found = append(found, burst{start: arrival.at})
		}
		found[len(found)-1].end = arrival.at + time.Duration((backlog-maxBacklog)/drainRate)
	}
	return found
}

func (b bursts) containsTime(at time.Duration) bool {
	index := sort.Search(len(b), func(index int) bool { return b[index].end > at })
	return index < len(b) && b[index].start <= at
}

// sumDuration returns the part of [start, end) that lies in a burst.
func (b bursts) sumDuration(start, end time.Duration) (total time.Duration) {
	for _, period := range b {
		total += max(min(period.end, end)-max(period.start, start), 0)
	}
	return total
}
