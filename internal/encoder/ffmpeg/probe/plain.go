package probe

import (
	"context"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/avc"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
)

const (
	// PlainPacketCount is the length of PlainTrack.Packets.
	PlainPacketCount = headPacketCount / 2
	aacFrameSamples  = 1024
)

// plainColorNames maps the code points of ITU-T H.273 that mean the same for primaries, transfer and matrix to ffmpeg's names.
var plainColorNames = map[uint]string{1: "bt709", 2: "", 6: "smpte170m"}

// PlainTrack is an MP4 track that starts at time 0, and whose boxes add nothing to its codec configuration.
type PlainTrack struct {
	ID, Timescale, SampleCount int64
	// MediaTicks is the duration of all samples, and PresentedTicks what the edit list leaves of it.
	MediaTicks, PresentedTicks int64
	Language                   string
	// Exactly one of SPS and AAC is set.
	SPS *avc.SPS
	AAC *aac.AudioSpecificConfig
	// Packets are the first ones. Each lasts PacketTicks.
	Packets     []PlainPacket
	PacketTicks int64
}

// PlainPacket locates one packet of a PlainTrack.
type PlainPacket struct {
	PTS, Offset int64
	IsKeyframe  bool
}

// DescribePlainMP4 returns what Describe would for the most common kind of source, without the 200 ms of CPU
// that ffprobe takes. It returns nil if only decoding can tell a property of one of tracks.
func DescribePlainMP4(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, tracks []PlainTrack,
) (*Description, error) {
	head := &report{}
	head.Format.Name = FormatMP4
	for index, track := range tracks {
		stream := streamReport{
			Index: index, ID: strconv.FormatInt(track.ID, 10), TimeBase: ratio{1, track.Timescale}, StartPTS: new(int64),
			FrameCount: track.SampleCount, Disposition: map[string]int{"default": 1},
			Tags: map[string]string{"language": track.Language},
		}
		if !stream.setPlainVideo(&track) && !stream.setPlainAudio(&track) {
			return nil, nil
		}
		stream.Duration = seconds(stream.convertTimestamp(track.PresentedTicks).Round(time.Microsecond))
		head.Streams, head.Format.Duration = append(head.Streams, stream), max(head.Format.Duration, stream.Duration)
		for _, packet := range track.Packets {
			entry := entryReport{Type: "packet", StreamIndex: index, PTS: &packet.PTS, Position: packet.Offset}
			if packet.IsKeyframe {
				entry.Flags = "K"
			}
			if head.Entries = append(head.Entries, entry); packet.IsKeyframe && packet.PTS >= 0 {
				head.Entries = append(head.Entries,
					entryReport{Type: "frame", StreamIndex: index, Timestamp: &packet.PTS, SampleCount: aacFrameSamples})
			}
		}
	}
	return describeHead(ctx, runner, source, head, nil)
}

// setPlainVideo reports whether track is progressive, limited-range 8-bit 4:2:0 H.264 with square pixels and a usual frame rate.
func (s *streamReport) setPlainVideo(track *PlainTrack) bool {
	sps, divisor := track.SPS, computeGCD(track.Timescale, track.PacketTicks)
	rate := ratio{track.Timescale / divisor, track.PacketTicks / divisor}
	if sps == nil || sps.VUI == nil || !sps.VUI.BitstreamRestrictionFlag || sps.VUI.VideoFullRangeFlag ||
		sps.VUI.SampleAspectRatioWidth != sps.VUI.SampleAspectRatioHeight || !sps.FrameMbsOnlyFlag || sps.PicStructPresent() ||
		sps.ChromaFormatIDC != 1 || sps.BitDepthLumaMinus8 != 0 || sps.QPPrimeYZeroTransformBypassFlag ||
		!slices.Contains(standardFrameRates, rate) || track.Packets[0].PTS != 0 ||
		slices.ContainsFunc(track.Packets, func(packet PlainPacket) bool { return packet.PTS < 0 }) {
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
	s.BaseFrameRate, s.AverageFrameRate = rate, ratio{track.SampleCount * track.Timescale, track.MediaTicks}
	return true
}

// setPlainAudio reports whether track is mono or stereo AAC-LC, at a sample rate too high for undeclared HE-AAC.
func (s *streamReport) setPlainAudio(track *PlainTrack) bool {
	if track.AAC == nil {
		return false
	}
	s.Type, s.Codec, s.SampleRate = "audio", "aac", int64(track.AAC.SamplingFrequency)
	s.ChannelCount = int(track.AAC.ChannelConfiguration)
	s.ChannelLayout = map[int]string{1: "mono", 2: "stereo"}[s.ChannelCount]
	return track.AAC.ObjectType == aac.AAClc && !track.AAC.SBRPresentFlag && !track.AAC.FrameLengthFlag && s.ChannelLayout != "" &&
		(s.SampleRate == 44100 || s.SampleRate == 48000) && s.SampleRate == track.Timescale && track.PacketTicks == aacFrameSamples
}
