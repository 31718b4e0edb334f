package ffmpeg

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/transcode"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// ListIndexPages implements encoder.PageLister.
func (e *Encoder) ListIndexPages(job encoder.Job) []uint32 {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil || job.Manifest.FindTrack(job.Track) == nil || job.Track.Kind() == segment.KindSubtitles {
		return nil
	}
	stream := data.Description.ListMediaStreams()[0]
	if job.Track.Kind() == segment.KindAudio {
		stream = &data.Description.ListAudioTracks()[job.Track.ToEncoded().Ordinal()][0].Stream
	}
	if !data.GetIndex().HasStream(stream.Index) {
		return nil
	}
	start := job.Manifest.GetTimeline(job.Manifest.FindTrack(job.Track)).GetStart(job.Segments.Start)
	return data.GetIndex().ListPages(stream.Index, data.Description.Origin+start)
}

// titleReader reads the source of one job, and makes its seeks wait for the audits that they need.
type titleReader struct {
	*reader.Reader
	// hasDecoderFailed is set by RetryWithInheritedSets.
	hasDecoderFailed bool
	// startsWithoutHEVCSets means that the first keyframe of the latest HEVC excerpt has no parameter sets of its own.
	startsWithoutHEVCSets bool
	// visitPacket, if set, is called concurrently with the bytes that summarizeSamples reads.
	visitPacket func(payload []byte)
	// audit is encoder.Job.Audit.
	audit encoder.AuditControl
	// hold is nil in a probe.
	hold *seekHold
	// waitForSeekCheck is set by startSeekCheck.
	waitForSeekCheck atomic.Pointer[func() error]
}

func openTitle(ctx context.Context, job encoder.Job, logger *slog.Logger) (*titleReader, error) {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return nil, err
	}
	return newTitleReader(ctx, job, data, logger), nil
}

func newTitleReader(ctx context.Context, job encoder.Job, data reader.TitleData, logger *slog.Logger) *titleReader {
	r := &titleReader{Reader: reader.Open(ctx, job, data, logger), hold: newSeekHold(ctx, job), audit: job.Audit}
	r.Source, r.Repairer = r.hold.watchKeyframes(r.Source, data.Description), r
	return r
}

// tryInputs implements transcode.Job.TryInputs.
func (r *titleReader) tryInputs(ctx context.Context, timeRange media.TimeRange, attempt func(input.Input) error) error {
	if timeRange.Kind != segment.KindVideo {
		return r.TryInputs(ctx, timeRange, attempt)
	} else if err := r.holdUnindexedSeek(timeRange.Start); err != nil {
		return err
	}
	err := r.TryInputs(ctx, timeRange, attempt)
	if errors.Is(err, transcode.ErrDamagedFrame) && r.startsWithoutHEVCSets {
		return cmp.Or(r.auditAfterDecodingError(), err)
	}
	return err
}

// finishSeekCheck returns the result of the latest startSeekCheck, if there was one, after seekHold.holdOutput.
func (r *titleReader) finishSeekCheck() error {
	if err := r.hold.holdOutput(); err != nil {
		return err
	} else if wait := r.waitForSeekCheck.Load(); wait != nil {
		return (*wait)()
	}
	return nil
}

// emitAfterSeekCheck returns a function that calls emit unless finishSeekCheck fails.
func (r *titleReader) emitAfterSeekCheck(emit func(index uint32, data []byte) error) func(index uint32, data []byte) error {
	return func(index uint32, data []byte) error {
		if err := r.finishSeekCheck(); err != nil {
			return err
		}
		return emit(index, data)
	}
}
