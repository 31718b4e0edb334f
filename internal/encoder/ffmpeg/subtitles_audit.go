package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/source"
)

func awaitsLongCues(d *reader.TitleData) bool {
	return d.Matroska != nil && d.Matroska.AwaitsLongCues()
}

// findLongCues lists the Matroska subtitles without cue points that a seek would miss. It leaves a large source to an audit.
func (p *titleProbe) findLongCues() error {
	if !awaitsLongCues(&p.data) {
		return nil
	} else if p.readsEveryPacket || p.source.Size() <= container.ReadBudgetBytes {
		return reader.IgnoreDamage(p.data.Matroska.FindLongCues(container.NewReader(p.source), ignoreProgress))
	}
	return nil
}

// auditLongCues fails with encoder.ErrNeedsFullProbe if a seek would miss a subtitle. It follows the audit of the video.
func auditLongCues(ctx context.Context, job encoder.Job, data reader.TitleData, reportProgress func(time.Duration) error) error {
	for _, current := range data.Passages {
		if err := auditLongCues(ctx, current.BuildJob(job), current.Data, reportProgress); err != nil {
			return err
		}
	}
	if !awaitsLongCues(&data) {
		return nil
	}
	reader := container.NewReader(source.NewReader(ctx, job.File))
	checkCount := func() error {
		if data.Matroska.CountLongCues() > 0 {
			return fmt.Errorf("%w: a subtitle without a cue point lasts beyond the search of a seek", encoder.ErrNeedsFullProbe)
		}
		return nil
	}
	err := data.Matroska.FindLongCues(reader, func() error {
		if err := checkCount(); err != nil {
			return err
		}
		return reportProgress(job.Manifest.Duration)
	})
	return cmp.Or(checkCount(), err)
}
