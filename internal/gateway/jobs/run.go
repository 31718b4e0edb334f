package jobs

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A run writes a checkpoint every commitInterval, and every heartbeatInterval if nothing has changed.
	commitInterval    = time.Second
	heartbeatInterval = 3 * time.Second
	capacityInterval  = 3 * time.Second
	// A run keeps titlesPerSlot titles in progress for each slot, so that none idles between two, and at least minOpenTitles.
	titlesPerSlot = 2
	minOpenTitles = 64
	// maxPendingResults and maxDetailBytes keep a checkpoint below the size limit of an object.
	maxPendingResults = 2000
	maxDetailBytes    = 1000
)

var errIsolated = errors.New("the gateway is isolated")

// run is one gateway's execution of a job, from a checkpoint until it ends or fails.
type run struct {
	Config
	records jobRecords
	request client.JobRequest
	// changed is notified when a title or a page can be started, and ended when the last title has a result.
	changed wait.Broadcast
	ended   wait.Signal

	mutex sync.Mutex
	// state is the next checkpoint, without what openTitles holds.
	state checkpoint
	// openTitles has the position of each title that is in progress, or was in the checkpoint that the run resumes.
	openTitles   map[int]Progress
	maxOpenCount int
}

// runJob resumes from last, the last of count checkpoints. It returns nil once it has committed the end of the job.
func runJob(ctx context.Context, config Config, records jobRecords, last checkpoint, count int) error {
	submitted, err := records.submission.readRecord(ctx, 0)
	if err != nil {
		return err
	}
	r := &run{
		Config: config, records: records, request: submitted.Request, ended: wait.NewSignal(),
		state: last, openTitles: map[int]Progress{}, maxOpenCount: minOpenTitles,
	}
	r.state.Results, r.state.Writer = nil, rand.Text()
	for _, position := range last.OpenPositions {
		r.openTitles[position] = Progress{}
	}
	// The first checkpoint decides which of the gateways that take over together states demand.
	if err := r.writeCheckpoint(ctx, count, r.takeCheckpoint()); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return r.listTitles(ctx) })
	group.Go(func() error { return r.startTitles(ctx, group, last) })
	group.Go(func() error { return r.followCapacity(ctx) })
	isFinished := false
	group.Go(func() (err error) {
		err = r.commitProgress(ctx, count+1)
		if isFinished = err == nil; isFinished {
			cancel()
		}
		return err
	})
	if err := group.Wait(); !isFinished {
		return err
	}
	return nil
}

// updateState calls change with the mutex held.
func (r *run) updateState(change func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	change()
	if r.isFinishedLocked() {
		r.ended.Notify()
	}
	r.changed.Notify()
}

func (r *run) isFinishedLocked() bool {
	return r.state.Job.IsListed && r.state.Job.ResultCount == r.state.Job.TitleCount
}

// waitUntil returns once condition, which it calls with the mutex held, is true.
func (r *run) waitUntil(ctx context.Context, condition func() bool) error {
	for {
		r.mutex.Lock()
		changed, isMet := r.changed.GetChannel(), condition()
		if r.mutex.Unlock(); isMet {
			return nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (r *run) followCapacity(ctx context.Context) error {
	for !r.IsIsolated() {
		capacity := r.GetCapacity(ctx)
		r.updateState(func() {
			r.maxOpenCount, r.state.Job.Detail = max(titlesPerSlot*capacity.SlotCount, minOpenTitles), capacity.WaitReason
		})
		if err := wait.Sleep(ctx, capacityInterval); err != nil {
			return err
		}
	}
	return errIsolated
}

// startTitles starts the titles that have no result in resumed, in the order of the pages.
func (r *run) startTitles(ctx context.Context, group *errgroup.Group, resumed checkpoint) error {
	var indexes []int
	for _, position := range append(slices.Clip(resumed.OpenPositions), resumed.NextPosition) {
		indexes = append(indexes, position/maxPageLength)
	}
	for indexes = slices.Compact(indexes); ; indexes = indexes[1:] {
		current, err := r.waitForPage(ctx, indexes[0])
		if err != nil {
			return err
		}
		for offset, item := range current.Items {
			position := indexes[0]*maxPageLength + offset
			if position >= resumed.NextPosition {
				if err := r.waitUntil(ctx, func() bool { return r.openTitleLocked(position) }); err != nil {
					return err
				}
			} else if _, isOpen := slices.BinarySearch(resumed.OpenPositions, position); !isOpen {
				continue
			}
			group.Go(func() error { return r.processItem(ctx, position, item) })
		}
		if current.IsLast {
			return nil
		} else if len(indexes) == 1 {
			indexes = append(indexes, indexes[0]+1)
		}
	}
}

func (r *run) waitForPage(ctx context.Context, index int) (page, error) {
	for titleCount := -1; ; {
		// Each page adds a title or ends the listing.
		if err := r.waitUntil(ctx, func() bool {
			previousCount := titleCount
			titleCount = r.state.Job.TitleCount
			return titleCount != previousCount || r.state.Job.IsListed
		}); err != nil {
			return page{}, err
		}
		isListed := false
		r.updateState(func() { isListed = r.state.Job.IsListed })
		if stored, err := r.records.pages.readRecord(ctx, index); !errors.Is(err, model.ErrNotFound) {
			return stored, err
		} else if isListed {
			return page{IsLast: true}, nil // The last page was full.
		}
	}
}

func (r *run) openTitleLocked(position int) bool {
	if len(r.openTitles) >= r.maxOpenCount || len(r.state.Results) >= maxPendingResults {
		return false
	}
	r.openTitles[position], r.state.NextPosition = Progress{}, position+1
	return true
}

func (r *run) processItem(ctx context.Context, position int, item Item) error {
	result := client.JobResult{Status: client.ResultFailed, Detail: item.Failure}
	if item.Failure == "" {
		result = r.ProcessTitle(ctx, &r.request, item, func(progress Progress) {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			r.openTitles[position] = progress
		})
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	result.ID, result.Name = item.ID, item.ID
	if name, err := segment.DecodeTitleID(item.ID); err == nil {
		result.Name = name
	}
	result.Detail = strings.ToValidUTF8(result.Detail[:min(len(result.Detail), maxDetailBytes)], "")
	r.updateState(func() {
		r.state.Finished.addProgress(r.openTitles[position])
		delete(r.openTitles, position)
		r.state.Results = append(r.state.Results, result)
		r.state.Job.ResultCount++
		r.state.Job.StatusCounts[result.Status]++
	})
	return nil
}

func (p *Progress) addProgress(added Progress) {
	p.SegmentCount += added.SegmentCount
	p.ReadySegmentCount += added.ReadySegmentCount
}

// takeCheckpoint returns the next checkpoint, which the run must commit or fail.
func (r *run) takeCheckpoint() (next checkpoint) {
	r.updateState(func() {
		next, r.state.Results = r.state, nil
		next.OpenPositions, next.Job.StatusCounts = slices.Sorted(maps.Keys(r.openTitles)), maps.Clone(r.state.Job.StatusCounts)
		total := next.Finished
		for _, progress := range r.openTitles {
			total.addProgress(progress)
		}
		next.Job.SegmentCount, next.Job.ReadySegmentCount = total.SegmentCount, total.ReadySegmentCount
		if r.isFinishedLocked() {
			next.Job.State, next.Job.Detail = client.JobFinished, ""
		}
	})
	return next
}

func (r *run) writeCheckpoint(ctx context.Context, index int, next checkpoint) error {
	ctx, cancel := context.WithTimeout(ctx, storeTimeout)
	defer cancel()
	return r.records.checkpoints.writeRecord(ctx, index, next)
}

// commitProgress writes the checkpoints from index on, until the last.
func (r *run) commitProgress(ctx context.Context, index int) error {
	var previous client.Job
	for committedAt := time.Now(); previous.State != client.JobFinished; {
		select {
		case <-r.ended:
		case <-time.After(commitInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
		if next := r.takeCheckpoint(); !reflect.DeepEqual(next.Job, previous) || time.Since(committedAt) >= heartbeatInterval {
			if err := r.writeCheckpoint(ctx, index, next); err != nil {
				return err
			}
			previous, committedAt, index = next.Job, time.Now(), index+1
		}
	}
	return nil
}
