package media

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/segment"
)

// IndexedReadFlag is the value of ffmpeg's -fflags for Video.ReadsByIndex.
const IndexedReadFlag = "+sortdts"

// minInterlacedSize is the smallest picture that the deinterlacer accepts.
const minInterlacedSize = 16

// interlaceableCodecs can change from progressive to interlaced frames within a stream.
var interlaceableCodecs = []string{"h264", "mpeg2video", "mpeg4", "vc1", "dvvideo", "prores", "dnxhd", "ffv1"}

// resizableCodecs can change the size or aspect ratio of frames within a stream.
var resizableCodecs = []string{
	"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "vc1", "dvvideo", "vp8", "vp9", "av1", "h263", "flv1", "mjpeg",
}

// colorDescribingCodecs can state colours in the bitstream. Other decoders repeat the container's, or have a constant label.
var colorDescribingCodecs = []string{"h264", "hevc", "mpeg2video", "mpeg4", "vc1", "vp9", "av1", "prores"}

// Video describes a video stream.
type Video struct {
	Stream
	// Width and Height are the stored dimensions, without Crop.
	Width, Height int
	Crop          Crop `json:",omitzero"`
	// HasLaterSize means that the first frames, and so the codec configuration, have another size.
	HasLaterSize bool `json:",omitempty"`
	// HasAllSizes means that a full probe has compared the sizes of all keyframes.
	HasAllSizes bool `json:",omitempty" output:"-"`
	// PixelAspectRatio is the width of a stored pixel divided by its height.
	PixelAspectRatio float64
	// FollowsAspectChanges means that each decoded frame states its own ratio, which the container does not override.
	FollowsAspectChanges bool `json:",omitempty"`
	// Orientation is that of the first frame.
	Orientation
	OrientationSource OrientationSource `json:",omitempty"`
	// InheritedOrientations replaces Orientation for the open GOPs whose keyframes have no display orientation message.
	InheritedOrientations OrientationTable `json:",omitempty"`
	// MayBeInterlaced means that some frames can carry the interlaced flag.
	MayBeInterlaced bool
	// FieldOrder is "tff" or "bff" if the container marks the video as interlaced, but the frames do not.
	FieldOrder string `json:",omitempty"`
	// HasFieldPackets means that the first packets of MP4 or Matroska hold one field each. Only CompareOutput reads it.
	HasFieldPackets bool `json:",omitempty"`
	// HasUnorderedTimestamps means that the container stamps reordered frames in decoding order.
	HasUnorderedTimestamps bool `json:",omitempty"`
	// NeedsInferredDTS means that the container stores no DTS for such frames, and ffmpeg's inference of it is exact.
	NeedsInferredDTS bool `json:",omitempty"`
	// IntactStart, if set, is the timestamp of the first frame that does not refer to pictures before the start of the source.
	IntactStart *time.Duration `json:",omitempty"`
	// SlideDuration is the constant distance of frames with unordered timestamps, if that exceeds SourceFrameDuration.
	SlideDuration time.Duration `json:",omitempty"`
	// FlushedFrameDuration, if set, is the distance of the last frames, which no packet flushes, so that they have no timestamp.
	FlushedFrameDuration time.Duration `json:",omitempty"`
	// ReadsByIndex means that ffmpeg can take the position and the timestamp of every packet from the index of an AVI file.
	ReadsByIndex bool `json:",omitempty"`
	// UntimedFrameCount is the number of frames, if their times are known only by counting from the first.
	UntimedFrameCount int `json:",omitempty"`
	// HasUnindexedInheritedSets replaces InheritedSets for video in which only ffmpeg can seek, so no seek is safe.
	HasUnindexedInheritedSets bool `json:",omitempty"`
	// HasUnknownKeyframes means that neither the container nor the decoder identifies keyframes, so no seek is safe.
	HasUnknownKeyframes bool `json:",omitempty"`
	// InheritedSets holds what the probe has found. Only with HasAllInheritedSets has it read every packet.
	InheritedSets       inheritance.Table `json:",omitempty"`
	HasAllInheritedSets bool              `json:",omitempty" output:"-"`
	// AwaitsAudit means that the probe has not searched all keyframes for parameter sets. It stays set after the audit.
	AwaitsAudit bool `json:",omitempty" output:"-"`
	// HasInBandSets means that the probe has found a parameter set in a packet, so a seek can skip others.
	HasInBandSets bool `json:",omitempty" output:"-"`
	// HasSparseEnd means that unindexed, reordered H.264 has few packets within ComputeRecoveryDuration of its end.
	HasSparseEnd bool `json:",omitempty"`
	// X264Build is set if the decoder must imitate a bug of the x264 build that only the first packet names.
	X264Build int `json:",omitempty"`
	// FrameRate is the constant output rate.
	FrameRate segment.FrameRate
	// SourceFrameDuration is the nominal duration of a source frame, at most that of an output frame.
	SourceFrameDuration time.Duration
	// SamplingShift is added to the time whose picture an output frame shows.
	SamplingShift time.Duration `json:",omitempty"`
	// MaxDelayFrameCount is the number of output frames for which a source frame can wait in the queue of package framegrid.
	MaxDelayFrameCount int64 `json:",omitempty"`
	// HasSampledTimes means that the probe has not read all timestamps, so each job checks that it drops no frame.
	HasSampledTimes bool `json:",omitempty" output:"-"`
	// StartsFast means that the first frames have a rate from which frames can be dropped.
	StartsFast bool `json:",omitempty" output:"-"`
	// NALLengthSize is the size of the length prefix of NAL units, or 0. For HEVC, it is set only if it is below 4.
	NALLengthSize int
	// PixelFormat is that of the first frames, such as "yuv420p".
	PixelFormat string
	// The colour properties use ffmpeg's names and are empty if unknown.
	ColorSpace, ColorPrimaries, ColorTransfer string
	IsFullRange                               bool `json:",omitempty"`
	// HasContainerColors means that the container states a colour property which the first frame does not.
	HasContainerColors bool `json:",omitempty"`

	// MayExceedFrameRate means that the header or the first packets suggest passages above the nominal rate.
	MayExceedFrameRate bool `json:"-"`
	ReorderDepth       int  `json:"-"`
	// StartsWithinRefresh means that the first keyframe of H.264 only starts a periodic intra refresh.
	StartsWithinRefresh bool `json:"-"`
	// FrameTimes holds the presentation timestamps that the probe has read.
	FrameTimes []time.Duration `json:"-"`
	// LastPacketTimes holds the timestamps of the last packets, if ffprobe has measured End.
	LastPacketTimes []time.Duration `json:"-"`
	// MinFrameCount is the number of output frames up to the one that shows the last source frame, or 0.
	MinFrameCount int64 `json:"-"`
}

// FrameFormat holds the properties of a decoded frame that can change within a stream. They are those of Video.
type FrameFormat struct {
	Width, Height int
	// PixelAspectRatio is 0 if unknown, and the colour properties are "unknown".
	PixelAspectRatio                          float64
	ColorSpace, ColorPrimaries, ColorTransfer string
}

// Crop counts the pixels at each edge of a decoded frame that the container hides.
type Crop struct{ Left, Top, Right, Bottom int }

// GetSDRMatrix returns ColorSpace or, if the source states none, the usual one for SDR video of its size.
func (v *Video) GetSDRMatrix() string {
	switch {
	case v.ColorSpace != "" && v.ColorSpace != "unknown":
		return v.ColorSpace
	case v.IsStandardDefinition():
		return "smpte170m"
	default:
		return "bt709"
	}
}

// IsStandardDefinition reports whether video of this size without a colour description uses the matrix of BT.601.
func (v *Video) IsStandardDefinition() bool {
	return min(v.Width, v.Height) <= 576 && max(v.Width, v.Height) < 1280
}

// GStreamerVideoOffset is what the video encoders of GStreamer add to their timestamps, so that no DTS is negative.
const GStreamerVideoOffset = 1000 * time.Hour

// HasGStreamerOffset reports whether the packets of the video, but not Start and End, include GStreamerVideoOffset.
func (v *Video) HasGStreamerOffset() bool { return v.DecoderDelay == GStreamerVideoOffset }

// UseDecodeTimes sets DecoderDelay for a container without PTS, in which a
// frame gets the DTS of the packet that flushes it from the reorder buffer.
func (v *Video) UseDecodeTimes() {
	v.DecoderDelay = time.Duration(v.ReorderDepth) * v.SourceFrameDuration
}

// GetCountedFrameDuration returns the duration of each frame of video that is timed by counting frames.
func (v *Video) GetCountedFrameDuration() time.Duration {
	return cmp.Or(v.SlideDuration, v.SourceFrameDuration)
}

// EstimateFrameInterval returns the mean distance of FrameTimes, which must ascend, or their median distance if they are samples.
func (v *Video) EstimateFrameInterval() time.Duration {
	times := v.FrameTimes
	if len(times) < 2 {
		return v.SourceFrameDuration
	} else if !v.HasSampledTimes {
		return (times[len(times)-1] - times[0]) / time.Duration(len(times)-1)
	}
	intervals := make([]time.Duration, len(times)-1)
	for index := range intervals {
		intervals[index] = times[index+1] - times[index]
	}
	slices.Sort(intervals)
	return intervals[len(intervals)/2]
}

// ComputeAspectRatio returns the displayed width of the stored picture, divided by its height.
func (v *Video) ComputeAspectRatio() float64 {
	return float64(v.Width) * v.PixelAspectRatio / float64(v.Height)
}

// CanChangeSize reports whether the codec allows frames of another size or aspect ratio than the first.
func (v *Video) CanChangeSize() bool { return slices.Contains(resizableCodecs, v.Codec) }

// HasFrameColors reports whether the colour properties of a decoded frame take precedence over those of the stream.
func (v *Video) HasFrameColors() bool { return slices.Contains(colorDescribingCodecs, v.Codec) }

// HasUnlabelledFullRange reports whether the decoder labels frames as limited range, although the container states full range.
func (v *Video) HasUnlabelledFullRange() bool { return v.IsFullRange && v.Codec == "vp8" }

// AdoptFormat describes the video by a frame that is larger than its first ones.
func (v *Video) AdoptFormat(frame FrameFormat) {
	if v.FollowsAspectChanges {
		v.PixelAspectRatio = cmp.Or(frame.PixelAspectRatio, 1)
	} else {
		v.PixelAspectRatio = v.ComputeAspectRatio() * float64(frame.Height) / float64(frame.Width)
	}
	v.Width, v.Height, v.HasLaterSize = frame.Width, frame.Height, true
	for name, frameName := range map[*string]string{
		&v.ColorSpace: frame.ColorSpace, &v.ColorPrimaries: frame.ColorPrimaries, &v.ColorTransfer: frame.ColorTransfer,
	} {
		if frameName != "unknown" && (*name == "" || v.HasFrameColors()) {
			*name = frameName
		}
	}
}

// ListSampleTimes returns the timestamps in the middle of count equal passages.
func (v *Video) ListSampleTimes(count int) (times []time.Duration) {
	for index := range time.Duration(count) {
		times = append(times, v.Start+(v.End-v.Start)*(2*index+1)/time.Duration(2*count))
	}
	return times
}

// CanBecomeInterlaced reports whether interlaced frames can follow progressive ones.
func (v *Video) CanBecomeInterlaced() bool {
	return slices.Contains(interlaceableCodecs, v.Codec) && min(v.Width, v.Height) >= minInterlacedSize
}

// RecoveryPacketCount is twice the largest reorder depth. That much H.264 must follow an open-GOP keyframe at which decoding
// starts. At the end of its input, ffmpeg drops the frames that it has decoded before it output that keyframe.
const RecoveryPacketCount = 32

// ComputeRecoveryDuration returns the nominal duration of RecoveryPacketCount frames.
func (v *Video) ComputeRecoveryDuration() time.Duration {
	return RecoveryPacketCount * v.SourceFrameDuration
}
