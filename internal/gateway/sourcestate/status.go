package sourcestate

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// A status in use is reloaded in the background after statusRefreshInterval. A request
	// waits for the reload after statusLifetime, which bounds the time to notice a change.
	statusRefreshInterval = 10 * time.Second
	statusLifetime        = 45 * time.Second
	statusRetryInterval   = 2 * time.Second
	// remoteRefreshInterval replaces statusRefreshInterval if each reload costs requests. See journal/s3-client.md.
	remoteRefreshInterval = 41 * time.Second
)

// Status is the state of a title in the source. It is zero if that is unknown.
type Status struct {
	// Title is the current version, or an earlier generation of it.
	Title segment.TitleRef
	// NotFoundErr is set instead if the source was reachable and lacked the title.
	NotFoundErr                    error
	isEncrypted, isEncryptionKnown bool
	chunks                         endChunks
	// isUnrecorded is shared by consecutive equal statuses. While it is set, the markers may be older than the status.
	isUnrecorded *atomic.Bool
	// excessMarkerTracks is shared likewise. It holds an excessMarker for each track in which the status has one.
	excessMarkerTracks *sync.Map
	// wasPresent means that this gateway saw the title before it was missing.
	wasPresent bool
}

// HasTitle reports whether s names a version of the title.
func (s Status) HasTitle() bool { return s.Title.ID != "" }

// IsNewerThanMarkers reports whether the markers in the store may be older than s.
func (s Status) IsNewerThanMarkers() bool {
	return s.isUnrecorded != nil && s.isUnrecorded.Load()
}

// mayReplacePlaintext reports whether the title is encrypted under a name that a plain file can have too.
func (s Status) mayReplacePlaintext() bool {
	return s.isEncrypted && !sealed.IsEncryptedName(s.Title.ID)
}

// inheritMarkerState returns s as the successor of previous.
func (s Status) inheritMarkerState(previous Status) Status {
	s.wasPresent = previous.HasTitle() || previous.wasPresent && previous.IsNewerThanMarkers()
	s.isUnrecorded, s.excessMarkerTracks = previous.isUnrecorded, previous.excessMarkerTracks
	if s.isUnrecorded == nil || s.Title != previous.Title {
		s.isUnrecorded, s.excessMarkerTracks = new(atomic.Bool), new(sync.Map)
		s.isUnrecorded.Store(!s.HasTitle() || s.Title != previous.Title && (previous.HasTitle() || previous.NotFoundErr != nil))
	}
	if s.mayReplacePlaintext() && !previous.isEncrypted {
		s.isUnrecorded.Store(true)
	}
	return s
}

// RequirePresence fails with problem.TitleNotFound if title id, whose version is about to
// be served, has been deleted from the source. It waits at most sourceWaitTimeout for the source.
func (t *Tracker) RequirePresence(ctx context.Context, id string, version segment.TitleVersion) error {
	if t.describer != nil {
		return nil
	}
	status := t.LookUpStatus(ctx, id)
	if errors.Is(status.Err, errUnreadableMounts) && t.adoptRecordedMounts(ctx, id, version) {
		status = t.statuses.reloadValue(ctx, id, sourceWaitTimeout)
	}
	if status.Err == nil && status.Value.NotFoundErr != nil && status.Value.isUnrecorded != nil {
		t.recordDeletion(ctx, id, version, status.Value)
	}
	if status.Err == nil {
		return status.Value.NotFoundErr
	} else if status.Value.IsNewerThanMarkers() {
		if !status.Value.HasTitle() {
			return status.Value.NotFoundErr
		} else if t.HasMarker(ctx, id, version, segment.TrackDeletions) {
			return status.Err // Only the source can tell whether the marker or the status is outdated.
		}
	} else if isDeleted, err := t.readMarker(ctx, id, version, segment.TrackDeletions); err != nil {
		return err
	} else if isDeleted {
		return problem.Errorf(problem.TitleNotFound, "title %q was deleted from the source", id)
	}
	if t.hasExhaustedMarkers(id, version) {
		return problem.Errorf(problem.Busy,
			"gateways have disagreed about title %q, so only the source can confirm this version: %s", id, status.Err.Error())
	}
	return nil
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
		status, wasSeenEncrypted := t.statuses.getLatest(id), isMarked(title, segment.TrackEncryptions)
		if wasSeenEncrypted || status.Value.isEncrypted && status.Value.Title.TitleVersion != version {
			status = t.statuses.reloadValue(getContext(), id, sourceWaitTimeout) // Another gateway may have seen a change first.
		}
		if wasSeenEncrypted && (status.Err != nil || !status.Value.isEncryptionKnown) {
			return problem.Errorf(problem.VersionGone, "title %q was last seen encrypted: get the title again for its new URLs", id)
		} else if !status.Value.isEncrypted {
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

// InvalidateRevision makes the next look-up of title id ask the source.
func (t *Tracker) InvalidateRevision(id string) {
	t.statuses.updateLatest(id, func(status *Observation[Status]) { status.observedAt = time.Time{} })
	t.sidecars.updateLatest(id, func(sidecars *Observation[sidecarStatus]) { sidecars.observedAt = time.Time{} })
}

// LookUpStatus returns the latest status of title id. It waits briefly for the source if that has expired or lacks the title.
func (t *Tracker) LookUpStatus(ctx context.Context, id string) *Observation[Status] {
	status := t.statuses.getLatest(id)
	switch age := time.Since(status.observedAt); {
	case age >= statusLifetime, status.Err == nil && !status.Value.HasTitle():
		return t.statuses.reloadValue(ctx, id, sourceWaitTimeout)
	case age >= t.selectRefreshInterval(status):
		t.statuses.reloadValue(ctx, id, 0)
	}
	return status
}

// selectRefreshInterval retries a failure early, unless the source is throttling and the title can play without an answer.
func (t *Tracker) selectRefreshInterval(status *Observation[Status]) time.Duration {
	switch remote, _ := t.config.Catalog.(source.RemoteCatalog); {
	case status.Err != nil && (!status.Value.HasTitle() || !errors.Is(status.Err, source.ErrThrottled)):
		return statusRetryInterval
	case remote != nil && remote.IsRemote() && !status.Value.IsNewerThanMarkers():
		return remoteRefreshInterval
	}
	return statusRefreshInterval
}

func (t *Tracker) loadStatus(ctx context.Context, id string, previous Status) (Status, error) {
	name, err := DecodeTitleID(id)
	if err != nil {
		return Status{NotFoundErr: err}, nil
	}
	isEncrypted := sync.OnceValues(func() (bool, error) { return t.inspector.IsEncrypted(ctx, name) })
	if t.inspector != nil && !previous.isEncryptionKnown && previous.NotFoundErr == nil {
		var inspection sync.WaitGroup
		defer inspection.Wait()
		inspection.Go(func() { _, _ = isEncrypted() })
	}
	revision, err := t.config.Catalog.GetRevision(ctx, name)
	if problem.GetCode(err) == problem.TitleNotFound {
		return Status{NotFoundErr: err}.inheritMarkerState(previous), nil
	} else if err != nil {
		return Status{}, err
	}
	status := Status{Title: segment.NewTitleRef(id, revision, t.config.Profile, 0)}
	if previous.isEncryptionKnown && previous.Title == status.Title {
		status = previous
	} else if t.inspector != nil {
		status.isEncrypted, err = isEncrypted()
		status.isEncryptionKnown = err == nil
	}
	status.chunks, err = t.checkEndChunks(ctx, status.Title, previous.chunks)
	if problem.GetCode(err) == problem.TitleNotFound {
		return Status{NotFoundErr: err, chunks: status.chunks}.inheritMarkerState(previous), nil
	} else if err != nil {
		return status, err
	}
	return status.inheritMarkerState(previous), nil
}
