package sourcestate

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// sidecarLifetime bounds the time until a viewer who starts a title gets its changed sidecars.
const sidecarLifetime = 5 * time.Second

type sidecarStatus struct {
	revision string
	isKnown  bool
	// isRecorded is shared by consecutive equal listings. It is set once the store has agreed with them.
	isRecorded *atomic.Bool
}

func (s sidecarStatus) isNewerThanRecords() bool { return s.isRecorded != nil && !s.isRecorded.Load() }

func isSidecarListingFresh(sidecars *Observation[sidecarStatus]) bool {
	return sidecars.Err == nil && time.Since(sidecars.observedAt) < sidecarLifetime
}

// RefreshSidecars starts to list the sidecars of title id, unless that was done within
// sidecarLifetime. The result waits for the listing, unless the source is unreachable.
func (t *Tracker) RefreshSidecars(ctx context.Context, id string) (wait func()) {
	isFresh := func() bool {
		return t.inspector == nil || time.Since(t.sidecars.getLatest(id).observedAt) < sidecarLifetime
	}
	if !isFresh() {
		t.sidecars.reloadValue(ctx, id, 0)
	}
	return func() {
		if !isFresh() && t.statuses.getLatest(id).Err == nil {
			t.sidecars.reloadValue(ctx, id, sourceWaitTimeout)
		}
	}
}

// FindSidecarRevision returns the revision of the sidecars of title that any gateway saw last.
// probedRevision is the one in the manifest of title.
func (t *Tracker) FindSidecarRevision(
	ctx context.Context, title segment.TitleRef, probedRevision string,
) (revision string, isKnown bool) {
	if t.inspector == nil || title.Revision == "" {
		return "", false
	}
	if !t.sidecars.getLatest(title.ID).Value.isKnown {
		t.RefreshSidecars(ctx, title.ID)()
	}
	sidecars := t.findLatestSidecars(ctx, title, probedRevision)
	return sidecars.revision, sidecars.isKnown
}

func (t *Tracker) loadSidecars(ctx context.Context, id string, previous sidecarStatus) (sidecarStatus, error) {
	name, err := DecodeTitleID(id)
	if err != nil {
		return sidecarStatus{}, err
	}
	revision, err := t.inspector.GetSidecarRevision(ctx, name)
	if previous.isRecorded != nil && previous.revision == revision {
		return previous, err
	}
	return sidecarStatus{revision: revision, isKnown: true, isRecorded: new(atomic.Bool)}, err
}
