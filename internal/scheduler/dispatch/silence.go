package dispatch

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// Demand outlasts a viewer who has vanished, or whose gateway has moved it to another scheduler. It keeps
// its work, but causes no further must work, so it is not charged from then until its next statement.

// computeSilenceTimeout returns the time after a statement at which the viewer has
// played through that statement's must window, and has missed its next statement.
func (v *viewer) computeSilenceTimeout() time.Duration {
	return max(demand.MustHorizon, v.longestStatementGap*3/2)
}

// scheduleSilenceCheck follows each statement. A scheduled check is postponed when it is due, which costs less.
func (d *Dispatcher) scheduleSilenceCheck(current *viewer) {
	if current.isSilent = false; current.silenceNode.Owner == nil {
		d.silenceChecks.Set(&current.silenceNode, d.now+demand.MustHorizon)
	}
}

func (d *Dispatcher) detectSilentViewers() {
	for checked, isDue := d.silenceChecks.PopDue(d.now); isDue; checked, isDue = d.silenceChecks.PopDue(d.now) {
		switch silentAt := checked.playsAt + checked.computeSilenceTimeout(); {
		case checked.Rate == 0:
		case silentAt > d.now:
			d.silenceChecks.Set(&checked.silenceNode, silentAt)
		case checked.isMissingMustSegment():
			// A gateway does not repeat the unchanged demand of a waiting or stalled viewer.
			d.silenceChecks.Set(&checked.silenceNode, d.now+demand.MustHorizon)
		default:
			d.markViewerSilent(checked)
		}
	}
}

func (v *viewer) isMissingMustSegment() bool {
	for demanded, index := range v.iterateMustSegments(v.Windows) {
		if !demanded.ready.Contains(index) {
			return true
		}
	}
	return false
}

func (d *Dispatcher) markViewerSilent(silent *viewer) {
	if !silent.session.isWaiting() {
		silent.isSilent = true
		d.sessions.updateCharge(silent.session)
	}
}

// MarkGatewaySilent records that gateway may have moved its demand to other schedulers, which then charge it.
// Under overload the charges stay, because the gateway may instead have failed, and its sessions then return.
func (d *Dispatcher) MarkGatewaySilent(gateway GatewayID) {
	if d.ledger.IsOverloaded() {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(d.viewers[gateway])) {
		d.markViewerSilent(d.viewers[gateway][id])
	}
}
