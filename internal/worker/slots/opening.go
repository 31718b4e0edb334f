package slots

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// A job reads the start of its input before it starts an encoder. Until then it has little memory, so
// it can wait without a slot, and many more such jobs can than stalled encoders.
const (
	openingJobsPerSlot = 8
	// minOpeningTime exceeds 99% of the first reads from S3.
	minOpeningTime = 300 * time.Millisecond
)

// HandleEncoderStart precedes a job's first use of its core. The job may have been suspended when the call returns.
func (m *Manager) HandleEncoderStart(now time.Duration, id claim.ID) {
	if held := m.findJob(id); held != nil {
		if held.hasEncoder = true; slices.Contains(m.opening, held) {
			m.advanceTime(now)
			m.reconcile()
		}
	}
}

// canOpenWithoutSlot reports whether held has waited long enough for its first input.
// That time falls as stalled jobs accumulate, because every further stalled title would delay the healthy ones.
func (m *Manager) canOpenWithoutSlot(held *job) bool {
	if held.hasEncoder || !held.isBlocked || held.Track.Kind() == segment.KindMetadata ||
		len(m.opening) >= openingJobsPerSlot*m.config.SlotCount {
		return false
	}
	stalledPerSlot := (len(m.opening) + len(m.stalled)) / m.config.SlotCount
	return held.readTime >= max(stallTime/time.Duration(1+stalledPerSlot), minOpeningTime, held.busyTime)
}

// placeOpenedJobs treats the jobs of m.opening that need an encoder as stalled ones that have got their input.
// One that would exceed the bound on encoders is suspended, and keeps what it has read.
func (m *Manager) placeOpenedJobs() {
	for _, held := range slices.Clone(m.opening) {
		switch {
		case !held.hasEncoder:
			continue
		case len(m.running) < m.config.SlotCount:
			m.running = append(m.running, held)
		case held.Slack < 0 && m.hasStalledCapacity():
			m.stalled = append(m.stalled, held)
			m.setSuspended(held, false)
		case held.Slack >= 0 || held.canPreempt(slices.MaxFunc(m.running, compareSlack)):
			m.waiting = append(m.waiting, held)
		default:
			m.setSuspended(held, true)
			continue
		}
		m.opening = deleteJob(m.opening, held)
	}
}

// listStalledJobs returns m.stalled and the jobs of m.opening that have waited as long.
func (m *Manager) listStalledJobs() []*job {
	jobs := slices.Clip(m.stalled)
	for _, held := range m.opening {
		if held.isStalled() {
			jobs = append(jobs, held)
		}
	}
	return jobs
}
