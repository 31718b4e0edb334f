package executor

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

// deriveSubtitleProbe returns the first probe of the task's subtitle version: that of parent, with the current sidecars.
// Evidence against that probe supersedes parent, from which each generation of the subtitle version would copy it again.
func (e *Executor) deriveSubtitleProbe(
	ctx context.Context, task Task, parent segment.TitleRef, name string,
) (probe encoder.Probe, _ error) {
	replacer, isReplacer := e.config.Encoder.(encoder.SidecarReplacer)
	if !isReplacer {
		return probe, fmt.Errorf("encoder %T cannot replace the subtitle files of title %s", e.config.Encoder, task.Title.ID)
	}
	needsFullProbe, err := e.guard.HasSupersessionCause(ctx, task.Title, []byte(fullProbeCause))
	if err != nil {
		return probe, err
	}
	parentTask := task
	parentTask.Title = parent
	err = e.useSource(ctx, parentTask, func(ctx context.Context, parentTask Task, name string) error {
		parentTask.waitForComparison = parentTask.file.StartComparison(ctx)
		e.reloadLastIndex(ctx, parent.TitleVersion, parentTask.file.IsEncrypted())
		stored, err := e.loadCurrentManifest(ctx, parentTask, name)
		if err != nil {
			return err
		} else if needsFullProbe && !stored.IsComplete() {
			return encoder.ErrNeedsFullProbe
		} else if err := parentTask.waitForComparison(); err != nil {
			return err
		}
		stored = e.preferIntactManifest(ctx, parentTask, stored)
		replaceSidecars := func(_ encoder.Encoder, file source.File) (encoder.Probe, error) {
			job := encoder.Job{Manifest: stored, File: file, LoadIndexPage: e.newPageLoader(parentTask, stored)}
			return replacer.ReplaceSidecars(ctx, job, len(stored.PageDigests)/pageDigestBytes)
		}
		probe, err = e.probeWithOrigin(ctx, task, name, e.config.Encoder, replaceSidecars)
		return err
	})
	if err != nil {
		return probe, err
	} else if expected, _ := task.Title.GetSidecarRevision(); probe.Manifest.Origin.SidecarRevision != expected {
		return probe, problem.Errorf(problem.VersionGone, "the subtitle files of %q have changed", name)
	}
	manifest := probe.Manifest
	if manifest.Index = min(manifest.Index, segment.IndexedManifestIndex); !manifest.IsIndexed() {
		manifest.Index = 0
	}
	manifest.PagesHash, manifest.PageDigests, manifest.PageBundles, manifest.NeedsIndex = 0, nil, nil, false
	return probe, nil
}

// preferIndexedParent returns manifest, that of the task's version, and its page loader. For an embedded track of a
// subtitle version, it returns those of the parent instead if only that is indexed, so that the job waits for no scan.
func (e *Executor) preferIndexedParent(
	ctx context.Context, task Task, name string, manifest *segment.Manifest,
) (_ *segment.Manifest, loadPage func(context.Context, uint32) ([]byte, error)) {
	replacer, isReplacer := e.config.Encoder.(encoder.SidecarReplacer)
	if parent, isFound := task.Title.FindParentVersion(e.config.Profile); isFound && isReplacer && !manifest.IsIndexed() {
		indexed, err := e.loadManifest(ctx, parent.TitleVersion, name, task.file.IsEncrypted())
		if err == nil && indexed.IsIndexed() && indexed.Duration == manifest.Duration && task.Track.Kind() == segment.KindSubtitles {
			count, _ := replacer.CountEmbeddedSubtitles(manifest) // The job reports a malformed manifest.
			if indexedCount, _ := replacer.CountEmbeddedSubtitles(indexed); indexedCount == count && task.Track.Ordinal() < count {
				task.Title, manifest = parent, indexed
			}
		}
	}
	return manifest, e.newPageLoader(task, manifest)
}

func countDeniedSidecars(sidecars []source.Sidecar) (count int) {
	for _, sidecar := range sidecars {
		if sidecar.IsDenied() {
			count++
		}
	}
	return count
}

// recheckDeniedSidecars fails with segment.ErrSuperseded if this worker can read more sidecars
// than the one that made stored, the manifest of the task's subtitle version. Otherwise it fails with problem.Busy.
func recheckDeniedSidecars(ctx context.Context, task Task, stored *segment.Manifest) error {
	sidecars, err := task.file.ReadSidecars(ctx)
	if err != nil {
		return err
	} else if countDeniedSidecars(sidecars) < stored.DeniedSidecarCount {
		return fmt.Errorf("%w: a subtitle file has become readable", segment.ErrSuperseded)
	}
	return problem.Errorf(problem.Busy, "%d subtitle files still lack their key or permission", stored.DeniedSidecarCount)
}
