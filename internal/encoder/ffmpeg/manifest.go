package ffmpeg

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const maxTitleDuration = 7 * 24 * time.Hour

// listMediaTracks returns the video tracks and the audio tracks.
func listMediaTracks(description *media.Description, usesBFrames bool) (tracks []segment.TrackInfo, err error) {
	if description.Video != nil {
		tracks = transcode.ListRenditions(description.Video)
	}
	for offset := range tracks {
		if err := transcode.SetVideoInit(&tracks[offset], usesBFrames); err != nil {
			return nil, err
		}
	}
	track, err := transcode.DescribeAudioTrack()
	audioTracks := description.ListAudioTracks()
	for ordinal, streams := range audioTracks {
		audio := streams[0]
		track.Track = segment.NewTrack(segment.KindAudio, uint8(ordinal))
		track.Language, track.Label, track.Roles = audio.Language, audio.Label, audio.Roles
		track.IsDefault = ordinal == findDefaultAudio(audioTracks)
		tracks = append(tracks, track)
	}
	return tracks, err
}

// findDefaultAudio returns the ordinal of the default track. Roles count for more than
// the default flag, which ffmpeg sets on the first stream and mkvmerge on all.
func findDefaultAudio(tracks [][]*media.Audio) int {
	isFlagged := func(streams []*media.Audio) bool { return streams[0].IsDefault }
	isMain := func(streams []*media.Audio) bool { return streams[0].Roles == segment.Roles{} }
	isFlaggedMain := func(streams []*media.Audio) bool { return isFlagged(streams) && isMain(streams) }
	for _, isPreferred := range []func([]*media.Audio) bool{isFlaggedMain, isMain, isFlagged} {
		if ordinal := slices.IndexFunc(tracks, isPreferred); ordinal >= 0 {
			return ordinal
		}
	}
	return 0
}

// computeDuration returns the media time of a title, such that the last segment of each track has a frame.
func computeDuration(description *media.Description, tracks []segment.TrackInfo) (time.Duration, error) {
	duration := description.FindEnd() - description.Origin
	if duration < 0 || duration > maxTitleDuration {
		return 0, problem.Errorf(problem.UnsupportedMedia, "the source lasts %s, expected 0s to %s", duration, maxTitleDuration)
	}
	// A whole number of frames keeps rounded timestamps from adding a segment.
	rate := tracks[0].FrameRate
	frameDuration := transcode.ComputeFrameTime(rate, 1)
	frameCount := max(int64((duration+frameDuration/2)/frameDuration), 1)
	if video := description.Video; video != nil {
		frameCount = max(frameCount, video.MinFrameCount)
	}
	lastIndex := segment.ToIndex(transcode.ComputeFrameTime(rate, frameCount-1))
	duration = transcode.ComputeFrameTime(rate, frameCount)
	for _, track := range tracks {
		duration = max(duration, transcode.ComputeFrameTime(track.FrameRate, track.FrameRate.FirstFrame(lastIndex)+1))
	}
	return min(duration, segment.GetStart(lastIndex+1)), nil
}

// addCosts sets manifest.SourceCosts and manifest.CostFactors.
func (p *titleProbe) addCosts(manifest *segment.Manifest) {
	video, origin := p.data.Description.Video, p.data.Description.Origin
	if video == nil {
		return
	}
	firstFrameTimes := make([]time.Duration, manifest.SegmentCount())
	for index := range firstFrameTimes {
		// The millisecond covers the rounding of a keyframe's timestamp.
		firstFrame := video.FrameRate.FirstFrame(uint32(index))
		firstFrameTimes[index] = origin + transcode.ComputeFrameTime(video.FrameRate, firstFrame) + time.Millisecond
	}
	extents := p.data.GetIndex().ListExtents(p.pages, &video.Stream, p.source.Size())
	if _, isIndexed := p.data.MPEG[video.Index]; isIndexed {
		extents = p.data.MPEG.ListIntervals(p.pages, &video.Stream)
	} else if indexed, isIndexed := p.data.MXF[video.Index]; isIndexed {
		extents = container.ListIntervalExtents(p.pages[indexed.Page], indexed.Timescale, video.End)
	}
	manifest.CostFactors = transcode.EstimateCostFactors(video)
	for ordinal, track := range transcode.ListRenditions(video) {
		manifest.CostFactors.PixelCounts[ordinal] = uint32(track.Width * track.Height)
	}
	var keyframeTimes []time.Duration
	manifest.SourceCosts, keyframeTimes = container.ComputeSourceCosts(extents, origin, firstFrameTimes)
	if manifest.SourceCosts != nil {
		manifest.CostFactors.ShortGOPSeconds = segment.FindShortGOP(keyframeTimes)
	} else {
		// segment.WorkModel assumes a typical size for each segment.
		manifest.CostFactors.Decode *= float32(segment.ComputeSizeFactor(p.source.Size() / int64(manifest.SegmentCount())))
	}
}
