package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
)

// retry is a failed segment that is tried on another worker, because the fault can be the worker's own.
type retry struct {
	// failed is the ended lease of the last attempt.
	failed  *lease
	index   uint32
	failure *failure
}

// addRetry notes that held has failed at index, and reports whether another worker is tried next.
func (t *leaseTable) addRetry(held *lease, index uint32, isPermanent bool) bool {
	failed := held.track.pending[index].failure
	t.retries = slices.DeleteFunc(t.retries, func(listed retry) bool { return listed.failure == failed })
	code := problem.GetCode(failed.err)
	if code == problem.StoreFull || code == problem.Busy {
		return false
	}
	// A confirming probe fails with SourceDamaged if nothing plays without the chunk.
	lacksChunk := code == problem.IncompleteProbe || code == problem.SourceDamaged && failed.incompleteProbers != nil
	if lacksChunk && !slices.Contains(failed.incompleteProbers, held.holder) {
		failed.incompleteProbers = append(failed.incompleteProbers, held.holder)
		failed.confirmationDeadline = t.now + t.tuning.ConfirmationTimeout
	}
	// A worker that fails again, while the others are busy, confirms nothing.
	if !slices.Contains(failed.workers, held.holder) {
		failed.workers = append(failed.workers, held.holder)
	}
	if code.IsPermanent() {
		if !slices.Contains(failed.confirmingWorkers, held.holder) {
			failed.confirmingWorkers = append(failed.confirmingWorkers, held.holder)
		}
		// A transient error confirms nothing either, so its worker may be asked again.
		if len(failed.confirmingWorkers) < t.tuning.ConfirmingWorkerCount {
			failed.workers = slices.Clone(failed.confirmingWorkers)
		}
	}
	isPermanent = isPermanent && code != problem.VersionGone // Several workers can have outdated copies.
	if count := len(failed.workers); count >= t.tuning.MaxAttempts || isPermanent && count >= t.tuning.ConfirmingWorkerCount ||
		t.pool.findTargetExcept(failed.workers...) == nil {
		return false
	}
	t.retries = append(t.retries, retry{failed: held, index: index, failure: failed})
	return true
}

// needsCompleteProbe reports whether another worker must confirm an unreadable chunk that holder finds.
func (t *leaseTable) needsCompleteProbe(holder *worker, first *cursor) bool {
	return t.needsConfirmation(holder, first.track.ensurePending(first.index).failure)
}

// needsConfirmation takes a failure that can be nil. A busy worker says nothing about a chunk, so it has no timeout.
func (t *leaseTable) needsConfirmation(holder *worker, failed *failure) bool {
	if failed == nil || len(failed.incompleteProbers) == 0 {
		return len(t.pool.workers) > 1
	}
	return len(t.pool.workers) > 1 && slices.Equal(failed.incompleteProbers, []*worker{holder}) &&
		(t.now < failed.confirmationDeadline || t.pool.hasReaderExcept(holder))
}

// hasReaderExcept reports whether another worker takes claims, and shows no fault of its source.
func (p *workerPool) hasReaderExcept(excluded *worker) bool {
	for _, other := range p.workers {
		if other != excluded && len(other.slots) > 0 && !other.mayLackSource() && p.now >= other.sourceFailureExpiresAt {
			return true
		}
	}
	return false
}

// findTargetExcept returns the best other worker that takes claims, or nil.
func (p *workerPool) findTargetExcept(excluded ...*worker) (target *worker) {
	// Its ancestors in the heap are all excluded, which bounds its depth.
	for _, node := range p.targets[:min(len(p.targets), 2<<len(excluded)-1)] {
		if len(node.Value.slots) > 0 && !slices.Contains(excluded, node.Value) && (target == nil || node.Key < target.node.Key) {
			target = node.Value
		}
	}
	return target
}

// pushRetries removes the retries that have ended, and pushes those that can take a slot.
func (t *leaseTable) pushRetries() {
	t.retries = slices.DeleteFunc(t.retries, func(listed retry) bool {
		if listed.failed.track.ready.Contains(listed.index) {
			for _, suspect := range listed.failure.workers {
				if listed.provesWorkerFault() {
					t.pool.recordWorkerFault(suspect, listed.failure.err)
					suspect.faults.isSharedOutage = listed.failure.isSharedOutage(t.now)
				}
			}
			return true
		}
		pending := listed.failed.track.pending[listed.index]
		return pending == nil || len(pending.leases) == 0 && t.now >= listed.failure.failedAt+t.tuning.OtherWorkerTimeout
	})
	for _, listed := range t.retries {
		if first := listed.buildCursor(t.now); first != nil {
			if target := t.pool.findTargetExcept(listed.failure.workers...); target != nil {
				t.pushClaim(target, first, t.planRetry(target, first, listed))
			}
		}
	}
}

// provesWorkerFault reports whether another worker's success shows that the failed ones are at fault.
// A run reads ahead, so the damage that it has met can lie in a later segment.
func (r retry) provesWorkerFault() bool {
	return r.failure.incompleteProbers == nil && (!isTitleFault(r.failure.err) || r.failed.Segments.Len() == 1)
}

// isSharedOutage reports whether the source was recently unavailable to the worker of the retry too.
func (f *failure) isSharedOutage(now time.Duration) bool {
	return problem.GetCode(f.err) == problem.SourceUnavailable && f.retryHolder != nil && now < f.retryHolder.sourceFailureExpiresAt
}

// claimRetry gives requester a retry that it has not failed, and reports whether there is one.
func (t *leaseTable) claimRetry(requester *worker) bool {
	for _, listed := range t.retries {
		if first := listed.buildCursor(t.now); first != nil && !slices.Contains(listed.failure.workers, requester) {
			t.sendClaim(requester, first, t.planRetry(requester, first, listed))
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

func (t *leaseTable) planRetry(holder *worker, first *cursor, planned retry) claim.Claim {
	first.track.pending[first.index].hasSplitFailed = true // A part could go to the worker that has failed.
	planned.failure.retryHolder = holder
	slack := planned.failed.Slack
	if first.viewer.findTier(first.index) == demand.Must {
		slack = min(slack, -planned.failed.Cost)
	}
	return t.planner.planClaim(holder, first, slack)
}
