package slots

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// minExclusiveThreads is the thread count from which other jobs yield their cores to a blocking encode.
	minExclusiveThreads = 3
	// minYieldSlack is the slack from which a job of another title yields its core.
	// A loaded cluster has no such jobs, so it loses no throughput to idle cores.
	minYieldSlack = 10 * time.Second
)

// applyJobStates starts, suspends and resumes jobs to match the slot assignment.
func (m *Manager) applyJobStates() {
	m.shareBlockedCores()
	var exclusiveJobs []*job
	for _, held := range m.running {
		if held.isBlockingNow() || held.isExclusiveNow() {
			m.setSuspended(held, false)
			if held.threadCount >= minExclusiveThreads || held.isExclusiveNow() {
				exclusiveJobs = append(exclusiveJobs, held)
			}
		}
	}
	for _, held := range m.running {
		if held.Tier == demand.Must {
			m.setSuspended(held, slices.ContainsFunc(exclusiveJobs, held.yieldsCoreTo))
		}
	}
	exclusiveJobs = append(exclusiveJobs, m.listDividingJobs()...)
	for _, held := range m.running {
		if held.Tier != demand.Must {
			m.setSuspended(held, slices.ContainsFunc(exclusiveJobs, held.yieldsCoreTo))
		}
	}
}

// listDividingJobs returns the threaded jobs that are out of slack, if together they have the threads of an exclusive one.
func (m *Manager) listDividingJobs() (jobs []*job) {
	threadCount := 0
	for _, held := range m.running {
		if held.threadCount > 1 && held.Slack < 0 && !held.isSuspended {
			jobs, threadCount = append(jobs, held), threadCount+held.threadCount
		}
	}
	if threadCount < minExclusiveThreads {
		return nil
	}
	return jobs
}

// shareBlockedCores suspends the waiting jobs, except for one for each running job that waits for input.
func (m *Manager) shareBlockedCores() {
	idleCount := 0
	for _, held := range m.running {
		if held.isBlocked || held.isHeld {
			idleCount++
		}
	}
	if idleCount > 0 {
		slices.SortStableFunc(m.waiting, compareSlack)
	}
	for _, held := range m.waiting {
		hasCore := idleCount > 0 && !held.isBlocked
		if m.setSuspended(held, !hasCore); hasCore {
			idleCount--
		}
	}
}

// isBlockingNow includes the rest of the must window, for which the viewer waits next.
func (j *job) isBlockingNow() bool {
	return j.IsBlocking && (j.nextIndex == j.Segments.Start || j.Slack < 0)
}

func (j *job) isExclusiveNow() bool { return j.IsExclusive && j.Slack < 0 }

func (j *job) isMustVideo() bool { return j.Tier == demand.Must && j.Track.Kind() == segment.KindVideo }

func (j *job) yieldsCoreTo(exclusive *job) bool {
	if exclusive.isExclusiveNow() {
		return j.Slack >= 0 || j.Tier != demand.Must
	}
	return !j.isBlockingNow() && (j.Slack >= minYieldSlack || j.Title == exclusive.Title && !j.isStarted())
}

// setSuspended starts a job when it first stops being suspended.
func (m *Manager) setSuspended(held *job, isSuspended bool) {
	switch {
	case !held.isStarted() && !isSuspended:
		held.threadCount, held.startedEnd = m.computeThreadCount(held), held.Segments.End
		m.effects.StartJob(held.Claim, held.threadCount)
	case held.isStarted() && held.isSuspended != isSuspended:
		m.effects.SetJobSuspended(held.ID, isSuspended)
	}
	held.isSuspended = isSuspended
}

// computeThreadCount gives a blocking video segment every core that other must
// work does not use. The other must segments divide the cores among them.
func (m *Manager) computeThreadCount(started *job) int {
	if m.config.CoreCount < 2 || !started.isMustVideo() {
		return 1
	}
	mustCount, startedCount := 0, 0
	for _, held := range m.running {
		if held.isMustVideo() {
			mustCount++
			if held.isStarted() {
				startedCount++
			}
		}
	}
	if started.IsBlocking || started.IsExclusive {
		return max(m.config.CoreCount-startedCount, 1)
	}
	return max(m.config.CoreCount/max(mustCount, 1), 1)
}
