package sealed

import (
	"context"
	"path"
	"regexp"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const interruptedDeletionTimeout = 5 * time.Second

// writtenChunkPrefix distinguishes the chunks of a Writer from those of an archive, such as "segments-00001.age".
const writtenChunkPrefix = "playhead-"

// writtenChunkPattern matches the file names that Writer.WriteChunkedTitle generates.
var writtenChunkPattern = regexp.MustCompile(`^` + writtenChunkPrefix + `[a-z2-7]{8}-\d{5}\.age$`)

// ListWrittenChunks returns the sorted object names of the chunks that a Writer has stored for a manifest, in any run.
func ListWrittenChunks(ctx context.Context, store objectstore.Store, manifestName string) (names []string, err error) {
	directory := getChunkDirectory(manifestName)
	for entry, err := range store.ListDirectory(ctx, directory, objectstore.Entry{}) {
		if err != nil && problem.GetCode(err) != problem.TitleNotFound {
			return nil, err
		}
		if writtenChunkPattern.MatchString(entry.Name) {
			names = append(names, path.Join(directory, entry.Name))
		}
	}
	slices.Sort(names)
	return names, nil
}

// ListChunkObjects returns the object names of the chunks, in order.
func (t *ChunkedTitle) ListChunkObjects() (names []string) {
	for index := range t.chunks {
		names = append(names, t.getObjectName(index))
	}
	return names
}

// DeleteChunks deletes the objects with names, until one fails. It continues
// after ctx is done, but each deletion then fails after interruptedDeletionTimeout.
func DeleteChunks(ctx context.Context, store objectstore.Store, names []string) error {
	group, groupContext := errgroup.WithContext(context.WithoutCancel(ctx))
	group.SetLimit(parallelChunks)
	for _, name := range names {
		group.Go(func() error {
			deletionContext, cancel := context.WithCancel(groupContext)
			defer cancel()
			defer context.AfterFunc(ctx, func() { time.AfterFunc(interruptedDeletionTimeout, cancel) })()
			return store.Delete(deletionContext, name)
		})
	}
	return group.Wait()
}
