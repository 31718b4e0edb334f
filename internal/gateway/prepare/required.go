package prepare

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/titles"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A pass for which a viewer has waited stays demanded for requiredPassTimeout, so that it outlasts a player's retries.
	requiredPassTimeout = time.Hour
	maxRequiredPasses   = 4096
	// damageRecheckInterval separates the passes that viewers cause of a title that is refused for its damage.
	damageRecheckInterval = 5 * time.Minute
)

// HasCompleteProbe reports whether the manifest of a version of title id is that of an index pass, which precedes the record,
// or one of all packets that a pass has kept. A subtitle version has the result of its parent.
func (p *Preparer) HasCompleteProbe(ctx context.Context, id string, version segment.TitleVersion) (bool, error) {
	manifest, err := p.Titles.GetManifest(ctx, id, version, func() error { return model.ErrNotFound })
	if errors.Is(err, model.ErrNotFound) {
		return false, nil
	} else if err != nil || manifest.IsIndexed() {
		return err == nil, err
	}
	readiness := p.View.AcquireTitle(id, version)
	defer readiness.Release()
	probed := segment.TitleRef{ID: id, Revision: manifest.Origin.Revision, Generation: manifest.Origin.Generation}
	if parent, hasParent := probed.FindParentVersion(p.Profile); hasParent {
		return p.HasCompleteProbe(ctx, id, parent.TitleVersion)
	}
	// The manifests of a source.Describer are not stored.
	return countRecords(readiness) > 0 && (!readiness.IsReady(segment.TrackManifest, 0) || manifest.IsComplete()), nil
}

// CheckOutput fails with problem.VersionGone if a read of the source has contradicted manifest, that of a version of title id.
// An edit of the source, a repaired chunk or an upgrade ends a version without that.
func (p *Preparer) CheckOutput(ctx context.Context, id string, version segment.TitleVersion, manifest titles.Manifest) error {
	readiness := p.View.AcquireTitle(id, version)
	defer readiness.Release()
	if !readiness.IsReady(segment.TrackSuperseded, 0) || manifest.IsObsolete() || manifest.IsIndexed() {
		return nil
	}
	cause, err := readiness.Fetch(ctx, version.Key(segment.TrackSuperseded, 0), func() error { return model.ErrNotFound })
	if err == nil && string(cause.Data) == segment.FullProbeCause && !manifest.IsComplete() && !manifest.HasUnreadRanges() {
		return problem.Errorf(problem.VersionGone,
			"a read of the whole source of title %q gives other output than this version: get the title again for its new URLs", id)
	}
	return err
}

// WaitForIndex has title, which lacks a complete probe, indexed ahead of all jobs. The caller must check the result again.
// It fails with problem.VersionGone if the pass supersedes the version.
func (p *Preparer) WaitForIndex(ctx context.Context, title segment.TitleRef) error {
	record, _ := p.ReadIndexRecord(ctx, title) // Without a readable record, a pass follows.
	if isComplete, err := p.HasCompleteProbe(ctx, title.ID, title.TitleVersion); isComplete || err != nil {
		return err
	} else if record.Damage != "" {
		// The pass has kept a sampled manifest, whose assumptions it could not check.
		p.requiredPasses.DoChan(title.String()+" damaged", func() (any, error) {
			_ = wait.Sleep(p.lifetime, damageRecheckInterval)
			return nil, p.runRequiredPass(title)
		})
		return problem.Errorf(problem.SourceDamaged, "title %q cannot be indexed: %s", title.ID, record.Damage)
	}
	results := p.requiredPasses.DoChan(title.String(), func() (any, error) { return nil, p.runRequiredPass(title) })
	for {
		select {
		case result := <-results:
			return result.Err
		case <-time.After(readinessPollInterval):
			if isComplete, _ := p.HasCompleteProbe(ctx, title.ID, title.TitleVersion); isComplete {
				return nil
			}
		case <-ctx.Done():
			return problem.Errorf(problem.Busy, "title %q is being indexed before its first play: %w", title.ID, context.Cause(ctx))
		}
	}
}

func (p *Preparer) runRequiredPass(title segment.TitleRef) error {
	if !p.requiredPassPermits.TryAcquire(1) {
		return problem.Errorf(problem.Busy, "%d other titles await their index pass", maxRequiredPasses)
	}
	defer p.requiredPassPermits.Release(1)
	ctx, cancel := context.WithTimeoutCause(p.lifetime, requiredPassTimeout,
		problem.Errorf(problem.Busy, "title %q was not indexed within %s", title.ID, requiredPassTimeout))
	defer cancel()
	readiness := p.View.AcquireTitle(title.ID, title.TitleVersion)
	defer readiness.Release()
	if isComplete, err := p.HasCompleteProbe(ctx, title.ID, title.TitleVersion); isComplete || err != nil {
		return err
	}
	return p.waitForObject(ctx, readiness, demand.BuildIndexDemand(title, countRecords(readiness), demand.Must))
}
