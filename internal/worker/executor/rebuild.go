package executor

import (
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// rebuildCopies returns the segment of job in each of tracks, whose stored digests are given.
func (e *Executor) rebuildCopies(
	ctx context.Context, task Task, job encoder.Job, tracks []segment.Track, digests [][]byte,
) (copies []segment.Copy, err error) {
	job.Scans = nil
	for offset, track := range tracks {
		var copied segment.Copy
		copy(copied.Digest[:], digests[offset])
		task.Track, job.Track = track, track
		if copied.Data, err = e.rebuildSegment(ctx, task, job, copied.Digest); err != nil {
			return nil, err
		}
		copies = append(copies, copied)
	}
	return copies, nil
}

// rebuildSegment returns the copied segment of job that has digest. The store does not
// name the manifest under which it was committed, so each one is tried, after job.Manifest.
func (e *Executor) rebuildSegment(ctx context.Context, task Task, job encoder.Job, digest segment.Digest) ([]byte, error) {
	isStored := func(rebuilt []byte) bool { return segment.ComputeDigest(rebuilt) == digest }
	rebuilt, err := e.rebuildFromManifest(ctx, job, isStored)
	if rebuilt != nil {
		return rebuilt, err
	}
	lastIndex := max(e.reloadLastIndex(ctx, task.Title.TitleVersion, task.file.IsEncrypted()), segment.IndexedManifestIndex)
	for index, tried := int(lastIndex), job.Manifest.Index; rebuilt == nil && err == nil && index >= 0; index-- {
		manifest, loadErr := e.loadManifestAt(ctx, task.Title.GetManifestKey(uint32(index)), task.file.IsEncrypted())
		if loadErr == nil && manifest.Index != tried && manifest.HasSegments(task.Track, task.Segments) {
			job.Manifest, job.LoadIndexPage = manifest, e.newPageLoader(task, manifest)
			rebuilt, err = e.rebuildFromManifest(ctx, job, isStored)
		} else if !errors.Is(loadErr, model.ErrNotFound) {
			err = loadErr
		}
	}
	if errors.Is(err, segment.ErrSuperseded) { // An index page is lost.
		rebuilt, err = e.rebuildFromNewProbe(ctx, job, isStored)
	}
	if rebuilt != nil || err != nil {
		return rebuilt, err
	} else if _, err := e.config.Store.Get(ctx, task.Title.Key(segment.TrackSuperseded, 0)); err == nil {
		return nil, problem.Errorf(problem.VersionGone, "segment %d of track %s differs from its committed digest, "+
			"and its version was superseded: get the title again for its new URLs", task.Segments.Start, task.Track)
	}
	return nil, problem.Errorf(problem.SourceUnavailable,
		"segment %d of track %s differs from its committed digest: the worker's copy of the source has changed",
		task.Segments.Start, task.Track)
}

// rebuildFromNewProbe needs no stored index page. It fails with segment.ErrSuperseded if it yields other bytes.
func (e *Executor) rebuildFromNewProbe(ctx context.Context, job encoder.Job, isStored func([]byte) bool) ([]byte, error) {
	var rebuilt []byte
	probe, err := e.adoptSettings(job.Manifest).Probe(ctx, job.Title, job.File)
	if err == nil && probe.Manifest.HasSegments(job.Track, job.Segments) {
		job.Manifest, job.LoadIndexPage = probe.Manifest, probe.LoadIndexPage
		rebuilt, err = e.rebuildFromManifest(ctx, job, isStored)
	}
	if rebuilt == nil && err == nil {
		err = fmt.Errorf("%w: an index page is missing, and a new probe yields other bytes", segment.ErrSuperseded)
	}
	return rebuilt, err
}

// rebuildFromManifest is encoder.Rebuilder.RebuildSegment for any encoder.
func (e *Executor) rebuildFromManifest(ctx context.Context, job encoder.Job, isStored func([]byte) bool) ([]byte, error) {
	if rebuilder, isRebuilder := e.config.Encoder.(encoder.Rebuilder); isRebuilder {
		return rebuilder.RebuildSegment(ctx, job, isStored)
	} else if built, err := e.config.Encoder.Remux(ctx, job); err != nil || isStored(built) {
		return built, err
	}
	return nil, nil
}
