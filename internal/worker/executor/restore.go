package executor

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var (
	errProbeReplaced    = problem.Errorf(problem.Busy, "the title was probed again after a restore of the store")
	errGenerationUndone = problem.Errorf(problem.Busy, "a restore of the store has undone this generation of the title")
)

// usedProbe is the first manifest of the version that a task works on. A restore can undo it, and
// the next probe can choose other tracks, which the task's segments would not match.
type usedProbe struct {
	// manifest is nil for the first probe of a later generation, which depends on the end of the previous one.
	manifest *segment.Manifest
	// epoch is one in which the store held manifest.
	epoch uint64
}

// loadTaskManifest is loadManifest, and sets task.usedProbe.
func (e *Executor) loadTaskManifest(ctx context.Context, task Task, name string) (*segment.Manifest, error) {
	if _, isDescriber := e.config.Catalog.(source.Describer); !isDescriber && task.usedProbe.Load() == nil {
		used, err := e.loadStoredProbe(ctx, task)
		if err != nil {
			return nil, err
		}
		task.usedProbe.CompareAndSwap(nil, used)
	}
	manifest, err := e.loadManifest(ctx, task.Title.TitleVersion, name, task.file.IsEncrypted())
	if err != nil || !task.Track.IsCopied() || manifest.FindTrack(task.Track) != nil {
		return manifest, err
	}
	task.Track = segment.TrackManifest
	return e.reloadManifest(ctx, task, name) // An index pass can have added the track.
}

func (e *Executor) loadStoredProbe(ctx context.Context, task Task) (_ *usedProbe, err error) {
	stored := &usedProbe{epoch: e.config.Store.GetEpoch()}
	stored.manifest, err = e.loadManifestAt(ctx, task.Title.Key(segment.TrackManifest, 0), task.file.IsEncrypted())
	return stored, err
}

// checkUsedProbe fails unless the store still holds task.usedProbe. It reads the store only in a new epoch.
func (e *Executor) checkUsedProbe(ctx context.Context, task Task) error {
	used := task.usedProbe.Load()
	if used == nil || used.epoch == e.config.Store.GetEpoch() {
		return nil
	} else if used.manifest == nil {
		return e.checkGeneration(ctx, task)
	}
	stored, err := e.loadStoredProbe(ctx, task)
	if err != nil {
		return err
	} else if !isSameProbe(used.manifest, stored.manifest) {
		return errProbeReplaced
	}
	task.usedProbe.Store(stored)
	return nil
}

// checkGeneration fails unless the generation before that of the task is still superseded or purged.
func (e *Executor) checkGeneration(ctx context.Context, task Task) error {
	epoch, title := e.config.Store.GetEpoch(), task.Title
	previous := segment.NewTitleRef(title.ID, title.Revision, e.config.Profile, title.Generation-1)
	if _, err := e.config.Store.Get(ctx, previous.Key(segment.TrackSuperseded, 0)); errors.Is(err, model.ErrNotFound) {
		return errGenerationUndone
	} else if err != nil && !errors.Is(err, model.ErrRetired) {
		return err
	}
	task.usedProbe.Store(&usedProbe{epoch: epoch})
	return nil
}

// repeatAfterRestore calls publish again if a restore can have undone some of its commits, and not the later ones.
func (e *Executor) repeatAfterRestore(publish func(epoch uint64) error) error {
	for {
		epoch := e.config.Store.GetEpoch()
		err := publish(epoch)
		if !errors.Is(err, storeclient.ErrEpochEnded) && (err != nil || e.config.Store.GetEpoch() == epoch) {
			return err
		}
	}
}

// runWhileProbeIsStored calls publish after checkUsedProbe, with the storeclient.Content.Epoch of that check. If most store
// nodes restart meanwhile, it is cancelled and starts again, so that it adds no provenance record to a version that is undone.
func (e *Executor) runWhileProbeIsStored(ctx context.Context, task Task, publish func(context.Context, *uint64) error) error {
	if task.usedProbe.Load() == nil {
		return publish(ctx, nil)
	}
	for {
		err := e.checkUsedProbe(ctx, task)
		if errors.Is(err, storeclient.ErrUnavailable) && ctx.Err() == nil {
			continue
		} else if err != nil {
			return err
		}
		attempt, cancel := context.WithCancel(ctx)
		epoch := task.usedProbe.Load().epoch
		stopWatching := e.config.Store.AfterEpoch(epoch, cancel)
		err = publish(attempt, &epoch)
		stopWatching()
		isInterrupted := err != nil && attempt.Err() != nil && ctx.Err() == nil ||
			errors.Is(err, storeclient.ErrEpochEnded) && task.pagesEpoch == nil
		if cancel(); !isInterrupted {
			return err
		}
	}
}

func isSameProbe(a, b *segment.Manifest) bool {
	encodeWithoutTime := func(manifest segment.Manifest) []byte {
		manifest.Origin.ProbedAt = time.Time{}
		encoded, _ := segment.EncodeManifest(&manifest) // It was decoded from this form.
		return encoded
	}
	return bytes.Equal(encodeWithoutTime(*a), encodeWithoutTime(*b))
}
