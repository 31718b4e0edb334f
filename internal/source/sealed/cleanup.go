package sealed

import (
	"context"
	"path"
	"regexp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/source/objectstore"
)

// writtenChunkPattern matches the file names that Writer.WriteChunkedTitle generates.
var writtenChunkPattern = regexp.MustCompile(`^[a-z2-7]{8}-\d{5}\.age$`)

// ListWrittenChunks returns the sorted object names of the chunks that a Writer has stored for a manifest, in any run.
func ListWrittenChunks(ctx context.Context, store objectstore.Store, manifestName string) (names []string, err error) {
	directory := getChunkDirectory(manifestName)
	for entry, err := range store.ListDirectory(ctx, directory, objectstore.Entry{}) {
		if err != nil {
			return nil, err
		}
		if writtenChunkPattern.MatchString(entry.Name) {
			names = append(names, path.Join(directory, entry.Name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// ListChunkObjects returns the object names of the chunks in the title's own directory, and of those
// elsewhere, which other titles may use.
func (t *ChunkedTitle) ListChunkObjects() (owned, shared []string) {
	for index := range t.chunks {
		if name := t.getObjectName(index); path.Dir(name) == getChunkDirectory(t.manifestFile.object.Name) {
			owned = append(owned, name)
		} else {
			shared = append(shared, name)
		}
	}
	return owned, shared
}

// DeleteChunks deletes the objects with names.
func DeleteChunks(ctx context.Context, store objectstore.Store, names []string) error {
	var group errgroup.Group
	group.SetLimit(parallelChunks)
	for _, name := range names {
		group.Go(func() error { return store.Delete(ctx, name) })
	}
	return group.Wait()
}
