package transcode

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/flv"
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

// AudioSource holds the streams of a track in one passage of a source. The other fields are those of Job.
type AudioSource struct {
	Streams   []*media.Audio
	Origin    time.Duration
	TryInputs InputIterator
}

func (s AudioSource) isLimited() bool { return len(s.Streams) > 0 && s.Streams[0].IsLimited }

// EncodeAudio encodes the segments of an audio track. Time in which the source has no audio is silent.
// The track states its sample rate and channels, and its packet 0 starts at sample phase of the media time.
func EncodeAudio(ctx context.Context, job *Job, sources []AudioSource, phase int64) error {
	track := job.getTrackInfo()
	delay := ComputeFrameTime(segment.FrameRate{Frames: track.FrameRate.Frames, Seconds: 1}, phase)
	firstPacket, endPacket := job.computeFirstFrame(job.Segments.Start), job.computeFirstFrame(job.Segments.End)
	var spans []audioSpan
	var margin int64
	if slices.ContainsFunc(sources, AudioSource.isLimited) {
		margin = limiterMarginPacketCount
	}
	addSpan := func(audio *media.Audio, source AudioSource) {
		span := newAudioSpan(audio, track, source.Origin+delay,
			firstPacket-preRollPacketCount-margin, endPacket+postRollPacketCount+margin)
		span.tryInputs = source.TryInputs
		spans = append(spans, span)
	}
	for _, source := range sources {
		for _, audio := range source.Streams {
			addSpan(audio, source)
		}
	}
	if spans == nil {
		addSpan(&media.Audio{SampleRate: outputSampleRate, Stream: media.Stream{Start: math.MaxInt64}}, AudioSource{})
	}
	run, span := audioRun{Job: job, phase: phase, firstPacket: firstPacket - preRollPacketCount - primingPacketCount}, spans[0]
	if len(spans) > 1 || margin > 0 {
		samples, err := job.mixStreams(ctx, spans)
		if err != nil {
			return err
		} else if margin > 0 {
			samples = limitPeaks(samples)
		}
		return run.encodePackets(ctx, newSampleInput(samples), "anull")
	}
	return span.tryAudioInputs(ctx, func(in input.Input) error {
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

// HasCenterSound reports whether the third channel of the audio input of command exceeds level, of full scale 1. The order of
// later channels depends on the decoder's options. The resident encoder returns no samples, so the filter drops those before it.
func HasCenterSound(ctx context.Context, runner *process.Runner, command process.Command, level float64) (isFound bool, _ error) {
	filter := fmt.Sprintf("pan=mono|c0=c2,silenceremove=start_periods=1:start_threshold=%f:detection=peak,aresample=%d",
		level, outputSampleRate)
	job := &Job{Job: encoder.Job{Threads: 1, IsBlocking: true}, Runner: runner}
	err := runner.Run(ctx, job.buildEncodeCommand(command, filter, nil), func(output io.Reader) error {
		_, err := flv.NewReader(output).ReadPacket()
		if isFound = err == nil; errors.Is(err, io.EOF) {
			return nil
		}
		return err
	})
	return isFound, err
}

func (s audioSpan) tryAudioInputs(ctx context.Context, attempt func(input.Input) error) error {
	timeRange := s.getTimeRange()
	if timeRange.End < s.audio.Start || timeRange.Start > s.audio.End {
		return attempt(input.NewEmptyAudioInput())
	}
	return s.tryInputs(ctx, timeRange, attempt)
}

// decodeSeparately returns an input of uniform PCM that a second process
// decodes. It is needed where the channel layout or sample rate changes,
// because ffmpeg then restarts its filter graph, which loses the sample count.
func (j *Job) decodeSeparately(ctx context.Context, span audioSpan, in input.Input) process.Command {
	in.MayStartLate = false // The caller has seen that the input starts in time.
	filter := fmt.Sprintf("%s,aresample=%d:%s",
		span.buildTimestampFilter(in), span.audio.SampleRate, formatDownmixOptions(span.audio))
	decoder := j.buildCommand(in.Command, filter, []string{"-c:a", "pcm_f32le", "-f", "nut"})
	return process.Command{Arguments: []string{"-f", "nut", "-i", "pipe:0"}, Feed: j.pipeOutput(ctx, decoder)}
}
