package sourcestate

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
)

// storedSealing is what the manifests of a title say about its encryption, after resetCount restores of the store.
type storedSealing struct {
	resetCount uint64
	// outdatedPlainVersions holds the unsealed versions that a sealed one has followed.
	outdatedPlainVersions []segment.TitleVersion
}

// CheckSealing fails if an object of a version of title id is in clear although the title is encrypted. Only
// sealed objects are authenticated, so the store could have forged it. An earlier version may have been a plain file.
// It calls getContext only if it may have to wait, because the context of a request starts a timer.
func (t *Tracker) CheckSealing(getContext func() context.Context, id string, version segment.TitleVersion, isSealed bool) error {
	if isSealed || t.describer != nil {
		return nil
	}
	if !sealed.IsEncryptedName(id) {
		title := t.config.View.AcquireTitle(id, version)
		defer title.Release()
		status, markerCount := t.statuses.getLatest(id), countMarkers(title, segment.TrackEncryptions)
		wasSeenEncrypted := markerCount%2 == 1
		if markerCount == 0 && !status.Value.isEncryptionKnown && t.inspector != nil {
			var err error
			wasSeenEncrypted, err = t.hasSealedSuccessor(getContext, id, version)
			// The version that was seen last plays without a listing of the store.
			if errors.Is(err, errLoadPending) || err != nil && isMarked(title, segment.TrackReplacements) {
				return problem.Errorf(problem.Busy, "neither the source nor the store has told whether title %q is encrypted", id)
			}
		}
		if wasSeenEncrypted || status.Value.isEncrypted && status.Value.Title.TitleVersion != version {
			status = t.statuses.reloadValue(getContext(), id, sourceWaitTimeout) // Another gateway may have seen a change first.
		}
		switch {
		case errors.Is(status.Err, errLoadPending):
			return status.Err
		case wasSeenEncrypted && (status.Err != nil || !status.Value.isEncryptionKnown):
			return problem.Errorf(problem.VersionGone, "title %q was last seen encrypted: get the title again for its new URLs", id)
		case !status.Value.isEncrypted:
			return nil
		}
		if current, err := t.versions.SkipEndedGenerations(getContext(), status.Value.Title); err != nil {
			return err
		} else if current.TitleVersion != version {
			return cmp.Or(status.Err, problem.Errorf(problem.VersionGone,
				"title %q is now encrypted: get the title again for its new URLs", id))
		}
	}
	return problem.Errorf(problem.WrongKey, "title %q is encrypted, but the store holds an unsealed object of it: purge it", id)
}

// hasSealedSuccessor replaces the marker in segment.TrackEncryptions, which earlier releases did not write.
// A negative answer lasts until a restore, because every later encryption gets that marker.
func (t *Tracker) hasSealedSuccessor(getContext func() context.Context, id string, version segment.TitleVersion) (bool, error) {
	stored := t.sealings.getLatest(id)
	if stored.observedAt.IsZero() || stored.Err == nil && stored.Value.resetCount != t.config.View.GetResetCount() {
		stored = t.sealings.reloadValue(getContext(), id, recordTimeout)
	}
	isOutdated := slices.Contains(stored.Value.outdatedPlainVersions, version)
	if (isOutdated || stored.Err != nil) && time.Since(stored.observedAt) >= statusRetryInterval {
		t.sealings.reloadValue(t.lifetime, id, 0)
	}
	if isOutdated {
		return true, nil
	}
	return false, stored.Err
}

func (t *Tracker) loadStoredSealing(ctx context.Context, id string, _ storedSealing) (storedSealing, error) {
	result := storedSealing{resetCount: t.config.View.GetResetCount()}
	if err := t.markerUpdates.Acquire(ctx, 1); err != nil {
		return result, err
	}
	entries, err := t.listAvailableEntries(ctx, id)
	t.markerUpdates.Release(1)
	counts := CountEntries(entries)
	manifests := slices.DeleteFunc(entries, func(entry model.Entry) bool {
		return entry.Key != entry.Key.Title.Key(segment.TrackManifest, 0)
	})
	isReplaced := func(entry model.Entry) bool { return counts[entry.Key.Title.Key(segment.TrackReplacements, 0)]%2 == 1 }
	// A packed entry does not tell whether it is sealed.
	mayBeSealedSuccessor := func(entry model.Entry) bool { return (entry.IsSealed || entry.Pack != nil) && !isReplaced(entry) }
	if err != nil || len(manifests) < 2 || !slices.ContainsFunc(manifests, mayBeSealedSuccessor) {
		return result, err
	}
	var sealedProbeTimes []time.Time
	plainProbeTimes := map[segment.TitleVersion]time.Time{}
	for _, entry := range manifests {
		if isReplaced(entry) {
			plainProbeTimes[entry.Key.Title] = time.Time{} // It precedes all others. No caller asks about a sealed one.
		} else if probedAt, isSealed, err := t.readProbeTime(ctx, entry.Key); err != nil {
			return result, err
		} else if isSealed {
			sealedProbeTimes = append(sealedProbeTimes, probedAt)
		} else {
			plainProbeTimes[entry.Key.Title] = probedAt
		}
	}
	for version, probedAt := range plainProbeTimes {
		if slices.ContainsFunc(sealedProbeTimes, func(sealedAt time.Time) bool { return !sealedAt.Before(probedAt) }) {
			result.outdatedPlainVersions = append(result.outdatedPlainVersions, version)
		}
	}
	return result, nil
}

// readProbeTime returns the zero time for a manifest without an origin, and the present for one whose segment key is missing.
func (t *Tracker) readProbeTime(ctx context.Context, key segment.Key) (probedAt time.Time, isSealed bool, _ error) {
	object, err := t.config.Store.Get(ctx, key)
	if problem.GetCode(err) == problem.WrongKey {
		return time.Now(), true, nil
	} else if err != nil {
		return probedAt, false, err
	}
	manifest, err := segment.DecodeManifest(object.Data)
	if err != nil {
		return probedAt, false, err
	}
	return manifest.Origin.ProbedAt, object.IsSealed, nil
}
