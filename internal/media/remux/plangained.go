package remux

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// verificationConcurrency overlaps the latency of reads.
const verificationConcurrency = 4

// omitUnverifiedTracks removes from manifest the copied tracks that stored lacks and that no encode can replace, unless all
// their segments can be copied. A later media.ErrUnreplaceable would supersede the version, with its encoded segments.
func (p *Plan) omitUnverifiedTracks(source *Source, manifest, stored *segment.Manifest) error {
	original := &manifest.Original
	isExempt := func(track segment.TrackInfo) bool {
		return stored == nil || !track.NeedsFallback() || stored.FindTrack(track.Track) != nil
	}
	gained := slices.DeleteFunc(slices.Clone(original.Tracks), isExempt)
	if len(gained) == 0 {
		return nil
	}
	cause := newRefusal("a stored version gains a track that no encode can replace only once `playhead index` has checked it")
	if source.MayReadAll {
		cause = p.verifySegments(source, manifest, gained)
	}
	if !isRefusal(cause) {
		return cause
	}
	for _, track := range gained {
		original.Refusals[track.Track] = cause.Error()
	}
	original.Tracks = slices.DeleteFunc(original.Tracks, func(track segment.TrackInfo) bool { return !isExempt(track) })
	if gained[0].Track == segment.TrackOriginal {
		*original = segment.Original{Refusals: original.Refusals}
	}
	return nil
}

// verifySegments builds every segment of tracks. It does so in the order of their times, so that tracks share their reads.
func (p *Plan) verifySegments(source *Source, manifest *segment.Manifest, tracks []segment.TrackInfo) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(verificationConcurrency)
	nextIndexes := make([]uint32, len(tracks))
	for gridIndex := uint32(0); gridIndex < manifest.SegmentCount() && ctx.Err() == nil; gridIndex++ {
		for offset, track := range tracks {
			for last := manifest.GetTimeline(&track).FindIndex(segment.GetStart(gridIndex+1) - 1); nextIndexes[offset] <= last; {
				index := nextIndexes[offset]
				nextIndexes[offset]++
				group.Go(func() error {
					_, err := p.BuildSegment(source, manifest, &track, index)
					if errors.Is(err, media.ErrUnreplaceable) {
						return newRefusal("segment %d of track %s cannot be copied, and no encode can replace it", index, track.Track)
					}
					return err
				})
			}
		}
	}
	return group.Wait()
}
