package titles

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// Markers tell the gateways that cannot reach the source what others have last seen there. A version is
// deleted while it has an odd number in segment.TrackDeletions, and replaced while it has in segment.TrackReplacements.

const (
	// maxMarkerCount bounds what gateways store while their copies of the source disagree. It is even.
	maxMarkerCount = 64
	recordTimeout  = time.Second
	// auditTimeout bounds the update of the markers of all versions of a title.
	auditTimeout = 10 * time.Second
	// maxMarkerUpdates bounds the listings that requests for unknown titles can cause at once.
	maxMarkerUpdates = 8
)

// startAudit brings what the store says about title id up to date with status, which follows previous, in
// the background. It returns status for the next call. The next refresh of the status repeats a failed audit.
func (r *Resolver) startAudit(id string, previous, status sourceStatus) sourceStatus {
	if status.isRecorded = previous.isRecorded; status.isRecorded == nil || status.title != previous.title {
		status.isRecorded = new(atomic.Bool)
	}
	if r.describer == nil {
		r.audits.DoChan(id+" "+status.title.Revision, func() (any, error) {
			return nil, r.auditTitle(id, status, previous.hasTitle() && status.title != previous.title)
		})
	}
	return status
}

// auditTitle lists the title's versions only if the source may have changed, because that is too costly for every play.
func (r *Resolver) auditTitle(id string, status sourceStatus, hasChanged bool) error {
	ctx, cancel := context.WithTimeout(r.lifetime, auditTimeout)
	defer cancel()
	if !status.hasTitle() {
		return r.updateMarkers(ctx, id, nil, status.isRecorded)
	}
	current, err := r.skipEndedGenerations(ctx, status.title)
	if err != nil {
		return err
	}
	title := r.config.View.AcquireTitle(id, current.TitleVersion)
	defer title.Release()
	isProbed := title.IsReady(segment.TrackManifest, 0)
	isMarked := countMarkers(title, segment.TrackDeletions)%2 == 1 || countMarkers(title, segment.TrackReplacements)%2 == 1
	if isMarked {
		status.isRecorded.Store(false)
	}
	if hasChanged || isMarked || !isProbed {
		err = r.updateMarkers(ctx, id, &current.TitleVersion, status.isRecorded)
	}
	if isProbed {
		err = errors.Join(err, r.guard.CheckTitle(r.lifetime, current))
	}
	return err
}

// updateMarkers marks every probed version of title id but current as replaced or, if current is nil, all as deleted.
func (r *Resolver) updateMarkers(ctx context.Context, id string, current *segment.TitleVersion, isRecorded *atomic.Bool) error {
	if isRecorded.Load() {
		return nil
	}
	if err := r.markerUpdates.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.markerUpdates.Release(1)
	entries, err := r.config.Store.ListEntries(ctx, id)
	counts := countEntries(entries)
	for first := range counts {
		if version := first.Title; first.Track == segment.TrackManifest {
			deletions, replacements := version.Key(segment.TrackDeletions, 0), version.Key(segment.TrackReplacements, 0)
			err = errors.Join(err, r.setMarker(ctx, deletions, counts[deletions], current == nil))
			if current != nil {
				err = errors.Join(err, r.setMarker(ctx, replacements, counts[replacements], version != *current))
			}
		}
	}
	isRecorded.Store(err == nil)
	return err
}

// countEntries returns the number of entries in each track, by the key of its index 0.
func countEntries(entries []model.Entry) map[segment.Key]uint32 {
	counts := map[segment.Key]uint32{}
	for _, entry := range entries {
		counts[entry.Key.Title.Key(entry.Key.Track, 0)]++
	}
	return counts
}

// recordDeletion marks a probed version as deleted before a request for it is refused.
func (r *Resolver) recordDeletion(id string, version segment.TitleVersion) {
	ctx, cancel := context.WithTimeout(r.lifetime, recordTimeout)
	defer cancel()
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	if title.WaitUntilSynchronized(ctx) == nil && title.IsReady(segment.TrackManifest, 0) {
		// The next call retries.
		_ = r.setMarker(ctx, version.Key(segment.TrackDeletions, 0), countMarkers(title, segment.TrackDeletions), true)
	}
}

// setMarker adds a marker to the track of first, which has count, unless that already says isSet.
func (r *Resolver) setMarker(ctx context.Context, first segment.Key, count uint32, isSet bool) error {
	if (count%2 == 1) == isSet || count >= maxMarkerCount {
		return nil
	}
	content := storeclient.Content{Data: time.Now().UTC().AppendFormat(nil, time.RFC3339)}
	_, _, err := r.config.Store.PublishContent(ctx, first.Title.Key(first.Track, count), content)
	return err
}

func countMarkers(title *storeview.Title, track segment.Track) uint32 {
	return title.FindNextMissing([]segment.Track{track}, 0)
}
