package probe

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
)

// DetectInheritedSets sets media.Video.HasUnindexedInheritedSets for a small source of H.264 without an index.
func (s Scanner) DetectInheritedSets(ctx context.Context) error {
	video := s.Description.Video
	// After a seek in MP4, ffmpeg selects the right one of several sample descriptions.
	if video.Codec != "h264" || s.Source.Size() > maxFullScanBytes || s.Description.Format == media.FormatMP4 {
		return nil
	}
	command := newCommand(s.Source)
	command.IsProbe = false
	command.Arguments = append(command.Arguments,
		"-map", "0:"+s.Description.FormatSelector(&video.Stream), "-c", "copy", "-bsf", "setts=ts=N", "-f", "flv", "pipe:1")
	err := s.Runner.Run(ctx, command, func(output io.Reader) (err error) {
		video.HasUnindexedInheritedSets, err = hasInheritedSets(flv.NewReader(output))
		return err
	})
	if _, hasExited := errors.AsType[*process.ExitError](err); hasExited {
		return nil // The encodes report any damage.
	}
	return err
}

func hasInheritedSets(reader *flv.Reader) (bool, error) {
	var stream *inheritance.Stream
	var configuration []byte
	for packets := []inheritance.Packet{}; ; {
		packet, err := reader.ReadPacket()
		if errors.Is(err, io.EOF) {
			return stream != nil && len(stream.FindChanges(nil, packets)) > 0, nil
		} else if err != nil {
			return false, err
		}
		if !bytes.Equal(configuration, reader.Configuration) {
			configuration = reader.Configuration
			if next := inheritance.ParseStream("h264", configuration); next != nil {
				stream, packet.Data = cmp.Or(stream, next), slices.Concat(h264.JoinUnits(next.ConfiguredSets), packet.Data)
			}
		}
		if stream != nil {
			packets = append(packets, stream.SummarizePacket(packet.Data, time.Duration(len(packets)), packet.IsKeyframe))
		}
	}
}
