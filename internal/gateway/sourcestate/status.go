package sourcestate

import (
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
	// isEncryptionProvisional means that the read that found a plain file can have preceded that of the revision.
	isEncryptionProvisional bool
	chunks                  endChunks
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
// be served, has been deleted from the source. It waits for the source until that is silent for sourceWaitTimeout.
func (t *Tracker) RequirePresence(ctx context.Context, id string, version segment.TitleVersion) error {
	if t.describer != nil {
		return nil
	}
	status := t.LookUpStatus(ctx, id)
	if errors.Is(status.Err, errUnreadableMounts) && t.adoptRecordedMounts(ctx, id, version) ||
		problem.GetCode(status.Err) == problem.SourceArchived && t.adoptEndChunks(ctx, id, version, status.Value.chunks) {
		status = t.statuses.reloadValue(ctx, id, sourceWaitTimeout)
	}
	if status.Err == nil && status.Value.NotFoundErr != nil && status.Value.isUnrecorded != nil {
		t.recordDeletion(ctx, id, version, status.Value)
	}
	if status.Err == nil {
		return status.Value.NotFoundErr
	} else if errors.Is(status.Err, errLoadPending) {
		return status.Err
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

// selectRefreshInterval retries a failure early, unless the source is still throttling and the title can play without an answer.
func (t *Tracker) selectRefreshInterval(status *Observation[Status]) time.Duration {
	catalog, canThrottle := t.config.Catalog.(source.ThrottledCatalog)
	isThrottled := errors.Is(status.Err, source.ErrThrottled) && (!canThrottle || !catalog.HasHeadroom())
	switch {
	case status.Err != nil && (!status.Value.HasTitle() || !isThrottled),
		status.Err == nil && status.Value.chunks.isUnreadable:
		return statusRetryInterval
	case t.isSourceRemote() && !status.Value.IsNewerThanMarkers():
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
	isConcurrent := t.inspector != nil && !previous.isEncryptionKnown && previous.NotFoundErr == nil
	if isConcurrent {
		var inspection sync.WaitGroup
		defer inspection.Wait()
		inspection.Go(func() { _, _ = isEncrypted() })
	}
	revision, err := t.config.Catalog.GetRevision(ctx, name)
	if problem.GetCode(err) == problem.SourceArchived {
		if chunkErr := t.checkArchivedEndChunks(ctx, id, previous.chunks); problem.GetCode(chunkErr) == problem.TitleNotFound {
			return Status{NotFoundErr: chunkErr, chunks: previous.chunks}.inheritMarkerState(previous), nil
		}
	}
	if problem.GetCode(err) == problem.TitleNotFound {
		return Status{NotFoundErr: err}.inheritMarkerState(previous), nil
	} else if err != nil {
		return Status{}, err
	}
	status := Status{Title: segment.NewTitleRef(id, revision, t.config.Profile, 0)}
	if previous.isEncryptionKnown && !previous.isEncryptionProvisional && previous.Title == status.Title {
		status = previous
	} else if t.inspector != nil {
		status.isEncrypted, err = isEncrypted()
		status.isEncryptionKnown, status.isEncryptionProvisional = err == nil, isConcurrent && !status.isEncrypted
	}
	status.chunks, err = t.checkEndChunks(ctx, status.Title, previous.chunks)
	if problem.GetCode(err) == problem.TitleNotFound {
		return Status{NotFoundErr: err, chunks: status.chunks}.inheritMarkerState(previous), nil
	} else if err != nil {
		return status, err
	}
	return status.inheritMarkerState(previous), nil
}
