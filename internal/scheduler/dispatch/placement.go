package dispatch

import (
	"slices"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// inputBoundChoiceCount is the number of workers among which an input-bound claim is placed.
const inputBoundChoiceCount = 8

// findPrerollTarget returns the worker for the next claim of head if only threads or a faster core shorten its wait, or nil.
func (p *claimPlanner) findPrerollTarget(head *cursor) *worker {
	if head.track.id.Kind() != segment.KindVideo || head.viewer.session.isBulk() {
		return nil
	} else if largest := p.pool.findLargestWorker(); largest != nil && p.isWorthAllCores(head, largest) {
		return largest
	}
	shortest, _ := head.findUnclaimedUnits()
	shortest.Start = max(shortest.End, minPartUnits) - minPartUnits
	cost := p.costs.estimateCost(head.viewer, head.track, step{index: head.index, part: shortest}, nil)
	if cost-p.computeTimeLeft(head) <= p.tuning.LongPrerollWait {
		return nil
	}
	return p.pool.findFastestWorker(nil)
}

// findFastestWorker returns the fastest unreserved worker other than excluded whose work has slack, or nil.
func (p *workerPool) findFastestWorker(excluded *worker) (best *worker) {
	for _, node := range p.targets {
		if candidate := node.Value; candidate != excluded && candidate.slots.GetMaxSlack() >= 0 && !p.isReserved(candidate) &&
			(best == nil || candidate.getCostFactor() < best.getCostFactor()) {
			best = candidate
		}
	}
	return best
}

// isInputBound reports whether the next claim of a cursor needs no slot. Probes and copied audio mostly wait for the source
// if it is remote, which is assumed until one has been timed. A viewer's probe needs none with any source: the
// title may have an original, which must not wait behind encodes.
func (p *claimPlanner) isInputBound(first *cursor) bool {
	id := first.track.id
	if id == segment.TrackManifest && first.viewer.findTier(first.index) == demand.Must && !first.viewer.session.isBulk() {
		return true
	}
	return id.Kind() != segment.KindVideo && (p.costs.readTimes[findProfile(id)].SampleCount == 0 ||
		p.costs.scaleWork(computeWork(nil, id, step{}), first.track, nil) < p.costs.getReadTime(id, false))
}

func (w *worker) takesInputBoundClaim() bool {
	return len(w.slots) > 0 && len(w.leases) < checkedLeasesPerSlot*w.SlotCount
}

// findInputBoundTarget takes the workers in turn, and prefers one without must work. It can return nil.
func (p *workerPool) findInputBoundTarget() (target *worker) {
	for range min(len(p.targets), inputBoundChoiceCount) {
		if candidate := p.takeNextWorker(); candidate.takesInputBoundClaim() {
			if target = candidate; target.slots.GetMaxSlack() >= 0 {
				break
			}
		}
	}
	return target
}

// takeNextWorker returns the workers in turn. There must be one.
func (p *workerPool) takeNextWorker() *worker {
	p.inputBoundOffset = (p.inputBoundOffset + 1) % len(p.targets)
	return p.targets[p.inputBoundOffset].Value
}

// expediteIfInputBound lets the next pushClaims send the must work of a queued cursor ahead of all work that needs a slot.
func (q *workQueue) expediteIfInputBound(queued *cursor) {
	if q.isInputBoundMustWork(queued) {
		q.inputBound = append(q.inputBound, queued)
	}
}

func (q *workQueue) isInputBoundMustWork(queued *cursor) bool {
	return queued.node.Owner != nil && queued.node.Owner != &q.queues[classWaitingProbe] &&
		q.planner.isInputBound(queued) && queued.track.isUntried(queued.index) &&
		queued.viewer.findTier(queued.index) == demand.Must && !queued.viewer.session.isBulk()
}

// releaseWaitingProbes sends waiting probes, oldest first, until isRemuxBound is true again or one finds no worker.
func (q *workQueue) releaseWaitingProbes() {
	for waiting := &q.queues[classWaitingProbe]; len(*waiting) > 0 && !q.isRemuxBound(); {
		first := (*waiting)[0].Value
		q.updateCursor(first)
		q.expediteIfInputBound(first)
		if q.pushInputBoundClaims(); q.isInputBoundMustWork(first) {
			return
		}
	}
}

// pushInputBoundClaims leaves the cursors for which it finds no worker in their queues.
func (q *workQueue) pushInputBoundClaims() {
	for _, queued := range q.inputBound {
		if queued.node.Owner != nil && queued.track.id == segment.TrackManifest {
			q.updateCursor(queued) // The previous claims count toward isRemuxBound.
		}
		for q.isInputBoundMustWork(queued) && queued.track.title.isSchedulable() {
			target := q.pool.findInputBoundTarget()
			if target == nil {
				break
			}
			if reading := q.pool.selectCursorTarget(target, queued); reading.takesInputBoundClaim() {
				target = reading
			}
			q.leases.sendClaim(target, queued, q.planner.planClaim(target, queued, queued.node.Key-q.now))
			q.updateCursor(queued)
		}
	}
	q.inputBound = slices.Delete(q.inputBound, 0, len(q.inputBound))
}
