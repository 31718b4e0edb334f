package prepare

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// readConcurrency is the number of stored segments that a job reads at once for each title.
const readConcurrency = 2

// listReadyKeys takes the state of the version of each of tracks in readiness.
func listReadyKeys(
	ctx context.Context, readiness []*storeview.Title, version segment.TitleVersion, manifest titles.Manifest,
	tracks []segment.Track, indexes segment.Range,
) (keys []segment.Key, _ error) {
	for offset, title := range readiness {
		if err := title.WaitUntilSynchronized(ctx); err != nil {
			return nil, err
		}
		info := manifest.FindTrack(tracks[offset])
		for _, ready := range title.ListReady(info.Track) {
			for index := max(ready.Start, indexes.Start); index < min(ready.End, indexes.End); index++ {
				keys = append(keys, info.GetKey(version, index))
			}
		}
	}
	return keys, nil
}

// checkReadable reads keys from the store, past every cache. A segment stays ready after the loss of its shards or its key.
func (t *task) checkReadable(ctx context.Context, keys []segment.Key) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(readConcurrency)
	for _, key := range keys {
		if _, isRead := t.readKeys.Load(key); isRead || groupContext.Err() != nil {
			continue
		}
		group.Go(func() error {
			switch _, err := t.Store.Get(groupContext, key); {
			case errors.Is(err, model.ErrRetired):
				return errVersionEnded
			case errors.Is(err, storeclient.ErrUnavailable):
				return problem.Errorf(problem.Busy, "read segment %d of %s: %w", key.Index, key.Track, err)
			case err != nil:
				return fmt.Errorf("segment %d of %s is unreadable: %w", key.Index, key.Track, err)
			}
			t.readKeys.Store(key, true)
			return nil
		})
	}
	return cmp.Or(group.Wait(), context.Cause(ctx))
}
