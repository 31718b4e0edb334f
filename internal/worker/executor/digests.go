package executor

import (
	"context"
	"errors"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// digestLoadTimeout is about the time in which workers authenticate a chunk without its record.
	digestLoadTimeout = 200 * time.Millisecond
	// maxDigestOfferCount bounds the publishes of digest records that no task waits for.
	maxDigestOfferCount = 16
)

// digestStore implements sealed.DigestStore. Its records are sealed under the source key, so they need no segment key.
type digestStore struct {
	*Executor
	title segment.TitleRef
	// track is that of the task.
	track segment.Track
}

func (s digestStore) LoadRecord(ctx context.Context, number uint32) []byte {
	load := func(ctx context.Context, key cacheKey) ([]byte, error) {
		timeout := digestLoadTimeout
		if s.track.IsCopied() {
			// A remux needs the store for its commit anyway. Whole chunks would multiply its cost when a node is already slow.
			timeout = sharedReadTimeout
		}
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		object, err := s.config.Store.Get(ctx, key.Key)
		return object.Data, err
	}
	key := cacheKey{Key: s.title.Key(segment.TrackBlockDigests, number)}
	record, _ := s.indexPages.Get(ctx, key, otter.LoaderFunc[cacheKey, []byte](load))
	return record
}

func (s digestStore) ReadRecord(ctx context.Context, number uint32) ([]byte, error) {
	object, err := s.config.Store.Get(ctx, s.title.Key(segment.TrackBlockDigests, number))
	if err == nil || errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrDestroyed) {
		return object.Data, nil
	}
	return nil, problem.Errorf(problem.Busy, "read block digest record %d: %w", number, err)
}

func (s digestStore) SaveRecord(ctx context.Context, number uint32, record []byte) error {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, _, err := s.config.Store.PublishContent(ctx, s.title.Key(segment.TrackBlockDigests, number),
		storeclient.Content{Data: record, IsDeferrable: true, UsesCoordinator: true})
	return err
}

func (s digestStore) OfferRecord(number uint32, record []byte) bool {
	// A version whose probe fails stores nothing.
	if s.track == segment.TrackManifest || !s.digestOffers.TryAcquire(1) {
		return false
	}
	go func() {
		defer s.digestOffers.Release(1)
		_ = s.SaveRecord(s.publishContext, number, record) // Without the record, the next worker reads the chunk.
	}()
	return true
}
