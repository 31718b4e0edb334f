package storeview

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// sharedFetch is the one goroutine that waits for an object and reads it for all its waiters.
type sharedFetch struct {
	signals chan fetchSignal
	cancel  context.CancelFunc
	// The title's mutex guards waiterCount.
	waiterCount int

	// The remaining fields are set before done is closed.
	done   chan struct{}
	object *Object
	err    error
}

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
	if err := t.WaitUntilSynchronized(ctx); err != nil {
		return nil, err
	}
	fetch, isReady := t.joinFetch(key)
	defer t.leaveFetch(key, fetch)
	if !isReady {
		if err := onMissing(); err != nil {
			return t.confirmMissing(ctx, key, err)
		}
	}
	select {
	case <-fetch.done:
		return fetch.object, fetch.err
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

func (t *Title) joinFetch(key segment.Key) (fetch *sharedFetch, isReady bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	isReady = t.ready[key.Track].Contains(key.Index)
	if fetch = t.fetches[key]; fetch == nil {
		ctx, cancel := context.WithCancel(context.Background())
		fetch = &sharedFetch{signals: make(chan fetchSignal, 1), cancel: cancel, done: make(chan struct{})}
		if t.fetches == nil {
			t.fetches = map[segment.Key]*sharedFetch{}
		}
		t.fetches[key] = fetch
		if isReady {
			fetch.sendSignal(fetchSignal{})
		}
		go t.runFetch(ctx, key, fetch)
	}
	fetch.waiterCount++
	return fetch, isReady
}

func (t *Title) leaveFetch(key segment.Key, fetch *sharedFetch) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fetch.waiterCount--; fetch.waiterCount == 0 {
		t.removeFetchLocked(key, fetch)
	}
}

func (t *Title) removeFetchLocked(key segment.Key, fetch *sharedFetch) {
	fetch.cancel()
	if t.fetches[key] == fetch {
		delete(t.fetches, key)
	}
}

func (t *Title) runFetch(ctx context.Context, key segment.Key, fetch *sharedFetch) {
	select {
	case signal := <-fetch.signals:
		if fetch.err = signal.err; fetch.err == nil {
			fetch.object, fetch.err = t.readObject(ctx, key, signal.entry)
		}
	case <-ctx.Done():
		return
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
	if err := t.view.readSlots.Acquire(ctx, 1); err != nil {
		return nil, context.Cause(ctx)
	}
	defer t.view.readSlots.Release(1)
	var stored storeclient.Object
	var err error
	if entry != nil {
		stored, err = t.view.store.Read(ctx, *entry)
	} else {
		stored, err = t.view.store.Get(ctx, key)
	}
	switch {
	case err == nil:
		t.view.readCount.Add(1)
		return t.cacheObject(key, NewObject(stored))
	case errors.Is(err, model.ErrRetired):
		return nil, ErrPurged
	case problem.GetCode(err) == problem.Internal:
		return nil, problem.Errorf(problem.Busy, "read from the store: %w", err)
	default:
		return nil, err
	}
}

// cacheObject holds the mutex, so that a purge either precedes it or finds key among the ready ones.
func (t *Title) cacheObject(key segment.Key, object *Object) (*Object, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isLive.Load() {
		return nil, ErrPurged
	}
	t.markReadyLocked(key)
	t.view.cache.Set(key, object)
	return object, nil
}
