package transcode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

const (
	outputSampleRate   = 48000
	samplesPerPacket   = 1024
	audioBitsPerSecond = 128_000
	// The encoder also gets the audio on both sides of a job, so that the
	// overlapping transforms of separately encoded segments cancel their aliasing.
	preRollPacketCount  = 8
	postRollPacketCount = 2
	primingPacketCount  = 1
)

// DescribeAudioTrack returns the properties that all audio tracks share.
func DescribeAudioTrack() (segment.TrackInfo, error) {
	initSegment, err := fmp4.BuildAudioInit(fmp4.Clock{Timescale: outputSampleRate, SampleDuration: samplesPerPacket})
	return segment.TrackInfo{
		Codec: "mp4a.40.2", BitsPerSecond: audioBitsPerSecond, InitSegment: initSegment,
		FrameRate: segment.FrameRate{Frames: outputSampleRate, Seconds: samplesPerPacket},
	}, err
}

// EncodeAudio encodes the segments of an audio track. Time in which the source has no audio is silent.
// The track states its sample rate and channels, and its packet 0 starts at sample phase of the media time.
func EncodeAudio(ctx context.Context, job *Job, streams []*media.Audio, phase int64) error {
	track := job.getTrackInfo()
	origin := job.Origin + ComputeFrameTime(segment.FrameRate{Frames: track.FrameRate.Frames, Seconds: 1}, phase)
	firstPacket, endPacket := job.computeFirstFrame(job.Segments.Start), job.computeFirstFrame(job.Segments.End)
	var spans []audioSpan
	for _, audio := range streams {
		spans = append(spans, newAudioSpan(audio, track, origin, firstPacket-preRollPacketCount, endPacket+postRollPacketCount))
	}
	run, span := audioRun{Job: job, phase: phase, firstPacket: firstPacket - preRollPacketCount - primingPacketCount}, spans[0]
	if len(spans) > 1 {
		command, err := job.mixStreams(ctx, spans)
		if err != nil {
			return err
		}
		return run.encodePackets(ctx, command, "anull")
	}
	return job.tryAudioInputs(ctx, span, func(in input.Input) error {
		err := run.encodePackets(ctx, in.Command, span.buildFilter(in))
		if errors.Is(err, ErrWrongFrames) && len(run.packets) > 0 {
			return run.encodePackets(ctx, job.decodeSeparately(ctx, span, in), span.buildResamplingFilter())
		}
		return err
	})
}

// CheckAudioDecodes fails with ErrWrongFrames if the decoder rejects a frame of file, an MP4 file with one audio track.
func CheckAudioDecodes(ctx context.Context, job *Job, file []byte) error {
	var isDamaged atomic.Bool
	command := input.NewPipedCommand(func(stdin io.Writer) error {
		_, err := stdin.Write(file)
		return err
	})
	command.VisitLogLine = func(line string) { isDamaged.CompareAndSwap(false, damageMessage.MatchString(line)) }
	// All frames are decoded, and only the first is encoded.
	err := job.Runner.Run(ctx, job.buildEncodeCommand(command, "aselect=not(n),volume=0", nil), func(output io.Reader) error {
		_, err := io.Copy(io.Discard, output)
		return err
	})
	if err == nil && isDamaged.Load() {
		return fmt.Errorf("%w: an audio frame does not decode", ErrWrongFrames)
	}
	return err
}

func (j *Job) tryAudioInputs(ctx context.Context, span audioSpan, attempt func(input.Input) error) error {
	timeRange := span.getTimeRange()
	if timeRange.End < span.audio.Start || timeRange.Start > span.audio.End {
		return attempt(input.NewEmptyAudioInput())
	}
	return j.TryInputs(ctx, timeRange, attempt)
}

// decodeSeparately returns an input of uniform PCM that a second process
// decodes. It is needed where the channel layout or sample rate changes,
// because ffmpeg then restarts its filter graph, which loses the sample count.
func (j *Job) decodeSeparately(ctx context.Context, span audioSpan, in input.Input) process.Command {
	in.MayStartLate = false // The caller has seen that the input starts in time.
	filter := fmt.Sprintf("%s,aresample=%d:%s", span.buildTimestampFilter(in), span.audio.SampleRate, downmixOptions)
	decoder := j.buildCommand(in.Command, filter, []string{"-c:a", "pcm_f32le", "-f", "nut"})
	return process.Command{Arguments: []string{"-f", "nut", "-i", "pipe:0"}, Feed: j.pipeOutput(ctx, decoder)}
}
