package ffmpeg

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
)

// titleDataFormat is the version of titleData and of the index pages.
const titleDataFormat = 1

// titleData is stored as Manifest.EncoderData.
type titleData struct {
	Format      int
	Description *probe.Description
}

// titleReader reads the source of one job.
type titleReader struct {
	data   titleData
	source *io.SectionReader
	logger *slog.Logger
}

func openTitle(ctx context.Context, job encoder.Job, logger *slog.Logger) (*titleReader, error) {
	reader := &titleReader{source: bindFile(ctx, job.File), logger: logger.With("title", job.Title.ID, "track", job.Track)}
	if err := json.Unmarshal(job.Manifest.EncoderData, &reader.data); err != nil {
		return nil, fmt.Errorf("decode the encoder data of the manifest: %w", err)
	}
	if reader.data.Format != titleDataFormat {
		return nil, fmt.Errorf("encoder data of the manifest has format %d, expected %d", reader.data.Format, titleDataFormat)
	}
	return reader, nil
}

// tryInputs implements transcode.Job.TryInputs.
func (r *titleReader) tryInputs(ctx context.Context, window input.Window, attempt func(input.Input) error) (err error) {
	for _, in := range input.ListSeekingInputs(r.source, r.data.Description, window) {
		if err = attempt(in); !isDecodingFailure(err) {
			return err
		}
		r.logger.DebugContext(ctx, "seek did not yield the segment", "error", err)
	}
	return problem.Errorf(problem.SourceDamaged, "the source cannot be decoded: %w", err)
}

func isDecodingFailure(err error) bool {
	_, hasExited := errors.AsType[*process.ExitError](err)
	return hasExited || errors.Is(err, transcode.ErrWrongFrames)
}

// boundFile is a source.File whose reads use ctx.
type boundFile struct {
	ctx  context.Context
	file source.File
}

func bindFile(ctx context.Context, file source.File) *io.SectionReader {
	return io.NewSectionReader(boundFile{ctx, file}, 0, file.Size())
}

func (f boundFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return f.file.ReadAt(f.ctx, buffer, offset)
}
