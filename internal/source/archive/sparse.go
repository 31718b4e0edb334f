package archive

import (
	"context"
	"io"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/sealed"
)

// NewSparseReader implements source.File.
func (f *file) NewSparseReader(ctx context.Context) *io.SectionReader {
	// An age unit of 64 KiB is cheap only on a local disk, and a GCM chunk is authenticated as a whole.
	if title, isChunked := f.Content.(*sealed.ChunkedTitle); f.IsEncrypted() && f.catalog.store.IsRemote() ||
		isChunked && title.HasGCMChunks() {
		return nil
	}
	return io.NewSectionReader(sparseReader{ctx, f}, 0, f.Size())
}

// sparseReader gets only ranges within its file.
type sparseReader struct {
	ctx  context.Context
	file *file
}

func (r sparseReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) && r.ctx.Err() == nil {
		position := offset + int64(count)
		block := source.Range{Start: position, End: offset + int64(len(buffer))}
		if r.file.IsEncrypted() {
			block = r.file.LocateExtent(position).LocatePiece(position, blockcache.BlockBytes)
		}
		data, err := r.file.LoadBlocks(r.ctx, block)
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], data[position-block.Start:])
	}
	return count, r.ctx.Err()
}
