package probe

import (
	"bytes"
	"context"
	"errors"
	"io"

	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
)

// CopyVideo lets ffmpeg copy H.264 or HEVC from the start of the source, and passes visit the packets without timestamps.
func (s Scanner) CopyVideo(ctx context.Context, visit func(*container.Packet) error) error {
	video, format, readPackets := s.Description.Video, "flv", readFLVPackets
	if video.Codec == "hevc" {
		format, readPackets = "hevc", readHEVCPackets
	}
	command := newCommand(s.Source)
	command.IsProbe = false
	command.Arguments = append(command.Arguments,
		"-map", "0:"+s.Description.FormatSelector(&video.Stream), "-c", "copy", "-bsf", "setts=ts=N", "-f", format, "pipe:1")
	return s.Runner.Run(ctx, command, func(output io.Reader) error { return readPackets(output, visit) })
}

// readFLVPackets passes each codec configuration as a packet without a slice.
func readFLVPackets(output io.Reader, visit func(*container.Packet) error) error {
	var configuration []byte
	lengthSize := h264.LengthSize
	for reader := flv.NewReader(output); ; {
		packet, err := reader.ReadPacket()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err == nil && !bytes.Equal(configuration, reader.Configuration) {
			configuration = reader.Configuration
			if stream := inheritance.ParseStream("h264", configuration); stream != nil {
				lengthSize, err = stream.LengthSize, visit(&container.Packet{Headers: h264.JoinUnits(stream.ConfiguredSets)})
			}
		}
		if err == nil {
			headers := h264.ConvertLengths(packet.Data, lengthSize, h264.LengthSize)
			err = visit(&container.Packet{Sample: container.Sample{IsKeyframe: packet.IsKeyframe}, Headers: headers})
		}
		if err != nil {
			return err
		}
	}
}

func readHEVCPackets(output io.Reader, visit func(*container.Packet) error) error {
	splitter := container.NewPictureSplitter("hevc", visit)
	for buffer := make([]byte, 64<<10); ; {
		count, readErr := output.Read(buffer)
		if err := splitter.AddBytes(buffer[:count]); err != nil {
			return err
		} else if errors.Is(readErr, io.EOF) {
			return splitter.Flush()
		} else if readErr != nil {
			return readErr
		}
	}
}
