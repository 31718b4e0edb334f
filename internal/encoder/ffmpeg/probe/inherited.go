package probe

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
)

// maxSEIBytes bounds the units that readHEVCPackets keeps for the next picture.
const maxSEIBytes = 64 << 10

// PacketVisitor receives the video packets in order. Returning an error ends the scan.
type PacketVisitor func(stream *inheritance.Stream, packet inheritance.Packet, startsPicture bool) error

// IsSmall reports whether a probe can afford to read the whole source.
func (s Scanner) IsSmall() bool { return s.Source.Size() <= container.ReadBudgetBytes }

// CanScanParameterSets reports whether ScanParameterSets supports the video.
func (s Scanner) CanScanParameterSets() bool {
	// After a seek in MP4, ffmpeg selects the right one of several sample descriptions.
	return inheritance.NewByteStream(s.Description.Video.Codec) != nil && s.Description.Format != media.FormatMP4
}

// ScanParameterSets lets ffmpeg copy the video from the start of the source, so it needs no index. It also feeds Orientations.
func (s Scanner) ScanParameterSets(ctx context.Context, visit PacketVisitor) error {
	video, format, readPackets := s.Description.Video, "flv", readFLVPackets
	if video.Codec == "hevc" {
		format, readPackets = "hevc", readHEVCPackets
	}
	command := newCommand(s.Source)
	command.IsProbe = false
	command.Arguments = append(command.Arguments,
		"-map", "0:"+s.Description.FormatSelector(&video.Stream), "-c", "copy", "-bsf", "setts=ts=N", "-f", format, "pipe:1")
	return s.Runner.Run(ctx, command, func(output io.Reader) error { return readPackets(output, visit, s.Orientations) })
}

func readFLVPackets(output io.Reader, visit PacketVisitor, orientations *OrientationScan) error {
	var stream *inheritance.Stream
	var configuration []byte
	for reader := flv.NewReader(output); ; {
		packet, err := reader.ReadPacket()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		orientations.addPicture(container.PacketFormat{Codec: "h264", LengthSize: h264.LengthSize}, packet.Data, packet.IsKeyframe)
		if !bytes.Equal(configuration, reader.Configuration) {
			configuration = reader.Configuration
			next := inheritance.ParseStream("h264", configuration)
			if next != nil && stream != nil {
				packet.Data = slices.Concat(h264.JoinUnits(next.ConfiguredSets), packet.Data)
			}
			stream = cmp.Or(stream, next)
		}
		if stream == nil {
			continue
		} else if err := visit(stream, stream.SummarizePacket(packet.Data, 0, packet.IsKeyframe), true); err != nil {
			return err
		}
	}
}

// readHEVCPackets visits each slice together with the units before it. The first such packet configures the stream.
func readHEVCPackets(output io.Reader, visit PacketVisitor, orientations *OrientationScan) error {
	stream, units := inheritance.NewByteStream("hevc"), bufio.NewScanner(output)
	units.Buffer(make([]byte, 1<<20), container.MaxRangeBytes)
	units.Split(func(data []byte, isAtEnd bool) (int, []byte, error) {
		if unit, _, isFound := bytes.Cut(data, []byte(inheritance.StartCode)); isFound {
			return len(unit) + len(inheritance.StartCode), unit, nil
		} else if isAtEnd && len(data) > 0 {
			return len(data), data, nil
		}
		return 0, nil, nil
	})
	for pending, otherUnits := []byte{}, []byte{}; units.Scan(); {
		unit := units.Bytes()
		unit = append([]byte(inheritance.StartCode), unit[:min(len(unit), container.PacketPrefixBytes)]...)
		if own := stream.SummarizeByteStream(unit); own.HasOtherSets(nil) {
			pending = append(pending, unit...)
		} else if !own.HasSlice() {
			otherUnits = append(otherUnits[max(len(otherUnits)-maxSEIBytes, 0):], unit...)
		} else {
			if inheritance.StartsHEVCPicture(units.Bytes()) {
				orientations.addPicture(container.PacketFormat{Codec: "hevc"}, append(otherUnits, unit...), own.IsKeyframe)
				otherUnits = otherUnits[:0]
			}
			packet := stream.SummarizeByteStream(append(pending, unit...))
			if pending = pending[:0]; stream.ConfiguredSets == nil {
				stream.ConfiguredSets = packet.ListSets()
			}
			if err := visit(stream, packet, inheritance.StartsHEVCPicture(units.Bytes())); err != nil {
				return err
			}
		}
	}
	return units.Err()
}
