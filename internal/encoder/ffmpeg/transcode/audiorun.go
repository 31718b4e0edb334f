package transcode

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"sync/atomic"

	"github.com/Eyevinn/mp4ff/aac"
	"github.com/Eyevinn/mp4ff/mp4"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media/flv"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/segment/fragment"
)

// harmlessWarning matches the messages that say nothing about the samples.
var harmlessWarning = regexp.MustCompile(`^(Guessed Channel Layout|Thread message queue blocking|Codec AVOption)`)

// audioRun cuts the output of an audio job into segments.
type audioRun struct {
	*Job
	// packets holds the output of the current process, whose first packet has the number firstPacket.
	packets     [][]byte
	firstPacket int64
	// phase is the decode time of packet 0.
	phase int64
}

// encodePackets emits the segments that the job still has. ffmpeg logs a message before it pads
// what it cannot decode, and before it encodes the output of a restarted filter graph. From
// then on, segments wait for the checks of the exit status and the packet count.
func (r *audioRun) encodePackets(ctx context.Context, command process.Command, filter string) error {
	var hasWarning atomic.Bool
	r.packets = nil
	command.VisitLogLine = func(line string) { hasWarning.CompareAndSwap(false, !harmlessWarning.MatchString(line)) }
	err := r.Runner.Run(ctx, r.buildEncodeCommand(command, filter, nil), func(output io.Reader) error {
		for reader := flv.NewReader(output); ; {
			packet, err := reader.ReadPacket()
			switch {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case len(r.packets) == 0 && !matchesTrack(reader.Configuration, r.getTrackInfo()):
				return fmt.Errorf("AAC configuration is %x, expected that of the init segment", reader.Configuration)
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

// matchesTrack reports whether record is the AudioSpecificConfig of track.
func matchesTrack(record []byte, track *segment.TrackInfo) bool {
	configuration, err := aac.DecodeAudioSpecificConfig(bytes.NewReader(record))
	return err == nil && configuration.ObjectType == aac.AAClc && int64(configuration.SamplingFrequency) == track.FrameRate.Frames &&
		(configuration.ChannelConfiguration == 1) == track.IsMono && configuration.ChannelConfiguration <= 2
}

// emitCompleteSegments emits the segments before endIndex whose packets and post-roll have arrived.
// The last packets of a process that ends early are encoded against silence.
func (r *audioRun) emitCompleteSegments(endIndex uint32) error {
	for r.Segments.Start < endIndex {
		start, end := r.computeFrameRange(r.Segments.Start + 1)
		if end+postRollPacketCount-r.firstPacket > int64(len(r.packets)) {
			break
		}
		var samples []mp4.FullSample
		for _, packet := range r.packets[start-r.firstPacket : end-r.firstPacket] {
			samples = append(samples, mp4.FullSample{
				Sample: mp4.NewSample(mp4.SyncSampleFlags, samplesPerPacket, uint32(len(packet)), 0),
				Data:   packet, DecodeTime: uint64(r.phase + (start+int64(len(samples)))*samplesPerPacket),
			})
		}
		data, err := fragment.Build(r.Segments.Start, samples)
		if err == nil {
			err = r.EmitNextSegment(data)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
