package dispatch

import (
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/segment"
)

// acceptedBuckets is the horizon of that choice, in buckets of recent claims.
const acceptedBuckets = 15

// backgroundState schedules background windows. Titles take turns, one claim each,
// so a title's progress does not depend on its popularity. The turns follow the
// title hashes around a ring, so two numbers tell gateways which titles are accepted.
type backgroundState struct {
	// rotation holds the titles that may have background work. Its keys and position are
	// points on the unrolled ring: a lap count above the low 32 bits of a title hash.
	rotation      timeheap.Heap[*title]
	position      time.Duration
	waitingTitles demand.TitleHashRange
	// schedulerCount is the number of schedulers that divide the share and the byte budget.
	schedulerCount int
	// timeCredit is the slot time owed to background work, and byteCredit the output still allowed.
	timeCredit time.Duration
	byteCredit float64
}

// addViewer adds the viewer's title to the rotation if its background windows may have a claimable segment.
func (b *backgroundState) addViewer(current *viewer, now time.Duration) {
	for _, window := range current.Windows {
		for _, candidate := range current.cursors {
			if current.title.rotationNode.Owner == nil && window.Tier == demand.Background && !current.session.isWaiting() &&
				candidate.track.unclaimable.FindMissing(candidate.track.ready.FindMissing(window.Start)) < window.End {
				current.title.backgroundOffset = current.titleOffset - 1
				b.scheduleTurn(current.title, now)
			}
		}
	}
}

func (b *backgroundState) scheduleTurn(waiting *title, now time.Duration) {
	waiting.waitingSince = now
	b.rotation.Set(&waiting.rotationNode, b.position+1+time.Duration(uint32(waiting.TitleHash)-uint32(b.position+1)))
}

// updateWaitingTitles accepts as many titles as have had a turn recently, or all if none has waited since before refusalStart.
func (b *backgroundState) updateWaitingTitles(refusalStart time.Duration, recentClaimCount int) {
	b.waitingTitles = demand.TitleHashRange{}
	hasWaitedLong := func(node *timeheap.Node[*title]) bool { return node.Value.waitingSince < refusalStart }
	if len(b.rotation) <= recentClaimCount || !slices.ContainsFunc(b.rotation, hasWaitedLong) {
		return
	}
	turns := make([]time.Duration, len(b.rotation))
	for offset, node := range b.rotation {
		turns[offset] = node.Key
	}
	slices.Sort(turns)
	first := turns[recentClaimCount]
	b.waitingTitles = demand.TitleHashRange{Start: uint32(first), Length: uint32(min(b.position+1+1<<32-first, math.MaxUint32))}
}

func (q *workQueue) accrueBackgroundBudgets() {
	q.accrueJobShare()
	state := &q.background
	slotShare := q.tuning.BackgroundShare * float64(q.slotCount) / float64(state.schedulerCount)
	state.timeCredit = min(state.timeCredit+time.Duration(slotShare*float64(claim.TickInterval)),
		time.Duration(slotShare*float64(q.tuning.MaxCarryOver)))
	byteRate := float64(q.config.BackgroundBytesPerSecond) / float64(state.schedulerCount)
	state.byteCredit = min(state.byteCredit+byteRate*claim.TickInterval.Seconds(), byteRate*q.tuning.MaxCarryOver.Seconds())
}

func (q *workQueue) canClaimBackground() bool {
	return q.background.rotation.Len() > 0 && !q.storeBackpressure.IsBusy[demand.Background] &&
		q.canPublishFarWork() &&
		(q.config.BackgroundBytesPerSecond == 0 || q.background.byteCredit > 0)
}

// isShareDue is false while the store is saturated, because a share of the slots can be most of its rate.
func (q *workQueue) isShareDue() bool {
	return q.background.timeCredit > 0 && !q.ledger.IsStoreSaturated() && q.canClaimBackground()
}

// claimBackground gives holder a claim for the title whose turn it is, and reports whether there was one.
func (q *workQueue) claimBackground(holder *worker, slack time.Duration) bool {
	state := &q.background
	for q.canClaimBackground() {
		turn := state.rotation[0]
		state.position = turn.Key
		first := q.findBackgroundSegment(turn.Value)
		if first == nil {
			turn.Remove()
			continue
		}
		state.scheduleTurn(turn.Value, q.now)
		granted := q.leases.sendClaim(holder, first, q.planner.planClaim(holder, first, slack))
		if !granted.isEncoding() {
			continue
		}
		state.byteCredit -= float64(granted.Segments.Len()) * q.costs.estimateSize(granted.Track)
		q.statistics.getCurrentBucket().backgroundClaimCount++
		charge := granted.Cost
		for _, continuation := range granted.Continuations {
			charge += continuation.Cost
		}
		if slack == claim.BackgroundSlack {
			// Work in idle slots uses up the share but does not borrow from its future.
			charge = min(charge, max(state.timeCredit, 0))
		}
		state.timeCredit -= charge
		return true
	}
	return false
}

// findBackgroundSegment returns an unqueued cursor at the first claimable background
// segment of the title's next viewer that has one, or nil.
func (q *workQueue) findBackgroundSegment(next *title) *cursor {
	var first *cursor
	for remaining := len(next.viewers); remaining > 0 && first == nil; remaining-- {
		next.backgroundOffset = (next.backgroundOffset + 1) % len(next.viewers)
		if current := next.viewers[next.backgroundOffset]; !current.IsJob {
			first = q.findBackgroundCursor(current)
		}
	}
	return first
}

// findBackgroundCursor returns an unqueued cursor at the first claimable background segment of current, or nil.
func (q *workQueue) findBackgroundCursor(current *viewer) (first *cursor) {
	for _, window := range current.Windows {
		if window.Tier != demand.Background || current.session.isWaiting() || !current.title.isSchedulable() {
			continue
		}
		for _, candidate := range current.cursors {
			index := q.findBackgroundIndex(candidate.track, window)
			if index < window.End && (first == nil || index < first.index) && !candidate.awaitsVideo(index) {
				first = &cursor{viewer: current, track: candidate.track, index: index}
				first.entersAt = first.computeEntry(index)
			}
		}
	}
	return first
}

// findBackgroundIndex is findClaimable, but searches each segment once for all viewers of the track.
func (q *workQueue) findBackgroundIndex(searched *track, window demand.Window) uint32 {
	window.Start = searched.unclaimable.FindMissing(window.Start)
	index := q.findClaimable(searched, window, nil)
	searched.unclaimable.AddRange(segment.Range{Start: window.Start, End: index})
	return index
}
