package executor

import (
	"context"
	"errors"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const sharedReadTimeout = 3 * time.Second

// cacheKey identifies the content of an object, which its key alone does not after a restore, or between two probes.
type cacheKey struct {
	segment.Key
	// validator is the digest of an index page, if its manifest has that, and otherwise the store's epoch.
	validator uint64
}

func (e *Executor) newEpochKey(key segment.Key) cacheKey {
	return cacheKey{key, e.config.Store.GetEpoch()}
}

func newManifestCache(config Config) *otter.Cache[cacheKey, *segment.Manifest] {
	return otter.Must(&otter.Options[cacheKey, *segment.Manifest]{
		MaximumWeight: config.computeCacheBytes(manifestCacheBytes, 64),
		Weigher:       func(_ cacheKey, manifest *segment.Manifest) uint32 { return uint32(manifest.EstimateBytes()) },
	})
}

func newIndexPageCache(config Config) *otter.Cache[cacheKey, []byte] {
	return otter.Must(&otter.Options[cacheKey, []byte]{
		MaximumWeight: config.computeCacheBytes(indexPageCacheBytes, 32),
		Weigher:       func(_ cacheKey, page []byte) uint32 { return uint32(segment.KeySize + len(page)) },
	})
}

func (e *Executor) loadManifestAt(ctx context.Context, key segment.Key, isSealed bool) (*segment.Manifest, error) {
	load := func(ctx context.Context, _ cacheKey) (*segment.Manifest, error) {
		encoded, err := e.readSharedObject(ctx, key, isSealed)
		if err != nil {
			return nil, err
		}
		return segment.DecodeManifest(encoded)
	}
	return e.manifests.Get(ctx, e.newEpochKey(key), otter.LoaderFunc[cacheKey, *segment.Manifest](load))
}

// readSharedObject reads for all tasks that wait on one cache entry, so the
// cancellation of the first task must not end it.
func (e *Executor) readSharedObject(ctx context.Context, key segment.Key, isSealed bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), sharedReadTimeout)
	defer cancel()
	object, err := e.config.Store.Get(ctx, key)
	if errors.Is(err, model.ErrNotFound) {
		// A restore of the store has undone the probe. The gateway repeats it for the session's next statement of demand.
		return nil, problem.Errorf(problem.Busy, "the title awaits a new probe: %w", err)
	}
	if errors.Is(err, model.ErrDestroyed) {
		return nil, problem.Errorf(problem.Busy, "the title awaits a purge or a restore: %w", err)
	}
	if err == nil && isSealed && !object.IsSealed {
		return nil, problem.Errorf(problem.WrongKey, "object %s of an encrypted title is unsealed, so it may be forged: purge it", key)
	}
	return object.Data, err
}
