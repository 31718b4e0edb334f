package probe

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// x264NameSearchBytes reaches from the first packet to the SEI message in which x264 names its build.
	x264NameSearchBytes = 8 << 10
	// orderCheckPacketCount is the number of packets that are decoded at each position to find unordered timestamps.
	orderCheckPacketCount = media.HeadPacketCount / 2
	// Earlier builds of x264 deviate from the standard in direct prediction, and in 4:4:4 and lossless coding.
	firstConformingX264Build    = 34
	firstConforming444X264Build = 151
)

var (
	x264Name = regexp.MustCompile(`x264 - core (\d{1,3})\D`)
	// proprietaryDolbyVisionProfiles store IPT colour, which only per-frame metadata
	// maps to a picture, unless they declare a compatible base layer.
	proprietaryDolbyVisionProfiles = []int{1, 3, 5, 10, 20}
)

// examineBitstream finds the properties of the video stream that break its decoding, or its decoding after a seek.
func (s Scanner) examineBitstream(ctx context.Context, report *streamReport) error {
	for _, sideData := range report.SideData {
		if slices.Contains(proprietaryDolbyVisionProfiles, sideData.DolbyVisionProfile) && sideData.DolbyVisionCompatibility == 0 {
			return problem.Errorf(problem.UnsupportedMedia, "the video is Dolby Vision profile %d, which has no HDR10, HLG or SDR "+
				"base layer, so its colours cannot be converted", sideData.DolbyVisionProfile)
		}
	}
	if report.Codec == "h264" {
		isKeyframe := func(packet entryReport) bool { return strings.HasPrefix(packet.Flags, "K") }
		keyframe, err := s.readPacketStart(report.packets[max(slices.IndexFunc(report.packets, isKeyframe), 0)])
		if err := cmp.Or(err, s.findX264Build(report)); err != nil {
			return err
		}
		s.Description.Video.StartsWithinRefresh = gradualRecoveryPoint.Match(keyframe)
	}
	if report.Codec == "hevc" && container.InferPacketFormat(s.Description).LengthSize > 0 {
		if err := s.readHEVCLengthSize(ctx); err != nil {
			return err
		}
	}
	if s.mayHideContainerColors() {
		if err := s.readContainerColors(ctx); err != nil {
			return err
		}
	}
	isMPEGVideo := report.Codec == "mpeg1video" || report.Codec == "mpeg2video"
	if s.Description.Format == media.FormatMPEGPS && !isMPEGVideo && s.hasSharedPackets(report) {
		setFrameRate(s.Description.Video, cmp.Or(report.AverageFrameRate, report.BaseFrameRate)) // The bitstream states the former.
		return s.countFrames(ctx)
	}
	if !mayHaveUnorderedTimestamps(report) || isMPEGVideo && s.Description.IsMPEG() {
		return nil
	} else if hasNominalRate(report, s.Description.Video) {
		if err := s.checkTimestampOrder(ctx, 0); err != nil || s.Description.Video.HasUnorderedTimestamps || report.Codec != "h264" {
			return err
		}
		return s.checkLaterTimestampOrder(ctx)
	} else if duration := measureSlideDuration(report); duration > 0 {
		return s.checkTimestampOrder(ctx, duration)
	}
	return nil
}

// readHEVCLengthSize sets media.Video.NALLengthSize, which ffprobe reports only for H.264.
func (s Scanner) readHEVCLengthSize(ctx context.Context) error {
	video := s.Description.Video
	arguments := []string{
		"-of", "json", "-select_streams", s.Description.FormatSelector(&video.Stream),
		"-show_data", "-show_entries", "stream=extradata",
	}
	if s.Description.Format != media.FormatFLV { // FLV has no header.
		arguments = append(arguments, "-nofind_stream_info")
	}
	head, err := readReport(ctx, s.Runner, newCommand(s.Source, arguments...))
	if err != nil || len(head.Streams) == 0 {
		return err
	}
	stream := inheritance.ParseStream(video.Codec, decodeHexDump(head.Streams[0].ConfigurationDump))
	if stream != nil && stream.LengthSize < h264.LengthSize {
		video.NALLengthSize = stream.LengthSize
	}
	return nil
}

// measureSlideDuration returns the distance of the first frames, or 0 unless that is constant.
func measureSlideDuration(report *streamReport) time.Duration {
	intervals := report.listIntervals()
	if len(intervals) < 2 || slices.Max(intervals)-slices.Min(intervals) > 2*media.TimestampPrecision {
		return 0
	}
	var total time.Duration
	for _, interval := range intervals {
		total += interval
	}
	return total / time.Duration(len(intervals))
}

// mayHideContainerColors reports whether the decoder can have replaced a colour property of the container with an empty one.
func (s Scanner) mayHideContainerColors() bool {
	video, format := s.Description.Video, s.Description.Format
	if video.Codec == "prores" {
		return video.ColorSpace == "" || video.ColorSpace == "gbr"
	}
	return slices.Contains([]string{"hevc", "vp9", "av1"}, video.Codec) &&
		(format == media.FormatMP4 || format == media.FormatMatroska) &&
		slices.Contains([]string{video.ColorSpace, video.ColorPrimaries, video.ColorTransfer}, "")
}

// readContainerColors restores the container's colour description, which the decoder has replaced with an empty one.
func (s Scanner) readContainerColors(ctx context.Context) error {
	video := s.Description.Video
	head, err := readReport(ctx, s.Runner, newCommand(s.Source, "-nofind_stream_info", "-of", "json",
		"-select_streams", s.Description.FormatSelector(&video.Stream), "-show_entries", "stream"))
	if err != nil || len(head.Streams) == 0 {
		return err
	}
	declared := head.Streams[0]
	if video.Codec == "prores" {
		video.ColorSpace = ""
	}
	for name, declaredName := range map[*string]string{
		&video.ColorSpace: declared.ColorSpace, &video.ColorPrimaries: declared.ColorPrimaries,
		&video.ColorTransfer: declared.ColorTransfer,
	} {
		if *name == "" && declaredName != "" {
			*name, video.HasContainerColors = declaredName, true
		}
	}
	return nil
}

// readPacketStart returns the bytes in which the SEI messages of packet lie.
func (s Scanner) readPacketStart(packet entryReport) ([]byte, error) {
	data, err := io.ReadAll(io.NewSectionReader(s.Source, packet.Position, x264NameSearchBytes))
	if s.Description.Format == media.FormatMPEGTS {
		data = mpeg.RemoveTransportHeaders(data)
	}
	return data, err
}

func (s Scanner) findX264Build(report *streamReport) error {
	data, err := s.readPacketStart(report.packets[0])
	if match := x264Name.FindSubmatch(data); match != nil {
		build, _ := strconv.Atoi(string(match[1]))
		if build < firstConformingX264Build || build < firstConforming444X264Build && strings.Contains(report.Profile, "4:4:4") {
			s.Description.Video.X264Build = build
		}
	}
	return err
}

// hasSharedPackets reports whether the frames of a program stream are so small that many share a packet and its one timestamp.
func (s Scanner) hasSharedPackets(report *streamReport) bool {
	const maxBytesPerFrame = 4 << 10
	return s.Source.Size() < maxBytesPerFrame*int64(s.Description.DeclaredDuration/s.Description.Video.SourceFrameDuration) &&
		slices.ContainsFunc(report.packets, func(packet entryReport) bool { return packet.Position == 0 })
}

func (s Scanner) countFrames(ctx context.Context) error {
	return s.scanVideo(ctx, func(scanRecord) { s.Description.Video.UntimedFrameCount++ }, "-show_entries", "packet=size")
}

// mayHaveUnorderedTimestamps reports whether the first packets have rising PTS although the decoder reorders frames.
func mayHaveUnorderedTimestamps(report *streamReport) bool {
	for index, packet := range report.packets {
		if packet.PTS == nil || index > 0 && *packet.PTS < *report.packets[index-1].PTS {
			return false
		}
	}
	return report.ReorderDepth > 0 && report.hasPredictedPackets()
}

// hasNominalRate reports whether counting the first frames, whose PTS rise, gives about their times.
func hasNominalRate(report *streamReport, video *media.Video) bool {
	const maxDrift = 2 * time.Second
	first, last := report.packets[0], report.packets[len(report.packets)-1]
	counted := time.Duration(len(report.packets)-1) * video.SourceFrameDuration
	return report.convertTimestamp(*last.PTS-*first.PTS) < counted+max(counted/2, maxDrift)
}

func (s *streamReport) hasPredictedPackets() bool {
	return slices.ContainsFunc(s.packets, func(packet entryReport) bool { return !strings.HasPrefix(packet.Flags, "K") })
}

// checkTimestampOrder decodes the first frames, whose PTS must rise. If they do not, ffmpeg
// stamps each frame with the DTS of the packet that flushes it from the reorder buffer.
func (s Scanner) checkTimestampOrder(ctx context.Context, slideDuration time.Duration) error {
	video := s.Description.Video
	return s.visitUnorderedFrames(ctx, fmt.Sprint("%+#", orderCheckPacketCount), func(frame scanRecord, index int, _ time.Duration) {
		s.markUnorderedTimestamps()
		video.SlideDuration = slideDuration
		if decodeTime, hasDecodeTime := frame.getTime("pkt_dts_time"); hasDecodeTime {
			video.DecoderDelay = decodeTime - video.Start - time.Duration(index)*video.GetCountedFrameDuration()
		}
	})
}

// checkLaterTimestampOrder is checkTimestampOrder for video that declares reordering, but starts without it.
func (s Scanner) checkLaterTimestampOrder(ctx context.Context) error {
	const positionCount = 3
	video, sampled, fallCount := s.Description.Video, *s.Description.Video, 0
	sampled.End = sampled.Start + s.Description.DeclaredDuration
	readIntervals := formatPositions(sampled.ListSampleTimes(positionCount), orderCheckPacketCount)
	return s.visitUnorderedFrames(ctx, readIntervals, func(frame scanRecord, _ int, fall time.Duration) {
		// A seek or a damaged timestamp also causes a fall, but a long or a single one.
		if fall <= container.MaxReorderDistance*video.SourceFrameDuration {
			fallCount++
		}
		if _, hasDecodeTime := frame.getTime("pkt_dts_time"); fallCount > positionCount {
			if s.markUnorderedTimestamps(); hasDecodeTime {
				video.UseDecodeTimes()
			}
		}
	})
}

func (s Scanner) markUnorderedTimestamps() {
	video := s.Description.Video
	video.HasUnorderedTimestamps = true
	// Without a DTS, ffmpeg counts from 0 after a seek, and prefers that count once a PTS has fallen within a pyramid of B-frames.
	video.NeedsInferredDTS = s.Description.Format == media.FormatMatroska && video.ReorderDepth > 1
}

// visitUnorderedFrames decodes readIntervals, and calls visit for each frame whose PTS is below the previous one, by fall.
func (s Scanner) visitUnorderedFrames(
	ctx context.Context, readIntervals string, visit func(frame scanRecord, index int, fall time.Duration),
) error {
	var index int
	var previousTime time.Duration
	return s.scanVideo(ctx, func(frame scanRecord) {
		presentationTime, isKnown := frame.getTime("pts_time")
		if isKnown && index > 0 && presentationTime < previousTime {
			visit(frame, index, previousTime-presentationTime)
		}
		index, previousTime = index+1, presentationTime
	}, "-read_intervals", readIntervals, "-skip_loop_filter", "all", "-fflags", "+nofillin",
		"-show_entries", "frame=pts_time,pkt_dts_time")
}
