package archive

import (
	"context"
	"io"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

// NewSparseReader implements source.File.
func (f *file) NewSparseReader(ctx context.Context) *io.SectionReader {
	reader := sparseReader{ctx, f.catalog, f.LoadBlocks}
	if content, isSealed := f.Content.(interface{ NewHintLoader() sealed.HintLoader }); isSealed {
		reader.loadRange = content.NewHintLoader()
	}
	return io.NewSectionReader(reader, 0, f.Size())
}

// sparseReader gets only ranges within its file.
type sparseReader struct {
	ctx       context.Context
	catalog   *Catalog
	loadRange sealed.HintLoader
}

func (r sparseReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) && r.catalog.pauseBackgroundRead(r.ctx) == nil && r.ctx.Err() == nil {
		data, err := r.loadRange(r.ctx, source.Range{Start: offset + int64(count), End: offset + int64(len(buffer))})
		if err != nil {
			return count, err
		}
		count += copy(buffer[count:], data)
	}
	return count, r.ctx.Err()
}
