package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// otherWorkerTimeout is the wait for another worker's slot, after which any worker may repeat a failed attempt.
	otherWorkerTimeout = 2 * time.Second
	// confirmingWorkerCount is the number of workers that must fail before a permanent error reaches viewers.
	confirmingWorkerCount = 2
)

// retry is a failed segment that is tried on another worker, because the fault can be the worker's own.
type retry struct {
	// failed is the ended lease of the last attempt.
	failed  *lease
	index   uint32
	failure *failure
}

// addRetry notes that held has failed at index, and reports whether another worker is tried next.
func (d *Dispatcher) addRetry(held *lease, index uint32, isPermanent bool) bool {
	failed := held.track.pending[index].failure
	d.retries = slices.DeleteFunc(d.retries, func(listed retry) bool { return listed.failure == failed })
	if code := problem.GetCode(failed.err); code == problem.StoreFull || code == problem.Busy ||
		slices.Contains(failed.workers, held.holder) {
		return false
	}
	failed.workers = append(failed.workers, held.holder)
	if count := len(failed.workers); count >= maxAttempts || isPermanent && count >= confirmingWorkerCount ||
		d.findTargetExcept(failed.workers...) == nil {
		return false
	}
	d.retries = append(d.retries, retry{failed: held, index: index, failure: failed})
	return true
}

// findTargetExcept returns the best other worker that takes claims, or nil.
func (d *Dispatcher) findTargetExcept(excluded ...*worker) (target *worker) {
	// Its ancestors in the heap are all excluded, which bounds its depth.
	for _, node := range d.targets[:min(len(d.targets), 2<<len(excluded)-1)] {
		if len(node.value.slots) > 0 && !slices.Contains(excluded, node.value) && (target == nil || node.key < target.node.key) {
			target = node.value
		}
	}
	return target
}

// pushRetries removes the retries that have ended, and pushes those that can take a slot.
func (d *Dispatcher) pushRetries() {
	d.retries = slices.DeleteFunc(d.retries, func(listed retry) bool {
		if listed.failed.track.ready.Contains(listed.index) {
			for _, suspect := range listed.failure.workers {
				d.recordWorkerFault(suspect, listed.failure.err)
			}
			return true
		}
		pending := listed.failed.track.pending[listed.index]
		return pending == nil || len(pending.leases) == 0 && d.now >= listed.failure.failedAt+otherWorkerTimeout
	})
	for _, listed := range d.retries {
		if first := listed.buildCursor(d.now); first != nil {
			if target := d.findTargetExcept(listed.failure.workers...); target != nil {
				d.pushClaim(target, first, d.planRetry(target, first, listed))
			}
		}
	}
}

// claimRetry gives requester a retry that it has not failed, and reports whether there is one.
func (d *Dispatcher) claimRetry(requester *worker) bool {
	for _, listed := range d.retries {
		if first := listed.buildCursor(d.now); first != nil && !slices.Contains(listed.failure.workers, requester) {
			d.sendClaim(requester, first, d.planRetry(requester, first, listed))
			return true
		}
	}
	return false
}

// buildCursor returns nil if the segment is claimed or no longer needed.
func (r retry) buildCursor(now time.Duration) *cursor {
	retried := r.failed.track
	if pending := retried.pending[r.index]; pending == nil || len(pending.leases) > 0 || !retried.title.isSchedulable() {
		return nil
	}
	for tier := range max(r.failed.Tier, demand.Soon) + 1 {
		for _, candidate := range retried.title.viewers {
			if candidate.findTier(r.index) == tier && slices.Contains(candidate.Tracks, retried.id) {
				return &cursor{viewer: candidate, track: retried, index: r.index, entersAt: now}
			}
		}
	}
	return nil
}

func (d *Dispatcher) planRetry(holder *worker, first *cursor, planned retry) claim.Claim {
	first.track.pending[first.index].hasSplitFailed = true // A part could go to the worker that has failed.
	slack := planned.failed.Slack
	if first.viewer.findTier(first.index) == demand.Must {
		slack = min(slack, -planned.failed.Cost)
	}
	return d.planClaim(holder, first, slack)
}
