package dispatch

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/problem"
)

// workerFaults records the failures of a worker at segments that another worker then made.
type workerFaults struct {
	count    int
	lastErr  error
	lastAt   time.Duration
	duration time.Duration
	// isSharedOutage means that the other worker's success can be due to the end of a source outage.
	isSharedOutage bool
}

// isTitleFault reports whether err names the content of a title as its cause.
func isTitleFault(err error) bool {
	code := problem.GetCode(err)
	return code == problem.SourceDamaged || code == problem.UnsupportedMedia || code == problem.SourceArchived
}

// recordSuccess clears a count that damaged titles can explain: the other worker can have had the lost bytes in its cache.
func (f *workerFaults) recordSuccess() {
	if f.count > 0 && isTitleFault(f.lastErr) {
		f.count--
	}
}

func (p *workerPool) recordWorkerFault(suspect *worker, err error) {
	faults := &suspect.faults
	if p.now-faults.lastAt > p.tuning.FaultRetention {
		*faults = workerFaults{}
	}
	faults.count, faults.lastErr, faults.lastAt, faults.isSharedOutage = faults.count+1, err, p.now, false
	if faults.count > 1 && !p.isQuarantined(suspect) && p.workers[suspect.id] != nil &&
		len(p.quarantined) <= len(p.workers)/p.tuning.WorkersPerQuarantine {
		faults.duration = min(max(2*faults.duration, p.tuning.MinQuarantine), p.tuning.MaxQuarantine)
		p.quarantined, suspect.slots = append(p.quarantined, suspect), nil
		p.rankWorker(suspect)
	}
}

func (p *workerPool) isQuarantined(checked *worker) bool {
	return slices.Contains(p.quarantined, checked)
}

// isFaulty reports whether a worker has recently had repeated faults, in quarantine or not.
func (p *workerPool) isFaulty(checked *worker) bool {
	return checked.faults.count > 1 && p.now-checked.faults.lastAt <= p.tuning.FaultRetention
}

// expireQuarantines also ends them if no other worker takes claims. A worker's next report restores its slots.
func (p *workerPool) expireQuarantines() {
	p.quarantined = slices.DeleteFunc(p.quarantined, func(listed *worker) bool {
		return p.now >= listed.faults.lastAt+listed.faults.duration || p.slotCount == 0
	})
}
