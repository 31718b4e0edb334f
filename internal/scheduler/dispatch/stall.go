package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

// A worker that cannot read the source has free slots, which attract claims. So must work avoids it while others have slots.

func (w *worker) mayLackSource() bool { return w.sourceStall != "" || w.hasOverdueEncode }

// markOverdue sets worker.hasOverdueEncode if the lease has encoded nothing.
func (l *lease) markOverdue() {
	if l.nextIndex == l.Segments.Start {
		l.holder.hasOverdueEncode = true
	}
}

// selectReadingTarget returns target, unless that may lack the source and another
// worker without a lease for pending has a slot for must work. pending may be nil.
func (p *workerPool) selectReadingTarget(target *worker, pending *pendingSegment) *worker {
	if !target.mayLackSource() || pending == nil {
		return target
	}
	best := target
	for _, node := range p.targets {
		candidate := node.Value
		if !candidate.mayLackSource() && candidate.slots.GetMaxSlack() > demand.MustDeadline &&
			(best == target || node.Key < best.node.Key) &&
			!slices.ContainsFunc(pending.leases, func(held *lease) bool { return held.holder == candidate }) {
			best = candidate
		}
	}
	return best
}

// selectCursorTarget is selectReadingTarget for a cursor in a must window. It returns target for any other.
func (p *workerPool) selectCursorTarget(target *worker, head *cursor) *worker {
	if !target.mayLackSource() || head.viewer.findTier(head.index) != demand.Must || head.viewer.session.isBulk() {
		return target
	}
	return p.selectReadingTarget(target, head.track.pending[head.index])
}

// stall is the time from the first to the latest report that a claim for a segment waits for the source. That segment and its
// viewers' later ones rank as look-ahead work, because as overdue work they would take every slot from the other titles.
type stall struct{ firstReportAt, lastReportAt time.Duration }

// computeRetryTime returns the time at which that work has no slack. A free slot takes it sooner.
func (s *stall) computeRetryTime() time.Duration {
	return s.lastReportAt + min((s.lastReportAt-s.firstReportAt)/2, demand.SoonHorizon/2)
}

func (t *leaseTable) recordStalls(holder *worker, ids []claim.ID) {
	for _, held := range holder.leases {
		if held.isStalled = slices.Contains(ids, held.ID); !held.isStalled {
			continue
		}
		if pending := held.track.pending[held.nextIndex]; pending != nil {
			if pending.stall == nil {
				pending.stall, held.track.hasStalled = &stall{firstReportAt: t.now}, true
			}
			pending.stall.lastReportAt = t.now
		}
	}
}

// endStall records that held has encoded its current segment or part.
func (t *leaseTable) endStall(held *lease) {
	held.holder.hasOverdueEncode = false
	if pending := held.track.pending[held.nextIndex]; pending != nil {
		pending.stall = nil
	}
	if held.track.hasStalled {
		t.titles.scheduleRescan(held.track.title, t.now)
	}
}

// findStall returns the stall of a segment in the viewer's must windows that is not after index, or nil.
func (c *cursor) findStall(index uint32) *stall {
	if !c.track.hasStalled {
		return nil
	}
	for _, window := range c.viewer.Windows {
		for earlier := window.Start; window.Tier == demand.Must && earlier < window.End && earlier <= index; earlier++ {
			if pending := c.track.pending[earlier]; pending != nil && pending.stall != nil {
				return pending.stall
			}
		}
	}
	return nil
}
