package mp4

import (
	"iter"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// ListExtents implements container.Index with one extent for each packet.
func (i Index) ListExtents(pages container.Pages, stream *media.Stream, _ int64) iter.Seq[container.Extent] {
	return func(yield func(container.Extent) bool) {
		track := i[stream.Index]
		nanosecondsPerTick := float64(time.Second) / float64(track.Timescale)
		for sample := range track.ListSamples(pages) {
			start := time.Duration(math.RoundToEven(float64(sample.PTS+track.Shift) * nanosecondsPerTick))
			if !yield(container.Extent{
				Start: start, End: start, Offset: sample.Offset, Bytes: sample.Size, StartsWithKeyframe: sample.IsKeyframe,
			}) {
				return
			}
		}
	}
}

// FindExtentStart implements container.Index.
func (i Index) FindExtentStart(_ *container.Reader, streamIndex int, extent container.Extent) (*container.Excerpt, error) {
	timescale := i[streamIndex].Timescale
	return &container.Excerpt{Timescale: timescale, Samples: []container.Sample{{
		Offset: extent.Offset, Size: extent.Bytes, PTS: timescale.ConvertToTicks(extent.Start + 1),
		IsKeyframe: extent.StartsWithKeyframe,
	}}}, nil
}

// ListSamples iterates over the samples of the track in decoding order. Their PTS lack Shift.
func (t Track) ListSamples(pages container.Pages) iter.Seq[container.Sample] {
	return func(yield func(container.Sample) bool) {
		for number := range t.PageStarts {
			for sample := range container.DecodeSamples(pages[int(t.HeaderPage)+1+number]) {
				if !yield(sample) {
					return
				}
			}
		}
	}
}
