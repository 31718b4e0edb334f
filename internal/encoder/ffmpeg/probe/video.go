package probe

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/framegrid"
)

// formatASF stores only the DTS of H.264.
const formatASF = "asf"

// blockSkippingCodecs copy blocks from the previous frame, and their decoders report every frame as a keyframe.
var blockSkippingCodecs = []string{"rpza", "smc", "msvideo1", "msrle", "cinepak"}

func describeVideo(report *streamReport, format string, duration time.Duration) *media.Video {
	video := &media.Video{
		Stream: describeStream(report), Width: report.Width, Height: report.Height, PixelFormat: report.PixelFormat,
		PixelAspectRatio: cmp.Or(report.SampleAspectRatio.getValue(), 1), NALLengthSize: report.NALLengthSize,
		ColorSpace: report.ColorSpace, ColorPrimaries: report.ColorPrimaries, ColorTransfer: report.ColorTransfer,
		IsFullRange: report.ColorRange == "pc",
	}
	describeFirstFrame(report, video)
	// A capture can start in the middle of a GOP.
	for _, packet := range report.packets {
		if strings.HasPrefix(packet.Flags, "K") {
			if format == formatASF {
				packet.PTS = cmp.Or(packet.PTS, packet.DTS)
			}
			// An edit list can hide the keyframe. Otherwise a later start is one that ffprobe has taken from another stream.
			if packet.PTS != nil && (report.convertTimestamp(*packet.PTS) > video.Start || *packet.PTS >= 0 && format != media.FormatMP4) {
				video.Start = report.convertTimestamp(*packet.PTS)
			}
			break
		}
	}
	video.FollowsAspectChanges = video.CanChangeSize()
	video.HasUnknownKeyframes = slices.Contains(blockSkippingCodecs, video.Codec) && !report.hasPredictedPackets()
	describeInterlacing(report, format, video)
	if format == "mxf" && report.BaseFrameRate.getValue() < report.AverageFrameRate.getValue() {
		report.BaseFrameRate = report.AverageFrameRate // The latter is the edit rate, the former a guess from repeated DTS.
	}
	video.FrameRate, video.SourceFrameDuration = chooseStreamFrameRate(report, format, duration)
	video.ReorderDepth, video.StartsFast = report.ReorderDepth, framegrid.IsFast(report.listIntervals())
	video.HasFieldPackets = video.StartsFast && video.MayBeInterlaced && video.Codec == "h264" &&
		(format == media.FormatMP4 || format == media.FormatMatroska)
	video.MayExceedFrameRate = mayExceedFrameRate(report, video, format)
	describeDecoderDelay(report, format, video)
	describeOrientation(report, video)
	return video
}

// describeDecoderDelay sets DecoderDelay and FlushedFrameDuration if the container stores no PTS.
func describeDecoderDelay(report *streamReport, format string, video *media.Video) {
	if format == "avi" || format == media.FormatMPEGVideo ||
		format == formatASF && report.packets[0].PTS == nil && video.Codec == "h264" {
		video.UseDecodeTimes()
		if rate := report.BaseFrameRate.getValue(); rate > 0 && rate < minFrameRate {
			video.DecoderDelay = convertSeconds(float64(video.ReorderDepth) / rate) // SourceFrameDuration is that of the output.
		}
		adoptSlideDelay(report, video, computeMinSlideDelay(video))
		if format == "avi" {
			detectUnshiftedSlides(report, video)
			// A stream copy has two ticks for each frame, and ffmpeg spaces the frames that no packet flushes by one.
			if video.ReorderDepth > 0 && report.convertTimestamp(3) < 2*video.SourceFrameDuration {
				video.FlushedFrameDuration = cmp.Or(video.FlushedFrameDuration, video.SourceFrameDuration)
			}
		}
	} else if format == formatASF && slices.Contains(reorderedMPEGCodecs, video.Codec) {
		video.UseDecodeTimes()
		adoptSlideDelay(report, video, 0)
	}
}

// computeMinSlideDelay returns a delay that video exceeds only if its first frames last much longer than the nominal duration.
func computeMinSlideDelay(video *media.Video) time.Duration {
	return time.Duration(2*video.ReorderDepth)*video.SourceFrameDuration + media.TimestampPrecision + 1
}

// adoptSlideDelay raises DecoderDelay of video without PTS if it is at least minDelay. An encoder starts its DTS
// early by the duration of the first ReorderDepth frames, so that duration occurs twice. A single gap is a late start.
func adoptSlideDelay(report *streamReport, video *media.Video, minDelay time.Duration) {
	depth, packets := video.ReorderDepth, report.packets
	comparedCount := min(depth, len(packets)-1-depth)
	if depth == 0 || comparedCount < 0 || slices.ContainsFunc(packets[:depth+comparedCount+1], lacksDecodeTime) {
		return
	}
	ticks, nextTicks := *packets[comparedCount].DTS-*packets[0].DTS, *packets[depth+comparedCount].DTS-*packets[depth].DTS
	if delay := report.convertTimestamp(*packets[depth].DTS - *packets[0].DTS); max(ticks-nextTicks, nextTicks-ticks) <= 1 &&
		delay >= minDelay {
		video.DecoderDelay, video.FlushedFrameDuration = delay, delay/time.Duration(depth)
	}
}

func lacksDecodeTime(packet entryReport) bool { return packet.DTS == nil }

// detectUnshiftedSlides handles slides whose negative DTS the AVI muxer has kept, because it had already written audio.
// The first ReorderDepth+1 packets then fill consecutive chunks, and each later one has the time of the frame that it flushes.
func detectUnshiftedSlides(report *streamReport, video *media.Video) {
	depth, packets := video.ReorderDepth, report.packets
	if depth == 0 || len(packets) < depth+2 || slices.ContainsFunc(packets[:depth+2], lacksDecodeTime) {
		return
	}
	ticks, minFrameCount := *packets[depth+1].DTS-*packets[0].DTS, 2*depth+2
	if distance := report.convertTimestamp(ticks); *packets[depth].DTS-*packets[0].DTS == int64(depth) &&
		ticks > int64(minFrameCount) && distance > time.Duration(minFrameCount)*video.SourceFrameDuration {
		video.DecoderDelay, video.FlushedFrameDuration = 0, distance
	}
}

// describeFirstFrame corrects the colours of video, and sets HasLaterSize.
func describeFirstFrame(report *streamReport, video *media.Video) {
	// ffprobe describes the stream by the last frame that it has decoded.
	if len(report.frames) > 0 && report.frames[0].Width > 0 && (video.Codec == "h264" || video.Codec == "hevc") {
		first := report.frames[0]
		video.ColorSpace, video.ColorPrimaries, video.ColorTransfer = first.ColorSpace, first.ColorPrimaries, first.ColorTransfer
		video.HasLaterSize = first.Width != video.Width || first.Height != video.Height
	}
	if video.ColorSpace == "" && (video.Codec == "vp8" || video.Codec == "theora") {
		video.ColorSpace = "bt470bg" // Both specifications have only the matrix of BT.601, at any size.
	}
}

// firstFields maps ffprobe's field orders to the field that is displayed first.
var firstFields = map[string]string{"tt": "tff", "tb": "tff", "bb": "bff", "bt": "bff"}

func describeInterlacing(report *streamReport, format string, video *media.Video) {
	hasFlaggedFrames := report.Codec == "mpeg2video" ||
		slices.ContainsFunc(report.frames, func(frame entryReport) bool { return frame.IsInterlaced != 0 })
	video.MayBeInterlaced = hasFlaggedFrames || firstFields[report.FieldOrder] != ""
	// MPEG streams have no field order of their own.
	if !hasFlaggedFrames && format != media.FormatMPEGTS && format != media.FormatMPEGPS {
		video.FieldOrder = firstFields[report.FieldOrder]
	}
}
