package reader

import (
	"context"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

// Passage is one of several recordings that were joined in a source. Its JSON form is stored.
type Passage struct {
	Ranges container.Passage
	// Padding applies to the source before Ranges are selected.
	Padding container.Padding `json:",omitzero"`
	// Start and End are media times of the title, to whose time 0 the Origin in Data also refers.
	Start, End time.Duration
	// AudioLead is how long before Start its audio can play, beside the last GOP of the passage before it.
	AudioLead time.Duration `json:",omitempty"`
	// AudioRanges, if set, omits the end of Ranges, where the same stream has the audio of later passages.
	AudioRanges container.Passage `json:",omitempty"`
	// FirstPage is added to the page numbers in Data.
	FirstPage uint32 `output:"-"`
	Data      TitleData
}

// GetEndOffset returns the offset in the source at which the passage ends.
func (p Passage) GetEndOffset() int64 { return p.Ranges[len(p.Ranges)-1].End }

// PassageFile implements source.File for a passage.
type PassageFile struct {
	source.File
	Ranges container.Passage
}

// Size implements source.File.
func (f *PassageFile) Size() int64 { return f.Ranges.CountBytes() }

// ReadAt implements source.File.
func (f *PassageFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (count int, _ error) {
	reader := source.NewReader(ctx, f.File) // The read plan in ctx has the offsets of the passage.
	for _, current := range f.Ranges {
		if offset < current.Length() {
			part := buffer[count:][:min(int64(len(buffer)-count), current.Length()-offset)]
			if partCount, err := reader.ReadAt(part, current.Start+offset); partCount < len(part) {
				return count + partCount, err
			}
			if count += len(part); count == len(buffer) {
				return count, nil
			}
		}
		offset = max(offset-current.Length(), 0)
	}
	return count, io.EOF
}

// NewSparseReader implements source.File.
func (f *PassageFile) NewSparseReader(context.Context) *io.SectionReader { return nil }

// ReadSidecars implements source.File.
func (f *PassageFile) ReadSidecars(context.Context) ([]source.Sidecar, error) { return nil, nil }

// BuildJob returns job with the file and the index pages of the passage.
func (p Passage) BuildJob(job encoder.Job) encoder.Job {
	loadPage := job.LoadIndexPage
	job.File = &PassageFile{File: PaddedFile{job.File, p.Padding}, Ranges: p.Ranges}
	job.LoadIndexPage = func(ctx context.Context, page uint32) ([]byte, error) { return loadPage(ctx, p.FirstPage+page) }
	return job
}

// PaddedFile replaces a range of a file with padding.
type PaddedFile struct {
	source.File
	Padding container.Padding
}

// ReadAt implements source.File.
func (f PaddedFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	start, end := max(offset, f.Padding.Start), min(offset+int64(len(buffer)), f.Padding.End)
	if start >= end {
		return f.File.ReadAt(ctx, buffer, offset)
	} else if count, err := f.File.ReadAt(ctx, buffer[:start-offset], offset); int64(count) < start-offset {
		return count, err
	}
	clear(buffer[start-offset : end-offset])
	copy(buffer[start-offset:end-offset], f.Padding.Header[min(start-f.Padding.Start, int64(len(f.Padding.Header))):])
	if int(end-offset) == len(buffer) {
		return len(buffer), nil
	}
	count, err := f.File.ReadAt(ctx, buffer[end-offset:], end)
	return int(end-offset) + count, err
}

// IsContinuedBy reports whether next, which has media time 0 at the timestamp origin, continues p.
func (p Passage) IsContinuedBy(next *media.Description, origin time.Duration) bool {
	isSameStream := func(a, b *media.Stream) bool { return a.ID == b.ID && a.Codec == b.Codec && !b.HasUnreliableSeeks }
	return slices.EqualFunc(p.Data.Description.ListMediaStreams(), next.ListMediaStreams(), isSameStream) &&
		next.Origin-origin >= p.End
}
