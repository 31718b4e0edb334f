package probe

import (
	"cmp"
	"context"
	"io"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/Eyevinn/mp4ff/aac"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

// plainColorNames maps the code points of ITU-T H.273 that mean the same for primaries, transfer and matrix to ffmpeg's names.
var plainColorNames = map[uint]string{1: "bt709", 2: "", 6: "smpte170m"}

// DescribePlainFile returns what Describe would for the most common kinds of source, without the 200 ms of CPU
// that ffprobe takes. It returns nil if file is nil, or if only decoding can tell a property of one of its tracks.
func DescribePlainFile(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, file *media.PlainFile,
) (*media.Description, error) {
	if file == nil {
		return nil, nil
	}
	head := &report{}
	head.Format.Name, head.Format.Duration, head.Format.StartTime = file.Format, seconds(file.Duration), math.MaxInt64
	for index, track := range file.Tracks {
		stream := streamReport{
			Index: index, ID: strconv.FormatInt(track.ID, 10), TimeBase: ratio{1, track.Timescale}, StartPTS: &track.StartTicks,
			FrameCount: track.SampleCount, Disposition: track.Disposition, Tags: track.Tags, Type: "subtitle", Codec: track.SubtitleCodec,
		}
		if stream.Codec == "" && !stream.setPlainVideo(&track) && !stream.setPlainAudio(&track) {
			return nil, nil
		}
		stream.Duration = seconds(stream.convertTimestamp(track.PresentedTicks).Round(time.Microsecond))
		head.Streams, head.Format.Duration = append(head.Streams, stream), max(head.Format.Duration, stream.Duration)
		for _, packet := range track.Packets {
			entry := entryReport{Type: "packet", StreamIndex: index, PTS: &packet.PTS, Position: packet.Offset}
			if packet.IsKeyframe {
				entry.Flags = "K"
			}
			if head.Entries = append(head.Entries, entry); packet.IsKeyframe && packet.PTS >= track.StartTicks {
				head.Entries = append(head.Entries,
					entryReport{Type: "frame", StreamIndex: index, Timestamp: &packet.PTS, SampleCount: media.AACFrameSamples})
			}
		}
	}
	return describeHead(ctx, runner, source, head, nil)
}

// setPlainVideo reports whether track is progressive, limited-range 8-bit 4:2:0 H.264 with square pixels and a usual frame rate.
func (s *streamReport) setPlainVideo(track *media.PlainTrack) bool {
	sps, rateIndex := track.SPS, slices.IndexFunc(standardFrameRates, func(rate ratio) bool {
		return (convertSeconds(1/rate.getValue()) - track.FrameDuration).Abs() <= time.Nanosecond
	})
	if sps == nil || sps.VUI == nil || !sps.VUI.BitstreamRestrictionFlag || sps.VUI.VideoFullRangeFlag ||
		sps.VUI.SampleAspectRatioWidth != sps.VUI.SampleAspectRatioHeight || !sps.FrameMbsOnlyFlag || sps.PicStructPresent() ||
		sps.ChromaFormatIDC != 1 || sps.BitDepthLumaMinus8 != 0 || sps.QPPrimeYZeroTransformBypassFlag ||
		rateIndex < 0 || len(track.Packets) == 0 || track.Packets[0].PTS != track.StartTicks || !track.Packets[0].IsKeyframe ||
		slices.ContainsFunc(track.Packets, func(packet media.PlainPacket) bool { return packet.PTS < track.StartTicks }) {
		return false
	}
	if vui := sps.VUI; vui.ColourDescriptionFlag {
		for name, code := range map[*string]uint{
			&s.ColorPrimaries: vui.ColourPrimaries, &s.ColorTransfer: vui.TransferCharacteristics, &s.ColorSpace: vui.MatrixCoefficients,
		} {
			var isKnown bool
			if *name, isKnown = plainColorNames[code]; !isKnown {
				return false
			}
		}
	}
	s.Type, s.Codec, s.PixelFormat, s.NALLengthSize = "video", "h264", "yuv420p", 4
	s.Width, s.Height, s.ReorderDepth = int(sps.Width), int(sps.Height), int(sps.VUI.MaxNumReorderFrames)
	s.BaseFrameRate = standardFrameRates[rateIndex]
	s.AverageFrameRate = cmp.Or(ratio{track.SampleCount * track.Timescale, track.MediaTicks}, s.BaseFrameRate)
	return true
}

// setPlainAudio reports whether track is mono or stereo AAC-LC, at a sample rate too high for undeclared HE-AAC.
func (s *streamReport) setPlainAudio(track *media.PlainTrack) bool {
	if track.AAC == nil || len(track.Packets) < minGridFrameCount {
		return false
	}
	s.Type, s.Codec, s.SampleRate = "audio", "aac", int64(track.AAC.SamplingFrequency)
	s.ChannelCount = int(track.AAC.ChannelConfiguration)
	s.ChannelLayout = map[int]string{1: "mono", 2: "stereo"}[s.ChannelCount]
	return track.AAC.ObjectType == aac.AAClc && !track.AAC.SBRPresentFlag && !track.AAC.FrameLengthFlag && s.ChannelLayout != "" &&
		(s.SampleRate == 44100 || s.SampleRate == 48000)
}
