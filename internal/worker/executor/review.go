package executor

import (
	"context"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/segment"
)

// reviewSource returns the probe that replaces the outdated manifest of the task's title.
func (e *Executor) reviewSource(ctx context.Context, task Task, name string) (encoder.Probe, error) {
	reviewer, isReviewer := e.config.Encoder.(encoder.Reviewer)
	if !isReviewer {
		return e.probeSource(ctx, task, name)
	}
	stored, err := e.loadManifestAt(ctx, task.Title.Key(segment.TrackManifest, 0), task.file.IsEncrypted())
	if err != nil {
		return encoder.Probe{}, err
	}
	probe, err := reviewer.Review(ctx, encoder.Job{
		Title: task.Title, Manifest: stored, File: task.file, LoadIndexPage: e.newPageLoader(task, stored),
	})
	if err != nil {
		return probe, err
	}
	probe.Manifest.Origin = segment.Origin{
		Revision: task.Title.Revision, Generation: task.Title.Generation,
		SidecarRevision: stored.GetSidecarRevision(), ProbedAt: time.Now(),
	}
	return probe, nil
}
