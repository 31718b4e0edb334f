package storeview

import (
	"context"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// FetchJoined returns the object at key, which join builds from committed segments.
// All concurrent callers share one call of join, and the view runs at most one for each CPU.
func (t *Title) FetchJoined(ctx context.Context, key segment.Key, join func() (storeclient.Object, error)) (*Object, error) {
	return t.awaitFetch(ctx, fetchID{key, fromSources}, func(ctx context.Context) (*Object, error) {
		if err := t.view.joinQueue.AcquirePermit(ctx); err != nil {
			return nil, err
		}
		defer t.view.joinQueue.ReleasePermit()
		joined, err := join()
		if err != nil {
			return nil, err
		}
		return t.CacheObject(key, joined)
	})
}
