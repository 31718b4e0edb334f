package storeview

import (
	"time"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// unsentTimeout is the time after which a segment without a request moves to the cache.
	unsentTimeout = 30 * time.Second
	// unsentDivisor is the size of the cache over the limit of View.unsentBytes.
	unsentDivisor = 4
)

// unsentObject is a remuxed segment that awaits its first request. Most get no second one, so the cache would
// only evict others for them, and make each take new memory. A full cache can also reject them before that request.
type unsentObject struct {
	*Object
	timer *time.Timer
}

// Recycle ends the use of o by a response that has written all of Data.
func (o *Object) Recycle() {
	if o.isUnshared {
		bufferpool.Put(o.Data)
	}
}

// HasUnsentCapacity reports whether segments may be remuxed long before their requests. It leaves a quarter of
// the limit to the others, because one that finds no memory may have to be remuxed again.
func (v *View) HasUnsentCapacity() bool {
	return v.unsentBytes.Load() < int64(v.cache.GetMaximum()/unsentDivisor)*3/4
}

// recordRequest notes a request for the copied segment at key that has missed the cache.
func (t *Title) recordRequest(key segment.Key) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.requested == nil {
		t.requested, t.repeated = indexSets{}, indexSets{}
	}
	if t.requested[key.Track].Contains(key.Index) {
		t.repeated.addKey(key)
	}
	t.requested.addKey(key)
}

// keepUnsent is CacheObject for a remuxed segment, to whose memory nothing else refers.
// Only the caller of takeUnsent may use a result that has isUnshared.
func (t *Title) keepUnsent(key segment.Key, verified storeclient.Object) (*Object, error) {
	object := NewObject(verified)
	weight := int64(computeWeight(key, object))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isLive.Load() || !t.view.isCurrent(object.Epochs) || t.repeated[key.Track].Contains(key.Index) ||
		t.view.unsentBytes.Load()+weight > int64(t.view.cache.GetMaximum()/unsentDivisor) {
		return t.cacheObjectLocked(key, object)
	}
	t.ready.addKey(key)
	t.established.addKey(key)
	if t.removeUnsentLocked(key); t.unsent == nil {
		t.unsent = map[segment.Key]unsentObject{}
	}
	object.isUnshared = true
	t.view.unsentBytes.Add(weight)
	t.unsent[key] = unsentObject{object, time.AfterFunc(unsentTimeout, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.shareUnsentLocked(key)
	})}
	return object, nil
}

// takeUnsent returns the unsent segment at key, or nil. After a second request it leaves that segment in the cache.
func (t *Title) takeUnsent(key segment.Key) *Object {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.view.IsCutOff() {
		return nil
	} else if t.repeated[key.Track].Contains(key.Index) {
		return t.shareUnsentLocked(key)
	} else if object := t.removeUnsentLocked(key); object != nil && t.view.isCurrent(object.Epochs) {
		return object
	}
	return nil
}

// shareUnsentLocked moves the unsent segment at key to the cache, and returns it or nil.
func (t *Title) shareUnsentLocked(key segment.Key) (shared *Object) {
	if object := t.removeUnsentLocked(key); object != nil {
		shared, _ = t.cacheObjectLocked(key, NewObject(object.Object))
	}
	return shared
}

func (t *Title) removeUnsentLocked(key segment.Key) *Object {
	unsent, isFound := t.unsent[key]
	if isFound {
		unsent.timer.Stop()
		delete(t.unsent, key)
		t.view.unsentBytes.Add(-int64(computeWeight(key, unsent.Object)))
	}
	return unsent.Object
}

func (t *Title) dropUnsentLocked() {
	for key := range t.unsent {
		t.removeUnsentLocked(key)
	}
}
