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
			extents = append(extents, container.Extent{
				Start: start, End: end, Offset: cue.Offset, Bytes: endOffset - cue.Offset, StartsWithKeyframe: true,
			})
			end, endOffset = start, cue.Offset
		}
	}
	slices.Reverse(extents)
	return slices.Values(extents)
}

// FindExtentStart implements container.Index.
func (i *Index) FindExtentStart(reader *container.Reader, streamIndex int, extent container.Extent) (*container.Excerpt, error) {
	excerpt := &container.Excerpt{Timescale: i.Timescale, PayloadOffset: flagsBytes}
	return excerpt, scanBlocks(reader, extent.Offset, func(trackNumber int64, sample container.Sample) bool {
		instant, isOwn := i.Timescale.ConvertToDuration(sample.PTS), trackNumber == i.Tracks[streamIndex].Number
		if isOwn && sample.IsKeyframe && instant >= extent.Start {
			excerpt.Samples = []container.Sample{sample}
		}
		return excerpt.Samples == nil && (!isOwn || instant <= extent.Start+media.MaxInterleaveError)
	})
}
