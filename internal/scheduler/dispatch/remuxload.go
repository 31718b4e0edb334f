package dispatch

// Remuxes get the slots that admitted encodes leave, but from minRemuxShare to maxRemuxShare of all.
const minRemuxShare, maxRemuxShare = 0.25, 0.85

// computeRemuxLoad returns demand.Backpressure.RemuxLoad.
func (d *Dispatcher) computeRemuxLoad() float64 {
	slotCount := float64(max(d.slotCount, 1))
	return d.remuxSlots / min(max(slotCount-d.ledger.SumChargedSlots(), minRemuxShare*slotCount), maxRemuxShare*slotCount)
}
