package dispatch

import (
	"slices"
	"time"
)

const (
	// From its second fault on, a worker gets no claims for minQuarantine, doubled for each further fault.
	minQuarantine = 2 * time.Second
	maxQuarantine = 32 * time.Second
	// faultRetention is the time without a fault after which a worker's count starts again.
	faultRetention = time.Minute
	// workersPerQuarantine bounds the capacity that a flaky source or store can put in quarantine.
	workersPerQuarantine = 10
)

// workerFaults records the failures of a worker at segments that another worker then made.
type workerFaults struct {
	count    int
	lastErr  error
	lastAt   time.Duration
	duration time.Duration
}

func (d *Dispatcher) recordWorkerFault(suspect *worker, err error) {
	faults := &suspect.faults
	if d.now-faults.lastAt > faultRetention {
		*faults = workerFaults{}
	}
	faults.count, faults.lastErr, faults.lastAt = faults.count+1, err, d.now
	if faults.count > 1 && !d.isQuarantined(suspect) && d.workers[suspect.id] != nil &&
		len(d.quarantined) <= len(d.workers)/workersPerQuarantine {
		faults.duration = min(max(2*faults.duration, minQuarantine), maxQuarantine)
		d.quarantined, suspect.slots = append(d.quarantined, suspect), nil
		d.rankWorker(suspect)
	}
}

func (d *Dispatcher) isQuarantined(checked *worker) bool {
	return slices.Contains(d.quarantined, checked)
}

// isFaulty reports whether a worker has recently had repeated faults, in quarantine or not.
func (d *Dispatcher) isFaulty(checked *worker) bool {
	return checked.faults.count > 1 && d.now-checked.faults.lastAt <= faultRetention
}

// expireQuarantines also ends them if no other worker takes claims. A worker's next report restores its slots.
func (d *Dispatcher) expireQuarantines() {
	d.quarantined = slices.DeleteFunc(d.quarantined, func(listed *worker) bool {
		return d.now >= listed.faults.lastAt+listed.faults.duration || d.slotCount == 0
	})
}
