package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// journal/split-encodes.md has the measurements behind these values.
const (
	// minWaitTarget is the wait for a cold must segment that splitting aims at while the queue has at least spareSlack.
	minWaitTarget = 700 * time.Millisecond
	spareSlack    = -300 * time.Millisecond
	// waitTargetSlope exceeds 1, so that work which lags only as much as the whole queue is not split.
	waitTargetSlope = 1.5
	// queueSlackPeriod is the time constant of Dispatcher.queueSlack.
	queueSlackPeriod = time.Second
)

// measureSlack returns the slack of the most urgent queued work, up to spareSlack.
func (q *workQueue) measureSlack() time.Duration {
	slack := spareSlack
	for class := classSeeking; class < classCount; class++ {
		// The segments after a seek have no slack either, and count only if they remain queued.
		if first := q.findClassHead(class); first != nil && (class == classLookAhead || q.now-first.entersAt > 2*preemptionDelay) {
			slack = min(slack, max(first.entersAt-q.computeLeadTime(first)-q.now, first.node.Key-q.now, -demand.MustDeadline))
		}
	}
	return slack
}

// updateWaitTarget lengthens the target as the queue runs out of slack. Parts and short runs
// cost extra CPU, so a cluster without spare capacity splits only its costliest segments.
func (p *claimPlanner) updateWaitTarget(slack time.Duration) {
	p.queueSlack += (slack - p.queueSlack) / (queueSlackPeriod / claim.TickInterval)
	p.waitTarget = minWaitTarget + time.Duration(waitTargetSlope*float64(spareSlack-p.queueSlack))
	// The queue lags only after the parts of a burst have filled all slots.
	if p.ledger.ComputeBacklog() > minWaitTarget {
		p.waitTarget = max(p.waitTarget, demand.MustDeadline)
	}
}

// isWorthOverhead reports whether shortening a wait to newWait justifies overhead of extra CPU time.
// Nothing is spent on a wait within the target. Beyond it, the value of a second saved rises with the cube of the wait.
func (p *claimPlanner) isWorthOverhead(wait, newWait, overhead time.Duration) bool {
	ratio := float64(wait) / float64(p.waitTarget)
	return ratio > 1 && float64(wait-newWait)*ratio*ratio*ratio > float64(overhead)
}

// GetWaitTarget returns the estimated wait for a cold must segment above which the segment is split.
func (d *Dispatcher) GetWaitTarget() time.Duration { return d.planner.waitTarget }
