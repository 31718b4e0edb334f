package dispatch

import "slices"

func (w *worker) isSilent() bool {
	return w.silentTicks > w.tuning.IdleTimeoutTicks ||
		w.silentTicks-w.idleSilentTicks > w.tuning.UrgentLeaseTicks && len(w.leases) > 0
}

// expireLeases requeues the claims of a silent worker. If the worker resumes, it
// finishes their current segments, and the store keeps whichever version is first.
func (t *leaseTable) expireLeases(silent *worker) {
	silent.slots = nil
	t.pool.rankWorker(silent)
	for _, held := range slices.Backward(silent.leases) {
		if silent.silentTicks > t.tuning.LeaseTicks || t.isUrgent(held) {
			held.markInterrupted()
			t.revokeLease(held, held.nextIndex+1)
			t.statistics.ExpiredLeaseCount++
		}
	}
}

// markInterrupted marks the first missing segment of a lease whose holder is lost.
func (l *lease) markInterrupted() {
	if pending := l.track.pending[l.track.ready.FindMissing(l.Segments.Start)]; pending != nil {
		pending.isInterrupted = true
	}
}

func (t *leaseTable) isUrgent(held *lease) bool {
	return held.hasUrgentPublish || held.dueAt-held.Cost-t.now < t.tuning.UrgentSlack
}
