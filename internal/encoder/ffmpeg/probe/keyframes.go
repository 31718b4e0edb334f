package probe

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"time"
)

// mpegScanPacketCount reaches a keyframe after a seek in an MPEG stream, which ignores keyframes.
const mpegScanPacketCount = 60

// keyframeSkippingCodecs have decoders that can skip every frame but keyframes.
var keyframeSkippingCodecs = []string{"h264", "hevc", "mpeg1video", "mpeg2video", "mpeg4", "h263", "vp8"}

// Keyframe describes a frame that the decoder has identified as a keyframe.
type Keyframe struct {
	Time               time.Duration
	DisplayAspectRatio float64
	IsInterlaced       bool
}

// KeyframeScan is the result of Scanner.ScanKeyframes.
type KeyframeScan struct {
	Keyframes []Keyframe
	// PacketTimes holds the PTS of each packet that was read.
	PacketTimes []time.Duration
	// SharedPacketCount counts the frames that start in the same container packet as the frame before them.
	SharedPacketCount int
}

// ScanKeyframes decodes the keyframes of a small source, or a sample of those of a large one.
func (s Scanner) ScanKeyframes(ctx context.Context) (scan KeyframeScan, err error) {
	intervals := s.formatIntervals(2)
	if s.isComplete() && slices.Contains(keyframeSkippingCodecs, s.Description.Video.Codec) {
		intervals = wholeSource
	} else if s.Description.IsMPEG() {
		intervals = s.formatIntervals(mpegScanPacketCount)
	}
	err = s.scanVideo(ctx, scan.addRecord, "-skip_frame", "nokey", "-read_intervals", intervals, "-show_entries",
		"packet=pts_time,pos:frame=pts_time,key_frame,width,height,sample_aspect_ratio,interlaced_frame")
	return scan, err
}

func (s *KeyframeScan) addRecord(record scanRecord) {
	instant, _ := record.getTime("pts_time")
	if !record.isFrame() {
		if s.PacketTimes = append(s.PacketTimes, instant); record.getField("pos") == "N/A" {
			s.SharedPacketCount++
		}
	} else if record.getField("key_frame") == "1" {
		var pixelRatio ratio
		_ = pixelRatio.UnmarshalText([]byte(record.getField("sample_aspect_ratio"))) // Never fails.
		width, _ := strconv.ParseFloat(record.getField("width"), 64)
		height, _ := strconv.ParseFloat(record.getField("height"), 64)
		s.Keyframes = append(s.Keyframes, Keyframe{
			Time: instant, DisplayAspectRatio: width * cmp.Or(pixelRatio.getValue(), 1) / height,
			IsInterlaced: record.getField("interlaced_frame") == "1",
		})
	}
}
