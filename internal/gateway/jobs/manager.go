// Package jobs runs durable index and warm jobs. A job is a few sequences of write-once records in the store. Any
// gateway runs one whose checkpoints have stopped, and loses it when another gateway writes the next checkpoint.
package jobs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"reflect"
	"slices"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	maxRunningJobs = 100
	// An ended job is erased after retention, or once maxEndedJobs others have ended later.
	maxEndedJobs = 1000
	retention    = 30 * 24 * time.Hour
	// agingInterval is the step by which the Age of a registration grows.
	agingInterval = time.Hour
	// maxListedEndedJobs bounds the ended jobs of ListJobs.
	maxListedEndedJobs = 20
	// maxCheckpointsPerPage bounds the searches for one page of results.
	maxCheckpointsPerPage = 100
	readConcurrency       = 16
)

// Errors of requests.
var (
	ErrNotFound = errors.New("no job has this ID: it may have been erased")
	ErrIDInUse  = errors.New("id is that of another job")
)

// Progress counts the segments of a warm job.
type Progress struct {
	SegmentCount      int `json:"segment_count,omitempty"`
	ReadySegmentCount int `json:"ready_segment_count,omitempty"`
}

// Capacity is what the cluster currently offers to jobs.
type Capacity struct {
	SlotCount int
	// WaitReason is empty unless jobs cannot progress.
	WaitReason string
}

// Source lists the titles of jobs.
type Source interface {
	// IsTitle fails if the source cannot tell.
	IsTitle(ctx context.Context, name string) (bool, error)
	// ListDirectory yields the entries of directory that follow after, in a fixed order. The paths of directories end with "/".
	ListDirectory(ctx context.Context, directory, after string) (iter.Seq[string], error)
}

// Config holds the collaborators of a Manager.
type Config struct {
	Store  Store
	Source Source
	Logger *slog.Logger
	// ProcessTitle does the work of request for one title. Its result is ignored if ctx is done.
	ProcessTitle func(ctx context.Context, request *client.JobRequest, item Item, onProgress func(Progress)) client.JobResult
	GetCapacity  func(ctx context.Context) Capacity
	// IsIsolated reports whether this gateway lacks something that another one has, and must leave the jobs to it.
	IsIsolated func() bool
}

// Manager is safe for concurrent use.
type Manager struct {
	config   Config
	registry *registry
	// checkpointCounts holds the last known number of checkpoints of jobs.
	checkpointCounts *otter.Cache[segment.Version, int]
	// created receives the jobs that this gateway has created, and runs without waiting for takeoverTimeout.
	created chan segment.Version
}

// NewManager returns a manager that runs no job until Run is called.
func NewManager(config Config) *Manager {
	return &Manager{
		config: config, registry: newRegistry(config.Store), created: make(chan segment.Version, maxRunningJobs),
		checkpointCounts: otter.Must(&otter.Options[segment.Version, int]{MaximumSize: maxRunningJobs + maxEndedJobs}),
	}
}

// CreateJob stores request, which has passed ValidateRequest. A repetition with the same ID returns the job of the first.
func (m *Manager) CreateJob(ctx context.Context, request client.JobRequest) (client.Job, error) {
	request.ID = cmp.Or(request.ID, client.GenerateJobID())
	id, _ := segment.ParseVersion(request.ID)
	records := newJobRecords(m.config.Store, id).pinEpoch()
	// The registration comes first, so that no record is left without one.
	if err := m.registry.updateList(ctx, func(jobs []registration) ([]registration, error) {
		if slices.ContainsFunc(jobs, func(job registration) bool { return job.ID == id }) {
			return jobs, nil
		} else if len(jobs)-len(listEndedJobs(jobs)) >= maxRunningJobs {
			return nil, problem.Errorf(problem.Busy, "%d jobs are running, which is the limit", maxRunningJobs)
		}
		return append(jobs, registration{ID: id}), nil
	}); err != nil {
		return client.Job{}, convertStoreError(err)
	}
	err := records.submission.writeRecord(ctx, 0, submission{Request: request, CreatedAt: time.Now().UTC()})
	switch {
	case errors.Is(err, errConflict):
		var first submission
		if first, err = records.submission.readRecord(ctx, 0); errors.Is(err, model.ErrNotFound) {
			return m.CreateJob(ctx, request) // A restore can have undone the registration.
		} else if err == nil && !reflect.DeepEqual(first.Request, request) {
			return client.Job{}, ErrIDInUse
		}
	case errors.Is(err, model.ErrRetired):
		return client.Job{}, ErrIDInUse
	case err == nil:
		select {
		case m.created <- id:
		default: // The job starts after takeoverTimeout.
		}
	}
	if err != nil {
		return client.Job{}, convertStoreError(err)
	}
	last, _, err := m.readCheckpoint(ctx, records)
	return last.Job, convertStoreError(err)
}

// readCheckpoint returns the last of a job's count checkpoints, or the state before the first.
func (m *Manager) readCheckpoint(ctx context.Context, records jobRecords) (last checkpoint, count int, err error) {
	expectedCount, _ := m.checkpointCounts.GetIfPresent(records.title.Version)
	if last, count, err = records.checkpoints.readLast(ctx, expectedCount); err != nil || count > 0 {
		m.checkpointCounts.Set(records.title.Version, max(count, 1))
		return last, count, err
	}
	submitted, err := records.submission.readRecord(ctx, 0)
	if err != nil {
		return last, 0, err
	}
	return checkpoint{Job: client.Job{
		ID: records.title.Version.String(), Kind: submitted.Request.Kind, State: client.JobRunning,
		FirstTitle: submitted.Request.Titles[0], CreatedAt: submitted.CreatedAt, StatusCounts: map[string]int{},
	}}, 0, nil
}

// GetJob returns job id with at most limit of its results, after the first skippedCount.
func (m *Manager) GetJob(ctx context.Context, id segment.Version, skippedCount, limit int) (client.JobPage, error) {
	records := newJobRecords(m.config.Store, id)
	last, count, err := m.readCheckpoint(ctx, records)
	result, next := client.JobPage{Job: last.Job, Results: []client.JobResult{}}, skippedCount
	for index, searchCount := -1, 0; err == nil && next < last.Job.ResultCount && len(result.Results) < limit &&
		searchCount < maxCheckpointsPerPage; searchCount++ {
		found := last
		if next < last.Job.ResultCount-len(last.Results) {
			index, err = searchFrom(index+1, func(index int) (bool, error) {
				record, err := records.checkpoints.readRecord(ctx, min(index, count-1))
				if record.Job.ResultCount > next {
					found = record
				}
				return record.Job.ResultCount > next, err
			})
		}
		if err == nil {
			results := found.Results[len(found.Results)-(found.Job.ResultCount-next):]
			result.Results = append(result.Results, results[:min(len(results), limit-len(result.Results))]...)
			next = skippedCount + len(result.Results)
		}
	}
	if next < last.Job.ResultCount || last.Job.State == client.JobRunning {
		result.NextCursor = fmt.Sprint(next)
	}
	return result, convertStoreError(err)
}

// ListJobs returns the running jobs and the latest others, newest first.
func (m *Manager) ListJobs(ctx context.Context) ([]client.Job, error) {
	registered, _, err := m.registry.readList(ctx)
	ended := listEndedJobs(registered)
	omitted := ended[min(len(ended), maxListedEndedJobs):]
	registered = slices.DeleteFunc(registered, func(job registration) bool { return slices.Contains(omitted, job) })
	jobs := make([]client.Job, len(registered))
	var reads errgroup.Group
	reads.SetLimit(readConcurrency)
	for offset, job := range registered {
		reads.Go(func() error {
			last, _, err := m.readCheckpoint(ctx, newJobRecords(m.config.Store, job.ID))
			if jobs[len(jobs)-1-offset] = last.Job; isGone(err) {
				return nil
			}
			return err
		})
	}
	err = cmp.Or(reads.Wait(), err)
	return slices.DeleteFunc(jobs, func(job client.Job) bool { return job.ID == "" }), convertStoreError(err)
}

// listEndedJobs returns the last ended first.
func listEndedJobs(jobs []registration) []registration {
	ended := slices.DeleteFunc(slices.Clone(jobs), func(job registration) bool { return job.EndedAt.IsZero() })
	slices.SortFunc(ended, func(a, b registration) int { return b.EndedAt.Compare(a.EndedAt) })
	return ended
}

// CancelJob ends job id unless it has ended. With shouldErase, it also deletes its records.
func (m *Manager) CancelJob(ctx context.Context, id segment.Version, shouldErase bool) (client.Job, error) {
	for {
		records := newJobRecords(m.config.Store, id).pinEpoch()
		last, count, err := m.readCheckpoint(ctx, records)
		if err == nil && last.Job.State == client.JobRunning {
			last.Job.State, last.Job.Detail, last.Results = client.JobCancelled, "", nil
			if !shouldErase { // An erasure ends the run too, and needs no space in the store.
				err = records.checkpoints.writeRecord(ctx, count, last)
			}
		}
		if err == nil && shouldErase {
			err = m.eraseJob(ctx, id)
		} else if err == nil {
			err = m.registerEnd(ctx, id)
		}
		if problem.GetCode(err) == problem.StoreFull && !shouldErase {
			return last.Job, fmt.Errorf("%w: erase the job, which needs no space", err)
		} else if !errors.Is(err, errConflict) {
			return last.Job, convertStoreError(err)
		}
	}
}

func (m *Manager) registerEnd(ctx context.Context, id segment.Version) error {
	return m.registry.updateList(ctx, func(jobs []registration) ([]registration, error) {
		if offset := slices.Index(jobs, registration{ID: id}); offset >= 0 {
			endedAt := time.Now().UTC()
			if ended := listEndedJobs(jobs); len(ended) > 0 && !endedAt.After(ended[0].EndedAt) {
				endedAt = ended[0].EndedAt.Add(time.Nanosecond)
			}
			jobs[offset].EndedAt = endedAt
		}
		return jobs, nil
	})
}

func (m *Manager) eraseJob(ctx context.Context, id segment.Version) error {
	if err := m.config.Store.RetireVersion(ctx, newJobRecords(m.config.Store, id).title); err != nil {
		return err
	}
	err := m.registry.updateList(ctx, func(jobs []registration) ([]registration, error) {
		return slices.DeleteFunc(jobs, func(job registration) bool { return job.ID == id }), nil
	})
	if problem.GetCode(err) == problem.StoreFull {
		return nil // The registration holds only the ID, and is removed later.
	}
	return err
}

// isGone reports whether err is that of a job that was never stored, was erased, or was lost with most of the store's disks.
func isGone(err error) bool {
	return errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrRetired) || errors.Is(err, model.ErrDestroyed)
}

func convertStoreError(err error) error {
	if isGone(err) {
		return ErrNotFound
	} else if err != nil && problem.GetCode(err) == problem.Internal {
		return problem.Errorf(problem.Busy, "access the job in the store: %w", err)
	}
	return err
}
