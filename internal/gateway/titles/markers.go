package titles

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// Markers tell the gateways that cannot reach the source what others have last seen there. A version is
// deleted while it has an odd number in segment.TrackDeletions, and replaced while it has in segment.TrackReplacements.

const (
	// maxMarkerCount bounds what gateways store while their copies of the source disagree.
	// Beyond it, a gateway marks a version once for each change that it sees in the source, and again after
	// firstRemarkDelay, which doubles each time. It can always undo a mark.
	maxMarkerCount   = 64
	firstRemarkDelay = 5 * time.Minute
	recordTimeout    = time.Second
	// auditTimeout bounds the update of the markers of all versions of a title.
	auditTimeout = 10 * time.Second
	// maxMarkerUpdates bounds the concurrent listings.
	maxMarkerUpdates = 8
	// A client can name any number of missing titles. These limit their audits per second, unless the gateway saw the deletion.
	missingTitleAuditRate, missingTitleAuditBurst = 20, 100
)

// excessMarker is the latest mark that a gateway has stored beyond maxMarkerCount.
type excessMarker struct {
	storedAt    time.Time
	remarkDelay time.Duration
}

// startAudit brings what the store says about title id up to date with status, the latest, in
// the background. The next refresh of the status repeats an audit that failed or was skipped.
func (r *Resolver) startAudit(id string, status sourceStatus) {
	if r.describer != nil || status.isUnrecorded == nil {
		return
	}
	if !status.hasTitle() {
		if !status.wasPresent && !r.missingTitleAudits.Allow() {
			return
		}
		status.isUnrecorded.Store(true) // Another gateway may have seen the title since the last audit.
	}
	r.audits.DoChan(id, func() (any, error) {
		ctx, cancel := context.WithTimeout(r.lifetime, auditTimeout)
		defer cancel()
		for {
			// The audits of one title are sequential, so that an earlier status cannot undo the markers of a later one.
			audited := r.statuses.getLatest(id)
			if audited.err != nil || audited.value.isUnrecorded == nil {
				return nil, audited.err
			}
			if err := r.auditTitle(ctx, id, audited); r.statuses.getLatest(id).value.isUnrecorded == audited.value.isUnrecorded {
				return nil, err
			}
		}
	})
}

// auditTitle lists the title's versions only if the source may have changed, because that is too costly for every play.
func (r *Resolver) auditTitle(ctx context.Context, id string, status *observation[sourceStatus]) error {
	if !status.value.hasTitle() {
		return r.updateMarkers(ctx, id, nil, status)
	}
	current, err := r.skipEndedGenerations(ctx, status.value.title)
	if err != nil {
		return err
	}
	title := r.config.View.AcquireTitle(id, current.TitleVersion)
	defer title.Release()
	isProbed := title.IsReady(segment.TrackManifest, 0)
	if isProbed {
		r.audits.DoChan(id+" "+current.Revision, func() (any, error) { return nil, r.guard.CheckTitle(r.lifetime, current) })
	}
	if !isProbed || isMarked(title, segment.TrackDeletions) || isMarked(title, segment.TrackReplacements) {
		status.value.isUnrecorded.Store(true)
	}
	if !isProbed {
		if err := r.markerUpdates.Acquire(ctx, 1); err != nil {
			return err
		}
		current = r.findSurvivingVersion(ctx, current)
		r.markerUpdates.Release(1)
	}
	return r.updateMarkers(ctx, id, &current.TitleVersion, status)
}

// updateMarkers marks every probed version of title id but current as replaced or, if current is nil, all as deleted.
func (r *Resolver) updateMarkers(
	ctx context.Context, id string, current *segment.TitleVersion, status *observation[sourceStatus],
) error {
	isUnrecorded := status.value.isUnrecorded
	if !isUnrecorded.Load() {
		return nil
	}
	if err := r.markerUpdates.Acquire(ctx, 1); err != nil {
		return err
	}
	entries, err := r.config.Store.ListEntries(ctx, id)
	r.markerUpdates.Release(1)
	if err != nil {
		return err
	}
	markers := listMissingMarkers(countEntries(entries), current)
	if len(markers) > 0 {
		if status = r.statuses.confirmValue(ctx, id, status); status.err != nil || status.value.isUnrecorded != isUnrecorded {
			return status.err
		}
	}
	for _, key := range markers {
		err = errors.Join(err, r.addMarker(ctx, key, status.value))
	}
	isUnrecorded.Store(err != nil)
	return err
}

// listMissingMarkers returns the keys that updateMarkers must add to a title with counts, the result of countEntries.
// Replacements come first: a version that is no longer marked as deleted must not pass for the current one meanwhile.
func listMissingMarkers(counts map[segment.Key]uint32, current *segment.TitleVersion) []segment.Key {
	var replacements, deletions []segment.Key
	for first := range counts {
		if first.Track != segment.TrackManifest {
			continue
		}
		version := first.Title
		if count := counts[version.Key(segment.TrackReplacements, 0)]; current != nil && (count%2 == 1) != (version != *current) {
			replacements = append(replacements, version.Key(segment.TrackReplacements, count))
		}
		if count := counts[version.Key(segment.TrackDeletions, 0)]; (count%2 == 1) != (current == nil) {
			deletions = append(deletions, version.Key(segment.TrackDeletions, count))
		}
	}
	return append(replacements, deletions...)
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
func (r *Resolver) recordDeletion(ctx context.Context, id string, version segment.TitleVersion, status sourceStatus) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	if title.WaitUntilSynchronized(ctx) != nil || !title.IsReady(segment.TrackManifest, 0) {
		return
	}
	if count := countMarkers(title, segment.TrackDeletions); count%2 == 0 {
		_ = r.addMarker(ctx, version.Key(segment.TrackDeletions, count), status) // The next call retries.
	}
}

func (r *Resolver) addMarker(ctx context.Context, key segment.Key, status sourceStatus) error {
	isExcess, track := key.Index >= maxMarkerCount && key.Index%2 == 0, key.Title.Key(key.Track, 0)
	stored, _ := status.excessMarkerTracks.Load(track)
	previous, _ := stored.(excessMarker)
	if isExcess && time.Since(previous.storedAt) < previous.remarkDelay {
		return fmt.Errorf("marker %s exceeds the limit of %d", key, maxMarkerCount)
	}
	content := storeclient.Content{Data: time.Now().UTC().AppendFormat(nil, time.RFC3339)}
	_, _, err := r.config.Store.PublishContent(ctx, key, content)
	if err == nil && isExcess {
		status.excessMarkerTracks.Store(track, excessMarker{time.Now(), max(firstRemarkDelay, 2*previous.remarkDelay)})
	}
	return err
}

// readMarker reports whether a version of title id is marked in track.
func (r *Resolver) readMarker(ctx context.Context, id string, version segment.TitleVersion, track segment.Track) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	err := title.WaitUntilSynchronized(ctx)
	return isMarked(title, track), err
}

// hasMarker is readMarker for a caller that needs no answer from an unreachable store.
func (r *Resolver) hasMarker(ctx context.Context, id string, version segment.TitleVersion, track segment.Track) bool {
	isFound, _ := r.readMarker(ctx, id, version, track)
	return isFound
}

func isMarked(title *storeview.Title, track segment.Track) bool {
	return countMarkers(title, track)%2 == 1
}

func countMarkers(title *storeview.Title, track segment.Track) uint32 {
	return title.FindNextMissing([]segment.Track{track}, 0)
}
