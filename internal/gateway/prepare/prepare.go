// Package prepare has single titles indexed or encoded, for jobs and for the viewers of a gateway that requires an index.
package prepare

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// storeEventDelay lets the store's event of an ended version follow the failure that a scheduler reports.
	storeEventDelay = 200 * time.Millisecond
	// lookupTimeout bounds the steps that need no worker.
	lookupTimeout = 15 * time.Second
)

var errVersionEnded = problem.Errorf(problem.VersionGone, "the title has a new version: get the title again for its new URLs")

// Config holds the collaborators of a Preparer.
type Config struct {
	Titles           *titles.Resolver
	View             *storeview.View
	Store            storeview.Store
	StateDemand      func(demand.Demand) (withdraw func())
	Failures         *Failures
	IsSourceReadable func() bool
	// ReportRepair is schedulerclient.Router.ReportRepair.
	ReportRepair func(context.Context, schedulerpb.DamageReport)
	// Profile is the encoding profile of the cluster's workers.
	Profile string
}

// Preparer is safe for concurrent use.
type Preparer struct {
	Config
	lifetime context.Context
	// requiredPasses holds the index passes for which viewers have waited.
	requiredPasses      singleflight.Group
	requiredPassPermits *semaphore.Weighted
}

// New returns a preparer whose background work ends with lifetime.
func New(lifetime context.Context, config Config) *Preparer {
	return &Preparer{Config: config, lifetime: lifetime, requiredPassPermits: semaphore.NewWeighted(maxRequiredPasses)}
}

// task is the work of a job for one title.
type task struct {
	*Preparer
	request    *client.JobRequest
	item       jobs.Item
	onProgress func(jobs.Progress)
	// title is the version of the latest attempt. failedAt is zero, or the time of the first failure since any progress.
	title    segment.TitleRef
	failedAt time.Time
	// hasIndexed means that an attempt has demanded an index pass, so that the next one accepts its record.
	hasIndexed bool
	// readKeys holds the segment.Key of each stored segment that an attempt has read.
	readKeys sync.Map
}

// ProcessTitle is jobs.Config.ProcessTitle. It waits for a busy cluster without a limit.
func (p *Preparer) ProcessTitle(
	ctx context.Context, request *client.JobRequest, item jobs.Item, onProgress func(jobs.Progress),
) client.JobResult {
	t := &task{Preparer: p, request: request, item: item, onProgress: onProgress}
	for {
		result, err := t.attemptTitle(ctx)
		if err == nil {
			return result
		}
		code, delay := problem.GetCode(err), jobs.RetryInterval
		// A title that a job has listed was reachable, so the job outlasts an outage of the whole source.
		isOutage := code == problem.SourceUnavailable &&
			(item.IsInDirectory && !p.IsSourceReadable() || source.DescribesOutage(err.Error()))
		// Only an operator ends the loss of an object. A worker's error has only its text.
		isBusy := code == problem.Busy && !strings.Contains(err.Error(), model.ErrDestroyed.Error())
		if isBusy || code == problem.StoreFull || isOutage || t.failedAt.IsZero() {
			t.failedAt = time.Now()
		}
		if code == problem.VersionGone {
			delay = storeEventDelay
		}
		if code.IsPermanent() && code != problem.VersionGone || time.Since(t.failedAt) > jobs.RetryTimeout ||
			wait.Sleep(ctx, delay) != nil {
			result.Status, result.Detail = t.classifyFailure(code), fmt.Sprintf("%s: %v", code, err)
			return result
		}
	}
}

func (t *task) classifyFailure(code problem.Code) string {
	switch {
	case code == problem.SourceDamaged:
		return client.ResultDamaged
	case code == problem.UnsupportedMedia && t.item.IsInDirectory && t.request.Kind == client.JobWarm:
		return client.ResultSkipped
	case code == problem.UnsupportedMedia:
		return client.ResultUnsupported
	default:
		return client.ResultFailed
	}
}

// attemptTitle succeeds only if the source has named the same version before and after the work.
func (t *task) attemptTitle(ctx context.Context) (result client.JobResult, _ error) {
	title, err := t.confirmVersion(ctx)
	if err != nil {
		return result, err
	} else if title != t.title {
		t.title, t.failedAt = title, time.Time{}
	}
	readiness := t.View.AcquireTitle(title.ID, title.TitleVersion)
	defer readiness.Release()
	// A worker checks the file before each publish, but the work may need none.
	if readiness.IsReady(segment.TrackManifest, 0) {
		if err := t.Titles.CheckContent(ctx, title); err != nil {
			return result, err
		}
	}
	if t.request.Kind == client.JobIndex {
		result, err = t.indexTitle(ctx, readiness)
	} else {
		result, err = t.warmTitle(ctx, readiness)
	}
	if err != nil {
		return result, err
	} else if current, err := t.confirmVersion(ctx); err != nil {
		return result, err
	} else if current != title {
		return result, errVersionEnded
	}
	if t.request.Kind == client.JobIndex && result.Status == client.ResultOK {
		repair := schedulerpb.DamageReport{TitleID: title.ID}
		if !t.hasIndexed {
			repair.Version = title.Version // Its damage can be newer than its record.
		}
		t.ReportRepair(ctx, repair)
	}
	return result, nil
}

// confirmVersion returns the version that the source has now, unless the gateway's view of the store may be outdated.
func (t *task) confirmVersion(ctx context.Context) (segment.TitleRef, error) {
	ctx, cancel := context.WithTimeout(ctx, lookupTimeout)
	defer cancel()
	if t.View.MayBeRestored != nil && t.View.MayBeRestored() {
		return segment.TitleRef{}, problem.Errorf(problem.Busy, "the store has not confirmed which segments are ready")
	}
	t.Titles.InvalidateRevision(t.item.ID)
	if err := t.Titles.ReloadStatus(ctx, t.item.ID).Err; err != nil {
		return segment.TitleRef{}, err
	}
	return t.Titles.FindCurrentVersion(ctx, t.item.ID)
}

// waitForObject returns when the one object that stated demands is ready. It states that only while the object is missing.
func (p *Preparer) waitForObject(ctx context.Context, readiness *storeview.Title, stated demand.Demand) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	key := stated.Title.Key(stated.Tracks[0], stated.Windows[0].Start)
	_, err := readiness.Fetch(ctx, key, func() error {
		withdraw := p.StateDemand(stated)
		go func() {
			defer withdraw()
			for wait.Sleep(ctx, time.Second) == nil {
				if readiness.IsReady(segment.TrackSuperseded, 0) {
					cancel(errVersionEnded)
				}
			}
		}()
		return nil
	})
	return err
}

// Failures passes the failures that schedulers report to the tasks that wait for ranges of segments. The zero value is ready.
type Failures struct {
	mutex     sync.Mutex
	listeners map[uint64][]*func(segment.Key, error)
}

// ReportFailure is schedulerclient.Config.OnFailure.
func (f *Failures) ReportFailure(key segment.Key, err error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for _, listener := range f.listeners[key.Title.TitleHash] {
		(*listener)(key, err)
	}
}

// addListener passes the failures of all versions of a title to listener, which must not block, until remove is called.
func (f *Failures) addListener(titleHash uint64, listener func(segment.Key, error)) (remove func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.listeners == nil {
		f.listeners = map[uint64][]*func(segment.Key, error){}
	}
	f.listeners[titleHash] = append(f.listeners[titleHash], &listener)
	return func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		offset := slices.Index(f.listeners[titleHash], &listener)
		if f.listeners[titleHash] = slices.Delete(f.listeners[titleHash], offset, offset+1); len(f.listeners[titleHash]) == 0 {
			delete(f.listeners, titleHash)
		}
	}
}
