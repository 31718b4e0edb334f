package provenance

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// severalCopiesIndex is the index of the record which states that workers publish from more than one copy.
	severalCopiesIndex = 1 + recordIndexCount
	// maxCachedDigests covers 125 GB of source blocks in about 16 MB.
	maxCachedDigests = 500_000
	// hasherOverhead is the memory of an empty blockHasher, in digests.
	hasherOverhead = 32
)

// hasherKey identifies one state of a file, under all its hard links.
type hasherKey struct {
	revision string
	stamp    source.Stamp
}

func newHasherCache() *otter.Cache[hasherKey, *blockHasher] {
	return otter.Must(&otter.Options[hasherKey, *blockHasher]{
		MaximumWeight: maxCachedDigests,
		Weigher: func(_ hasherKey, hasher *blockHasher) uint32 {
			hasher.mutex.Lock()
			defer hasher.mutex.Unlock()
			return hasherOverhead + uint32(len(hasher.digests))
		},
	})
}

func (g *Guard) recordSeveralCopies(ctx context.Context, title segment.TitleRef, own copyRecord) error {
	key := title.Key(segment.TrackSourceCopies, severalCopiesIndex)
	if _, err := g.readRecord(ctx, key); !errors.Is(err, model.ErrNotFound) {
		return err
	}
	return g.publishRecord(ctx, key, own)
}

// hasSeveralCopies reports whether workers publish the version from more than one copy of its source.
func (g *Guard) hasSeveralCopies(ctx context.Context, title segment.TitleRef) (bool, error) {
	_, err := g.readRecord(ctx, title.Key(segment.TrackSourceCopies, severalCopiesIndex))
	if errors.Is(err, model.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// announceReads stores provenance in an entry of its own, at the first free index from its hash on.
func (g *Guard) announceReads(ctx context.Context, title segment.TitleRef, provenance []byte) error {
	content := storeclient.Content{Data: []byte{readSetFormat}, Provenance: provenance}
	for index := severalCopiesIndex + 1 + uint32(xxhash.Sum64(provenance)%recordIndexCount); ; index++ {
		entry, isWinner, err := g.config.Store.PublishContent(ctx, title.Key(segment.TrackSourceCopies, index), content)
		if err != nil || isWinner || bytes.Equal(entry.Provenance, provenance) {
			return err
		}
	}
}

// compareWithOtherCopies fails unless file matches all that other copies have added to the version. A copy that matched
// once can differ in a block that is encoded later, so each publish needs a comparison.
func (g *Guard) compareWithOtherCopies(ctx context.Context, title segment.TitleRef, file source.StampedFile) error {
	if hasSeveralCopies, err := g.hasSeveralCopies(ctx, title); !hasSeveralCopies {
		return err
	}
	return g.requireMatchingEntries(ctx, title, file)
}

func (g *Guard) requireMatchingEntries(ctx context.Context, title segment.TitleRef, file source.StampedFile) error {
	isMatch, err := g.compareWithEntries(ctx, title, file)
	if err == nil && !isMatch {
		return g.rejectCopy(ctx, title, file.GetStamp())
	}
	return err
}

// compareWithEntries reads only the blocks that no recent call has read, even if that call was cancelled.
func (g *Guard) compareWithEntries(ctx context.Context, title segment.TitleRef, file source.StampedFile) (_ bool, err error) {
	if err := g.comparisons.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer g.comparisons.Release(1)
	entries, err := g.config.Store.ListCompleteEntries(ctx, title.ID, title.TitleVersion)
	if err != nil {
		return false, fmt.Errorf("list the stored segments of title %s: %w", title.ID, err)
	}
	key := hasherKey{title.GetSourceRevision(), file.GetStamp()}
	hasher, _ := g.hashers.SetIfAbsent(key, &blockHasher{readAt: file.ReadUncached, fileBytes: file.Size()})
	defer func() {
		if err != nil && ctx.Err() == nil {
			g.hashers.Invalidate(key) // It may read from a name that no longer exists.
		} else {
			g.hashers.Set(key, hasher) // Its weight has grown.
		}
	}()
	for _, entry := range entries {
		if entry.Key.Title != title.TitleVersion || len(entry.Provenance) == 0 {
			continue
		}
		if isMatch, err := hasher.matchesProvenance(ctx, entry.Provenance); err != nil || !isMatch {
			return false, err
		}
	}
	return true, nil
}
