package prepare

import (
	"context"
	"errors"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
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
	}
	getContext := func() context.Context { return ctx }
	if err := p.Titles.CheckSealing(getContext, title.ID, title.TitleVersion, object.IsSealed); err != nil {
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
	err = t.waitForObject(ctx, readiness, demand.BuildIndexDemand(t.title, countRecords(readiness), demand.Background))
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
	result := client.JobResult{Status: client.ResultOK, HasOriginal: record.HasOriginal, IsSlow: record.IsSlow()}
	if record.Damage != "" {
		result.Status, result.Detail = client.ResultDamaged, record.Damage
	}
	return result, nil
}
