package ffmpeg

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log/slog"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/matroska"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/mp4"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/container/mpeg"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/remux"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// titleDataFormat is the version of titleData and of the index pages.
const titleDataFormat = 2

// titleData is stored as Manifest.EncoderData.
type titleData struct {
	Format      int
	Description *probe.Description
	// At most one of MP4, Matroska and Spans is set.
	MP4      mp4.Index       `json:",omitempty"`
	Matroska *matroska.Index `json:",omitempty"`
	Spans    []mpeg.Span     `json:",omitempty"`
	// Remux is nil unless the title has copied tracks.
	Remux *remux.Plan `json:",omitempty"`
	// SidecarPages holds the page number of each sidecar's cues.
	SidecarPages []uint32 `json:",omitempty"`
}

// getIndex returns an index that has no stream if the container is not indexed.
func (d *titleData) getIndex() container.Index {
	if d.Matroska != nil {
		return d.Matroska
	}
	return d.MP4
}

func (d *titleData) isDVDLPCM(stream *probe.Stream) bool {
	return d.Description.Format == probe.FormatMPEGPS && stream.Codec == probe.CodecDVDLPCM
}

// titleReader reads the source of one job.
type titleReader struct {
	data     titleData
	source   *io.SectionReader
	loadPage container.PageLoader
	logger   *slog.Logger
}

func openTitle(ctx context.Context, job encoder.Job, logger *slog.Logger) (*titleReader, error) {
	var data titleData
	if err := json.Unmarshal(job.Manifest.EncoderData, &data); err != nil || data.Format != titleDataFormat {
		return nil, errTitleDataFormat
	}
	return &titleReader{
		data: data, source: mpeg.ApplySpans(source.NewReader(ctx, job.File), data.Spans),
		loadPage: func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) },
		logger:   logger.With("title", job.Title.ID, "track", job.Track),
	}, nil
}

// tryInputs implements transcode.Job.TryInputs. It tries the index first, and then lets ffmpeg seek.
func (r *titleReader) tryInputs(ctx context.Context, window input.Window, attempt func(input.Input) error) (err error) {
	if r.data.getIndex().HasStream(window.Stream.Index) || r.data.isDVDLPCM(window.Stream) {
		if err = r.tryIndexedInput(window, attempt); !isDecodingFailure(err) {
			return err
		}
		r.logger.WarnContext(ctx, "indexed packets did not yield the segment", "error", err)
	}
	for _, in := range input.ListSeekingInputs(r.source, r.data.Description, window) {
		if err = attempt(in); !isDecodingFailure(err) {
			return err
		}
		r.logger.DebugContext(ctx, "seek did not yield the segment", "error", err)
	}
	return err
}

func (r *titleReader) tryIndexedInput(window input.Window, attempt func(input.Input) error) error {
	reader := container.NewReader(r.source)
	if r.data.isDVDLPCM(window.Stream) {
		in, err := mpeg.BuildLPCMInput(reader, window)
		if err != nil {
			return err
		}
		return attempt(in)
	}
	excerpt, err := r.data.getIndex().FindExcerpt(reader, r.loadPage, window)
	if err != nil {
		return err
	}
	if len(excerpt.Samples) == 0 && window.Kind == segment.KindAudio {
		return attempt(input.NewEmptyAudioInput())
	}
	video := r.data.Description.Video
	return attempt(excerpt.BuildInput(reader, window, func(payload []byte) bool {
		return window.Kind == segment.KindVideo && video.Codec == "h264" && container.IsDisposableH264(payload, video.NALLengthSize)
	}))
}

// isDecodingFailure reports whether err comes from the content of a source, as opposed to reading it.
func isDecodingFailure(err error) bool {
	_, hasExited := errors.AsType[*process.ExitError](err)
	return hasExited || errors.Is(err, transcode.ErrWrongFrames) || errors.Is(err, container.ErrUnsupported)
}
