package prepare

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// A pass for which a viewer has waited stays demanded for requiredPassTimeout, so that a player's retry finds it further on.
	requiredPassTimeout = time.Hour
	maxRequiredPasses   = 4096
)

func countRecords(readiness *storeview.Title) uint32 {
	return readiness.FindNextMissing([]segment.Track{segment.TrackIndexRecord}, 0)
}

// ReadIndexRecord returns the last index record of title. It fails with model.ErrNotFound if there is none.
func (p *Preparer) ReadIndexRecord(ctx context.Context, title segment.TitleRef) (segment.IndexRecord, error) {
	readiness := p.View.AcquireTitle(title.ID, title.TitleVersion)
	defer readiness.Release()
	count := countRecords(readiness)
	if count == 0 {
		return segment.IndexRecord{}, model.ErrNotFound
	}
	object, err := readiness.Fetch(ctx, title.Key(segment.TrackIndexRecord, count-1), func() error { return model.ErrNotFound })
	if err != nil {
		return segment.IndexRecord{}, err
	} else if err := p.Titles.CheckSealing(ctx, title.ID, title.TitleVersion, object.IsSealed); err != nil {
		return segment.IndexRecord{}, err
	}
	return segment.DecodeIndexRecord(object.Data)
}

// ensureRecord returns the title's last index record. It first has the source read if there is none, or if
// shouldRepeat, or if the record reports damage, which may have been repaired.
func (t *task) ensureRecord(ctx context.Context, readiness *storeview.Title, shouldRepeat bool) (segment.IndexRecord, error) {
	record, err := t.ReadIndexRecord(ctx, t.title)
	// A record that is missing, lost or malformed costs a pass.
	if err == nil && (t.hasIndexed || !shouldRepeat && record.Damage == "") ||
		problem.GetCode(err) != problem.Internal && !errors.Is(err, model.ErrDestroyed) {
		return record, err
	}
	_, err = t.fetchDemanded(ctx, readiness, demand.BuildIndexDemand(t.title, countRecords(readiness), demand.Background))
	// A pass that supersedes the version stores the record of the next one.
	if t.hasIndexed = err == nil || problem.GetCode(err) == problem.VersionGone; err != nil {
		return record, err
	}
	return t.ReadIndexRecord(ctx, t.title)
}

func (t *task) indexTitle(ctx context.Context, readiness *storeview.Title) (client.JobResult, error) {
	record, err := t.ensureRecord(ctx, readiness, t.request.ShouldReindex)
	if err != nil {
		return client.JobResult{}, err
	}
	result := client.JobResult{Status: client.ResultOK, Detail: record.Damage, HasOriginal: record.HasOriginal, IsSlow: record.IsSlow()}
	if record.Damage != "" {
		result.Status = client.ResultDamaged
	}
	return result, nil
}

// HasCompleteProbe reports whether an index pass has read a version of title id. Its manifest precedes its record by seconds.
func (p *Preparer) HasCompleteProbe(ctx context.Context, id string, version segment.TitleVersion) (bool, error) {
	readiness := p.View.AcquireTitle(id, version)
	defer readiness.Release()
	err := readiness.WaitUntilSynchronized(ctx)
	return countRecords(readiness) > 0 || readiness.IsReady(segment.TrackManifest, segment.IndexedManifestIndex), err
}

// WaitForIndex has title, which is current, indexed ahead of all jobs. It fails with problem.VersionGone if that supersedes it.
func (p *Preparer) WaitForIndex(ctx context.Context, title segment.TitleRef) error {
	results := p.requiredPasses.DoChan(title.TitleVersion.String(), func() (any, error) { return nil, p.runRequiredPass(title) })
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
	_, err := p.fetchDemanded(ctx, readiness, demand.BuildIndexDemand(title, 0, demand.Must))
	return err
}
