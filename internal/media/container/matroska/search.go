package matroska

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// maxAudioGapBytes is how much of an audio gap is read on each side of a time range, if the file is interleaved.
const maxAudioGapBytes = 32 << 20

// trackSearch finds the video or audio blocks of one time range.
//
// Only the blocks of one track are in order. A muxer writes a track late if its encoder delays it, which for
// sparse video means minutes, and the timestamp of a reordered frame can be far ahead of its neighbours.
// So cues and cluster times only tell where to start, and the track's own blocks tell where to stop.
type trackSearch struct {
	index     *Index
	reader    *container.Reader
	loadPage  container.PageLoader
	timeRange media.TimeRange
	// hasOutlier is container.Excerpt.HasOutlier.
	hasOutlier bool
}

func (s *trackSearch) getTrack() Track { return s.index.Tracks[s.timeRange.Stream.Index] }

func (s *trackSearch) getStart() int64 { return s.index.Timescale.ConvertToTicks(s.timeRange.Start) }

// findSamples returns the result of a container.Selection over all blocks of the track.
// It omits an audio block that precedes the time range by a long gap.
func (s *trackSearch) findSamples() ([]container.Sample, error) {
	samples, err := s.findSamplesNearCluster()
	if problem.GetCode(err) != problem.SourceDamaged || s.timeRange.Kind != segment.KindAudio {
		return samples, err
	}
	// The audio can lie far from the unreadable chunk, on either side.
	for _, skipsDamage := range []bool{false, true} {
		keyframe, offset, searchErr := s.bisectTrack(skipsDamage)
		if searchErr != nil {
			return nil, searchErr
		} else if keyframe == nil || s.getStart()-keyframe.PTS > s.index.Timescale.ConvertToTicks(media.MaxInterleaveError) {
			continue
		} else if samples, err = s.selectSamples(offset); problem.GetCode(err) != problem.SourceDamaged {
			break
		}
	}
	return samples, err
}

// bisectTrack returns one of the track's last keyframes before the start time and the offset of a cluster before it, or nil.
// At damage, it continues in the later half if skipsDamage, and otherwise in the earlier.
func (s *trackSearch) bisectTrack(skipsDamage bool) (latest *container.Sample, offset int64, _ error) {
	for low, high := s.index.FirstCluster, s.reader.Size(); low < high; {
		middle := (low + high) / 2
		if high-low <= searchBytes {
			middle = low
		}
		var keyframe *container.Sample
		cluster, err := searchCluster(s.reader, middle, high)
		if err == nil && cluster.Offset < high {
			keyframe, err = s.findKeyframe(cluster.Offset, cluster.Offset+maxAudioGapBytes)
		}
		switch {
		case err != nil && problem.GetCode(err) != problem.SourceDamaged && !errors.Is(err, container.ErrUnsupported):
			return nil, 0, err
		case keyframe != nil && keyframe.PTS <= s.getStart():
			latest, offset, low = keyframe, cluster.Offset, cluster.Offset+1
		case err != nil && skipsDamage:
			low = middle + searchBytes/4
		default:
			high = middle
		}
	}
	return latest, offset, nil
}

// findSamplesNearCluster is findSamples from the cluster that has the start time.
func (s *trackSearch) findSamplesNearCluster() ([]container.Sample, error) {
	for margin := time.Duration(0); ; margin = max(4*margin, time.Second) {
		offset, err := s.index.findCluster(s.reader, s.loadPage, s.index.Timescale.ConvertToTicks(s.timeRange.Start-margin))
		if err != nil {
			return nil, err
		}
		if s.timeRange.Start-margin < -media.MaxInterleaveError {
			offset = s.index.FirstCluster
		}
		scanEnd := s.index.estimateScanEnd(s.loadPage, s.timeRange, s.reader.Size())
		s.reader.PlanReads(container.Sample{Offset: offset, Size: scanEnd - offset})
		samples, err := s.selectSamples(offset)
		if err != nil || len(samples) > 0 && samples[0].PTS <= s.getStart() || offset == s.index.FirstCluster {
			return samples, err
		}
		if s.timeRange.Kind == segment.KindAudio && margin > 0 {
			earlier, err := s.findEarlierCluster(offset)
			if err != nil || earlier == offset {
				return samples, err
			}
			return s.selectSamples(earlier)
		}
	}
}

// scanTrack is scanBlocks up to the last block of the track. It corrects the keyframe flags of audio.
func (s *trackSearch) scanTrack(offset int64, visit func(isOwn bool, sample container.Sample) bool) error {
	track := s.getTrack()
	end := cmp.Or(track.EndOffset, math.MaxInt64)
	return scanBlocks(s.reader, offset, func(trackNumber int64, sample container.Sample) bool {
		// Not all muxers flag audio blocks, and only TrueHD cannot start at any of them.
		sample.IsKeyframe = sample.IsKeyframe || s.timeRange.Kind != segment.KindVideo && s.timeRange.Stream.Codec != "truehd"
		return sample.Offset < end && visit(trackNumber == track.Number, sample)
	})
}

// selectSamples runs a container.Selection from the cluster at offset on.
func (s *trackSearch) selectSamples(offset int64) ([]container.Sample, error) {
	selection := container.Selection{Start: s.getStart(), End: s.index.Timescale.ConvertToTicks(s.timeRange.End)}
	gap := audioGap{search: s, ownOffset: offset}
	repair := container.OutlierRepair{Timescale: s.index.Timescale, Visit: selection.AddSample, DeclaredEnd: s.index.DeclaredEnd}
	var gapErr error
	err := s.scanTrack(offset, func(isOwn bool, sample container.Sample) bool {
		if isOwn {
			gap.ownOffset = sample.Offset
			return repair.AddSample(sample)
		}
		var isLong bool
		isLong, gapErr = gap.isLong(sample.Offset, sample.PTS-selection.End)
		return !isLong && gapErr == nil
	})
	repair.Flush()
	if s.hasOutlier = repair.RepairCount > 0; errors.Is(err, container.ErrUnsupported) && len(selection.GetSamples()) > 0 {
		// ffmpeg would skip to the next cluster, and the filters would hide the loss.
		err = fmt.Errorf("%w: %s", container.ErrOverwritten, err.Error())
	}
	return selection.GetSamples(), cmp.Or(err, gapErr)
}

// findEarlierCluster steps back from the cluster at offset, and returns one that no needed audio block precedes.
func (s *trackSearch) findEarlierCluster(offset int64) (int64, error) {
	gap := audioGap{search: s, ownOffset: offset}
	for high := offset; high > s.index.FirstCluster; {
		cluster, err := s.index.findClusterBefore(s.reader, high, offset-high)
		if err != nil {
			return 0, err
		}
		keyframe, err := s.findKeyframe(cluster.Offset, high)
		switch {
		case err != nil:
			return 0, err
		case keyframe != nil && keyframe.PTS <= s.getStart():
			return bisectClusters(s.reader, cluster.Offset, high, s.startsInTime)
		case keyframe != nil:
			gap.ownOffset = cluster.Offset
		}
		high = cluster.Offset
		if isLong, err := gap.isLong(high, s.getStart()-cluster.PTS); isLong || err != nil {
			return gap.ownOffset, err
		}
	}
	return gap.ownOffset, nil
}

// startsInTime reports whether the track has a keyframe at or before the start time, from cluster up to endOffset.
func (s *trackSearch) startsInTime(cluster container.Sample, endOffset int64) (bool, error) {
	keyframe, err := s.findKeyframe(cluster.Offset, endOffset)
	return keyframe != nil && keyframe.PTS <= s.getStart(), err
}

// findKeyframe returns the track's first keyframe from the cluster at offset up to endOffset, or nil.
func (s *trackSearch) findKeyframe(offset, endOffset int64) (keyframe *container.Sample, err error) {
	err = s.scanTrack(offset, func(isOwn bool, sample container.Sample) bool {
		if isOwn && sample.IsKeyframe && sample.Offset < endOffset {
			keyframe = &sample
		}
		return keyframe == nil && sample.Offset < endOffset
	})
	return keyframe, err
}

// audioGap bounds a search through bytes that hold no block of an audio track, which can be most of a film.
type audioGap struct {
	search *trackSearch
	// ownOffset is where the search has last met the track, or where it began.
	ownOffset int64
	// isUnbounded means that the file is known not to be interleaved.
	isUnbounded bool
}

// isLong reports whether the search ends at offset, where the other tracks are distanceTicks beyond the time range.
func (g *audioGap) isLong(offset, distanceTicks int64) (bool, error) {
	if g.search.timeRange.Kind != segment.KindAudio || g.isUnbounded ||
		max(offset-g.ownOffset, g.ownOffset-offset) < maxAudioGapBytes ||
		distanceTicks < g.search.index.Timescale.ConvertToTicks(media.MaxInterleaveError) {
		return false, nil
	}
	isInterleaved, err := g.search.isInterleaved()
	g.isUnbounded = !isInterleaved
	return isInterleaved, err
}

// isInterleaved reports whether the file has cues, and the track is not far ahead of the first ones or far behind the last ones.
func (s *trackSearch) isInterleaved() (isInterleaved bool, err error) {
	if s.index.CuePage == nil {
		return false, nil
	}
	page, err := s.loadPage(*s.index.CuePage)
	if err != nil {
		return false, err
	}
	cues := slices.Collect(container.DecodeSamples(page))
	second, last := cues[min(1, len(cues)-1)], cues[len(cues)-1]
	maxDistance := s.index.Timescale.ConvertToTicks(media.MaxInterleaveError)
	isInterleaved = true
	err = s.scanTrack(s.index.FirstCluster, func(isOwn bool, sample container.Sample) bool {
		isInterleaved = !isOwn || sample.PTS < second.PTS+maxDistance
		return isInterleaved && sample.Offset < second.Offset
	})
	if err != nil || !isInterleaved {
		return false, err
	}
	// A muxer holds back the last seconds of the video, so a delayed track precedes them.
	offset, err := s.index.findCluster(s.reader, s.loadPage, last.PTS-maxDistance)
	if err != nil {
		return false, err
	}
	keyframe, err := s.findKeyframe(offset, math.MaxInt64)
	return err == nil && (keyframe == nil || keyframe.PTS > last.PTS-2*maxDistance), err
}
