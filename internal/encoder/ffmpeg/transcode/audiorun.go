package transcode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/media/fmp4"
)

// harmlessWarning matches the messages that say nothing about the samples.
var harmlessWarning = regexp.MustCompile(`^(Guessed Channel Layout|Thread message queue blocking|Codec AVOption)`)

// audioRun cuts the output of an audio job into segments.
type audioRun struct {
	*Job
	// packets holds the output of the current process, whose first packet has the number firstPacket.
	packets     [][]byte
	firstPacket int64
}

// encodePackets emits the segments that the job still has. ffmpeg logs a message before it pads
// what it cannot decode, and before it encodes the output of a restarted filter graph. From
// then on, segments wait for the checks of the exit status and the packet count.
func (r *audioRun) encodePackets(ctx context.Context, command process.Command, filter string) error {
	var hasWarning atomic.Bool
	command.EncoderOptions, r.packets = aacOptions, nil
	command.VisitLogLine = func(line string) { hasWarning.CompareAndSwap(false, !harmlessWarning.MatchString(line)) }
	err := r.Runner.Run(ctx, r.buildCommand(command, filter, encoderArguments), func(output io.Reader) error {
		for reader := flv.NewReader(output); ; {
			packet, err := reader.ReadPacket()
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case !bytes.HasPrefix(reader.Configuration, audioConfiguration):
				return fmt.Errorf("AAC configuration is %x, expected %x as in the init segment", reader.Configuration, audioConfiguration)
			}
			if r.packets = append(r.packets, packet.Data); hasWarning.Load() {
				continue
			}
			if err := r.emitCompleteSegments(r.Segments.End - 1); err != nil {
				return err
			}
		}
	})
	if err != nil {
		return err
	}
	if expected := r.computeFirstFrame(r.Segments.End) + postRollPacketCount - r.firstPacket; int64(len(r.packets)) != expected {
		return fmt.Errorf("%w: %d audio packets, expected %d", ErrWrongFrames, len(r.packets), expected)
	}
	return r.emitCompleteSegments(r.Segments.End)
}

// emitCompleteSegments emits the segments before endIndex whose packets have arrived.
func (r *audioRun) emitCompleteSegments(endIndex uint32) error {
	for r.Segments.Start < endIndex {
		start, end := r.computeFrameRange(r.Segments.Start + 1)
		if end-r.firstPacket > int64(len(r.packets)) {
			break
		}
		var samples []fmp4.Sample
		for number := start; number < end; number++ {
			samples = append(samples, fmp4.Sample{Data: r.packets[number-r.firstPacket], FrameNumber: number, IsKeyframe: true})
		}
		if err := r.emitSamples(audioClock, samples); err != nil {
			return err
		}
	}
	return nil
}
