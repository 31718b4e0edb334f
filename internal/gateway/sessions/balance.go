package sessions

import (
	"math/rand/v2"
	"time"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

// journal/transfer-window.md has the measurements behind these values.
const (
	// The gateway's own delay counts as far as it exceeds peerDelayRatio times Table.PeerDelay.
	peerDelayRatio = 2
	// From minMoveDelay on, a share of the statements is asked to move. It grows by 1 for each moveDelayScale.
	minMoveDelay, moveDelayScale, maxMoveShare = 200 * time.Millisecond, time.Second, 0.5
)

// GetOwnDelay returns the time that the gateway's CPU and links add to a segment. Unlike a wait for the
// workers, the store or the source, another gateway would not have it. isAvailable is false while they defer newcomers.
func (t *Table) GetOwnDelay() (delay time.Duration, isAvailable bool) {
	queueTime, transferTime := t.Remuxes.Ingress.GetDelays()
	egressDelay := t.Egress.GetLastingDelay()
	t.starts.mutex.Lock()
	defer t.starts.mutex.Unlock()
	return queueTime + max(transferTime, t.starts.getCPUDelayLocked(), egressDelay), time.Since(t.createdAt) >= t.starts.ownRetryAt
}

// HasSpareCapacity reports whether this gateway would start and keep a newcomer now.
func (t *Table) HasSpareCapacity() bool {
	delay, _ := t.GetOwnDelay()
	return delay < minMoveDelay && !t.HasWaitingSessions() && !t.HasRemuxWaiters() &&
		t.Remuxes.GetState(0) == capacity.Free && t.Egress.GetState(0) == capacity.Free
}

// ShouldMove returns client.DemandResult.PrefersOtherGateway for an accepted statement. A delay that all gateways
// have moves nobody, because a move costs a look-up of the title and up to two segments.
func (t *Table) ShouldMove(hasPlayed bool) bool {
	delay, _ := t.GetOwnDelay()
	excess := float64(delay-minMoveDelay) - peerDelayRatio*float64(t.PeerDelay.Load())
	return excess > 0 && (!hasPlayed || rand.Float64() < min(excess/float64(moveDelayScale), maxMoveShare))
}
