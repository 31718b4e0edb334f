package dispatch

import (
	"time"

	"github.com/dimora/playhead/internal/average"
)

const (
	// saturationSpan is the number of ticks over which slot time is averaged, and the
	// number of encodes that must work has queued for before that average is precise.
	saturationSpan = 10
	// minSlotUtilization is the utilization below which the slots are not the cause of a queue.
	minSlotUtilization = 0.75
)

// saturationDetector notices that must work queues while slots are idle. Each worker
// waits for its answer, so a scheduler that lacks CPU has no long queue of messages.
type saturationDetector struct {
	encodeTime, checkedAt time.Duration
	busySlots             average.Moving
	isSaturated           bool
}

func (d *Dispatcher) detectSaturation() {
	var encodeTime time.Duration
	for _, tierTime := range d.statistics.EncodeTime {
		encodeTime += tierTime
	}
	s := &d.saturation
	s.busySlots.AddSample(float64(encodeTime-s.encodeTime)/float64(max(d.now-s.checkedAt, 1)), saturationSpan)
	s.encodeTime, s.checkedAt = encodeTime, d.now
	s.isSaturated = s.busySlots.Mean*float64(d.ledger.CountSchedulers()) < minSlotUtilization*float64(d.slotCount) &&
		d.queue.hasQueuedLongerThan(max(2*preemptionDelay, saturationSpan*time.Duration(d.costs.getUnitCost())))
}

// IsSaturated reports whether the scheduler hands out work more slowly than its sessions need and the slots could take.
func (d *Dispatcher) IsSaturated() bool { return d.saturation.isSaturated }
