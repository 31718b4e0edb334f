package storeview

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// Title is the state of one subscribed title version. Readiness can lag behind
// the store, but whatever it reports as ready is committed.
type Title struct {
	view *View
	// weight is the title's share of maxTitlesPerStripe.
	weight         int
	referenceCount atomic.Int64
	wasUsed        atomic.Bool
	hasFailures    atomic.Bool
	isSuperseded   atomic.Bool
	// hasDigestRecords means that a copied segment was stored without its bytes, which no other gateway can then provide.
	hasDigestRecords atomic.Bool
	// synchronized is closed by the first event. From then on isLive is false only after a purge.
	synchronized chan struct{}
	isLive       atomic.Bool

	mutex          sync.Mutex
	isSynchronized bool
	// isInUse is the value of the last Watcher.SetInUse. wasServed means that MarkServed was called since the last sweep.
	isInUse, wasServed bool
	ready              indexSets
	// established holds the objects that were ready at the start of the subscription, or have been cached since.
	established indexSets
	fetches     map[fetchID]*sharedFetch
	// pairTrack is the track of the pairs in ready, if there are any.
	pairTrack segment.Track
	// requested and repeated hold the copied segments that have had at least one and two requests.
	requested, repeated indexSets
	unsent              map[segment.Key]unsentObject
}

type indexSets map[segment.Track]segment.IndexSet

func (s indexSets) addRanges(track segment.Track, ranges ...segment.Range) {
	set := s[track]
	for _, indexes := range ranges {
		set.AddRange(indexes)
	}
	s[track] = set
}

func (s indexSets) addKey(key segment.Key) {
	s.addRanges(key.Track, segment.Range{Start: key.Index, End: key.Index + 1})
}

// Release ends the use that View.AcquireTitle began.
func (t *Title) Release() {
	if !t.wasUsed.Load() {
		t.wasUsed.Store(true)
	}
	t.referenceCount.Add(-1)
}

// WaitUntilSynchronized waits for the store's first report on the title. It returns ErrPurged after a purge.
func (t *Title) WaitUntilSynchronized(ctx context.Context) error {
	if t.view.IsCutOff() {
		return ErrCutOff
	} else if t.isLive.Load() {
		return nil
	}
	select {
	case <-t.synchronized:
	case <-ctx.Done():
		return problem.Errorf(problem.Busy, "the store did not answer: %w", context.Cause(ctx))
	}
	if !t.isLive.Load() {
		return ErrPurged
	}
	return nil
}

// FindNextMissing returns the lowest index at or after from that is not ready in one of tracks, which is not empty.
func (t *Title) FindNextMissing(tracks []segment.Track, from uint32) uint32 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := t.ready[tracks[0]].FindMissing(from)
	for _, track := range tracks[1:] {
		index = min(index, t.ready[track].FindMissing(from))
	}
	return index
}

// IsReady reports whether the object at index in track is ready.
func (t *Title) IsReady(track segment.Track, index uint32) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ready[track].Contains(index)
}

// ListReady returns the ready indexes of track.
func (t *Title) ListReady(track segment.Track) segment.IndexSet {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Clone(t.ready[track])
}

// HasFailures reports whether a scheduler has reported a failure in this title.
func (t *Title) HasFailures() bool { return t.hasFailures.Load() }

// HasDigestRecords reports whether a ready segment of this title has needed a remux.
func (t *Title) HasDigestRecords() bool { return t.hasDigestRecords.Load() }

// GetCached returns the object at key if it can be served without waiting, or nil.
func (t *Title) GetCached(key segment.Key) *Object {
	if !t.isLive.Load() || t.view.IsCutOff() {
		// The title may have been purged while no event could arrive.
		return nil
	}
	if object, isCached := t.view.cache.GetIfPresent(key); isCached && t.view.isCurrent(object.Epochs) {
		return object
	}
	return nil
}

// MarkServed notes that a viewer got an object of version, which is this title.
// Without that, the store does not count the subscription of a superseded version as a watch.
func (t *Title) MarkServed(version segment.TitleVersion) {
	if !t.isSuperseded.Load() {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.wasServed = true; !t.isInUse {
		t.isInUse = true
		t.view.watcher.SetInUse(version, true)
	}
}

// expireServing undoes MarkServed if that was not called since the previous sweep.
func (t *Title) expireServing(version segment.TitleVersion) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isInUse && !t.wasServed {
		t.isInUse = false
		t.view.watcher.SetInUse(version, false)
	}
	t.wasServed = false
}

func (t *Title) applyEvent(event model.Event) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if event.Entry.Key.Track == segment.TrackSuperseded || event.Ready[segment.TrackSuperseded].Contains(0) {
		t.isSuperseded.Store(true)
	}
	switch event.Kind {
	case model.EventReady:
		key := event.Entry.Key
		if t.ready.addKey(key); key.Track.IsPair() {
			t.addPairsLocked(t.ready, key.Track, segment.Range{Start: key.Index, End: key.Index + 1})
		}
		if fetch := t.fetches[fetchID{Key: key}]; fetch != nil {
			fetch.sendSignal(fetchSignal{entry: new(event.Entry)})
		}
		return
	case model.EventSnapshot:
		if t.addSnapshotLocked(t.ready, event.Ready); !t.isSynchronized {
			t.addSnapshotLocked(t.established, event.Ready)
		}
		for key, fetch := range t.fetches {
			if t.ready[key.Track].Contains(key.Index) {
				fetch.sendSignal(fetchSignal{})
			}
		}
	case model.EventRetired:
		t.retireLocked(event.Title)
	}
	if !t.isSynchronized {
		t.isSynchronized = true
		t.isLive.Store(event.Kind == model.EventSnapshot)
		close(t.synchronized)
	}
}

func (t *Title) addSnapshotLocked(sets indexSets, snapshot map[segment.Track]segment.IndexSet) {
	for track, ranges := range snapshot {
		sets.addRanges(track, ranges...)
	}
	for track, ranges := range snapshot { // The markers of split pairs must be known.
		if track.IsPair() {
			t.addPairsLocked(sets, track, ranges...)
		}
	}
}

func (t *Title) retireLocked(version segment.TitleVersion) {
	t.isLive.Store(false)
	for _, fetch := range t.fetches {
		fetch.sendSignal(fetchSignal{err: ErrPurged})
	}
	for track, ranges := range t.ready {
		for _, indexes := range ranges {
			for index := indexes.Start; index < indexes.End; index++ {
				t.view.cache.Invalidate(version.Key(track, index))
			}
		}
	}
	clear(t.ready)
	t.dropUnsentLocked()
}

func (t *Title) failFetch(key segment.Key, err error) {
	t.hasFailures.Store(true)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if fetch := t.fetches[fetchID{Key: key}]; fetch != nil {
		fetch.sendSignal(fetchSignal{err: err})
	}
}
