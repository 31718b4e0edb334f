package probe

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
)

// formatASF stores only the DTS of H.264.
const formatASF = "asf"

// minInterlacedSize is the smallest picture that the deinterlacer accepts.
const minInterlacedSize = 16

// Codecs whose frames can become interlaced, or change their size or aspect ratio, within a stream.
var (
	interlaceableCodecs = []string{"h264", "mpeg2video", "mpeg4", "vc1", "dvvideo", "prores", "dnxhd", "ffv1"}
	resizableCodecs     = []string{
		"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "vc1", "dvvideo", "vp8", "vp9", "av1", "h263", "flv1", "mjpeg",
	}
)

// blockSkippingCodecs copy blocks from the previous frame, and their decoders report every frame as a keyframe.
var blockSkippingCodecs = []string{"rpza", "smc", "msvideo1", "msrle", "cinepak"}

// UseDecodeTimes sets DecoderDelay for a container without PTS, in which a
// frame gets the DTS of the packet that flushes it from the reorder buffer.
func (v *Video) UseDecodeTimes() {
	v.DecoderDelay = time.Duration(v.reorderDepth) * v.SourceFrameDuration
}

// ComputeAspectRatio returns the displayed width of the stored picture, divided by its height.
func (v *Video) ComputeAspectRatio() float64 {
	return float64(v.Width) * v.PixelAspectRatio / float64(v.Height)
}

// CanBecomeInterlaced reports whether interlaced frames can follow progressive ones.
func (v *Video) CanBecomeInterlaced() bool {
	return slices.Contains(interlaceableCodecs, v.Codec) && min(v.Width, v.Height) >= minInterlacedSize
}

func describeVideo(report *streamReport, format string, duration time.Duration) *Video {
	video := &Video{
		Stream: describeStream(report), Width: report.Width, Height: report.Height, PixelFormat: report.PixelFormat,
		PixelAspectRatio: cmp.Or(report.SampleAspectRatio.getValue(), 1), NALLengthSize: report.NALLengthSize,
		ColorSpace: report.ColorSpace, ColorPrimaries: report.ColorPrimaries, ColorTransfer: report.ColorTransfer,
		IsFullRange: report.ColorRange == "pc",
	}
	// A capture can start in the middle of a GOP.
	for _, packet := range report.packets {
		if strings.HasPrefix(packet.Flags, "K") {
			if format == formatASF {
				packet.PTS = cmp.Or(packet.PTS, packet.DTS)
			}
			// An edit list can hide the keyframe. Otherwise a later start is one that ffprobe has taken from another stream.
			if packet.PTS != nil && (report.convertTimestamp(*packet.PTS) > video.Start || *packet.PTS >= 0 && format != FormatMP4) {
				video.Start = report.convertTimestamp(*packet.PTS)
			}
			break
		}
	}
	video.FollowsAspectChanges = slices.Contains(resizableCodecs, video.Codec)
	video.HasUnknownKeyframes = slices.Contains(blockSkippingCodecs, video.Codec) && !report.hasPredictedPackets()
	describeInterlacing(report, format, video)
	if format == "mxf" && report.BaseFrameRate.getValue() < report.AverageFrameRate.getValue() {
		report.BaseFrameRate = report.AverageFrameRate // The latter is the edit rate, the former a guess from repeated DTS.
	}
	video.FrameRate, video.SourceFrameDuration = chooseStreamFrameRate(report, duration)
	video.reorderDepth = report.ReorderDepth
	video.mayExceedFrameRate = mayExceedFrameRate(report, video)
	if format == "avi" || format == FormatMPEGVideo || format == formatASF && report.packets[0].PTS == nil && video.Codec == "h264" {
		video.UseDecodeTimes()
	}
	for _, sideData := range report.SideData {
		// The matrix displays the stored point (x, y) at (a*x + c*y, b*x + d*y).
		var a, b, c, d, unused float64
		_, err := fmt.Sscan(strings.ReplaceAll(sideData.DisplayMatrix, ":", ""), &unused, &a, &b, &unused, &unused, &c, &d)
		if err != nil {
			continue
		}
		if video.IsTransposed = math.Abs(b) > math.Abs(a); video.IsTransposed {
			a, d = c, b
		}
		video.IsFlippedHorizontally, video.IsFlippedVertically = a < 0, d < 0
	}
	return video
}

// firstFields maps ffprobe's field orders to the field that is displayed first.
var firstFields = map[string]string{"tt": "tff", "tb": "tff", "bb": "bff", "bt": "bff"}

func describeInterlacing(report *streamReport, format string, video *Video) {
	hasFlaggedFrames := report.Codec == "mpeg2video" ||
		slices.ContainsFunc(report.frames, func(frame entryReport) bool { return frame.IsInterlaced != 0 })
	video.MayBeInterlaced = hasFlaggedFrames || firstFields[report.FieldOrder] != ""
	// MPEG streams have no field order of their own.
	if !hasFlaggedFrames && format != FormatMPEGTS && format != FormatMPEGPS {
		video.FieldOrder = firstFields[report.FieldOrder]
	}
}
