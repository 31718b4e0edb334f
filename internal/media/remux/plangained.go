package remux

import (
	"context"
	"errors"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// verificationConcurrency overlaps the latency of reads.
const verificationConcurrency = 4

// findUnverifiedTracks returns the reasons to omit copied tracks of manifest that no encode can replace, because a later
// media.ErrUnreplaceable would supersede the version. It examines those that stored lacks, and those of Source.MayChange.
func (p *Plan) findUnverifiedTracks(source *Source, manifest, stored *segment.Manifest) (map[segment.Track]error, error) {
	isGained := func(track segment.Track) bool { return stored != nil && stored.FindTrack(track) == nil }
	tracks := slices.DeleteFunc(slices.Clone(manifest.Original.Tracks), func(track segment.TrackInfo) bool {
		return !track.NeedsFallback() || !isGained(track.Track) && !source.mayChangeFormat(track.Track)
	})
	refusals := map[segment.Track]error{}
	if !source.MayReadAll {
		for _, track := range tracks {
			refusals[track.Track] = newRefusal(
				"a stored version gains a track that no encode can replace only once `playhead index` has checked it")
		}
		return refusals, nil
	}
	var mutex sync.Mutex
	return refusals, visitSegments(manifest, tracks, func(track *segment.TrackInfo, index uint32) error {
		mutex.Lock()
		isRefused := refusals[track.Track] != nil
		if mutex.Unlock(); isRefused {
			return nil
		}
		err := p.verifySegment(*source, manifest, track, index)
		// Damage ends no version, but can hide a segment that would.
		if errors.Is(err, media.ErrUnreplaceable) || isRefusal(err) && isGained(track.Track) {
			mutex.Lock()
			defer mutex.Unlock()
			refusals[track.Track] = newRefusal("a segment of track %s cannot be copied, and no encode can replace it", track.Track)
		} else if problem.GetCode(err) != problem.SourceDamaged {
			return err
		}
		return nil
	})
}

func (s *Source) mayChangeFormat(track segment.Track) bool {
	stream := &s.Description.Video.Stream
	if track != segment.TrackOriginal {
		stream = &s.Description.ListAudioTracks()[track.ToEncoded().Ordinal()][0].Stream
	}
	return s.MayChange != nil && s.MayChange(stream)
}

func (p *Plan) verifySegment(source Source, manifest *segment.Manifest, track *segment.TrackInfo, index uint32) error {
	if source.OpenContent != nil {
		source.Content = source.OpenContent()
	}
	_, err := p.BuildSegment(&source, manifest, track, index)
	return err
}

// visitSegments calls visit concurrently for every segment of tracks, in the order of their times, so that tracks share reads.
func visitSegments(manifest *segment.Manifest, tracks []segment.TrackInfo, visit func(*segment.TrackInfo, uint32) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(verificationConcurrency)
	nextIndexes := make([]uint32, len(tracks))
	for gridIndex := uint32(0); gridIndex < manifest.SegmentCount() && ctx.Err() == nil; gridIndex++ {
		for offset, track := range tracks {
			for last := manifest.GetTimeline(&track).FindIndex(segment.GetStart(gridIndex+1) - 1); nextIndexes[offset] <= last; {
				index := nextIndexes[offset]
				nextIndexes[offset]++
				group.Go(func() error { return visit(&track, index) })
			}
		}
	}
	return group.Wait()
}
