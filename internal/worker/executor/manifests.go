package executor

import (
	"context"
	"errors"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	maxTrackedVersionCount = 100_000
	// bypassDuration is limited, because a chunk can be lost again.
	bypassDuration = 10 * time.Minute
)

// lastManifest is the result of readLastIndex.
type lastManifest struct {
	index uint32
	// isIntact means that the manifest is that of an index pass without a gap. A later one could only add copied tracks.
	isIntact bool
}

// newLastIndexCache refreshes an entry in the background, unless that is intact. Each refresh is a read barrier of the store.
func newLastIndexCache() *otter.Cache[cacheKey, lastManifest] {
	const refreshInterval, intactRefreshInterval = 5 * time.Second, 24 * time.Hour
	return otter.Must(&otter.Options[cacheKey, lastManifest]{
		MaximumSize: maxTrackedVersionCount,
		RefreshCalculator: otter.RefreshWritingFunc(func(entry otter.Entry[cacheKey, lastManifest]) time.Duration {
			if entry.Value.isIntact {
				return intactRefreshInterval
			}
			return refreshInterval
		}),
	})
}

// newBypassCache holds, by the key of a manifest, the time at which bypassManifest has selected it.
func newBypassCache() *otter.Cache[cacheKey, time.Time] {
	return otter.Must(&otter.Options[cacheKey, time.Time]{MaximumSize: maxTrackedVersionCount})
}

// loadManifest returns the manifest in effect at a recent read of the store. All manifests of title give the same output.
func (e *Executor) loadManifest(
	ctx context.Context, title segment.TitleVersion, name string, isSealed bool,
) (*segment.Manifest, error) {
	if describer, ok := e.config.Catalog.(source.Describer); ok {
		return describer.Describe(name)
	}
	first, err := e.loadManifestAt(ctx, title.GetManifestKey(0), isSealed)
	if err != nil {
		return nil, err
	}
	if index := e.findLastIndex(ctx, title, isSealed); index > 0 {
		key := title.GetManifestKey(index)
		if bypassedAt, _ := e.bypassedManifests.GetIfPresent(e.newEpochKey(key)); time.Since(bypassedAt) > bypassDuration {
			if indexed, err := e.loadManifestAt(ctx, key, isSealed); err == nil {
				return indexed, nil
			}
		}
	}
	return e.preferUpgrade(ctx, title, first, isSealed)
}

// preferUpgrade returns the manifest that an upgrade has made of first, if there is one, and otherwise first.
func (e *Executor) preferUpgrade(
	ctx context.Context, title segment.TitleVersion, first *segment.Manifest, isSealed bool,
) (*segment.Manifest, error) {
	if !first.IsOutdated() || first.IsObsolete() {
		return first, nil
	}
	upgraded, err := e.loadManifestAt(ctx, title.GetManifestKey(segment.ProbeRevision), isSealed)
	if errors.Is(err, model.ErrNotFound) {
		return first, nil
	}
	return upgraded, err
}

// findLastIndex is reloadLastIndex as of a recent read, but can stop at an intact manifest.
func (e *Executor) findLastIndex(ctx context.Context, title segment.TitleVersion, isSealed bool) uint32 {
	load := func(ctx context.Context, _ cacheKey) (lastManifest, error) {
		return e.readLastIndex(ctx, title, isSealed, true), nil
	}
	last, _ := e.lastIndexes.Get(ctx, e.newEpochKey(title.GetManifestKey(0)), otter.LoaderFunc[cacheKey, lastManifest](load))
	return last.index
}

// reloadLastIndex returns the index of the last manifest that an index pass has added to title, or 0.
func (e *Executor) reloadLastIndex(ctx context.Context, title segment.TitleVersion, isSealed bool) uint32 {
	key := e.newEpochKey(title.GetManifestKey(0))
	last := e.readLastIndex(ctx, title, isSealed, false)
	e.lastIndexes.Set(key, last)
	return last.index
}

func (e *Executor) readLastIndex(
	ctx context.Context, title segment.TitleVersion, isSealed, stopsIfIntact bool,
) (last lastManifest) {
	for index := uint32(0); !stopsIfIntact || !last.isIntact; {
		manifest, err := e.loadManifestAt(ctx, title.GetManifestKey(index), isSealed)
		if err != nil {
			break
		}
		last = lastManifest{index, manifest.IsIndexed() && !manifest.HasUnreadRanges()}
		index = max(manifest.Index+1, index+1, segment.IndexedManifestIndex)
	}
	return last
}

// reloadManifest is loadTaskManifest, but reads the store for manifests that an index pass has added.
func (e *Executor) reloadManifest(ctx context.Context, task Task, name string) (*segment.Manifest, error) {
	if _, isDescriber := e.config.Catalog.(source.Describer); !isDescriber {
		e.reloadLastIndex(ctx, task.Title.TitleVersion, task.file.IsEncrypted())
	}
	return e.loadTaskManifest(ctx, task, name)
}

// bypassManifest reports whether the task can be repeated with another manifest after failure. That is the case if a pass
// has added a manifest while a chunk was missing, the chunk is back, and an earlier manifest has all of its tracks.
func (e *Executor) bypassManifest(ctx context.Context, task Task, failure error) bool {
	if !errors.Is(failure, encoder.ErrGapFilled) {
		return false
	}
	title, isSealed := task.Title.TitleVersion, task.file.IsEncrypted()
	key := title.GetManifestKey(e.reloadLastIndex(ctx, title, isSealed))
	last, err := e.loadManifestAt(ctx, key, isSealed)
	switch {
	case err != nil || key == title.GetManifestKey(0):
		return false
	case !last.HasUnreadRanges():
		return true // A pass has replaced the manifest since the task loaded it.
	case e.preferIntactManifest(ctx, task, last) == last:
		return false
	}
	e.bypassedManifests.Set(e.newEpochKey(key), time.Now())
	return true
}

// preferIntactManifest returns manifest, unless that lacks a chunk and an earlier one with the same tracks does not.
func (e *Executor) preferIntactManifest(ctx context.Context, task Task, manifest *segment.Manifest) *segment.Manifest {
	if !manifest.HasUnreadRanges() {
		return manifest
	}
	earlier, err := e.loadManifestAt(ctx, task.Title.GetManifestKey(0), task.file.IsEncrypted())
	if err == nil {
		earlier, err = e.preferUpgrade(ctx, task.Title.TitleVersion, earlier, task.file.IsEncrypted())
	}
	if err != nil || earlier.IsOutdated() || earlier.HasUnreadRanges() || encoder.CompareFields(earlier, manifest) != nil {
		return manifest
	}
	return earlier
}
