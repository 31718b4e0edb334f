package remux

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// minFrameDuration allows 60 frames per second.
	minFrameDuration = 16 * time.Millisecond
	// maxVideoShortfall is the longest time from the end of the video to the end of the title.
	maxVideoShortfall = 100 * time.Millisecond
	// maxReorderedFrameInterval is that of 10 fps. Longer reordered frames need videoPlan.KeepsDurations.
	maxReorderedFrameInterval = time.Second/10 + media.TimestampPrecision
	// maxDelayTicks is the tolerance of hls.js. It ignores edit lists, and so expects each segment DelayTicks later than it plays.
	maxDelayTicks = videoTimescale / 5
)

var playablePixelFormats = []string{"yuv420p", "yuvj420p", "yuv420p10le"}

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
	p.Codec = omitDefaultCodec(video.Codec)
	codec := p.newCodec(source)
	if codec == nil {
		return track, newRefusal("the codec is %.40s, expected h264, hevc, vp9 or av1", video.Codec)
	}
	record, err := source.readCodecConfiguration(&video.Stream)
	if err != nil {
		return track, err
	}
	p.Color = p.selectColor(source)
	format, err := codec.configure(record)
	if err := cmp.Or(err, checkPicture(video, format)); err != nil {
		return track, err
	}
	if end := video.End - source.Description.Origin; end < titleDuration-maxVideoShortfall {
		return track, newRefusal("the video ends at %s of %s", end, titleDuration)
	}
	p.FrameTicks = convertToTicks(video.SourceFrameDuration, videoTimescale)
	p.KeepsDurations = video.ReorderDepth > 0 && video.EstimateFrameInterval() > maxReorderedFrameInterval
	if !p.KeepsDurations && format.reorderDelay*p.FrameTicks <= maxDelayTicks {
		p.DelayTicks = format.reorderDelay * p.FrameTicks
	}
	if track.Width, track.Height = computeDisplayWidth(video), video.Height; video.IsTransposed {
		track.Width, track.Height = track.Height, track.Width
	}
	track.Codec, track.FrameRate = format.codec, segment.FrameRate{Frames: videoTimescale, Seconds: p.FrameTicks}
	if track.InitSegment, err = p.buildInit(video, format); err != nil {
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
	starts := make([]time.Duration, len(segments))
	for index, planned := range segments {
		starts[index], byteCount = convertFromVideoTicks(planned.start), byteCount+planned.bytes
	}
	track.Starts = segment.NewStartTimes(starts...)
	track.BitsPerSecond = min(int(8*byteCount*videoTimescale/p.findEnd(source)), track.PeakBitsPerSecond)
	if err := p.inspectInheritedSets(source, segments); err != nil {
		return track, err
	}
	return track, p.inspectPackets(source, segments, byteCount)
}

// checkPicture fails unless every player decodes the stream and shows what an encoded rendition shows.
func checkPicture(video *media.Video, format videoFormat) error {
	switch {
	case !slices.Contains(playablePixelFormats, video.PixelFormat):
		return newRefusal("the pixel format is %.40s, expected 4:2:0 with 8 or 10 bits", video.PixelFormat)
	case video.HasUnindexedInheritedSets || video.Codec != "h264" && len(video.InheritedSets) > 0:
		return newRefusal("keyframes inherit parameter sets from earlier packets")
	case video.SourceFrameDuration < minFrameDuration:
		return newRefusal("a frame lasts %s, expected at least %s", video.SourceFrameDuration, minFrameDuration)
	case video.MayBeInterlaced || video.FieldOrder != "":
		return newRefusal("the video is interlaced")
	case video.X264Build != 0:
		return newRefusal("the video decodes only with a workaround for x264 build %d", video.X264Build)
	case video.HasUnorderedTimestamps:
		return newRefusal("the container stamps frames in decoding order")
	case video.IsTransposed != (video.IsFlippedHorizontally != video.IsFlippedVertically):
		return newRefusal("the video is mirrored")
	case max(video.PixelAspectRatio, 1/video.PixelAspectRatio) > maxPixelAspectRatio:
		return newRefusal("the pixel aspect ratio is %.3g, expected 1/%d to %[2]d", video.PixelAspectRatio, maxPixelAspectRatio)
	case video.HasLaterSize:
		return newRefusal("the picture size changes from %dx%d to %dx%d", format.width, format.height, video.Width, video.Height)
	case format.width != video.Width || format.height != video.Height:
		return newRefusal("the container changes the picture size of %dx%d", format.width, format.height)
	case !slices.Contains(playableTransfers, video.ColorTransfer) || !slices.Contains(playablePrimaries, video.ColorPrimaries) ||
		!slices.Contains(playablePrimaries, video.ColorSpace):
		return newRefusal("the video has HDR or unusual colours: transfer %q, primaries %q, matrix %q",
			video.ColorTransfer, video.ColorPrimaries, video.ColorSpace)
	}
	return nil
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
