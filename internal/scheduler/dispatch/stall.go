package dispatch

import (
	"slices"

	"github.com/dimora/playhead/internal/demand"
)

// A worker that cannot read the source has free slots, which attract claims. So must work avoids it while others have slots.

func (w *worker) mayLackSource() bool { return w.sourceStall != "" || w.hasOverdueEncode }

func (w *worker) hasMustSlot() bool { return w.slots.GetMaxSlack() > demand.MustDeadline }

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
		if !candidate.mayLackSource() && candidate.hasMustSlot() &&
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
