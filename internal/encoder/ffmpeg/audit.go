package ffmpeg

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/scan"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// ProbeFully implements encoder.FullProber.
func (e *Encoder) ProbeFully(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	result, err := e.IndexSource(ctx, title, file, func(int64) error { return nil })
	if err == nil && result.Probe.Manifest == nil {
		err = problem.Errorf(problem.SourceDamaged, "%s", result.Detail)
	}
	return result.Probe, err
}

// Audit implements encoder.Auditor.
func (e *Encoder) Audit(ctx context.Context, job encoder.Job, reportProgress func(auditedUntil time.Duration) error) error {
	return e.runAudit(ctx, job, encoder.ScanKeyframes, reportProgress)
}

// AuditPackets implements encoder.Auditor.
func (e *Encoder) AuditPackets(ctx context.Context, job encoder.Job, reportProgress func(time.Duration) error) error {
	return e.runAudit(ctx, job, encoder.ScanPackets, reportProgress)
}

func (e *Encoder) runAudit(ctx context.Context, job encoder.Job, kind encoder.ScanKind, reportProgress func(time.Duration) error) error {
	data, err := reader.DecodeTitleData(job.Manifest)
	if err != nil {
		return err
	}
	var records []encoder.ScanRecord
	var damageErr error
	loadPage := func(page uint32) ([]byte, error) { return job.LoadIndexPage(ctx, page) }
	err = e.Scan(ctx, job, kind, 0, job.Manifest.Duration, func(record encoder.ScanRecord) error {
		if records = append(records, record); record.Findings != nil {
			if hasChanged, err := scan.ApplyRecords(&data, records, loadPage); hasChanged || err != nil {
				return cmp.Or(err, fmt.Errorf("%w: a scan contradicts the probe", encoder.ErrNeedsFullProbe))
			}
		}
		if record.Damage != "" || damageErr != nil {
			damageErr = cmp.Or(damageErr, problem.Errorf(problem.SourceDamaged, "%s", record.Damage))
			return nil
		}
		return reportProgress(record.End)
	})
	return cmp.Or(err, damageErr)
}
