package matroska

import (
	"cmp"
	"iter"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// ListExtents implements container.Index with one extent for each cue. The sizes include the other tracks.
func (i *Index) ListExtents(pages container.Pages, stream *media.Stream, sourceSize int64) iter.Seq[container.Extent] {
	var extents []container.Extent
	if i.CuePage != nil {
		cues := slices.SortedFunc(container.DecodeSamples(pages[*i.CuePage]),
			func(a, b container.Sample) int { return cmp.Compare(b.PTS, a.PTS) })
		end, endOffset := stream.End, sourceSize
		for _, cue := range cues {
			start := i.Timescale.ConvertToDuration(cue.PTS)
			extents = append(extents, container.Extent{Start: start, End: end, Bytes: endOffset - cue.Offset, StartsWithKeyframe: true})
			end, endOffset = start, cue.Offset
		}
	}
	slices.Reverse(extents)
	return slices.Values(extents)
}
