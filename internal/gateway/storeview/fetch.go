package storeview

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// sharedFetch is the one goroutine that waits for an object and reads it for all its waiters.
type sharedFetch struct {
	signals chan fetchSignal
	cancel  context.CancelFunc
	trace   stage.Trace
	// The title's mutex guards waiterCount.
	waiterCount int

	// The remaining fields are set before done is closed.
	done   chan struct{}
	object *Object
	err    error
}

// fetchID separates the fetches of one object that must not wait for each other.
type fetchID struct {
	segment.Key
	mode fetchMode
}

type fetchMode uint8

const (
	fromCluster fetchMode = iota
	fromPeer
	fromRemux
	withoutRemux
	fromSources
)

// fetchSignal ends the wait of a fetch. Without err the object is ready, and entry saves its look-up.
type fetchSignal struct {
	entry *model.Entry
	err   error
}

// sendSignal never blocks: only the first signal counts.
func (f *sharedFetch) sendSignal(signal fetchSignal) {
	select {
	case f.signals <- signal:
	default:
	}
}

// Fetch returns the object at key, and waits until it is ready. If it is missing,
// Fetch first calls onMissing, which states demand or returns why the object
// cannot become ready. Failures that this demand causes are never lost.
func (t *Title) Fetch(ctx context.Context, key segment.Key, onMissing func() error) (*Object, error) {
	return t.FetchRange(ctx, key, ByteRange{}, onMissing)
}

// FetchRange is Fetch for a caller that needs only the requested bytes. The result may hold no others.
func (t *Title) FetchRange(ctx context.Context, key segment.Key, requested ByteRange, onMissing func() error) (*Object, error) {
	if object, err := t.fetchFromPeer(ctx, key, requested); object != nil || err != nil {
		return object, err
	}
	return t.fetchStored(ctx, key, onMissing)
}

func (t *Title) fetchStored(ctx context.Context, key segment.Key, onMissing func() error) (*Object, error) {
	id := fetchID{key, fromCluster}
	fetch, isReady := t.joinFetch(GetFlow(ctx), id, func(ctx context.Context, fetch *sharedFetch) (*Object, error) {
		entry, err := fetch.waitForSignal(ctx)
		if err != nil {
			return nil, err
		}
		return t.readObject(ctx, key, entry)
	})
	defer t.leaveFetch(id, fetch)
	if !isReady {
		if err := onMissing(); err != nil {
			return t.confirmMissing(ctx, key, err)
		}
	}
	return fetch.waitForResult(ctx)
}

// WaitUntilReady returns when the segment of a copied track at key is ready, or its encode has failed.
// Unlike Fetch it reads nothing, because the store can hold a digest record. stateDemand is called if the segment is missing.
func (t *Title) WaitUntilReady(ctx context.Context, key segment.Key, stateDemand func()) error {
	id := fetchID{key, fromCluster}
	fetch, isReady := t.joinFetch(GetFlow(ctx), id, func(ctx context.Context, fetch *sharedFetch) (*Object, error) {
		_, err := fetch.waitForSignal(ctx)
		return nil, err
	})
	defer t.leaveFetch(id, fetch)
	if !isReady {
		stateDemand()
	}
	_, err := fetch.waitForResult(ctx)
	return err
}

func (f *sharedFetch) waitForSignal(ctx context.Context) (*model.Entry, error) {
	if len(f.signals) == 0 {
		f.trace.EnterStage(stage.EncodeWait)
	}
	select {
	case signal := <-f.signals:
		return signal.entry, signal.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// awaitFetch returns the cached object, or the result of one call of load for all concurrent callers with the same id.
func (t *Title) awaitFetch(ctx context.Context, id fetchID, load func(context.Context) (*Object, error)) (*Object, error) {
	fetch, _ := t.joinFetch(GetFlow(ctx), id, func(ctx context.Context, _ *sharedFetch) (*Object, error) {
		if object := t.GetCached(id.Key); object != nil {
			return object, nil
		}
		return load(ctx)
	})
	defer t.leaveFetch(id, fetch)
	return fetch.waitForResult(ctx)
}

func (f *sharedFetch) waitForResult(ctx context.Context) (*Object, error) {
	select {
	case <-f.done:
		return f.object, f.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// confirmMissing returns cause, unless that is final and the store has the object after all.
func (t *Title) confirmMissing(ctx context.Context, key segment.Key, cause error) (*Object, error) {
	if problem.GetCode(cause).IsPermanent() {
		if object, err := t.readObject(ctx, key, nil); !errors.Is(err, model.ErrNotFound) {
			return object, err
		}
	}
	return nil, cause
}

// loadFunc does the work of a fetch. ctx ends when the last waiter leaves.
type loadFunc func(ctx context.Context, fetch *sharedFetch) (*Object, error)

func (t *Title) joinFetch(flow Flow, key fetchID, load loadFunc) (fetch *sharedFetch, isReady bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isReady = t.ready[key.Track].Contains(key.Index)
	if fetch = t.fetches[key]; fetch == nil {
		ctx, cancel := context.WithCancel(WithFlow(context.Background(), flow))
		fetch = &sharedFetch{signals: make(chan fetchSignal, 1), cancel: cancel, done: make(chan struct{})}
		if t.fetches == nil {
			t.fetches = map[fetchID]*sharedFetch{}
		}
		t.fetches[key] = fetch
		if isReady {
			fetch.sendSignal(fetchSignal{})
		}
		go t.runFetch(ctx, key, fetch, load)
	}
	fetch.waiterCount++
	return fetch, isReady
}

func (t *Title) leaveFetch(key fetchID, fetch *sharedFetch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fetch.waiterCount--; fetch.waiterCount == 0 {
		t.removeFetchLocked(key, fetch)
	}
}

func (t *Title) removeFetchLocked(key fetchID, fetch *sharedFetch) {
	fetch.cancel()
	if t.fetches[key] == fetch {
		delete(t.fetches, key)
	}
}

func (t *Title) runFetch(ctx context.Context, key fetchID, fetch *sharedFetch, load loadFunc) {
	fetch.object, fetch.err = load(stage.WithTrace(ctx, &fetch.trace), fetch)
	fetch.trace.EnterStage(stage.None)
	if key.Track.ListMembers()[0].Kind() != segment.KindMetadata {
		t.view.Stages.ObserveTimes(fetch.trace.GetTimes())
	}
	t.mutex.Lock()
	t.removeFetchLocked(key, fetch)
	t.mutex.Unlock()
	close(fetch.done)
}

func (t *Title) readObject(ctx context.Context, key segment.Key, entry *model.Entry) (*Object, error) {
	if object := t.GetCached(key); object != nil {
		return object, nil
	}
	stored, err := t.view.readStored(ctx, key, entry)
	if err != nil {
		return nil, err
	}
	return t.CacheObject(key, stored)
}

func (v *View) readStored(ctx context.Context, key segment.Key, entry *model.Entry) (stored storeclient.Object, err error) {
	stage.GetTrace(ctx).EnterStage(stage.StoreRead)
	if err := v.readQueue.AcquirePermit(ctx); err != nil {
		return stored, err
	}
	permit := &readPermit{view: v, key: key}
	readContext := storeclient.WithPackedReadHook(ctx, func() error { return permit.moveToColdQueue(ctx) })
	if entry != nil {
		stored, err = v.store.Read(readContext, *entry)
	} else {
		stored, err = v.store.Get(readContext, key)
	}
	permit.finishRead(err)
	switch {
	case err == nil:
		v.Counters.StoreReads.Add(1)
		v.Counters.StoreBytes.Add(int64(len(stored.Data)))
		return stored, nil
	case errors.Is(err, model.ErrRetired):
		return stored, ErrPurged
	case problem.GetCode(err) == problem.Internal:
		return stored, problem.Errorf(problem.Busy, "read from the store: %w", err)
	default:
		return stored, err
	}
}

// CacheObject adds verified bytes that are committed, or derive from committed ones.
// It holds the mutex, so that a purge either precedes it or finds key among the ready ones.
func (t *Title) CacheObject(key segment.Key, verified storeclient.Object) (*Object, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.cacheObjectLocked(key, NewObject(verified))
}

func (t *Title) cacheObjectLocked(key segment.Key, object *Object) (*Object, error) {
	if !t.isLive.Load() {
		return nil, ErrPurged
	} else if t.view.isCurrent(object.Epochs) {
		t.ready.addKey(key)
		t.established.addKey(key)
		t.view.cache.Set(key, object)
	}
	return object, nil
}
