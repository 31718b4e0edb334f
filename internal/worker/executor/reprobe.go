package executor

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// errUnconfirmedOutput keeps a version whose ready segments can be all that is left of a chunk.
var errUnconfirmedOutput = problem.Errorf(problem.SourceDamaged,
	"a chunk is missing or damaged, so a new probe cannot confirm the stored one: restore the chunk, or purge the title")

// confirmProbe turns probe, a result of adoptSettings, into a later manifest of the task's version, whose
// manifest in effect is stored. It fails with segment.ErrSuperseded unless both give the same output.
func (e *Executor) confirmProbe(ctx context.Context, task Task, stored *segment.Manifest, probe *encoder.Probe) error {
	if stored.IsObsolete() {
		return fmt.Errorf("%w: its manifest does not determine what an earlier release has stored", segment.ErrSuperseded)
	}
	err := e.compareOutput(ctx, task, stored, probe)
	if errors.Is(err, segment.ErrSuperseded) && probe.IsIncomplete && !probe.WasIncomplete {
		return errUnconfirmedOutput
	} else if err != nil {
		return err
	}
	// Gateways take the subtitles from another version unless the revision is that of the current sidecars.
	hasStaleSubtitles := probe.HasStaleSubtitles && probe.Manifest.Origin.SidecarRevision == stored.Origin.SidecarRevision
	probe.Manifest.Origin = stored.Origin
	if _, isSubtitleVersion := task.Title.GetSidecarRevision(); hasStaleSubtitles && isSubtitleVersion {
		return fmt.Errorf("%w: its subtitles can have other cues now", segment.ErrSuperseded)
	} else if hasStaleSubtitles {
		probe.Manifest.Origin.SidecarRevision = segment.UnknownSidecarRevision
	}
	return nil
}

// adoptSettings returns the encoder whose probe can repeat stored.
func (e *Executor) adoptSettings(stored *segment.Manifest) encoder.Encoder {
	if reprober, isReprober := e.config.Encoder.(encoder.Reprober); isReprober && !stored.IsObsolete() {
		return reprober.AdoptSettings(stored)
	}
	return e.config.Encoder
}

func (e *Executor) compareOutput(ctx context.Context, task Task, stored *segment.Manifest, probe *encoder.Probe) error {
	if reprober, isReprober := e.config.Encoder.(encoder.Reprober); isReprober {
		job := encoder.Job{
			Title: task.Title, Manifest: stored, File: task.getEncoderFile(), LoadIndexPage: e.newPageLoader(task, stored),
		}
		if err := reprober.CompareOutput(ctx, job, probe); err != nil {
			return err
		} else if stored.IsOutdated() {
			keys, err := e.listStoredKeys(ctx, task.Title)
			if err != nil {
				return err
			} else if err := reprober.InspectOutdatedVersion(ctx, job, keys, probe); err != nil {
				return err
			}
		}
	}
	return encoder.CompareFields(stored, probe.Manifest.OmitAddedCopies(stored))
}

func (e *Executor) listStoredKeys(ctx context.Context, title segment.TitleRef) (keys []segment.Key, _ error) {
	entries, err := e.config.Store.ListEntries(ctx, title.ID)
	for _, entry := range entries {
		if entry.Key.Title == title.TitleVersion {
			keys = append(keys, entry.Key)
		}
	}
	return keys, err
}

// upgradeSource returns the probe that replaces the outdated manifest of the task's title. If the
// source cannot be probed, the version stays, because its ready segments may be all that still plays.
func (e *Executor) upgradeSource(ctx context.Context, task Task, name string) (encoder.Probe, error) {
	stored, err := e.loadTaskManifest(ctx, task, name)
	if err != nil {
		return encoder.Probe{}, err
	} else if stored.DeniedSidecarCount > 0 {
		return encoder.Probe{}, recheckDeniedSidecars(ctx, task, stored)
	}
	probe, err := e.probeWithOrigin(ctx, task, name, e.adoptSettings(stored), e.newProbeFunc(ctx, task))
	if err == nil {
		probe.Manifest.Index = segment.ProbeRevision
		err = e.confirmProbe(ctx, task, stored, &probe)
	}
	if problem.GetCode(err) == problem.UnsupportedMedia {
		err = fmt.Errorf("%w: %s", segment.ErrSuperseded, err.Error())
	}
	return probe, err
}

// loadCurrentManifest is loadTaskManifest for a task that publishes segments. If a player
// has its URLs from an earlier release, no gateway has demanded the upgrade, so the task runs it.
func (e *Executor) loadCurrentManifest(ctx context.Context, task Task, name string) (*segment.Manifest, error) {
	manifest, err := e.loadTaskManifest(ctx, task, name)
	if err != nil || !manifest.IsOutdated() {
		return manifest, err
	}
	var result singleflight.Result
	select {
	case result = <-e.upgrades.DoChan(task.Title.String(), func() (any, error) {
		ctx, cancel := context.WithTimeout(e.publishContext, publishTimeout)
		defer cancel()
		return nil, e.runProbe(ctx, task.Title, segment.ProbeRevision)
	}):
	case <-ctx.Done():
		result.Err = ctx.Err()
	}
	if result.Err != nil {
		return nil, result.Err
	}
	return e.loadTaskManifest(ctx, task, name)
}
