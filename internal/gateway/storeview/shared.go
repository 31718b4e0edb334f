package storeview

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
)

const (
	// hotRangeCount range reads of one segment within a second make a gateway copy it. That bounds the load on its owner.
	hotRangeCount = 8
	// maxRangeBytes is the longest range that is read by itself. That is about the memory of a connection, so it needs no permit.
	maxRangeBytes = 32 << 10
)

var errNotShared = problem.Errorf(problem.Busy, "this gateway cannot read the segment from the store")

// ByteRange is a part of an object. The zero value is all of it.
type ByteRange struct{ Offset, Length int }

// Peers reads through the caches of the other gateways, as peercache.Group does.
type Peers interface {
	// CountPeers returns the number of other gateways that own segments.
	CountPeers() int64
	// IsOwner reports whether this gateway reads key from the store for all.
	IsOwner(key segment.Key) bool
	// Read returns a verified object that holds at least the requested bytes.
	Read(ctx context.Context, key segment.Key, requested ByteRange) (*Object, error)
}

// rangeReadCounter counts the range reads of the current second. A collision only copies a segment early.
type rangeReadCounter struct {
	seed   maphash.Seed
	counts [1 << 16]struct{ second, count atomic.Uint32 }
}

func (c *rangeReadCounter) addRead(key segment.Key) (count uint32) {
	entry := &c.counts[maphash.Comparable(c.seed, key)%uint64(len(c.counts))]
	if second := uint32(time.Now().Unix()); entry.second.Swap(second) != second {
		entry.count.Store(0)
	}
	return entry.count.Add(1)
}

// isReadFromPeer is false for the first read of a segment that has become ready during the subscription.
// Its owner is unlikely to have it, and its viewer may have waited for the encode.
func (t *Title) isReadFromPeer(key segment.Key) bool {
	if kind := key.Track.Kind(); t.view.peers == nil || kind != segment.KindVideo && kind != segment.KindAudio ||
		key.Track.IsCopied() && (t.hasDigestRecords.Load() || t.view.wasDigestRecord.Load()) {
		return false
	}
	t.mutex.Lock()
	isEstablished := t.established[key.Track].Contains(key.Index)
	t.mutex.Unlock()
	return isEstablished && !t.view.peers.IsOwner(key)
}

// fetchFromPeer returns at least the requested bytes of the object at key, if another gateway
// owns it. The result is nil, without an error, if the caller is to read the object itself.
func (t *Title) fetchFromPeer(ctx context.Context, key segment.Key, requested ByteRange) (object *Object, err error) {
	if err := t.WaitUntilSynchronized(ctx); err != nil || !t.isReadFromPeer(key) {
		return nil, err
	}
	if requested.Length > 0 && requested.Length <= maxRangeBytes && t.view.rangeReads.addRead(key) < hotRangeCount {
		object, err = t.readFromPeer(ctx, key, requested)
	} else {
		object, err = t.awaitFetch(ctx, fetchID{key, fromPeer}, func(ctx context.Context) (*Object, error) {
			stage.GetTrace(ctx).EnterStage(stage.PeerRead)
			// With one queue for both kinds of read, two gateways whose permits all waited for each other would deadlock.
			if err := t.view.peerQueue.AcquirePermit(ctx); err != nil {
				return nil, err
			}
			defer t.view.peerQueue.ReleasePermit()
			return t.readFromPeer(ctx, key, ByteRange{})
		})
	}
	// The title may have been purged meanwhile.
	if purgeErr := t.WaitUntilSynchronized(ctx); err != nil || purgeErr != nil {
		return nil, cmp.Or(purgeErr, context.Cause(ctx))
	}
	return object, nil
}

// readFromPeer caches every whole object. The cache's admission policy prefers the owned ones, which all gateways request.
func (t *Title) readFromPeer(ctx context.Context, key segment.Key, requested ByteRange) (*Object, error) {
	object, err := t.view.peers.Read(ctx, key, requested)
	if err == nil && !t.view.isCurrent(object.Epochs) {
		err = ErrEpochChanging
	}
	if err != nil {
		if ctx.Err() == nil {
			t.view.Counters.PeerFailures.Add(1)
		}
		return nil, err
	}
	t.view.Counters.PeerReads.Add(1)
	t.view.Counters.PeerBytes.Add(int64(len(object.Data)))
	if len(object.Data) < object.Size {
		return object, nil
	}
	return t.CacheObject(key, object.Object)
}

// ReadForPeer returns the ready object at key from the cache or the store. It never asks a third node.
func (v *View) ReadForPeer(ctx context.Context, key segment.Key) (*Object, error) {
	title := v.AcquireTitle("", key.Title)
	defer title.Release()
	if object := title.GetCached(key); object != nil {
		return object, nil
	} else if err := title.WaitUntilSynchronized(ctx); err != nil {
		return nil, err
	}
	ctx, cancel := v.coldReads.limitPeerWait(ctx, key)
	defer cancel()
	if !key.Track.IsCopied() {
		return title.fetchStored(ctx, key, func() error { return errNotShared })
	}
	object, err := title.fetchMember(ctx, fetchID{title.findStoredKey(key), withoutRemux}, key.Track, nil)
	if object != nil || err != nil {
		return object, err
	}
	return title.fetchMember(ctx, fetchID{key, withoutRemux}, key.Track, nil)
}

// CountPeers returns the number of other gateways whose caches this one uses.
func (v *View) CountPeers() int64 {
	if v.peers == nil {
		return 0
	}
	return v.peers.CountPeers()
}
