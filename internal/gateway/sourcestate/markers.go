package sourcestate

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
// Its unsealed objects need the source's confirmation while it has in segment.TrackEncryptions.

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
func (t *Tracker) startAudit(id string, status Status) {
	if t.describer != nil || status.isUnrecorded == nil {
		return
	}
	if !status.HasTitle() {
		if !status.wasPresent && !t.missingTitleAudits.Allow() {
			return
		}
		status.isUnrecorded.Store(true) // Another gateway may have seen the title since the last audit.
	}
	t.audits.DoChan(id, func() (any, error) {
		ctx, cancel := context.WithTimeout(t.lifetime, auditTimeout)
		defer cancel()
		for {
			// The audits of one title are sequential, so that an earlier status cannot undo the markers of a later one.
			audited := t.statuses.getLatest(id)
			if audited.Err != nil || audited.Value.isUnrecorded == nil {
				return nil, audited.Err
			}
			if err := t.auditTitle(ctx, id, audited); t.statuses.getLatest(id).Value.isUnrecorded == audited.Value.isUnrecorded {
				return nil, err
			}
		}
	})
}

// auditTitle lists the title's versions only if the source may have changed, because that is too costly for every play.
func (t *Tracker) auditTitle(ctx context.Context, id string, status *Observation[Status]) error {
	if !status.Value.HasTitle() {
		return t.updateMarkers(ctx, id, nil, status)
	}
	current, err := t.versions.SkipEndedGenerations(ctx, status.Value.Title)
	if err != nil {
		return err
	}
	title := t.config.View.AcquireTitle(id, current.TitleVersion)
	defer title.Release()
	isProbed := title.IsReady(segment.TrackManifest, 0)
	if isProbed {
		t.audits.DoChan(id+" "+current.Revision, func() (any, error) { return nil, t.guard.CheckTitle(t.lifetime, current) })
	}
	if !isProbed || isMarked(title, segment.TrackDeletions) || isMarked(title, segment.TrackReplacements) {
		status.Value.isUnrecorded.Store(true)
	}
	if !isProbed {
		if err := t.markerUpdates.Acquire(ctx, 1); err != nil {
			return err
		}
		current = t.versions.FindSurvivingVersion(ctx, current)
		t.markerUpdates.Release(1)
	}
	return t.updateMarkers(ctx, id, &current.TitleVersion, status)
}

// updateMarkers marks every probed version of title id but current as replaced or, if current is nil, all as deleted.
func (t *Tracker) updateMarkers(
	ctx context.Context, id string, current *segment.TitleVersion, status *Observation[Status],
) error {
	isUnrecorded := status.Value.isUnrecorded
	if !isUnrecorded.Load() {
		return nil
	}
	if err := t.markerUpdates.Acquire(ctx, 1); err != nil {
		return err
	}
	epoch := t.config.Store.GetEpoch()
	entries, err := t.config.Store.ListEntries(ctx, id)
	t.markerUpdates.Release(1)
	if err != nil {
		return err
	}
	markers := listMissingMarkers(CountEntries(entries), current, status.Value)
	if len(markers) > 0 {
		if status = t.statuses.confirmValue(ctx, id, status); status.Err != nil || status.Value.isUnrecorded != isUnrecorded {
			return status.Err
		}
	}
	for _, key := range markers {
		err = errors.Join(err, t.addMarker(ctx, key, status.Value, epoch))
	}
	isUnrecorded.Store(err != nil)
	return err
}

// listMissingMarkers returns the keys that updateMarkers must add to a title with counts, the result of CountEntries.
// Replacements come first: a version that is no longer marked as deleted must not pass for the current one meanwhile.
func listMissingMarkers(counts map[segment.Key]uint32, current *segment.TitleVersion, status Status) []segment.Key {
	var replacements, deletions []segment.Key
	for first := range counts {
		if first.Track != segment.TrackManifest {
			continue
		}
		version := first.Title
		if count := counts[version.Key(segment.TrackEncryptions, 0)]; status.isEncryptionKnown &&
			(count%2 == 1) != (status.mayReplacePlaintext() && version != *current) {
			replacements = append(replacements, version.Key(segment.TrackEncryptions, count))
		}
		if count := counts[version.Key(segment.TrackReplacements, 0)]; current != nil && (count%2 == 1) != (version != *current) {
			replacements = append(replacements, version.Key(segment.TrackReplacements, count))
		}
		if count := counts[version.Key(segment.TrackDeletions, 0)]; (count%2 == 1) != (current == nil) {
			deletions = append(deletions, version.Key(segment.TrackDeletions, count))
		}
	}
	return append(replacements, deletions...)
}

// CountEntries returns the number of entries in each track, by the key of its index 0.
func CountEntries(entries []model.Entry) map[segment.Key]uint32 {
	counts := map[segment.Key]uint32{}
	for _, entry := range entries {
		counts[entry.Key.Title.Key(entry.Key.Track, 0)]++
	}
	return counts
}

// recordDeletion marks a probed version as deleted before a request for it is refused.
func (t *Tracker) recordDeletion(ctx context.Context, id string, version segment.TitleVersion, status Status) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := t.config.View.AcquireTitle(id, version)
	defer title.Release()
	if title.WaitUntilSynchronized(ctx) != nil || !title.IsReady(segment.TrackManifest, 0) {
		return
	}
	if key := version.Key(segment.TrackDeletions, countMarkers(title, segment.TrackDeletions)); key.Index%2 == 0 {
		if epoch, err := t.confirmPredecessor(ctx, key); err == nil {
			_ = t.addMarker(ctx, key, status, epoch) // The next call retries.
		}
	}
}

// addMarker takes the store's epoch from before the read that has given the index of key.
func (t *Tracker) addMarker(ctx context.Context, key segment.Key, status Status, epoch uint64) error {
	isExcess, track := key.Index >= maxMarkerCount && key.Index%2 == 0, key.Title.Key(key.Track, 0)
	stored, _ := status.excessMarkerTracks.Load(track)
	previous, _ := stored.(excessMarker)
	if isExcess && time.Since(previous.storedAt) < previous.remarkDelay {
		return fmt.Errorf("marker %s exceeds the limit of %d", key, maxMarkerCount)
	}
	content := storeclient.Content{Data: time.Now().UTC().AppendFormat(nil, time.RFC3339), Epoch: &epoch}
	_, _, err := t.config.Store.PublishContent(ctx, key, content)
	if err == nil && isExcess {
		status.excessMarkerTracks.Store(track, excessMarker{time.Now(), max(firstRemarkDelay, 2*previous.remarkDelay)})
	}
	return err
}

// readMarker reports whether a version of title id is marked in track.
func (t *Tracker) readMarker(ctx context.Context, id string, version segment.TitleVersion, track segment.Track) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := t.config.View.AcquireTitle(id, version)
	defer title.Release()
	err := title.WaitUntilSynchronized(ctx)
	return isMarked(title, track), err
}

// HasMarker is readMarker for a caller that needs no answer from an unreachable store.
func (t *Tracker) HasMarker(ctx context.Context, id string, version segment.TitleVersion, track segment.Track) bool {
	isFound, _ := t.readMarker(ctx, id, version, track)
	return isFound
}

// hasExhaustedMarkers reports whether a version of title id is unmarked in a track in which addMarker can have withheld a mark.
func (t *Tracker) hasExhaustedMarkers(id string, version segment.TitleVersion) bool {
	title := t.config.View.AcquireTitle(id, version)
	defer title.Release()
	isExhausted := func(track segment.Track) bool {
		return countMarkers(title, track) >= maxMarkerCount && !isMarked(title, track)
	}
	return isExhausted(segment.TrackDeletions) || isExhausted(segment.TrackReplacements) || isExhausted(segment.TrackEncryptions)
}

func isMarked(title *storeview.Title, track segment.Track) bool {
	return countMarkers(title, track)%2 == 1
}

func countMarkers(title *storeview.Title, track segment.Track) uint32 {
	return title.FindNextMissing([]segment.Track{track}, 0)
}
