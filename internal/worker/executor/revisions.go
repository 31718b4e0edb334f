package executor

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// olderWorkerRetention covers the reconnection of a worker, and the publishes of one that has left.
	olderWorkerRetention = 5 * time.Second
	revisionPollInterval = 50 * time.Millisecond
)

var errOlderWorkers = problem.Errorf(problem.Busy, "the review awaits the upgrade of all workers and schedulers")

// RecordMinProbeRevision takes the lowest segment.ProbeRevision of a scheduler's workers. It is 0 from an older scheduler.
func (e *Executor) RecordMinProbeRevision(revision uint32) {
	if revision < segment.ProbeRevision {
		e.olderWorkerSeenAt.Store(new(time.Now()))
	}
}

// hasOlderWorkers reports whether workers with a lower segment.ProbeRevision may publish segments.
func (e *Executor) hasOlderWorkers() bool {
	seenAt := e.olderWorkerSeenAt.Load()
	return seenAt != nil && time.Since(*seenAt) < olderWorkerRetention
}

// waitForUpgrade returns nil once hasOlderWorkers is false, or errOlderWorkers at the next report of such a worker.
func (e *Executor) waitForUpgrade(ctx context.Context) error {
	for seenAt := e.olderWorkerSeenAt.Load(); e.hasOlderWorkers(); {
		if err := wait.Sleep(ctx, revisionPollInterval); err != nil {
			return err
		} else if e.olderWorkerSeenAt.Load() != seenAt {
			return errOlderWorkers
		}
	}
	return nil
}
