// Package ffmpeg is the encoder for real media. It writes H.264, AAC and WebVTT
// segments that can be encoded in any order, on any worker. Plaintext passes
// only through memory, pipes and an authenticated loopback socket.
package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// DefaultIdleProcessCount resident processes serve an encode, its audio, and two suspended encodes.
const DefaultIdleProcessCount = 4

// BytesPerProcess is the memory of a one-thread encode of a 1080p source, with its share of the libraries.
const BytesPerProcess = 128 << 20

// warmUpTimeout bounds the short encode that New runs in each resident process.
const warmUpTimeout = 10 * time.Second

// maxGapCacheCount is the number of title versions that have a matroska.GapCache.
const maxGapCacheCount = 1024

// Config configures an Encoder.
type Config struct {
	// Logger defaults to slog.Default.
	Logger *slog.Logger
	// UsesBFrames gives the titles that this encoder probes B-frames, on every
	// worker. They save 18% of the bytes. They are off because they cost 15% more
	// CPU and make hls.js fetch one more segment after some seeks. Turn them on
	// where storage or egress costs more than encoding: see journal/b-frames-and-stream-copy.md.
	UsesBFrames bool
	// CopyLimits applies to the titles that this encoder probes. Its zero value copies nothing.
	CopyLimits remux.Limits
	// PrefersQuality deblocks every source frame, and keeps the look-ahead and adaptive quantization of x264, which gives
	// animation 2 VMAF more. It is off because it costs up to 45% more CPU for the same mean quality. Turn it
	// on for an archive of animation if the workers have spare capacity: see journal/cheaper-encodes.md.
	PrefersQuality bool
	// ResidentEncoderPath names the playhead-encoder program. If it is empty, each encode launches ffmpeg.
	ResidentEncoderPath string
	// IdleProcessCount is the number of resident processes that New starts.
	IdleProcessCount int
	// MaxResidentBytes bounds the threads of encodes, and the memory that resident processes keep between them. Zero is no bound.
	MaxResidentBytes int64
}

// Encoder implements encoder.Encoder with playhead-encoder, and the ffmpeg and ffprobe programs on PATH.
type Encoder struct {
	logger      *slog.Logger
	runner      *process.Runner
	usesBFrames bool

	copyLimits     remux.Limits
	prefersQuality bool
	headers        *transcode.HeaderCache
	// remuxedTitles holds the read-only results of DecodeTitleData, by the weak pointer to their manifest.
	remuxedTitles *sync.Map
	findings      *findingsCache
	// matroskaGaps lets only the first job in a gap of a track read all of it.
	matroskaGaps *otter.Cache[segment.TitleVersion, *matroska.GapCache]
}

// New fails if ffmpeg is missing or unusable. The caller must Close the result.
func New(config Config) (*Encoder, error) {
	runner, err := process.NewRunner()
	if err != nil {
		return nil, err
	}
	logger := cmp.Or(config.Logger, slog.Default())
	if config.MaxResidentBytes > 0 {
		runner.LimitMemory(config.MaxResidentBytes)
		config.IdleProcessCount = min(config.IdleProcessCount, int(config.MaxResidentBytes/BytesPerProcess))
	}
	if config.ResidentEncoderPath != "" {
		runner.UseResidentEncoder(config.ResidentEncoderPath, config.IdleProcessCount, logger)
	}
	e := &Encoder{
		logger: logger, runner: runner, usesBFrames: config.UsesBFrames,
		copyLimits:     config.CopyLimits,
		prefersQuality: config.PrefersQuality,
		headers:        transcode.NewHeaderCache(), remuxedTitles: &sync.Map{}, findings: newFindingsCache(),
		matroskaGaps: otter.Must(&otter.Options[segment.TitleVersion, *matroska.GapCache]{MaximumSize: maxGapCacheCount}),
	}
	// On a new virtual machine, the page faults of the first encode triple its time.
	if config.IdleProcessCount > 0 {
		ctx, cancel := context.WithTimeout(context.Background(), warmUpTimeout)
		defer cancel()
		if err := e.checkPipedEncodes(ctx, config.IdleProcessCount); err != nil {
			logger.Warn("the warm-up encode has failed", "error", err)
		}
	}
	return e, nil
}

// Encode implements encoder.Encoder.
func (e *Encoder) Encode(ctx context.Context, job encoder.Job, emit func(index uint32, data []byte) error) error {
	ctx = process.MarkConfidential(ctx, job.File.IsEncrypted())
	if job.Manifest.FindTrack(job.Track).CopiesPackets {
		ctx = source.MarkDeferrable(ctx) // The video reads the same bytes, and takes longer.
	}
	return e.runDiagnosed(ctx, func() error {
		data, err := reader.DecodeTitleData(job.Manifest)
		if err != nil {
			return err
		}
		return e.runGated(ctx, job, data, func(ctx context.Context, title *titleReader) error {
			return e.encodeJob(ctx, job, title, func(index uint32, output []byte) error {
				if err := title.gate.decidePublication(ctx); err != nil {
					return err
				}
				job.Advance()
				return emit(index, output)
			})
		})
	})
}

// Probe implements encoder.Encoder.
func (e *Encoder) Probe(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	return e.probeSource(process.MarkConfidential(ctx, file.IsEncrypted()), title, &reader.UnreadRecorder{File: file}, nil)
}

// probeSource is Probe, or with pass a complete probe. pass reads through recorder.
func (e *Encoder) probeSource(
	ctx context.Context, title segment.TitleRef, recorder *reader.UnreadRecorder, pass *scan.Content,
) (result encoder.Probe, err error) {
	err = e.runDiagnosed(ctx, func() error {
		if result, err = e.probeFile(ctx, title, recorder, pass); err != nil {
			result, err = e.probeReadablePrefix(ctx, title, recorder, err, pass != nil)
		}
		result.IsIncomplete = recorder.GetFirstError() != nil
		return err
	})
	return result, err
}

func (e *Encoder) encodeJob(
	ctx context.Context, job encoder.Job, title *titleReader, emit func(index uint32, data []byte) error,
) (err error) {
	job, suffixErr := title.Data.LimitJob(job)
	if suffixErr != nil && job.Segments.IsEmpty() {
		return suffixErr
	}
	title.AdaptToRunner(e.runner)
	if index := title.Data.Matroska; index != nil && job.Track.Kind() == segment.KindAudio {
		index.Gaps, _ = e.matroskaGaps.SetIfAbsent(job.Title.TitleVersion, &matroska.GapCache{})
	}
	if video := title.Data.Description.Video; job.Track.Kind() == segment.KindVideo {
		var release func()
		job.Threads, release = e.runner.ReserveVideoEncode(job.Threads, video.Width*video.Height)
		defer release()
	}
	transcodeJob := &transcode.Job{
		Job: job, Runner: e.runner, Origin: title.Data.Description.Origin, TryInputs: title.tryInputs,
		Headers: e.headers, PrefersQuality: e.prefersQuality, Emit: emit,
	}
	if video := title.Data.Description.Video; video != nil && !video.HasAllSizes {
		transcodeJob.LadderVideo = video
	}
	// Within a run, x264 finishes a segment only after it has received many frames of the next one. That costs less than a pre-roll.
	if job.IsBlocking && job.Threads > 1 && job.Track.Kind() == segment.KindVideo {
		if costs, next := job.Manifest.SourceCosts, job.Segments.Start+1; next == job.Segments.End ||
			next < costs.Len() && costs.Get(next).Preroll <= segment.KeyframeMargin {
			transcodeJob.Segments.End = next
			err = title.encodeRun(ctx, transcodeJob)
		}
		transcodeJob.Segments.End, transcodeJob.IsBlocking = job.Segments.End, false
	}
	if err == nil && !transcodeJob.Segments.IsEmpty() {
		err = title.encodeRun(ctx, transcodeJob)
	}
	if contradictsMPEGSamples(err) {
		err = fmt.Errorf("%w: %w", encoder.ErrNeedsFullProbe, err)
	} else if reader.IsDecodingFailure(err) {
		err = problem.Errorf(problem.SourceDamaged, "the source cannot be decoded: %w", err)
	}
	if err != nil {
		return fmt.Errorf("encode segment %d of track %s: %w", transcodeJob.Segments.Start, job.Track, err)
	}
	return suffixErr
}

func (r *titleReader) encodeRun(ctx context.Context, job *transcode.Job) error {
	r.Logger.DebugContext(ctx, "encoding a run", "segments", job.Segments, "tier", job.Tier, "thread_count", job.Threads)
	switch job.Track.Kind() {
	case segment.KindVideo:
		if job.Track.IsCopied() {
			return r.encodeReplacement(ctx, job)
		} else if r.Data.Passages != nil {
			return r.encodeJoinedVideo(ctx, job)
		}
		if r.Data.EditedVideo != nil {
			return r.encodeEditedVideo(ctx, job)
		}
		return transcode.EncodeVideo(ctx, job, r.Data.Description.Video)
	case segment.KindAudio:
		return r.produceAudio(ctx, job)
	default:
		return r.encodeSubtitles(ctx, job)
	}
}

// JoinParts implements encoder.Encoder.
func (e *Encoder) JoinParts(job encoder.Job, parts [][]byte) ([]byte, error) {
	joined, err := transcode.JoinParts(job, parts)
	if err != nil || !job.Track.IsCopied() {
		return joined, err
	}
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return nil, err
	}
	return buildReplacement(&data, job, joined)
}

// Close implements encoder.Encoder.
func (e *Encoder) Close() error {
	e.runner.Close()
	return nil
}
