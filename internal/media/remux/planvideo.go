package remux

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// maxLevel is H.264 level 5.2: 2160p at 60 frames per second.
	maxLevel = 52
	// minFrameDuration allows 60 frames per second.
	minFrameDuration = 16 * time.Millisecond
	// maxVideoShortfall is the longest time from the end of the video to the end of the title.
	maxVideoShortfall = 100 * time.Millisecond
	// reorderDelay is the depth of a pyramid of B-frames, in frames.
	reorderDelay = 2
	// maxReorderedFrameInterval is that of 10 fps. With longer reordered frames, a seek in Chromium shows a neighbouring one.
	maxReorderedFrameInterval = time.Second/10 + media.TimestampPrecision
	// maxDelayTicks is the tolerance of hls.js. It ignores edit lists, and so expects each segment DelayTicks later than it plays.
	maxDelayTicks = videoTimescale / 5
)

// Values of profile_idc.
const (
	profileBaseline = 66
	profileMain     = 77
	profileHigh     = 100
)

// The colour properties, by ffmpeg's names, that every player shows correctly. The empty name is unspecified.
var (
	playablePrimaries = []string{"", "unknown", "bt709", "bt470bg", "smpte170m"}
	playableTransfers = append([]string{"iec61966-2-1", "bt470m"}, playablePrimaries...)
)

// planTrack fills in the plan, and returns the description of the track or the reason that it cannot be copied.
func (p *videoPlan) planTrack(source *Source, titleDuration time.Duration, maxBitsPerSecond int) (segment.TrackInfo, error) {
	track, video := segment.TrackInfo{Track: segment.TrackOriginal}, source.Description.Video
	switch {
	case maxBitsPerSecond == 0:
		return track, newRefusal("--original-max-bitrate was 0 when the title was probed")
	case video == nil:
		return track, newRefusal("the title has no video")
	}
	configuration, err := source.readCodecConfiguration(&video.Stream, "h264")
	if err != nil {
		return track, err
	}
	sps, err := p.parseConfiguration(configuration)
	if err := cmp.Or(err, checkPicture(video, sps)); err != nil {
		return track, err
	}
	if end := video.End - source.Description.Origin; end < titleDuration-maxVideoShortfall {
		return track, newRefusal("the video ends at %s of %s", end, titleDuration)
	}
	p.FrameTicks = convertToTicks(video.SourceFrameDuration, videoTimescale)
	if mayReorderFrames(sps) && reorderDelay*p.FrameTicks <= maxDelayTicks {
		p.DelayTicks = reorderDelay * p.FrameTicks
	}
	if track.Width, track.Height = computeDisplayWidth(video), video.Height; video.IsTransposed {
		track.Width, track.Height = track.Height, track.Width
	}
	track.FrameRate = segment.FrameRate{Frames: videoTimescale, Seconds: p.FrameTicks}
	if track.InitSegment, track.Codec, err = p.buildInit(video, sps); err != nil {
		return track, newRefusal("%w", err)
	}
	segments, err := p.divideIntoSegments(source)
	if err != nil {
		return track, err
	}
	if track.PeakBitsPerSecond = computePeakBitRate(segments); track.PeakBitsPerSecond > maxBitsPerSecond {
		return track, newRefusal("the peak bit rate is %d bit/s, above --original-max-bitrate %d",
			track.PeakBitsPerSecond, maxBitsPerSecond)
	}
	var byteCount int64
	for _, planned := range segments {
		track.Starts, byteCount = append(track.Starts, convertFromVideoTicks(planned.start)), byteCount+planned.bytes
	}
	track.BitsPerSecond = min(int(8*byteCount*videoTimescale/p.findEnd(source)), track.PeakBitsPerSecond)
	if err := p.inspectInheritedSets(source, segments); err != nil {
		return track, err
	}
	return track, p.inspectPackets(source, segments, byteCount)
}

// parseConfiguration sets ParameterSets from an AVC decoder configuration record, and returns its SPS.
func (p *videoPlan) parseConfiguration(configuration []byte) (*avc.SPS, error) {
	// The library accepts only 4-byte NAL unit lengths, as some players do.
	record, err := avc.DecodeAVCDecConfRec(configuration)
	if err != nil {
		return &avc.SPS{}, newRefusal("the H.264 configuration is not supported: %w", err)
	}
	if len(record.SPSnalus) != 1 || len(record.PPSnalus) == 0 {
		return &avc.SPS{}, newRefusal("the H.264 configuration has %d SPS and %d PPS, expected 1 and at least 1",
			len(record.SPSnalus), len(record.PPSnalus))
	}
	for _, unit := range slices.Concat(record.SPSnalus, record.PPSnalus) {
		p.ParameterSets = append(p.ParameterSets, bytes.TrimRight(unit, "\x00"))
	}
	sps, err := avc.ParseSPSNALUnit(record.SPSnalus[0], true)
	if err != nil {
		return &avc.SPS{}, newRefusal("the SPS is invalid: %w", err)
	}
	for _, unit := range record.PPSnalus {
		// Browsers decode the Baseline profile without these tools.
		pps, err := avc.ParsePPSNALUnit(unit, map[uint32]*avc.SPS{sps.ParameterID: sps})
		if err == nil && (pps.NumSliceGroupsMinus1 > 0 || pps.RedundantPicCntPresentFlag && sps.Profile == profileBaseline) {
			return sps, newRefusal("the H.264 video has slice groups or redundant pictures")
		}
	}
	return sps, nil
}

// checkPicture fails unless every player decodes the stream and shows what an encoded rendition shows.
func checkPicture(video *media.Video, sps *avc.SPS) error {
	switch {
	case sps.BitDepthLumaMinus8 != 0 || sps.BitDepthChromaMinus8 != 0 || sps.ChromaFormatIDC != 1:
		return newRefusal("the video is not 8-bit 4:2:0")
	case sps.Profile != profileHigh && sps.Profile != profileMain && sps.Profile != profileBaseline:
		return newRefusal("the H.264 profile is %d, expected Baseline, Main or High", sps.Profile)
	case sps.Level > maxLevel:
		return newRefusal("the H.264 level is %g, expected at most %g", float64(sps.Level)/10, maxLevel/10.0)
	case video.SourceFrameDuration < minFrameDuration:
		return newRefusal("a frame lasts %s, expected at least %s", video.SourceFrameDuration, minFrameDuration)
	case !sps.FrameMbsOnlyFlag || video.MayBeInterlaced || video.FieldOrder != "":
		return newRefusal("the video is interlaced")
	case video.X264Build != 0:
		return newRefusal("the video decodes only with a workaround for x264 build %d", video.X264Build)
	case video.HasUnorderedTimestamps:
		return newRefusal("the container stamps frames in decoding order")
	case video.ReorderDepth > 0 && video.EstimateFrameInterval() > maxReorderedFrameInterval:
		return newRefusal("the video has B-frames at %.3g fps, expected at least 10 fps", 1/video.EstimateFrameInterval().Seconds())
	case video.IsTransposed != (video.IsFlippedHorizontally != video.IsFlippedVertically):
		return newRefusal("the video is mirrored")
	case max(video.PixelAspectRatio, 1/video.PixelAspectRatio) > maxPixelAspectRatio:
		return newRefusal("the pixel aspect ratio is %.3g, expected 1/%d to %[2]d", video.PixelAspectRatio, maxPixelAspectRatio)
	case video.HasLaterSize:
		return newRefusal("the picture size changes from %dx%d to %dx%d", sps.Width, sps.Height, video.Width, video.Height)
	case int(sps.Width) != video.Width || int(sps.Height) != video.Height:
		return newRefusal("the container changes the picture size of %dx%d", sps.Width, sps.Height)
	case !slices.Contains(playableTransfers, video.ColorTransfer) || !slices.Contains(playablePrimaries, video.ColorPrimaries) ||
		!slices.Contains(playablePrimaries, video.ColorSpace):
		return newRefusal("the video has HDR or unusual colours: transfer %q, primaries %q, matrix %q",
			video.ColorTransfer, video.ColorPrimaries, video.ColorSpace)
	}
	return nil
}

func mayReorderFrames(sps *avc.SPS) bool {
	const orderFollowsDecoding = 2 // pic_order_cnt_type
	return sps.Profile != profileBaseline && sps.PicOrderCntType != orderFollowsDecoding &&
		(sps.VUI == nil || !sps.VUI.BitstreamRestrictionFlag || sps.VUI.MaxNumReorderFrames > 0)
}

// inspectPackets checks what the index cannot tell: that keyframes are IDR frames and that the parameters stay the same.
func (p *videoPlan) inspectPackets(source *Source, segments []span, byteCount int64) error {
	last := segments[len(segments)-1]
	if byteCount <= MaxFullyInspectedBytes {
		frameCount := 0
		for _, inspected := range segments {
			pictures, err := p.readPictures(source, inspected.start, inspected.end)
			if frameCount += len(pictures); err != nil {
				return err
			}
		}
		// The decoder holds these frames until the end of the stream, which hls.js signals beside audio only once it plays.
		if depth := source.Description.Video.ReorderDepth; frameCount <= depth && len(source.Description.Audio) > 0 {
			return newRefusal("the video has %d frames, expected more than its reorder depth of %d", frameCount, depth)
		}
		return nil
	}
	var starts []int64
	var offset int64
	for index, inspected := range segments[:min(len(segments), inspectedKeyframeCount)] {
		if index < 2 || offset <= MaxFullyInspectedBytes {
			starts, offset = append(starts, inspected.start), offset+inspected.bytes
		}
	}
	if source.Description.Format == media.FormatMatroska {
		starts = append(starts, last.start) // Its index has read the last GOP.
	}
	return inspectConcurrently(len(starts), func(index int) error {
		_, err := p.readPictures(source, starts[index], starts[index]+1)
		return err
	})
}
