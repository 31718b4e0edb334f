package reader

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
)

// cachedFile is a source.File of one block, and the blockcache.Content behind it.
type cachedFile struct {
	source.File
	cache   *blockcache.Cache
	loadErr error
}

func (f *cachedFile) Size() int64 { return blockcache.BlockBytes }

func (f *cachedFile) LocateExtent(int64) source.Range { return source.Range{End: f.Size()} }

func (f *cachedFile) LoadBlocks(context.Context, source.Range) ([]byte, error) {
	if f.loadErr != nil {
		return nil, f.loadErr
	}
	return bufferpool.Get(blockcache.BlockBytes)[:blockcache.BlockBytes], nil
}

func (f *cachedFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return f.cache.ReadAt(ctx, "title", f, buffer, offset)
}

func TestCachedCopyOfAMissingChunkSupersedesNoVersion(t *testing.T) {
	t.Parallel()
	file, unread := &cachedFile{cache: blockcache.New(20<<20, 0)}, []source.Range{{End: 1}}
	_, err := file.ReadAt(t.Context(), make([]byte, 1), 0)
	require.NoError(t, err)
	require.ErrorIs(t, CheckUnreadRanges(t.Context(), file, unread), segment.ErrSuperseded)
	file.loadErr = problem.Errorf(problem.SourceDamaged, "chunk 0 is missing")
	require.NoError(t, CheckUnreadRanges(t.Context(), file, unread))
}
