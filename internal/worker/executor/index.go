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
	"github.com/dimora/playhead/internal/wait"
)

// While remuxes are in progress, a pass sleeps passIdleRatio times as long as it has worked, up to maxPassPause at a time.
const passIdleRatio, maxPassPause = 3, 200 * time.Millisecond

// indexPass reads the source once, however many manifests are made of its result.
type indexPass struct {
	executor *Executor
	task     Task
	// result is nil until the source has been read.
	result *encoder.IndexResult
}

// indexTitle runs the claim for an index pass. It publishes the complete probe, and then the record.
func (e *Executor) indexTitle(ctx context.Context, task Task, name string) error {
	ctx, task.waitForComparison = source.MarkSingleUse(ctx), task.file.StartComparison(ctx)
	task.reportOpened()
	pass := &indexPass{executor: e, task: task}
	probe, err := pass.storeProbe(ctx, name)
	if err != nil {
		return err
	}
	record := segment.EncodeIndexRecord(pass.buildRecord(ctx, probe))
	if ctx.Err() != nil {
		return ctx.Err() // The times are those of an unfinished encode.
	} else if pass.result.Status != encoder.IndexOK && task.OnDamage != nil {
		task.OnDamage(problem.Errorf(problem.SourceDamaged, "%s", pass.result.Detail))
	}
	return e.newPublisher(ctx, task)(task.Segments.Start, record)
}

// newProbeFunc returns a probeFunc whose results share nothing that a comparison or a publish modifies.
func (p *indexPass) newProbeFunc(ctx context.Context) probeFunc {
	return func(prober encoder.Encoder, file source.File) (encoder.Probe, error) {
		if p.result == nil {
			if err := p.readSource(ctx, prober, file); err != nil {
				return encoder.Probe{}, err
			}
		}
		return cloneProbe(p.result.Probe)
	}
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
		result.Probe.Manifest.Index = segment.IndexedManifestIndex
	}
	return result, err
}

func (p *indexPass) readSource(ctx context.Context, prober encoder.Encoder, file source.File) error {
	resumedAt := time.Now()
	result, err := indexSource(ctx, prober, p.task.Title, file, func(int64) error {
		if p.executor.remuxCount.Load() > 0 { // They take no slot, and so cannot preempt the pass.
			_ = wait.Sleep(ctx, min(passIdleRatio*time.Since(resumedAt), maxPassPause))
		}
		err := p.task.Suspension.WaitUntilResumed(ctx)
		resumedAt = time.Now()
		return err
	})
	if err != nil {
		return err
	} else if result.Status != encoder.IndexOK && p.task.NeedsCompleteProbe {
		return errIncompleteProbe
	}
	p.result = &result
	return nil
}

// storeProbe returns the complete probe once the store has it, or one with the same output.
func (p *indexPass) storeProbe(ctx context.Context, name string) (encoder.Probe, error) {
	e, task := p.executor, p.task
	stored, err := e.loadTaskManifest(ctx, task, name)
	switch _, isDescriber := e.config.Catalog.(source.Describer); {
	case isDescriber && err == nil:
		return encoder.Probe{Manifest: stored}, p.readSource(ctx, e.config.Encoder, task.getEncoderFile())
	case errors.Is(err, model.ErrNotFound):
		probe, err := e.examineSource(ctx, task, name, true, func(ctx context.Context, task Task, name string) (encoder.Probe, error) {
			return e.probeWithOrigin(ctx, task, name, e.config.Encoder, p.newProbeFunc(ctx))
		})
		if err != nil {
			return probe, err
		} else if err := e.commitIndexedProbe(ctx, task, probe, 0); err != nil {
			return probe, err
		}
		task.usedProbe.Store(nil) // The next load sets it to the stored manifest, which can be that of a concurrent probe.
	case err != nil:
		return encoder.Probe{}, err
	}
	return p.storeLaterProbe(ctx, name)
}

// storeLaterProbe is storeProbe for a version that has a manifest.
func (p *indexPass) storeLaterProbe(ctx context.Context, name string) (encoder.Probe, error) {
	e, task := p.executor, p.task
	probe, err := e.reprobeTitle(ctx, task, name, segment.IndexedManifestIndex, p.newProbeFunc(ctx))
	if p.result == nil || err != nil && !errors.Is(err, segment.ErrSuperseded) && !errors.Is(err, errUnconfirmedOutput) {
		return probe, err
	}
	stored, storedErr := e.reloadManifest(ctx, task, name)
	if err == nil && storedErr == nil { // An upgrade can have added copied tracks during the pass.
		err = encoder.CompareFields(stored.Original, probe.Manifest.OmitAddedCopies(stored).Original)
	}
	switch {
	case storedErr != nil:
		return probe, storedErr
	case errors.Is(err, errUnconfirmedOutput):
		probe.Manifest.Original = stored.Original // The record describes the stored version, and names the damage.
		return probe, nil
	case stored.Index != segment.IndexedManifestIndex && err == nil:
		return probe, e.commitIndexedProbe(ctx, task, probe, segment.IndexedManifestIndex)
	case stored.Index != segment.IndexedManifestIndex:
	case p.result.Status != encoder.IndexOK, err == nil && slices.Equal(stored.EncoderData, probe.Manifest.EncoderData):
		return probe, nil // The store has all that this pass has read.
	}
	return probe, p.supersedeVersion(ctx, probe.Manifest.Origin, err)
}

// supersedeVersion gives the next generation the result of the pass, for which its viewers would otherwise wait again.
func (p *indexPass) supersedeVersion(ctx context.Context, origin segment.Origin, difference error) error {
	e, title := p.executor, p.task.Title
	next := p.task
	next.Title = segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, title.Generation+1)
	probe, err := cloneProbe(p.result.Probe)
	if err != nil {
		return err
	}
	record := segment.EncodeIndexRecord(p.buildRecord(ctx, probe))
	difference = cmp.Or(difference, errors.New("a chunk that an earlier index pass lacked is readable"))
	failure := e.explainFailure(ctx, p.task, fmt.Errorf("%w: %w", encoder.ErrNeedsFullProbe, difference))
	if problem.GetCode(failure) != problem.VersionGone || ctx.Err() != nil {
		return failure
	}
	// The demand for the superseded version can end at any time. After a failure, the next one is indexed anew.
	ctx, cancel := context.WithTimeout(e.publishContext, publishTimeout)
	defer cancel()
	_ = e.useSource(ctx, next, func(ctx context.Context, next Task, name string) (err error) {
		next.waitForComparison, origin.Generation, origin.ProbedAt = next.file.StartComparison(ctx), next.Title.Generation, time.Now()
		probe.Manifest.Origin = origin
		probe, err = e.examineSource(ctx, next, name, true,
			func(context.Context, Task, string) (encoder.Probe, error) { return probe, nil })
		if err != nil {
			return err
		} else if err := e.commitIndexedProbe(ctx, next, probe, 0); err != nil {
			return err
		} else if stored, err := e.reloadManifest(ctx, next, name); err != nil || stored.Index != segment.IndexedManifestIndex {
			return err
		}
		return e.publishObject(ctx, next, segment.TrackIndexRecord, 0, record)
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

// reloadManifest is loadTaskManifest, but does not assume that an indexed manifest is still missing.
func (e *Executor) reloadManifest(ctx context.Context, task Task, name string) (*segment.Manifest, error) {
	e.indexedManifests.Invalidate(e.newEpochKey(task.Title.Key(segment.TrackManifest, segment.IndexedManifestIndex)))
	return e.loadTaskManifest(ctx, task, name)
}

func (p *indexPass) buildRecord(ctx context.Context, probe encoder.Probe) segment.IndexRecord {
	task := p.task
	record := encoder.MeasureEncodeTimes(ctx, p.executor.config.Encoder, encoder.Job{
		Title: task.Title, Manifest: probe.Manifest, File: task.getEncoderFile(), LoadIndexPage: probe.LoadIndexPage,
		Suspension: task.Suspension,
	}, task.GetBusyTime)
	record.Damage, record.HasOriginal = p.result.Detail, probe.Manifest.FindTrack(segment.TrackOriginal) != nil
	return record
}
