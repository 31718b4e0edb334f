package executor

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// fullProbeCause is the stored cause of a version that encoder.ErrNeedsFullProbe has superseded.
	fullProbeCause = "needs a full probe"
	auditTimeout   = 10 * time.Minute
	// maxAuditCount bounds the index pages and the reads that audits hold. A further probe waits.
	maxAuditCount = 8
)

func formatSupersessionCause(failure error) []byte {
	if errors.Is(failure, encoder.ErrNeedsFullProbe) {
		return []byte(fullProbeCause)
	}
	return []byte("encoder")
}

// probeFile reads the whole source if the previous generation of title has asked for that.
func (e *Executor) probeFile(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	if auditor, isAuditor := e.config.Encoder.(encoder.Auditor); isAuditor && title.Generation > 0 {
		previous := segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, title.Generation-1)
		// After a purge or a failed read, this version is superseded in the same way.
		if marker, _ := e.config.Store.Get(ctx, previous.Key(segment.TrackSuperseded, 0)); string(marker.Data) == fullProbeCause {
			return auditor.ProbeFully(ctx, title, file)
		}
	}
	return e.config.Encoder.Probe(ctx, title, file)
}

// startAudit completes a probe with NeedsAudit in the background.
func (e *Executor) startAudit(ctx context.Context, title segment.TitleRef, probe encoder.Probe) error {
	if err := e.audits.Acquire(ctx, 1); err != nil {
		return err
	}
	e.publishes.Go(func() {
		defer e.audits.Release(1)
		ctx, cancel := context.WithTimeout(e.publishContext, auditTimeout)
		defer cancel()
		err := e.useSource(ctx, Task{Title: title, Track: segment.TrackManifest}, func(ctx context.Context, task Task, _ string) error {
			return e.config.Encoder.(encoder.Auditor).Audit(ctx, title, task.file, probe)
		})
		if err != nil && e.publishContext.Err() == nil {
			slog.WarnContext(ctx, "the audit of a title has failed", "title", title.ID, "error", err)
		}
	})
	return nil
}
