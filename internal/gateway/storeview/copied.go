package storeview

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// readinessCheckInterval is also the time that a response has after the ready event of its own commit.
const readinessCheckInterval = 500 * time.Millisecond

var errBecameReady = errors.New("another call has made the segment ready")

// RemuxFunc has a worker build the segments of an object of track. With storedDigests it rebuilds them. Without,
// isCommitted reports that this call made exactly those bytes ready. The caller owns the memory of built.
type RemuxFunc func(
	ctx context.Context, track segment.Track, storedDigests [][]byte,
) (built []storeclient.Object, isCommitted bool, err error)

// CopyRequest selects a segment of a copied track.
type CopyRequest struct {
	Key segment.Key
	// StoredTrack is the result of segment.Manifest.FindStoredTrack.
	StoredTrack segment.Track
	Remux       RemuxFunc
	// IsPrefetch means that the caller does not use the result.
	IsPrefetch bool
	// WaitForStart, if set, is called once before a segment that is not in memory is read or built.
	WaitForStart func() error
}

// FetchCopied returns the segment of request. It calls Remux, once for all concurrent requests
// for that segment or its pair, if the segment is not ready or the store holds only its digest.
func (t *Title) FetchCopied(ctx context.Context, request CopyRequest) (*Object, error) {
	key, storedKey := request.Key, request.Key.Title.Key(request.StoredTrack, request.Key.Index)
	if !request.IsPrefetch {
		t.recordRequest(key)
	}
	for {
		if !request.IsPrefetch {
			if object := cmp.Or(t.takeUnsent(key), t.GetCached(key)); object != nil {
				return object, nil
			}
		}
		if waitForStart := request.WaitForStart; waitForStart != nil {
			if err := waitForStart(); err != nil {
				return nil, err
			}
			request.WaitForStart = nil
			continue
		}
		if object, err := t.fetchFromPeer(ctx, key, ByteRange{}); object != nil || err != nil {
			return object, err
		}
		switch object, err := t.fetchMember(ctx, fetchID{storedKey, fromRemux}, key.Track, request.Remux); {
		case err != nil:
			return nil, err
		case object == nil:
			storedKey = key
		case !object.isUnshared || request.IsPrefetch:
			return object, nil
		}
	}
}

// fetchMember returns the segment of track in the object of id, or nil if that is a split pair.
// remux is nil for a peer's request.
func (t *Title) fetchMember(ctx context.Context, id fetchID, track segment.Track, remux RemuxFunc) (*Object, error) {
	tracks := id.Track.ListMembers()
	loaded, err := t.awaitFetch(ctx, id, func(ctx context.Context) (*Object, error) {
		copies, isRemuxed, err := t.loadCopies(ctx, id.Key, remux)
		if err != nil {
			return nil, err
		}
		keep, members := t.CacheObject, make([]*Object, len(tracks))
		if isRemuxed {
			keep = t.keepUnsent
		}
		for offset, copied := range copies {
			if members[offset], err = keep(id.Title.Key(tracks[offset], id.Index), copied); err != nil {
				return nil, err
			}
		}
		if id.Track.IsPair() {
			return &Object{members: members}, nil
		}
		return members[0], nil
	})
	if err != nil || !id.Track.IsPair() {
		return loaded, err
	}
	return loaded.members[slices.Index(tracks, track)], nil
}

// remuxUntilReady abandons the remux, with an empty result, once key is ready. No worker may be reachable.
func (t *Title) remuxUntilReady(ctx context.Context, key segment.Key, remux RemuxFunc) ([]storeclient.Object, bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wasReady := false; wait.Sleep(ctx, readinessCheckInterval) == nil; wasReady = t.IsReady(key.Track, key.Index) {
			if wasReady {
				cancel(errBecameReady)
			}
		}
	}()
	built, isCommitted, err := remux(ctx, key.Track, nil)
	if err != nil && errors.Is(context.Cause(ctx), errBecameReady) {
		return nil, false, nil
	}
	return built, isCommitted, err
}

// loadCopies returns the committed segments of the object at key, and whether they are a result of remux.
func (t *Title) loadCopies(
	ctx context.Context, key segment.Key, remux RemuxFunc,
) (built []storeclient.Object, isRemuxed bool, err error) {
	if remux != nil && !t.IsReady(key.Track, key.Index) {
		var isCommitted bool
		built, isCommitted, err = t.remuxUntilReady(ctx, key, remux)
		if isCommitted && err == nil || errors.Is(err, context.Canceled) {
			return built, true, err
		}
	}
	// Readiness can lag, so the store may have the object even if the remux failed.
	stored, readErr := t.view.readStored(ctx, key, nil)
	isUnconfirmed := problem.GetCode(err).IsPermanent() && readErr != nil && !errors.Is(readErr, model.ErrNotFound)
	if isUnconfirmed || errors.Is(readErr, ErrPurged) { // Only the store can make a failure final.
		return nil, false, readErr
	} else if readErr != nil {
		return nil, false, cmp.Or(err, readErr)
	}
	copies, decodeErr := segment.DecodeCopies(key.Track, stored.Data, stored.Digest)
	t.view.Counters.StoreReads.Add(int64(max(len(copies)-1, 0))) // It counts segments, and readStored has counted one.
	if len(copies) > 0 {
		t.view.wasDigestRecord.Store(copies[0].Data == nil)
	}
	if len(copies) == 0 || copies[0].Data != nil {
		built = nil
		for _, copied := range copies {
			stored.Data, stored.Digest = copied.Data, copied.Digest
			built = append(built, stored)
		}
		return built, false, decodeErr
	} else if remux == nil {
		return nil, false, errNotShared
	}
	t.hasDigestRecords.Store(true)
	if built == nil && err == nil {
		digests := make([][]byte, len(copies))
		for offset := range copies {
			digests[offset] = copies[offset].Digest[:]
		}
		built, _, err = remux(ctx, key.Track, digests)
	}
	hasDigest := func(object storeclient.Object, copied segment.Copy) bool { return object.Digest == copied.Digest }
	if err == nil && !slices.EqualFunc(built, copies, hasDigest) {
		err = problem.Errorf(problem.SourceUnavailable,
			"segment %d of track %s differs from its committed digest: the source has changed", key.Index, key.Track)
	}
	for offset := range built {
		// The caller refuses an unsealed object of an encrypted title, and so also an unsealed record.
		built[offset].IsSealed, built[offset].Epochs = built[offset].IsSealed && stored.IsSealed, stored.Epochs
	}
	return built, true, err
}

// addPairsLocked adds the segments in the given ready pairs of track to sets.
func (t *Title) addPairsLocked(sets indexSets, track segment.Track, ranges ...segment.Range) {
	t.pairTrack = track
	for _, member := range track.ListMembers() {
		for _, indexes := range ranges {
			for index := indexes.Start; index < indexes.End; index++ {
				if !t.ready[track.ToSplit()].Contains(index) {
					sets.addRanges(member, segment.Range{Start: index, End: index + 1})
				}
			}
		}
	}
}

// findStoredKey returns the key of the ready pair that holds the segment at key, or else key.
func (t *Title) findStoredKey(key segment.Key) segment.Key {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if slices.Contains(t.pairTrack.ListMembers(), key.Track) && t.ready[t.pairTrack].Contains(key.Index) {
		key.Track = t.pairTrack
	}
	return key
}
