package storeview

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// readinessCheckInterval is also the time that a response has after the ready event of its own commit.
const readinessCheckInterval = 500 * time.Millisecond

var errBecameReady = errors.New("another call has made the segment ready")

// RemuxFunc has a worker build one copied segment. isCommitted reports that this call made exactly those bytes ready.
type RemuxFunc func(ctx context.Context, shouldPublish bool) (built storeclient.Object, isCommitted bool, err error)

// FetchCopied returns the segment of a copied track at key. It calls remux, once for all concurrent
// requests, if the segment is not ready or the store holds only its digest.
func (t *Title) FetchCopied(ctx context.Context, key segment.Key, remux RemuxFunc) (*Object, error) {
	if object, err := t.fetchFromPeer(ctx, key, ByteRange{}); object != nil || err != nil {
		return object, err
	}
	return t.awaitFetch(ctx, fetchID{key, fromRemux}, func(ctx context.Context) (*Object, error) {
		object, err := t.loadCopied(ctx, key, remux)
		if err != nil {
			return nil, err
		}
		return t.CacheObject(key, object)
	})
}

// remuxUntilReady abandons the remux, with an empty result, once key is ready. No worker may be reachable.
func (t *Title) remuxUntilReady(ctx context.Context, key segment.Key, remux RemuxFunc) (storeclient.Object, bool, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for wasReady := false; wait.Sleep(ctx, readinessCheckInterval) == nil; wasReady = t.IsReady(key.Track, key.Index) {
			if wasReady {
				cancel(errBecameReady)
			}
		}
	}()
	built, isCommitted, err := remux(ctx, true)
	if err != nil && errors.Is(context.Cause(ctx), errBecameReady) {
		return storeclient.Object{}, false, nil
	}
	return built, isCommitted, err
}

func (t *Title) loadCopied(ctx context.Context, key segment.Key, remux RemuxFunc) (built storeclient.Object, err error) {
	if !t.IsReady(key.Track, key.Index) {
		var isCommitted bool
		if built, isCommitted, err = t.remuxUntilReady(ctx, key, remux); isCommitted || errors.Is(err, context.Canceled) {
			return built, err
		}
	}
	// Readiness can lag, so the store may have the segment even if the remux failed.
	stored, readErr := t.view.readStored(ctx, key, nil)
	if readErr != nil {
		return stored, cmp.Or(err, readErr)
	}
	expected, isRecord := segment.DecodeDigestRecord(stored.Data)
	if !isRecord {
		return stored, nil
	}
	t.hasDigestRecords.Store(true)
	if built.Data == nil && err == nil {
		built, _, err = remux(ctx, false)
	}
	if err == nil && built.Digest != expected {
		err = problem.Errorf(problem.SourceUnavailable,
			"segment %d of track %s differs from its committed digest: the source has changed", key.Index, key.Track)
	}
	// The caller refuses an unsealed object of an encrypted title, and so also an unsealed record.
	built.IsSealed, built.Epochs = built.IsSealed && stored.IsSealed, stored.Epochs
	return built, err
}
