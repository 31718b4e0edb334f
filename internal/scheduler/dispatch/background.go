package dispatch

import (
	"container/list"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/claim"
)

const (
	// backgroundShare is the part of the slot time that is reserved for background work. It
	// exceeds the guaranteed 2% because a claim is charged in full even if it is cancelled.
	backgroundShare = 0.022
	// shareQueueSlack ranks the share against other work: it yields only to must work that is about to be late.
	shareQueueSlack = -1800 * time.Millisecond
	// shareClaimSlack is the slack of a claim under the share: must work preempts it, and look-ahead work does not.
	shareClaimSlack = 2 * time.Second
	// shareCarryOver bounds the time for which an unused share accumulates.
	shareCarryOver = 10 * time.Second
	// shareTimeout is the time without a due claim after which background work is reported busy.
	shareTimeout = 5 * time.Second
	// byteCarryOver bounds the time for which an unused byte budget accumulates.
	byteCarryOver = 10 * time.Second
)

// backgroundState schedules background windows. Titles take turns, one claim
// each, so a title's progress does not depend on its popularity.
type backgroundState struct {
	// rotation holds the titles that may have background work, longest waiting first.
	rotation *list.List
	// shardCount is the number of shards that divide the share and the byte budget.
	shardCount int
	// timeCredit is the slot time owed to background work, and byteCredit the output still allowed.
	timeCredit time.Duration
	byteCredit float64
	// servedAt is the last time at which a claim was made or none was due.
	servedAt time.Duration
}

// addViewer adds the viewer's title to the rotation if its background windows have a missing segment.
func (b *backgroundState) addViewer(current *viewer) {
	for _, window := range current.Windows {
		for _, candidate := range current.cursors {
			if current.title.rotationElement == nil && window.Tier == demand.Background &&
				candidate.track.ready.NextMissing(window.Start) < window.End {
				current.title.rotationElement = b.rotation.PushBack(current.title)
			}
		}
	}
}

func (b *backgroundState) removeTitle(removed *title) {
	if removed.rotationElement != nil {
		b.rotation.Remove(removed.rotationElement)
		removed.rotationElement = nil
	}
}

func (d *Dispatcher) accrueBackgroundBudgets() {
	state := &d.background
	slotShare := backgroundShare * float64(d.slotCount) / float64(state.shardCount)
	state.timeCredit = min(state.timeCredit+time.Duration(slotShare*float64(claim.TickInterval)),
		time.Duration(slotShare*float64(shareCarryOver)))
	byteRate := float64(d.config.BackgroundBytesPerSecond) / float64(state.shardCount)
	state.byteCredit = min(state.byteCredit+byteRate*claim.TickInterval.Seconds(), byteRate*byteCarryOver.Seconds())
	if !d.isShareDue() {
		state.servedAt = d.now
	}
}

func (d *Dispatcher) canClaimBackground() bool {
	return d.background.rotation.Len() > 0 && !d.storeAdmission.IsBusy[demand.Background] &&
		(d.config.BackgroundBytesPerSecond == 0 || d.background.byteCredit > 0)
}

func (d *Dispatcher) isShareDue() bool { return d.background.timeCredit > 0 && d.canClaimBackground() }

func (d *Dispatcher) isShareOverdue() bool {
	return d.isShareDue() && d.now-d.background.servedAt > shareTimeout
}

// claimBackground gives holder a claim for the title that has waited longest, and reports whether there was one.
func (d *Dispatcher) claimBackground(holder *worker, slack time.Duration) bool {
	state := &d.background
	for d.canClaimBackground() {
		next := state.rotation.Front().Value.(*title)
		first := d.findBackgroundSegment(next)
		if first == nil {
			state.removeTitle(next)
			continue
		}
		state.rotation.MoveToBack(next.rotationElement)
		granted := d.grantClaim(holder, first, slack)
		state.byteCredit -= float64(granted.Segments.Len()) * d.costs.estimateSize(granted.Track)
		state.servedAt = d.now
		charge := time.Duration(granted.Segments.Len()) * granted.Cost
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
func (d *Dispatcher) findBackgroundSegment(next *title) *cursor {
	var first *cursor
	for remaining := len(next.viewers); remaining > 0 && first == nil && next.isSchedulable(); remaining-- {
		next.backgroundOffset = (next.backgroundOffset + 1) % len(next.viewers)
		current := next.viewers[next.backgroundOffset]
		for _, window := range current.Windows {
			if window.Tier != demand.Background {
				continue
			}
			for _, candidate := range current.cursors {
				if index := d.findClaimable(candidate.track, window, nil); index < window.End && (first == nil || index < first.index) {
					first = &cursor{viewer: current, track: candidate.track, index: index}
				}
			}
		}
	}
	return first
}
