package transcode

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/framegrid"
	"github.com/dimora/playhead/internal/segment"
)

// outputFormatFilter sets every frame property that enters the SPS.
const outputFormatFilter = "setsar=1,format=yuv420p," +
	"setparams=field_mode=prog:range=tv:color_primaries=bt709:color_trc=bt709:colorspace=bt709"

// clearMatrixFilter hides the matrices that the filters of ffmpeg 7 reject. buildScaleFilter names the one to use.
const clearMatrixFilter = "setparams=colorspace=unknown"

// computeSamplingTime returns the media time whose picture an output frame shows.
func computeSamplingTime(video *media.Video, frameNumber int64) time.Duration {
	return ComputeFrameTime(video.FrameRate, frameNumber) + framegrid.ComputeSamplingOffset(video)
}

// FindFrameSampledFrom returns the first output frame that shows the media time instant or a later one.
func FindFrameSampledFrom(video *media.Video, instant time.Duration) int64 {
	return video.FrameRate.FindFrameFrom(max(instant-computeSamplingTime(video, 0), 0))
}

// buildTimingFilter selects the output frames [firstFrame, endFrame) and gives
// the first one timestamp 0. The last source frame is repeated as needed. If
// the input starts late, the first frames are missing instead of wrong.
func buildTimingFilter(video *media.Video, in input.Input, origin time.Duration, firstFrame, endFrame int64) string {
	// Output frame n of the fps filter is the last input frame before time n+1.
	shift := origin + computeSamplingTime(video, firstFrame-1) - in.TimestampOffset
	filter, timestamp := buildInputFilter(video, in), fmt.Sprintf("PTS-(%d)", shift.Microseconds())
	if video.HasSampledTimes && in.FrameTimes == nil {
		filter += "," + timestampReportFilter
	}
	if video.MaxDelayFrameCount > 0 {
		timestamp = buildQueueExpression(video, in, timestamp)
	}
	// Earlier frames all get the first microsecond, so that the last of them is output even if no frame follows.
	filter += fmt.Sprintf(",setpts='max(%s,1)',fps=%d/%d:round=down:eof_action=pass",
		timestamp, video.FrameRate.Frames, video.FrameRate.Seconds)
	if !in.MayStartLate {
		filter += ":start_time=0" // The first source frame is repeated until it is due.
	}
	return fmt.Sprintf("%s,tpad=stop=-1:stop_mode=clone,trim=start_pts=0:end_pts=%d", filter, endFrame-firstFrame)
}

// referenceInventingCodecs report picture types, but ffmpeg 7 outputs a grey frame without one for a missing reference.
var referenceInventingCodecs = []string{
	"mpeg1video", "mpeg2video", "mpeg4", "msmpeg4v1", "msmpeg4v2", "msmpeg4v3", "wmv1", "wmv2", "wmv3", "vc1",
	"h263", "h263p", "h263i", "flv1", "rv10", "rv20", "rv30", "rv40",
}

// buildInputFilter drops the frames that a seek has left without references or a true timestamp. Its time base is 1 µs.
func buildInputFilter(video *media.Video, in input.Input) string {
	filter := buildStartFilter("1")
	if in.MayStartLate {
		// Containers flag keyframes wrongly, so the decoder decides, unless it reports no picture types.
		condition := "key+not(pict_type)"
		if slices.Contains(referenceInventingCodecs, video.Codec) {
			condition = "key"
		} else if video.Codec == "h264" && in.Command.Feed == nil {
			condition = fmt.Sprintf("key*lt(t,%f)", (video.End - in.TimestampOffset - video.ComputeRecoveryDuration()).Seconds())
		}
		if video.FlushedFrameDuration > 0 {
			condition = "(" + condition + ")*gt(pts,0)" // ffmpeg 7 gives a flushed frame without a predecessor the timestamp 0.
		}
		filter = buildStartFilter(condition)
	}
	if filter += ",settb=AVTB"; video.IsCut {
		offset := (in.TimestampOffset + media.TimestampPrecision/2).Microseconds()
		filter += fmt.Sprintf(",trim=start_pts=%d:end_pts=%d", video.Start.Microseconds()-offset, video.End.Microseconds()-offset)
	}
	if video.IntactStart != nil {
		start := *video.IntactStart - in.TimestampOffset - media.TimestampPrecision/2
		filter += fmt.Sprintf(",trim=start_pts=%d", start.Microseconds())
	}
	if video.HasGStreamerOffset() {
		filter += ",setpts='PTS+lt(PTS,0)*1000*2^32'" // ffmpeg takes the offset for a wraparound of ASF's 32-bit milliseconds.
	}
	if video.FlushedFrameDuration > 0 {
		// Timestamps after the last packet are ffmpeg's guesses, which can follow the bitstream's higher rate.
		// Such a frame needs a predecessor.
		margin := min(video.SourceFrameDuration/2, 10*time.Millisecond)
		limit := (video.End - video.SourceFrameDuration + margin - video.DecoderDelay - in.TimestampOffset).Microseconds()
		filter += fmt.Sprintf(",select='lt(pts,%[1]d)+selected_n',setpts='if(lt(PTS,%[1]d),PTS,PREV_OUTPTS+%d)'",
			limit, video.FlushedFrameDuration.Microseconds())
	}
	if !video.HasUnorderedTimestamps && video.UntimedFrameCount == 0 {
		return filter
	}
	start := fmt.Sprint((video.Start - in.TimestampOffset).Microseconds())
	if in.MayStartLate {
		// The highest timestamp so far is the true one of a frame that follows a run of B-frames.
		filter += ",setpts='st(0,if(N,max(ld(0),PTS),PTS))',select='st(1,max(ld(1),gt(ld(0),st(0,eq(pict_type,B)))))'"
		start = "STARTPTS"
	}
	return fmt.Sprintf("%s,setpts=%s+N*%f", filter, start, video.GetCountedFrameDuration().Seconds()*1e6)
}

// MaxAspectChange is the relative change of the display aspect ratio up to which a frame is stretched, not padded.
const MaxAspectChange = 0.025

// listGeometryFilters make frames progressive, and give them the shape of the first ones.
func listGeometryFilters(video *media.Video, in input.Input) (filters []string) {
	crop := video.Crop
	fullWidth, fullHeight := video.Width+crop.Left+crop.Right, video.Height+crop.Top+crop.Bottom
	if video.FieldOrder != "" {
		filters = append(filters, "setfield="+video.FieldOrder)
	}
	needsDeinterlacing := video.MayBeInterlaced || !in.HasConstantFormat && video.CanBecomeInterlaced()
	// yadif and crop cannot follow a change of resolution. The scaler passes other frames through.
	if isCropped := crop != (media.Crop{}); video.FollowsAspectChanges && !in.HasConstantFormat && !isCropped {
		filters = append(filters, buildLetterboxFilter(video))
	} else if needsDeinterlacing || isCropped {
		filters = append(filters, fmt.Sprintf("scale=%d:%d:interl=-1", fullWidth, fullHeight))
	}
	if needsDeinterlacing {
		filters = append(filters, "yadif=deint=interlaced")
	}
	if crop != (media.Crop{}) {
		filters = append(filters, fmt.Sprintf("crop=%d:%d:%d:%d:exact=1", video.Width, video.Height, crop.Left, crop.Top))
	}
	return filters
}

// buildLetterboxFilter fits frames of any size and aspect ratio into those of the first ones.
func buildLetterboxFilter(video *media.Video) string {
	change := fmt.Sprintf("st(0,dar/%f);", video.ComputeAspectRatio())
	return fmt.Sprintf("scale=eval=frame:interl=-1:w='%[1]sif(lt(ld(0),1-%[2]g),2*ceil(%[3]d*ld(0)/2),%[3]d)':"+
		"h='%[1]sif(gt(ld(0),1+%[2]g),2*ceil(%[4]d/ld(0)/2),%[4]d)',pad=%[3]d:%[4]d:-1:-1:eval=frame",
		change, MaxAspectChange, video.Width+video.Width%2, video.Height+video.Height%2)
}

// buildPictureFilter makes frames progressive, upright and BT.709, in the size of track.
func buildPictureFilter(video *media.Video, in input.Input, format frameFormat, track *segment.TrackInfo, hasZscale bool) string {
	filters := []string{clearMatrixFilter}
	if format.pixelAspectRatio > 0 {
		filters = append(filters, fmt.Sprintf("setsar=r=%f:max=65535", format.pixelAspectRatio))
	}
	if filters = append(filters, listGeometryFilters(video, in)...); track.Track.IsCopied() {
		return strings.Join(append(filters, buildReplacementFilter(video, format)), ",")
	}
	width, height := track.Width, track.Height
	if format.orientation.IsTransposed {
		width, height = height, width
	}
	filters = append(filters, buildScaleFilter(video, format.conversion, width, height, hasZscale))
	filters = append(filters, listOrientationFilters(format.orientation)...)
	return strings.Join(append(filters, outputFormatFilter), ",")
}
