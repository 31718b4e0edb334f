package dispatch

import "github.com/dimora/playhead/client"

const (
	// Remuxes get the slots that admitted encodes leave, but from minRemuxShare to maxRemuxShare of all.
	minRemuxShare, maxRemuxShare = 0.25, 0.85
	// limitingRemuxLoad is below 1, because gateways keep the load just below that.
	limitingRemuxLoad = 0.8
)

// computeRemuxLoad returns demand.Backpressure.RemuxLoad.
func (d *Dispatcher) computeRemuxLoad() float64 {
	slotCount := float64(max(d.slotCount, 1))
	return d.remuxSlots / min(max(slotCount-d.ledger.SumChargedSlots(), minRemuxShare*slotCount), maxRemuxShare*slotCount)
}

// FindRemuxLimit returns the client.Status.AdmissionLimit for which newcomers to originals would wait.
func (d *Dispatcher) FindRemuxLimit() string {
	switch {
	case d.ledger.HasStoreLimit():
		return client.LimitStore
	case d.computeRemuxLoad() > limitingRemuxLoad:
		return client.LimitWorkers
	default:
		return client.LimitSource
	}
}
