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
	// auditTimeout includes the wait for other audits.
	auditTimeout = 30 * time.Minute
	// maxAuditCount audits run at a time.
	maxAuditCount = 1
)

func formatSupersessionCause(failure error) []byte {
	if errors.Is(failure, encoder.ErrNeedsFullProbe) {
		return []byte(fullProbeCause)
	}
	return []byte("encoder")
}

// probeFile reads the whole source if an earlier generation of title has asked for that.
func (e *Executor) probeFile(ctx context.Context, title segment.TitleRef, file source.File) (encoder.Probe, error) {
	if prober, isFullProber := e.config.Encoder.(encoder.FullProber); isFullProber {
		// A purge removes the cause. This version is then superseded in the same way.
		if needsFullProbe, err := e.guard.HasSupersessionCause(ctx, title, []byte(fullProbeCause)); err != nil {
			return encoder.Probe{}, err
		} else if needsFullProbe {
			return prober.ProbeFully(ctx, title, file)
		}
	}
	return e.config.Encoder.Probe(ctx, title, file)
}

// startAudit runs encoder.Probe.Audit in the background.
func (e *Executor) startAudit(
	title segment.TitleRef, manifest *segment.Manifest, audit func(context.Context, encoder.Job) error,
) {
	e.publishes.Go(func() {
		ctx, cancel := context.WithTimeout(e.publishContext, auditTimeout)
		defer cancel()
		err := e.useSource(ctx, Task{Title: title, Track: segment.TrackManifest}, func(ctx context.Context, task Task, _ string) error {
			if err := e.audits.Acquire(ctx, 1); err != nil {
				return err
			}
			defer e.audits.Release(1)
			loadPage := e.newPageLoader(task, manifest)
			return audit(ctx, encoder.Job{Title: title, Manifest: manifest, File: task.file, LoadIndexPage: loadPage})
		})
		if err != nil && e.publishContext.Err() == nil {
			slog.WarnContext(ctx, "the audit of a title has failed", "title", title.ID, "error", err)
		}
	})
}
