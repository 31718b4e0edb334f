package sourcestate

import (
	"context"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// The last object in segment.TrackSidecarRevisions tells the gateways that cannot reach the source which
// sidecars another one saw last. The track is empty while those are the ones in the version's manifest.

const (
	// sidecarRecordPrefix is the version of the format. The sidecar revision follows it.
	sidecarRecordPrefix = "1:"
	// maxSidecarRecordCount bounds what gateways store while their copies of the source disagree. A full track is ignored.
	maxSidecarRecordCount = 1024
)

// findLatestSidecars returns what any gateway saw last of the sidecars of ref, whose manifest has
// probedRevision. If that is this gateway's own listing, it has it recorded in the background.
func (t *Tracker) findLatestSidecars(ctx context.Context, ref segment.TitleRef, probedRevision string) sidecarStatus {
	title := t.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	listing := t.sidecars.getLatest(ref.ID)
	sidecars, recordCount := listing.Value, countMarkers(title, segment.TrackSidecarRevisions)
	if !isSidecarListingFresh(listing) && !sidecars.isNewerThanRecords() {
		ctx, cancel := context.WithTimeout(ctx, recordTimeout)
		defer cancel()
		if revision, err := readSidecarRecord(ctx, title, ref, recordCount); err == nil {
			return sidecarStatus{revision: revision, isKnown: true}
		}
		return sidecars
	}
	if recordCount == 0 && sidecars.revision == probedRevision {
		sidecars.isRecorded.Store(true)
	} else if listing.Err == nil {
		t.audits.DoChan(fmt.Sprintf("%s sidecars %p", ref.ID, sidecars.isRecorded), func() (any, error) {
			return nil, t.recordSidecars(ref, listing)
		})
	}
	return sidecars
}

// recordSidecars makes listing the last record of ref, unless the sidecars have changed again.
func (t *Tracker) recordSidecars(ref segment.TitleRef, listing *Observation[sidecarStatus]) error {
	ctx, cancel := context.WithTimeout(t.lifetime, auditTimeout)
	defer cancel()
	title := t.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	sidecars, recordCount := listing.Value, countMarkers(title, segment.TrackSidecarRevisions)
	revision, err := readSidecarRecord(ctx, title, ref, recordCount)
	if err != nil && recordCount > 0 {
		return err
	}
	isRecorded := err == nil && revision == sidecars.revision
	if sidecars.isRecorded.Store(isRecorded); isRecorded {
		return nil
	}
	if listing = t.sidecars.confirmValue(ctx, ref.ID, listing); listing.Err != nil || listing.Value != sidecars {
		return listing.Err
	}
	key := ref.Key(segment.TrackSidecarRevisions, recordCount)
	isRecorded, err = t.appendRecord(ctx, key, []byte(sidecarRecordPrefix+sidecars.revision))
	sidecars.isRecorded.Store(isRecorded)
	return err
}

// readSidecarRecord returns the revision in the last of the recordCount records of title, which is ref.
func readSidecarRecord(ctx context.Context, title *storeview.Title, ref segment.TitleRef, recordCount uint32) (string, error) {
	if recordCount == 0 || recordCount >= maxSidecarRecordCount {
		return "", model.ErrNotFound
	}
	key := ref.Key(segment.TrackSidecarRevisions, recordCount-1)
	object, err := title.Fetch(ctx, key, func() error { return model.ErrNotFound })
	if err != nil {
		return "", err
	}
	revision, hasPrefix := strings.CutPrefix(string(object.Data), sidecarRecordPrefix)
	if !hasPrefix {
		return "", fmt.Errorf("sidecar record %s does not start with %q", key, sidecarRecordPrefix)
	}
	return revision, nil
}
