package jobs

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	registryPollInterval = 2 * time.Second
	// takeoverTimeout is the time without a new checkpoint after which another gateway runs a job.
	takeoverTimeout = 3 * heartbeatInterval
	// submissionTimeout is the time after which a registration without a request is removed.
	submissionTimeout = time.Minute
)

// Run supervises every running job, and erases expired ones, until ctx is done.
func (m *Manager) Run(ctx context.Context) {
	var group sync.WaitGroup
	defer group.Wait()
	var supervised sync.Map
	startSupervision := func(id segment.Version, isCreator bool) {
		if _, isSupervised := supervised.LoadOrStore(id, nil); !isSupervised {
			group.Go(func() {
				defer supervised.Delete(id)
				m.superviseJob(ctx, newJobRecords(m.config.Store, id), isCreator)
			})
		}
	}
	group.Go(func() { m.ageEndedJobs(ctx) })
	group.Go(func() {
		for wait.Sleep(ctx, registryPollInterval) == nil {
			registered, _, _ := m.registry.readList(ctx) // The next poll retries.
			for _, job := range registered {
				if job.EndedAt.IsZero() {
					startSupervision(job.ID, false)
				}
			}
			m.eraseExpiredJobs(ctx, registered)
		}
	})
	for {
		select {
		case id := <-m.created:
			startSupervision(id, true)
		case <-ctx.Done():
			return
		}
	}
}

// ageEndedJobs adds agingInterval to the Age of each ended job that has not changed for that long, until ctx is done.
// So no two gateways count the same time.
func (m *Manager) ageEndedJobs(ctx context.Context) {
	for {
		earlier, _, _ := m.registry.readList(ctx) // A failed read or update only delays an erasure.
		if wait.Sleep(ctx, agingInterval) != nil {
			return
		}
		_ = m.registry.updateList(ctx, func(jobs []registration) ([]registration, error) {
			for offset, job := range jobs {
				if !job.EndedAt.IsZero() && slices.Contains(earlier, job) {
					jobs[offset].Age += agingInterval
				}
			}
			return jobs, nil
		})
	}
}

func (m *Manager) eraseExpiredJobs(ctx context.Context, registered []registration) {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	for rank, job := range slices.Backward(listEndedJobs(registered)) {
		if rank < maxEndedJobs && job.Age < retention || m.eraseJob(ctx, job.ID) != nil {
			return
		}
	}
}

// superviseJob runs the job whenever no other gateway does, and returns when it has ended.
func (m *Manager) superviseJob(ctx context.Context, records jobRecords, isCreator bool) {
	id, foundAt := records.title.Version, time.Now()
	lastCount, changedAt := 0, foundAt
	for ctx.Err() == nil {
		records = records.pinEpoch()
		last, count, err := m.readCheckpoint(ctx, records)
		if !isGone(err) {
			foundAt = time.Now() // Only a lasting absence permits the erasure.
		}
		switch {
		case isGone(err) && time.Since(foundAt) > submissionTimeout:
			_ = m.eraseJob(ctx, id) // After a failure, the job is still registered, and is supervised again.
			return
		case err == nil && last.Job.State != client.JobRunning:
			_ = m.registerEnd(ctx, id)
			return
		case err != nil || count != lastCount:
			lastCount, changedAt = count, time.Now()
		case (isCreator && count == 0 || time.Since(changedAt) >= takeoverTimeout) && !m.config.IsIsolated():
			m.config.Logger.Info("running a job", "job", id, "result_count", last.Job.ResultCount)
			err = runJob(ctx, m.config, records, last, count)
			if foundAt = time.Now(); err == nil {
				continue
			} else if changedAt = time.Now(); ctx.Err() == nil && !errors.Is(err, errConflict) && !isGone(err) {
				m.config.Logger.Warn("stopped running a job", "job", id, "error", err)
			}
		}
		_ = wait.Sleep(ctx, commitInterval)
	}
}
