package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/scheduler/timeheap"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// saturationSpan is the number of ticks over which the detector averages.
	saturationSpan = 5
	// timerSlack is the input delay of an idle scheduler.
	timerSlack = 2 * time.Millisecond
)

// saturationDetector notices that work queues while slots wait for the scheduler. Each worker
// waits for its answer, so a scheduler that lacks CPU has no long queue of messages.
type saturationDetector struct {
	encodeTime, checkedAt time.Duration
	// queuedShare is the share of the ticks at which work was queued. inputDelay is in nanoseconds.
	busySlots, queuedShare, inputDelay average.Moving
}

// AddDelaySample records the time for which an input has waited for the scheduler's CPU.
func (d *Dispatcher) AddDelaySample(delay time.Duration) {
	d.saturation.inputDelay.AddExponentialSample(float64(delay), saturationSpan)
}

func (d *Dispatcher) detectSaturation() {
	var encodeTime time.Duration
	for _, tierTime := range d.statistics.EncodeTime {
		encodeTime += tierTime
	}
	var queued float64
	if slices.ContainsFunc(d.queue.queues[classSeeking:], func(queue timeheap.Heap[*cursor]) bool { return len(queue) > 0 }) {
		queued = 1
	}
	s := &d.saturation
	s.busySlots.AddSample(float64(encodeTime-s.encodeTime)/float64(max(d.now-s.checkedAt, 1)), saturationSpan)
	s.queuedShare.AddExponentialSample(queued, saturationSpan)
	isSaturated := s.queuedShare.Mean > 0.5 &&
		s.inputDelay.Mean > max(float64(timerSlack), (1-d.tuning.MinSlotUtilization)*d.costs.getUnitCost()) &&
		s.busySlots.Mean*float64(d.ledger.CountSchedulers()) < d.tuning.MinSlotUtilization*float64(d.slotCount)
	d.ledger.MeasureThroughput(d.now-s.checkedAt, isSaturated,
		float64(d.tuning.AmortizedRunLength)*d.costs.estimateSize(segment.Track720p))
	s.encodeTime, s.checkedAt = encodeTime, d.now
}

// IsSaturated reports whether the scheduler hands out work more slowly than the slots could take it.
func (d *Dispatcher) IsSaturated() bool { return d.ledger.IsSchedulerSaturated() }
