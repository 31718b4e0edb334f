package slots

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

// A slow or hung source must delay only its own title, and a slow read must not fail. So a job that mostly
// waits for input continues without a slot, and a title starts no more such jobs than the worker has slots.
const (
	// stallTime is the time that a job waits for the input of one segment before it frees its slot.
	stallTime = time.Second
	// stalledJobsPerSlot bounds the memory of stalled encoders.
	stalledJobsPerSlot = 2
	// A further stalled job evicts one that has waited for minEvictionTime. For evictionMemoryTime,
	// the title of that one then starts no job that would need another eviction.
	minEvictionTime, evictionMemoryTime = 3 * time.Second, 30 * time.Second
	// maxDeferralTime is the time after which a deferred claim is released, because another worker may be able to read its source.
	maxDeferralTime = time.Second
)

// isStalled excludes a probe or an index pass that can be preempted:
// it could lose hours of progress while it waits for a slot again.
func (j *job) isStalled() bool {
	return j.isBlocked && j.readTime >= max(stallTime, j.busyTime) && (j.Track.Kind() != segment.KindMetadata || j.Slack < 0)
}

// mayReadWholeSource is true for an upgrade, and for the probe after a superseded version.
func (j *job) mayReadWholeSource() bool {
	return j.Track == segment.TrackManifest && (j.nextIndex > 0 || !j.Title.Generation.IsFirst())
}

// listClaims returns the IDs of the jobs of owner that isListed selects.
func listClaims(owner *link, isListed func(*job) bool, lists ...[]*job) (ids []claim.ID) {
	for _, jobs := range lists {
		for _, held := range jobs {
			if held.link == owner && isListed(held) {
				ids = append(ids, held.ID)
			}
		}
	}
	return ids
}

// updateStalledJobs moves jobs between their slots and m.stalled, and returns slots to m.held.
func (m *Manager) updateStalledJobs() {
	maps.DeleteFunc(m.evictionTimes, func(_ segment.TitleRef, evictedAt time.Duration) bool {
		return m.now-evictedAt >= evictionMemoryTime
	})
	for _, slotless := range [...]*[]*job{&m.stalled, &m.held} {
		for _, held := range slices.Clone(*slotless) {
			switch {
			case held.isBlocked || held.isHeld:
			case len(m.running) < m.config.SlotCount:
				*slotless, m.running = deleteJob(*slotless, held), append(m.running, held)
			case held.Slack >= 0: // Late work is never suspended.
				*slotless, m.waiting = deleteJob(*slotless, held), append(m.waiting, held)
			}
		}
	}
	for _, held := range slices.Clone(m.running) {
		switch {
		case m.canOpenWithoutSlot(held):
			m.opening = append(m.opening, held)
		case held.isStalled() && m.ensureStalledCapacity():
			m.stalled = append(m.stalled, held)
		default:
			continue
		}
		m.running = deleteJob(m.running, held)
		m.setSuspended(held, false)
		m.pollSchedulers()
	}
}

// updateDeferredJobs moves jobs that have not started between m.waiting and m.deferred.
func (m *Manager) updateDeferredJobs() {
	for _, held := range slices.Clone(m.deferred) {
		if !m.isTakingClaims() || !m.isTitleStalled(held.Title) || m.now-held.receivedAt >= maxDeferralTime {
			m.releaseJob(held)
		}
	}
	if len(m.stalled)+len(m.opening) == 0 {
		return
	}
	for _, held := range slices.Clone(m.waiting) {
		if !held.isStarted() && m.isTakingClaims() && m.isTitleStalled(held.Title) {
			m.waiting, m.deferred = deleteJob(m.waiting, held), append(m.deferred, held)
		}
	}
}

// isTitleStalled reports whether title has a stalled job, and with its running jobs has reached its limit.
// That includes an evicted title while m.stalled is full.
func (m *Manager) isTitleStalled(title segment.TitleRef) bool {
	if _, isEvicted := m.evictionTimes[title]; isEvicted && !m.hasStalledCapacity() {
		return true
	}
	stalledCount := countJobs(m.listStalledJobs(), title)
	return stalledCount > 0 && stalledCount+countJobs(m.running, title) >= m.computeTitleLimit()
}

// computeTitleLimit divides the capacity of m.stalled among the stalled titles and one more.
func (m *Manager) computeTitleLimit() int {
	titles := map[segment.TitleRef]bool{}
	for _, held := range m.listStalledJobs() {
		titles[held.Title] = true
	}
	return max(stalledJobsPerSlot*m.config.SlotCount/(len(titles)+1), 1)
}

func (m *Manager) hasStalledCapacity() bool {
	return len(m.stalled) < stalledJobsPerSlot*m.config.SlotCount
}

// ensureStalledCapacity reports whether m.stalled can take a job. If it is full, a title over its limit releases its latest one.
// Otherwise it evicts a job, but none of the oldest SlotCount, so that jobs complete although every source is slow.
func (m *Manager) ensureStalledCapacity() bool {
	if m.hasStalledCapacity() {
		return true
	}
	limit := m.computeTitleLimit()
	for _, held := range slices.Backward(m.stalled) {
		if countJobs(m.stalled, held.Title) > limit {
			m.releaseJob(held)
			return true
		}
	}
	for _, held := range m.stalled[m.config.SlotCount:] {
		if held.readTime >= minEvictionTime && !held.mayReadWholeSource() {
			m.evictionTimes[held.Title] = m.now
			m.releaseJob(held)
			return true
		}
	}
	return false
}

func countJobs(jobs []*job, title segment.TitleRef) (jobCount int) {
	for _, held := range jobs {
		if held.Title == title {
			jobCount++
		}
	}
	return jobCount
}
