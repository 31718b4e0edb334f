package storeview

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

var (
	// ErrEpochEnded is the error for a URL whose object did not survive a restore.
	ErrEpochEnded = problem.Errorf(problem.VersionGone, "the store was restored or moved: get the title again for its new URLs")
	// ErrEpochChanging means that the view and the source of an object disagree on the latest epoch.
	ErrEpochChanging = problem.Errorf(problem.Busy, "the store's new epoch has not reached all nodes yet")
)

// GetLineage returns the store's epochs. It is valid once any title is synchronized.
func (v *View) GetLineage() segment.Lineage { return v.naming.Load().Lineage }

// isCurrent is false for an object that a restore may have undone since it was read.
func (v *View) isCurrent(epochs segment.EpochRange) bool {
	return epochs.Last == v.GetLineage().GetLatest()
}

// CheckEpoch fails unless the URLs of urlEpoch may serve an object that has epochs.
func (v *View) CheckEpoch(urlEpoch segment.Epoch, epochs segment.EpochRange) error {
	switch lineage := v.GetLineage(); {
	case urlEpoch == epochs.First || urlEpoch == epochs.Last || failpoint.IsActive(failpoint.URLIgnoresEpoch):
		return nil
	case epochs.Last != lineage.GetLatest():
		return ErrEpochChanging
	case !lineage.IsInherited(epochs.First, urlEpoch):
		return ErrEpochEnded
	}
	return nil
}

// IntersectEpochs returns the epochs of an object that derives from objects with the given ones.
func (v *View) IntersectEpochs(sources []segment.EpochRange) (segment.EpochRange, error) {
	lineage := v.GetLineage()
	result := segment.EpochRange{Last: lineage.GetLatest()}
	for _, source := range sources {
		if source.Last != result.Last {
			return result, ErrEpochChanging
		} else if lineage.IsInherited(result.First, source.First) {
			result.First = source.First
		}
	}
	return result, nil
}

// RequireStored fails with ErrEpochEnded if the store lacks the copied segment at key, also as a part of
// an object of storedTrack. Readiness is no evidence of that, since a reset clears it.
func (t *Title) RequireStored(ctx context.Context, key segment.Key, storedTrack segment.Track) error {
	if t.IsReady(key.Track, key.Index) {
		return nil
	}
	stored, err := t.view.readStored(ctx, key.Title.Key(storedTrack, key.Index), nil)
	if errors.Is(err, model.ErrNotFound) {
		return ErrEpochEnded
	} else if copies, _ := segment.DecodeCopies(storedTrack, stored.Data, stored.Digest); err == nil && len(copies) == 0 {
		return t.RequireStored(ctx, key, key.Track)
	}
	return err
}
