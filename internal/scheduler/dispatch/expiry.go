package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
)

const (
	// urgentLeaseTicks is the silence after which a worker loses its urgent claims and receives no new ones.
	urgentLeaseTicks = int(400 * time.Millisecond / claim.TickInterval)
	// idleTimeoutTicks is the same for a worker without claims, which sends heartbeats less often.
	idleTimeoutTicks = int(650 * time.Millisecond / claim.TickInterval)
	// leaseTicks is the silence after which a worker loses all claims.
	leaseTicks = int(1200 * time.Millisecond / claim.TickInterval)
	// urgentSlack is the slack of a replacement encode below which a claim is urgent.
	urgentSlack = time.Second
)

func (w *worker) isSilent() bool {
	return w.silentTicks > idleTimeoutTicks || w.silentTicks-w.idleSilentTicks > urgentLeaseTicks && len(w.leases) > 0
}

// expireLeases requeues the claims of a silent worker. If the worker resumes, it
// finishes their current segments, and the store keeps whichever version is first.
func (t *leaseTable) expireLeases(silent *worker) {
	silent.slots = nil
	t.pool.rankWorker(silent)
	for _, held := range slices.Backward(silent.leases) {
		if silent.silentTicks > leaseTicks || t.isUrgent(held) {
			held.markInterrupted()
			t.revokeLease(held, held.nextIndex+1)
			t.statistics.ExpiredLeaseCount++
		}
	}
}

func (t *leaseTable) isUrgent(held *lease) bool {
	return held.hasUrgentPublish || held.dueAt-held.Cost-t.now < urgentSlack
}
