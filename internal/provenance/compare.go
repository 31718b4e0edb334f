package provenance

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	// maxCachedDigests covers 125 GB of source blocks in about 16 MB.
	maxCachedDigests = 500_000
	// hasherOverhead is the memory of an empty blockHasher, in digests.
	hasherOverhead = 32
)

var errMismatch = errors.New("the file differs from a stored provenance")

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

// useHasher passes the shared hasher of file to use. It reads only the blocks
// that no recent call has read, even if that call was cancelled.
func (g *Guard) useHasher(
	ctx context.Context, title segment.TitleRef, file source.StampedFile, use func(*blockHasher) error,
) error {
	key := hasherKey{title.GetSourceRevision(), file.GetStamp()}
	hasher, _ := g.hashers.SetIfAbsent(key, &blockHasher{readAt: file.ReadUncached, fileBytes: file.Size()})
	err := use(hasher)
	if err != nil && ctx.Err() == nil && !errors.Is(err, errMismatch) {
		g.hashers.Invalidate(key) // It may read from a name that no longer exists.
	} else {
		g.hashers.Set(key, hasher) // Its weight has grown.
	}
	return err
}

// compareWithProvenance fails with errMismatch unless file has the content that each of provenances describes.
func (g *Guard) compareWithProvenance(
	ctx context.Context, title segment.TitleRef, file source.StampedFile, provenances ...[]byte,
) error {
	return g.useHasher(ctx, title, file, func(hasher *blockHasher) error {
		for _, provenance := range provenances {
			if isMatch, err := hasher.matchesProvenance(ctx, provenance); err != nil || !isMatch {
				return cmp.Or(err, errMismatch)
			}
		}
		return nil
	})
}

// compareWithEntries compares file with all entries of the version, and returns those that have a provenance.
func (g *Guard) compareWithEntries(ctx context.Context, title segment.TitleRef, file source.StampedFile) ([]model.Entry, error) {
	entries, err := g.config.Store.ListCompleteEntries(ctx, title.ID, title.TitleVersion)
	if err != nil {
		return nil, fmt.Errorf("list the stored segments of title %s: %w: %w", title.ID, storeclient.ErrUnavailable, err)
	}
	entries = slices.DeleteFunc(entries, func(entry model.Entry) bool {
		return entry.Key.Title != title.TitleVersion || len(entry.Provenance) == 0
	})
	provenances := make([][]byte, len(entries))
	for index, entry := range entries {
		provenances[index] = entry.Provenance
	}
	return entries, g.compareWithProvenance(ctx, title, file, provenances...)
}
