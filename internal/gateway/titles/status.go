package titles

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	// A status in use is reloaded in the background after statusRefreshInterval. A request
	// waits for the reload after statusLifetime, which bounds the time to notice a change.
	statusRefreshInterval = 10 * time.Second
	statusLifetime        = 45 * time.Second
	statusRetryInterval   = 2 * time.Second
)

// sourceStatus is the state of a title in the source. It is zero if that is unknown.
type sourceStatus struct {
	// title is the current version, or an earlier generation of it.
	title segment.TitleRef
	// notFoundErr is set instead if the source was reachable and lacked the title.
	notFoundErr                    error
	isEncrypted, isEncryptionKnown bool
	chunks                         endChunks
	// isUnrecorded is shared by consecutive equal statuses. While it is set, the markers may be older than the status.
	isUnrecorded *atomic.Bool
	// excessMarkerTracks is shared likewise. It holds an excessMarker for each track in which the status has one.
	excessMarkerTracks *sync.Map
	// wasPresent means that this gateway saw the title before it was missing.
	wasPresent bool
}

func (s sourceStatus) hasTitle() bool { return s.title.ID != "" }

func (s sourceStatus) isNewerThanMarkers() bool {
	return s.isUnrecorded != nil && s.isUnrecorded.Load()
}

// inheritMarkerState returns s as the successor of previous.
func (s sourceStatus) inheritMarkerState(previous sourceStatus) sourceStatus {
	s.wasPresent = previous.hasTitle() || previous.wasPresent && previous.isNewerThanMarkers()
	s.isUnrecorded, s.excessMarkerTracks = previous.isUnrecorded, previous.excessMarkerTracks
	if s.isUnrecorded == nil || s.title != previous.title {
		s.isUnrecorded, s.excessMarkerTracks = new(atomic.Bool), new(sync.Map)
		s.isUnrecorded.Store(!s.hasTitle() || s.title != previous.title && (previous.hasTitle() || previous.notFoundErr != nil))
	}
	return s
}

// RequirePresence fails with problem.TitleNotFound if title id, whose version is about to
// be served, has been deleted from the source. It waits at most sourceWaitTimeout for the source.
func (r *Resolver) RequirePresence(ctx context.Context, id string, version segment.TitleVersion) error {
	if r.describer != nil {
		return nil
	}
	status := r.lookUpStatus(ctx, id)
	if errors.Is(status.err, errUnreadableMounts) && r.adoptRecordedMounts(ctx, id, version) {
		status = r.statuses.reloadValue(ctx, id, sourceWaitTimeout)
	}
	if status.err == nil && status.value.notFoundErr != nil && status.value.isUnrecorded != nil {
		r.recordDeletion(ctx, id, version, status.value)
	}
	if status.err == nil {
		return status.value.notFoundErr
	} else if status.value.isNewerThanMarkers() {
		if status.value.hasTitle() && r.hasMarker(ctx, id, version, segment.TrackDeletions) {
			return status.err // Only the source can tell whether the marker or the status is outdated.
		}
		return status.value.notFoundErr
	}
	if isDeleted, err := r.readMarker(ctx, id, version, segment.TrackDeletions); err != nil || !isDeleted {
		return err
	}
	return problem.Errorf(problem.TitleNotFound, "title %q was deleted from the source", id)
}

// CheckSealing fails if object, of a version of title id, is in clear although the title is encrypted. Only
// sealed objects are authenticated, so the store could have forged it. An earlier version may have been a plain file.
func (r *Resolver) CheckSealing(ctx context.Context, id string, version segment.TitleVersion, object *storeview.Object) error {
	if object.IsSealed || r.describer != nil {
		return nil
	}
	if !sealed.IsEncryptedName(id) {
		status := r.statuses.getLatest(id)
		if status.value.isEncrypted && status.value.title.TitleVersion != version {
			status = r.statuses.reloadValue(ctx, id, sourceWaitTimeout) // Another gateway may have seen a change first.
		}
		if !status.value.isEncrypted {
			return nil
		}
		if current, err := r.skipEndedGenerations(ctx, status.value.title); err != nil {
			return err
		} else if current.TitleVersion != version {
			return cmp.Or(status.err, problem.Errorf(problem.VersionGone,
				"title %q is now encrypted: get the title again for its new URLs", id))
		}
	}
	return problem.Errorf(problem.WrongKey, "title %q is encrypted, but the store holds an unsealed object of it: purge it", id)
}

// InvalidateRevision makes the next look-up of title id ask the source.
func (r *Resolver) InvalidateRevision(id string) {
	r.statuses.updateLatest(id, func(status *observation[sourceStatus]) { status.observedAt = time.Time{} })
	r.sidecars.updateLatest(id, func(sidecars *observation[sidecarStatus]) { sidecars.observedAt = time.Time{} })
}

func (r *Resolver) lookUpStatus(ctx context.Context, id string) *observation[sourceStatus] {
	status := r.statuses.getLatest(id)
	switch age := time.Since(status.observedAt); {
	case age >= statusLifetime, status.err == nil && !status.value.hasTitle():
		return r.statuses.reloadValue(ctx, id, sourceWaitTimeout)
	case age >= statusRefreshInterval, status.err != nil && age >= statusRetryInterval:
		r.statuses.reloadValue(ctx, id, 0)
	}
	return status
}

func (r *Resolver) loadStatus(ctx context.Context, id string, previous sourceStatus) (sourceStatus, error) {
	name, err := decodeTitleID(id)
	if err != nil {
		return sourceStatus{notFoundErr: err}, nil
	}
	isEncrypted := sync.OnceValues(func() (bool, error) { return r.inspector.IsEncrypted(ctx, name) })
	if r.inspector != nil && !previous.isEncryptionKnown && previous.notFoundErr == nil {
		var inspection sync.WaitGroup
		defer inspection.Wait()
		inspection.Go(func() { _, _ = isEncrypted() })
	}
	revision, err := r.config.Catalog.GetRevision(ctx, name)
	if problem.GetCode(err) == problem.TitleNotFound {
		return sourceStatus{notFoundErr: err}.inheritMarkerState(previous), nil
	} else if err != nil {
		return sourceStatus{}, err
	}
	status := sourceStatus{title: segment.NewTitleRef(id, revision, r.config.Profile, 0)}
	if previous.isEncryptionKnown && previous.title == status.title {
		status = previous
	} else if r.inspector != nil {
		status.isEncrypted, err = isEncrypted()
		status.isEncryptionKnown = err == nil
	}
	status.chunks, err = r.checkEndChunks(ctx, status.title, previous.chunks)
	if problem.GetCode(err) == problem.TitleNotFound {
		return sourceStatus{notFoundErr: err, chunks: status.chunks}.inheritMarkerState(previous), nil
	} else if err != nil {
		return status, err
	}
	return status.inheritMarkerState(previous), nil
}
