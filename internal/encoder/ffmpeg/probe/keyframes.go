package probe

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// maxGOPFrameCount bounds the search for a keyframe.
const maxGOPFrameCount = 2000

// keyframeSkippingCodecs have decoders that can skip every frame but keyframes.
var keyframeSkippingCodecs = []string{"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "h263", "vp8"}

// CanSkipToKeyframes reports whether a scan of all keyframes of video decodes no other frames.
func CanSkipToKeyframes(video *media.Video) bool {
	return slices.Contains(keyframeSkippingCodecs, video.Codec)
}

var keyframeArguments = []string{
	"-skip_frame", "nokey", "-skip_loop_filter", "all", "-show_entries", "packet=pts_time,pos,flags:frame=pts_time,pkt_dts_time," +
		"key_frame,width,height,sample_aspect_ratio,interlaced_frame,color_space,color_primaries,color_transfer",
}

// Keyframe describes a frame that the decoder has identified as a keyframe.
type Keyframe struct {
	media.FrameFormat
	Time               time.Duration
	DisplayAspectRatio float64
	IsInterlaced       bool
}

type keyframeList []Keyframe

// SampleKeyframes returns the keyframes at which seeks to positions land or, without positions, all keyframes.
// ffprobe 5.1 crashes at a stream that its analysis has not found, so a source without a stream list must be short.
func (s Scanner) SampleKeyframes(ctx context.Context, positions ...time.Duration) ([]Keyframe, error) {
	var scan keyframeList
	arguments := []string{"-f", s.Description.Format, "-analyzeduration", "100G"}
	if len(positions) > 0 {
		arguments = []string{"-read_intervals", formatPositions(positions, 2)}
	}
	err := s.scanVideo(ctx, scan.addRecord, append(arguments, keyframeArguments...)...)
	return scan, err
}

// ListKeyframes returns the keyframes of the stream and the intervals that a command of ffprobe selects.
func ListKeyframes(ctx context.Context, runner *process.Runner, command process.Command) ([]Keyframe, error) {
	var scan keyframeList
	command.Arguments = slices.Concat(keyframeArguments, command.Arguments)
	err := scanRecords(ctx, runner, command, scan.addRecord)
	return scan, err
}

func (l *keyframeList) addRecord(record scanRecord) {
	if record.isFrame() && record.getField("key_frame") == "1" {
		*l = append(*l, parseFrame(record))
	}
}

func parseFrame(record scanRecord) Keyframe {
	var pixelRatio ratio
	_ = pixelRatio.UnmarshalText([]byte(record.getField("sample_aspect_ratio"))) // Never fails.
	width, _ := strconv.Atoi(record.getField("width"))
	height, _ := strconv.Atoi(record.getField("height"))
	instant, _ := record.getTime("pts_time", "pkt_dts_time")
	return Keyframe{
		Time: instant, DisplayAspectRatio: float64(width) * cmp.Or(pixelRatio.getValue(), 1) / float64(height),
		IsInterlaced: record.getField("interlaced_frame") == "1",
		FrameFormat: media.FrameFormat{
			Width: width, Height: height, PixelAspectRatio: pixelRatio.getValue(), ColorSpace: record.getField("color_space"),
			ColorPrimaries: record.getField("color_primaries"), ColorTransfer: record.getField("color_transfer"),
		},
	}
}

// ListFrameFormats reads the whole source, and returns the first frame with each format. It decodes only keyframes, unless
// the decoder cannot skip others, such as that of VP9, in which they can change the size.
func (s Scanner) ListFrameFormats(ctx context.Context) (frames []Keyframe, err error) {
	isKnown := map[media.FrameFormat]bool{}
	err = s.scanVideo(ctx, func(record scanRecord) {
		if frame := parseFrame(record); record.isFrame() && !isKnown[frame.FrameFormat] {
			isKnown[frame.FrameFormat], frames = true, append(frames, frame)
		}
	}, keyframeArguments...)
	return frames, err
}

// LateKeyframe is the first keyframe of a video that starts within a GOP.
type LateKeyframe struct {
	Offset int64
	Time   time.Duration
}

// FindLateKeyframe returns nil if the video starts with a keyframe, or has none near its start.
func (s Scanner) FindLateKeyframe(ctx context.Context) (keyframe *LateKeyframe, err error) {
	packetCount, isFound := 0, false
	err = s.scanVideo(ctx, func(packet scanRecord) {
		offset, offsetErr := strconv.ParseInt(packet.getField("pos"), 10, 64)
		instant, hasTime := packet.getTime("pts_time")
		if !isFound && strings.HasPrefix(packet.getField("flags"), "K") {
			if isFound = true; packetCount > 0 && offsetErr == nil && hasTime {
				keyframe = &LateKeyframe{Offset: offset, Time: instant}
			}
		}
		packetCount++
	}, "-read_intervals", "%+#"+strconv.Itoa(maxGOPFrameCount), "-show_entries", "packet=pts_time,pos,flags")
	return keyframe, err
}

// LacksKeyframe reports whether the video is shorter than the longest GOP, and has no keyframe.
func (s Scanner) LacksKeyframe(ctx context.Context) (bool, error) {
	packetCount, hasKeyframe := 0, false
	err := s.scanVideo(ctx, func(packet scanRecord) {
		packetCount, hasKeyframe = packetCount+1, hasKeyframe || strings.HasPrefix(packet.getField("flags"), "K")
	}, "-read_intervals", "%+#"+strconv.Itoa(maxGOPFrameCount), "-show_entries", "packet=flags")
	return !hasKeyframe && packetCount < maxGOPFrameCount, err
}

// FindSecondKeyframe returns the PTS of the second keyframe, or container.ErrUnsupported if none is near the start.
func (s Scanner) FindSecondKeyframe(ctx context.Context) (time.Duration, error) {
	var times []time.Duration
	err := s.scanVideo(ctx, func(packet scanRecord) {
		if instant, hasTime := packet.getTime("pts_time"); hasTime && strings.HasPrefix(packet.getField("flags"), "K") {
			times = append(times, instant)
		}
	}, "-read_intervals", "%+#"+strconv.Itoa(maxGOPFrameCount), "-show_entries", "packet=pts_time,flags")
	if len(times) < 2 {
		return 0, cmp.Or(err, container.ErrUnsupported)
	}
	return times[1], err
}
