package ffmpeg

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/source"
)

// AuditPackets implements encoder.Auditor. It covers indexed video, of which Audit reads only the keyframes.
// Its progress passes a missing or damaged chunk, so that the segments of other chunks play. It fails only at its end.
func (e *Encoder) AuditPackets(ctx context.Context, job encoder.Job, reportProgress func(time.Duration) error) error {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return err
	}
	recorder := &reader.UnreadRecorder{File: job.File}
	if ctx, job.File = source.MarkSingleUse(ctx), recorder; data.Passages == nil {
		err = e.auditPassagePackets(ctx, job, data, reportProgress)
	}
	for _, current := range data.Passages {
		if err := e.auditPassagePackets(ctx, current.BuildJob(job), current.Data, reportProgress); err != nil {
			return err
		}
	}
	return cmp.Or(err, recorder.GetFirstError())
}

func (e *Encoder) auditPassagePackets(
	ctx context.Context, job encoder.Job, data reader.TitleData, reportProgress func(time.Duration) error,
) error {
	video := data.Description.Video
	if video == nil || video.HasAllInheritedSets || video.Codec != "hevc" && !needsPacketAudit(video) {
		return nil
	}
	reader := newTitleReader(ctx, job, data, nil, e.logger)
	search := reader.newParameterSearch(container.NewReader(reader.Source))
	if search == nil {
		return nil
	}
	bounds, err := search.listRangeBounds()
	var packets []inheritance.Packet
	var auditedUntil time.Duration
	for start, checkedCount := 0, 0; err == nil && start < len(bounds)-1; start += rangeConcurrency {
		end := min(start+rangeConcurrency, len(bounds)-1)
		next, readErr := search.summarizeRanges(bounds[start : end+1]...)
		if readErr != nil {
			return readErr
		} else if packets = appendRange(packets, next); isCheckDue(end, checkedCount) || end == len(bounds)-1 {
			if err := search.checkSeeks(packets); err != nil {
				return err
			}
			// The GOP at bounds[end] is not complete, and its later slices can use other parameter sets.
			checkedCount, auditedUntil = end, bounds[end]-data.Description.Origin-time.Millisecond
		}
		err = reportProgress(auditedUntil)
	}
	return err
}

// listRangeBounds returns the arguments of summarizeRanges for the whole video. The inner ones are timestamps of keyframes.
func (s *parameterSearch) listRangeBounds() ([]time.Duration, error) {
	pages, err := s.loadExtentPages()
	if err != nil {
		return nil, err
	}
	bounds, previousOffset := []time.Duration{s.video.Start}, int64(0)
	for _, extent := range s.listHeadExtents(pages, math.MaxInt64) {
		if extent.StartsWithKeyframe && extent.Offset-previousOffset >= remux.MaxFullyInspectedBytes &&
			bounds[len(bounds)-1] < extent.Start && extent.Start < s.video.End {
			bounds, previousOffset = append(bounds, extent.Start+time.Microsecond), extent.Offset
		}
	}
	return append(bounds, s.video.End), nil
}
