// Package ffmpeg is the encoder for real media. It writes H.264, AAC and WebVTT
// segments that can be encoded in any order, on any worker. Plaintext passes
// only through memory, pipes and an authenticated loopback socket.
package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// Config configures an Encoder.
type Config struct {
	// Logger defaults to slog.Default.
	Logger *slog.Logger
}

// Encoder implements encoder.Encoder with the ffmpeg and ffprobe programs on PATH.
type Encoder struct {
	logger *slog.Logger
	runner *process.Runner
}

// New fails if ffmpeg is missing or unusable. The caller must Close the result.
func New(config Config) (*Encoder, error) {
	runner, err := process.NewRunner()
	if err != nil {
		return nil, err
	}
	return &Encoder{logger: cmp.Or(config.Logger, slog.Default()), runner: runner}, nil
}

// Encode implements encoder.Encoder.
func (e *Encoder) Encode(ctx context.Context, job encoder.Job, emit func(index uint32, data []byte) error) error {
	reader, err := openTitle(ctx, job, e.logger)
	if err != nil {
		return err
	}
	description := reader.data.Description
	transcodeJob := &transcode.Job{Job: job, Runner: e.runner, Origin: description.Origin, TryInputs: reader.tryInputs, Emit: emit}
	switch job.Track.Kind() {
	case segment.KindVideo:
		err = transcode.EncodeVideo(ctx, transcodeJob, description.Video)
	case segment.KindAudio:
		err = transcode.EncodeAudio(ctx, transcodeJob, description.Audio[job.Track.Ordinal()])
	default:
		err = reader.encodeSubtitles(transcodeJob)
	}
	if isDecodingFailure(err) {
		err = problem.Errorf(problem.SourceDamaged, "the source cannot be decoded: %w", err)
	}
	if err != nil {
		return fmt.Errorf("encode segment %d of track %s: %w", transcodeJob.Segments.Start, job.Track, err)
	}
	return nil
}

// Close implements encoder.Encoder.
func (e *Encoder) Close() error {
	e.runner.Close()
	return nil
}
