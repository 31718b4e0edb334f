package mp4

import (
	"iter"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/container"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
)

// ListExtents implements container.Index with one extent for each packet.
func (i Index) ListExtents(pages container.Pages, stream *probe.Stream, _ int64) iter.Seq[container.Extent] {
	return func(yield func(container.Extent) bool) {
		track := i[stream.Index]
		for number := range track.PageStarts {
			for sample := range container.DecodeSamples(pages[int(track.HeaderPage)+1+number]) {
				start := track.Timescale.ConvertToDuration(sample.PTS + track.Shift)
				if !yield(container.Extent{Start: start, End: start, Bytes: sample.Size, StartsWithKeyframe: sample.IsKeyframe}) {
					return
				}
			}
		}
	}
}
