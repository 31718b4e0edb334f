package matroska

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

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
	// hasOutlier and selection are those of the last call of selectSamples.
	hasOutlier bool
	selection  container.Selection
	// taggedDuration caches the result of readTaggedDuration.
	taggedDuration *time.Duration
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
			keyframe, err = s.findKeyframe(cluster.Offset, cluster.Offset+container.SearchBytes)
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
		s.reader.PreloadRange(offset, scanEnd-offset) // No frame is decoded before the scan ends.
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

// scanTrack is scanBlocks up to the last block of the track, without known gaps. It corrects the keyframe flags of audio.
func (s *trackSearch) scanTrack(offset int64, visit func(isOwn bool, sample container.Sample) bool) error {
	track := s.getTrack()
	end := cmp.Or(track.EndOffset, math.MaxInt64)
	gapStart, gapEnd, skippedEnd := offset, offset, offset
	defer func() { s.index.Gaps.addGap(track.Number, gapStart, gapEnd) }()
	for {
		isSkipping := false
		err := scanBlocks(s.reader, offset, func(trackNumber int64, sample container.Sample) bool {
			if sample.Offset < skippedEnd {
				return true
			}
			if gapEnd = sample.Offset; trackNumber == track.Number {
				s.index.Gaps.addGap(track.Number, gapStart, gapEnd)
				gapStart = sample.Offset + sample.Size
			} else if knownEnd := s.index.Gaps.findGapEnd(track.Number, sample.Offset); knownEnd > sample.Offset+2*searchBytes {
				skippedEnd, isSkipping = knownEnd, true
			}
			// Not all muxers flag audio blocks, and only TrueHD cannot start at any of them.
			sample.IsKeyframe = sample.IsKeyframe || s.timeRange.Kind != segment.KindVideo && s.timeRange.Stream.Codec != "truehd"
			continues := sample.Offset < end && visit(trackNumber == track.Number, sample)
			isSkipping = isSkipping && continues
			return continues && !isSkipping
		})
		if err != nil || !isSkipping {
			return err
		}
		cluster, err := s.index.findClusterBefore(s.reader, skippedEnd, 0)
		if err != nil {
			return err
		}
		offset = cluster.Offset
	}
}

// selectSamples runs a container.Selection from the cluster at offset on.
func (s *trackSearch) selectSamples(offset int64) ([]container.Sample, error) {
	selection := container.Selection{Start: s.getStart(), End: s.index.Timescale.ConvertToTicks(s.timeRange.End)}
	gap := audioGap{search: s, ownOffset: offset}
	repair := container.OutlierRepair{Timescale: s.index.Timescale, Visit: selection.AddSample, DeclaredEnd: s.index.DeclaredEnd}
	var gapErr error
	err := s.scanTrack(offset, func(isOwn bool, sample container.Sample) bool {
		if isOwn {
			gap.ownOffset, gap.ownTicks = sample.Offset, sample.PTS
			return repair.AddSample(sample)
		}
		var isLong bool
		isLong, gapErr = gap.isLong(sample.Offset, sample.PTS-selection.End)
		return !isLong && gapErr == nil
	})
	repair.Flush()
	s.selection = selection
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
