package executor

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// explainFailure supersedes the task's version if failure asks for that. A
// replaced source looks damaged, so it also prefers the result of the source's check.
func (e *Executor) explainFailure(ctx context.Context, task Task, failure error) error {
	isDefect := errors.Is(failure, segment.ErrSuperseded)
	if !isDefect && !problem.GetCode(failure).IsPermanent() {
		return failure
	}
	if _, err := monitorRead(task.monitor, func() ([]byte, error) { return task.file.GetProvenance(ctx) }); err != nil || !isDefect {
		return cmp.Or(err, failure)
	}
	// The defect can be that of a probe that is no longer stored.
	return e.runWhileProbeIsStored(ctx, task, func(ctx context.Context, epoch *uint64) error {
		return errors.Join(e.guard.SupersedeVersion(ctx, task.Title, formatSupersessionCause(failure), epoch), failure)
	})
}

func (e *Executor) probeTitle(ctx context.Context, task Task, name string) error {
	runProbe, index := e.probeSource, task.Segments.Start
	if index == segment.ProbeRevision {
		runProbe = e.upgradeSource
	} else if index > 0 {
		return fmt.Errorf("the probe has index %d, expected 0 or %d", index, segment.ProbeRevision)
	}
	task.reportOpened()
	task.waitForComparison = task.file.StartComparison(ctx)
	probe, err := e.examineSource(ctx, task, name, index == 0, runProbe)
	if err == nil {
		task.indexRecord, err = e.buildSuccessorRecord(ctx, task, probe)
	}
	if err != nil {
		return err
	}
	return e.publishProbe(ctx, task, probe)
}

// examineSource completes the result of runProbe. isFirst means that it is for index 0 of segment.TrackManifest.
func (e *Executor) examineSource(
	ctx context.Context, task Task, name string, isFirst bool, runProbe func(context.Context, Task, string) (encoder.Probe, error),
) (encoder.Probe, error) {
	if isFirst && !task.Title.Generation.IsFirst() {
		task.usedProbe.Store(&usedProbe{epoch: e.config.Store.GetEpoch()})
	}
	waitForEndChunks := sync.OnceValues(func() ([]string, error) { return e.findEndChunks(ctx, task, name) })
	go func() { _, _ = waitForEndChunks() }()
	probe, probeErr := runProbe(source.MarkSingleUse(ctx), task, name)
	endChunks, err := waitForEndChunks()
	if err := cmp.Or(err, probeErr); err != nil {
		return probe, err
	} else if probe.IsIncomplete && task.NeedsCompleteProbe {
		return probe, errIncompleteProbe
	}
	probe.Manifest.Origin.EndChunks = endChunks
	return probe, nil
}

func (e *Executor) probeSource(ctx context.Context, task Task, name string) (encoder.Probe, error) {
	if parent, isSubtitleVersion := task.Title.FindParentVersion(e.config.Profile); isSubtitleVersion {
		return e.deriveSubtitleProbe(ctx, task, parent, name)
	}
	return e.probeWithOrigin(ctx, task, name, e.config.Encoder, e.newProbeFunc(ctx, task))
}

// probeFunc probes file with prober.
type probeFunc func(prober encoder.Encoder, file source.File) (encoder.Probe, error)

func (e *Executor) newProbeFunc(ctx context.Context, task Task) probeFunc {
	return func(prober encoder.Encoder, file source.File) (encoder.Probe, error) {
		if task.NeedsCompleteProbe {
			return e.probeUntilDamage(ctx, prober, task.Title, file)
		}
		return e.probeFile(ctx, prober, task.Title, file)
	}
}

// probeWithOrigin calls probeFile, and sets the origin of its manifest.
func (e *Executor) probeWithOrigin(
	ctx context.Context, task Task, name string, prober encoder.Encoder, probeFile probeFunc,
) (encoder.Probe, error) {
	prober, err := e.restrictCopies(ctx, prober, task.Title)
	if err != nil {
		return encoder.Probe{}, err
	}
	inspector, isInspector := e.config.Catalog.(source.Inspector)
	if !isInspector {
		return probeFile(prober, task.getEncoderFile())
	}
	getSidecarRevision := sync.OnceValues(func() (string, error) { return inspector.GetSidecarRevision(ctx, name) })
	// The sidecars are read after their revision, so that a change between the two is detected later.
	file := probedFile{task.getEncoderFile(), sync.OnceValues(func() ([]source.Sidecar, error) {
		if revision, err := getSidecarRevision(); err != nil || revision == "" {
			return nil, err
		}
		return task.file.ReadSidecars(ctx)
	})}
	go func() { _, _ = file.waitForSidecars() }()
	probe, err := probeFile(prober, file)
	if err != nil {
		return probe, err
	}
	revision, _ := getSidecarRevision()
	sidecars, err := file.waitForSidecars()
	if _, isSubtitleVersion := task.Title.GetSidecarRevision(); isSubtitleVersion {
		probe.Manifest.DeniedSidecarCount = countDeniedSidecars(sidecars)
	} else if countDeniedSidecars(sidecars) > 0 {
		revision = segment.UnknownSidecarRevision // A subtitle version then supplies the tracks, and can be replaced.
	}
	probe.Manifest.Origin = segment.Origin{
		Revision: task.Title.Revision, Generation: task.Title.Generation, SidecarRevision: revision, ProbedAt: time.Now(),
	}
	return probe, err
}

// findEndChunks returns segment.Origin.EndChunks. It fails if they were deleted, although their bytes may be cached.
func (e *Executor) findEndChunks(ctx context.Context, task Task, name string) ([]string, error) {
	inspector, isInspector := e.config.Catalog.(source.ChunkInspector)
	if !isInspector {
		return nil, nil
	}
	chunkNames, err := inspector.FindEndChunks(ctx, name, task.Title.GetSourceRevision())
	if err != nil {
		return nil, err
	}
	return chunkNames, inspector.CheckChunksExist(ctx, chunkNames)
}

// probedFile reads its sidecars while the encoder examines the title.
type probedFile struct {
	source.File
	waitForSidecars func() ([]source.Sidecar, error)
}

func (f probedFile) ReadSidecars(context.Context) ([]source.Sidecar, error) {
	return f.waitForSidecars()
}

// mayReadFromPeers excludes background audio, because no encode limits the rate at which idle slots copy it.
func (t Task) mayReadFromPeers() bool {
	return t.Tier == demand.Soon || t.Tier == demand.Background && t.Track.Kind() == segment.KindVideo
}
