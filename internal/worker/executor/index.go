package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

// indexPass is the state of one claim for an index pass.
type indexPass struct {
	executor *Executor
	task     Task
	name     string
	// probe is the result of the latest read. Its Manifest is nil before the first.
	probe encoder.Probe
	// adopted is the manifest whose settings that read had, or nil for those of the worker.
	adopted *segment.Manifest
}

// indexTitle runs the claim for an index pass. It publishes the complete probe, and then the record.
func (e *Executor) indexTitle(ctx context.Context, task Task, name string) error {
	ctx, task.waitForComparison = source.MarkSingleUse(ctx), task.file.StartComparison(ctx)
	task.reportOpened()
	pass := &indexPass{executor: e, task: task, name: name}
	stored, err := pass.storeProbe(ctx)
	// Without a new record, the previous one would remain the verdict.
	if code := problem.GetCode(err); task.Segments.Start > 0 && (code == problem.SourceDamaged || code == problem.UnsupportedMedia) {
		if task.NeedsCompleteProbe {
			return errIncompleteProbe
		}
		pass.probe = encoder.Probe{Damage: err.Error()}
		stored, err = e.loadTaskManifest(ctx, task, name)
	}
	if err != nil {
		return err
	}
	record := e.buildRecord(ctx, task, pass.probe, stored)
	if ctx.Err() != nil {
		return ctx.Err() // The times are those of an unfinished encode.
	} else if pass.probe.Damage != "" && task.OnDamage != nil {
		task.OnDamage(problem.Errorf(problem.SourceDamaged, "%s", pass.probe.Damage))
	}
	return e.newPublisher(ctx, task)(task.Segments.Start, record)
}

func cloneProbe(probe encoder.Probe) (encoder.Probe, error) {
	encoded, err := segment.EncodeManifest(probe.Manifest)
	if probe.IndexPages = slices.Clone(probe.IndexPages); err == nil {
		probe.Manifest, err = segment.DecodeManifest(encoded)
	}
	return probe, err
}

// indexSource returns a result with a manifest. Its pages never have the keys
// of a sampled probe's, which can be published concurrently.
func indexSource(
	ctx context.Context, prober encoder.Encoder, title segment.TitleRef, file source.File, reportProgress func(int64) error,
) (result encoder.IndexResult, err error) {
	indexer, isIndexer := prober.(encoder.Indexer)
	if !isIndexer {
		return result, fmt.Errorf("encoder %T cannot index title %s", prober, title.ID)
	}
	switch result, err = indexer.IndexSource(ctx, title, file, reportProgress); {
	case err != nil:
	case result.Status == encoder.IndexUnsupported:
		err = problem.Errorf(problem.UnsupportedMedia, "%s", result.Detail)
	case result.Probe.Manifest == nil:
		err = problem.Errorf(problem.SourceDamaged, "%s", result.Detail)
	default:
		if result.Probe.Manifest.Index = segment.IndexedManifestIndex; result.Status != encoder.IndexOK {
			result.Probe.Damage = cmp.Or(result.Detail, string(result.Status))
		}
	}
	return result, err
}

// readSource returns a complete probe with the settings of stored or, if that is nil, those of the worker. It reads the source
// unless the previous read had the same settings. The result shares nothing that a comparison or a publish modifies.
func (p *indexPass) readSource(ctx context.Context, stored *segment.Manifest) (encoder.Probe, error) {
	e, prober := p.executor, p.executor.config.Encoder
	if _, isReprober := prober.(encoder.Reprober); !isReprober || stored == nil || stored.IsObsolete() {
		stored = nil
	} else {
		prober = e.adoptSettings(stored)
	}
	if p.probe.Manifest == nil || (p.adopted == nil) != (stored == nil) || stored != nil && stored.Index != p.adopted.Index {
		readFile := func(prober encoder.Encoder, file source.File) (encoder.Probe, error) {
			paced := &pacedFile{File: file, executor: e, suspension: p.task.Suspension, resumedAt: time.Now()}
			result, err := indexSource(ctx, prober, p.task.Title, paced, func(int64) error { return paced.yieldToPlayback(ctx) })
			return result.Probe, err
		}
		probe, err := e.probeWithOrigin(ctx, p.task, p.name, prober, readFile)
		if err != nil {
			return probe, err
		} else if probe.Damage != "" && p.task.NeedsCompleteProbe {
			return probe, errIncompleteProbe
		}
		p.probe, p.adopted = probe, stored
	}
	return cloneProbe(p.probe)
}

// storeProbe reads the source, and returns the manifest in effect once the store has all that the version can use of the result.
func (p *indexPass) storeProbe(ctx context.Context) (*segment.Manifest, error) {
	e, task := p.executor, p.task
	stored, err := e.reloadManifest(ctx, task, p.name)
	if _, isDescriber := e.config.Catalog.(source.Describer); isDescriber && err == nil {
		_, err = p.readSource(ctx, nil)
		p.probe.Manifest = stored
		return stored, err
	} else if errors.Is(err, model.ErrNotFound) {
		probe, probeErr := e.examineSource(ctx, task, p.name, true, func(ctx context.Context, _ Task, _ string) (encoder.Probe, error) {
			return p.readSource(ctx, nil)
		})
		if probeErr != nil {
			return nil, probeErr
		} else if err := e.commitIndexedProbe(ctx, task, probe, 0); err != nil {
			return nil, err
		}
		task.usedProbe.Store(nil) // The next load sets it to the stored manifest, which can be that of a concurrent probe.
		if stored, err = e.reloadManifest(ctx, task, p.name); err == nil && isSameProbe(stored, probe.Manifest) {
			return stored, nil
		}
	}
	if err != nil {
		return nil, err
	}
	return p.storeLaterProbe(ctx, stored)
}

// storeLaterProbe is storeProbe for a version whose manifest in effect is stored.
func (p *indexPass) storeLaterProbe(ctx context.Context, stored *segment.Manifest) (*segment.Manifest, error) {
	e, task := p.executor, p.task
	probe, err := p.readSource(ctx, stored)
	if err != nil {
		return nil, err
	}
	difference := e.confirmProbe(ctx, task, stored, &probe)
	e.bypassManifest(ctx, task, difference)
	current, err := e.reloadManifest(ctx, task, p.name)
	isDifferent := errors.Is(difference, segment.ErrSuperseded)
	switch {
	case err != nil:
		return nil, err
	case current.Index != stored.Index:
		if current.Index < stored.Index && p.adopted != nil {
			p.adopted = current // A manifest is bypassed only for one with the same tracks.
		}
		return p.storeLaterProbe(ctx, current)
	case errors.Is(difference, errUnconfirmedOutput), isDifferent && probe.Damage != "" && stored.IsIndexed():
		return stored, nil // The damage can explain the difference.
	case isDifferent:
		return nil, p.supersedeVersion(ctx, difference)
	case difference != nil || !addsToManifest(probe, stored):
		return stored, difference
	case probe.IsIncomplete && !probe.WasIncomplete:
		probe.Manifest.Original = stored.Original // Another track would depend on the gap, and end the version after the repair.
	}
	lastIndex := max(e.reloadLastIndex(ctx, task.Title.TitleVersion, task.file.IsEncrypted()), stored.Index)
	probe.Manifest.Index = max(lastIndex+1, segment.IndexedManifestIndex)
	if err := e.commitIndexedProbe(ctx, task, probe, probe.Manifest.Index); err != nil {
		return nil, err
	}
	return e.reloadManifest(ctx, task, p.name)
}

// addsToManifest reports whether probe, the confirmed result of a pass, must follow stored.
func addsToManifest(probe encoder.Probe, stored *segment.Manifest) bool {
	if !stored.IsIndexed() {
		return !probe.IsIncomplete || probe.WasIncomplete || probe.AddsPacketIndex
	}
	return probe.Damage == "" && (len(probe.Manifest.Original.Tracks) > len(stored.Original.Tracks) ||
		probe.Manifest.Origin.SidecarRevision != stored.Origin.SidecarRevision)
}

// supersedeVersion first probes the next generation, whose viewers would otherwise wait for a pass.
// That has the worker's settings, like any new version.
func (p *indexPass) supersedeVersion(ctx context.Context, difference error) error {
	e, title := p.executor, p.task.Title
	next := p.task
	next.Title = segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, title.Generation+1)
	probe, probeErr := p.readSource(ctx, nil)
	if probeErr == nil {
		next.indexRecord = e.buildRecord(ctx, p.task, probe, probe.Manifest)
	}
	failure := e.explainFailure(ctx, p.task, fmt.Errorf("%w: %w", encoder.ErrNeedsFullProbe, difference))
	if problem.GetCode(failure) != problem.VersionGone || ctx.Err() != nil || probeErr != nil {
		return failure
	}
	// The demand for the superseded version can end at any time. After a failure, the next one is indexed anew.
	ctx, cancel := context.WithTimeout(e.publishContext, publishTimeout)
	defer cancel()
	_ = e.useSource(ctx, next, func(ctx context.Context, next Task, name string) (err error) {
		next.waitForComparison = next.file.StartComparison(ctx)
		probe.Manifest.Origin.Generation, probe.Manifest.Origin.ProbedAt = next.Title.Generation, time.Now()
		probe, err = e.examineSource(ctx, next, name, true,
			func(context.Context, Task, string) (encoder.Probe, error) { return probe, nil })
		if err != nil {
			return err
		}
		return e.commitIndexedProbe(ctx, next, probe, 0)
	})
	return problem.Errorf(problem.VersionGone, "%s", failure.Error())
}

// commitIndexedProbe publishes the manifest of probe at index, after its pages.
func (e *Executor) commitIndexedProbe(ctx context.Context, task Task, probe encoder.Probe, index uint32) error {
	published := make(chan error, 1)
	task.Segments.Start = index
	task.OnEncoded, task.OnPublished = func(uint32, []byte) {}, func(_ uint32, err error) { published <- err }
	if err := e.publishProbe(source.PreferFewRequests(ctx), task, probe); err != nil {
		return err
	}
	_, err := monitorRead(task.monitor, func() (any, error) { return nil, <-published })
	return err
}

// buildRecord returns the encoded record of a pass that has yielded probe, for a version whose manifest in effect is stored.
func (e *Executor) buildRecord(ctx context.Context, task Task, probe encoder.Probe, stored *segment.Manifest) []byte {
	var record segment.IndexRecord
	if probe.Manifest != nil {
		record = encoder.MeasureEncodeTimes(ctx, e.config.Encoder, encoder.Job{
			Title: task.Title, Manifest: probe.Manifest, File: task.getEncoderFile(), LoadIndexPage: probe.LoadIndexPage,
			Suspension: task.Suspension,
		}, task.GetBusyTime)
	}
	record.Damage, record.HasOriginal = probe.Damage, stored.FindTrack(segment.TrackOriginal) != nil
	return segment.EncodeIndexRecord(record)
}
