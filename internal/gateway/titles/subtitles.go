package titles

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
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

func isSidecarListingFresh(sidecars *observation[sidecarStatus]) bool {
	return sidecars.err == nil && time.Since(sidecars.observedAt) < sidecarLifetime
}

// RefreshSidecars starts to list the sidecars of title id, unless that was done within
// sidecarLifetime. The result waits for the listing, unless the source is unreachable.
func (r *Resolver) RefreshSidecars(ctx context.Context, id string) (wait func()) {
	isFresh := func() bool {
		return r.inspector == nil || time.Since(r.sidecars.getLatest(id).observedAt) < sidecarLifetime
	}
	if !isFresh() {
		r.sidecars.reloadValue(ctx, id, 0)
	}
	return func() {
		if !isFresh() && r.statuses.getLatest(id).err == nil {
			r.sidecars.reloadValue(ctx, id, sourceWaitTimeout)
		}
	}
}

// FindSubtitleVersion returns the version with the current subtitle tracks of title, which has manifest.
// That is title itself, unless its last known sidecars differ from those that were probed.
func (r *Resolver) FindSubtitleVersion(ctx context.Context, title segment.TitleRef, manifest Manifest) (segment.TitleRef, error) {
	if r.inspector == nil || title.Revision == "" {
		return title, nil
	}
	if !r.sidecars.getLatest(title.ID).value.isKnown {
		r.RefreshSidecars(ctx, title.ID)()
	}
	sidecars := r.findLatestSidecars(ctx, title, manifest)
	restoredRevision, _, hasArchived := strings.Cut(sidecars.revision, source.ArchivedSidecarsSeparator)
	if !sidecars.isKnown || restoredRevision == manifest.sidecarRevision {
		return title, nil
	}
	if hasArchived { // Tracks that were stored before their files were archived still play.
		restored, err := r.findOpenGeneration(ctx, title.DeriveSubtitleVersion(restoredRevision, r.config.Profile))
		if err == nil {
			_, err = r.GetManifest(ctx, title.ID, restored.TitleVersion, func() error { return model.ErrNotFound })
		}
		if !errors.Is(err, model.ErrNotFound) {
			return restored, err
		} else if sidecars.revision == manifest.sidecarRevision {
			return title, nil
		}
	}
	return r.findOpenGeneration(ctx, title.DeriveSubtitleVersion(sidecars.revision, r.config.Profile))
}

// findStoredSubtitleVersion is FindSubtitleVersion without a probe. It returns title if that has no manifest.
func (r *Resolver) findStoredSubtitleVersion(ctx context.Context, title segment.TitleRef) segment.TitleRef {
	manifest, err := r.GetManifest(ctx, title.ID, title.TitleVersion, func() error { return model.ErrNotFound })
	if err != nil {
		return title
	}
	subtitles, _ := r.FindSubtitleVersion(ctx, title, manifest)
	return subtitles
}

// findEarlierSubtitleVersion returns version if it was probed for any sidecars of title, and has not ended.
// Its viewers can play on, because its probe has stored the cues.
func (r *Resolver) findEarlierSubtitleVersion(
	ctx context.Context, title segment.TitleRef, version segment.Version,
) (subtitles segment.TitleRef, isFound bool) {
	stored := segment.TitleVersion{TitleHash: title.TitleHash, Version: version}
	manifest, err := r.GetManifest(ctx, title.ID, stored, func() error { return model.ErrNotFound })
	if err != nil || title.Revision == "" {
		return subtitles, false
	}
	subtitles, err = r.findOpenGeneration(ctx, title.DeriveSubtitleVersion(manifest.Origin.SidecarRevision, r.config.Profile))
	return subtitles, err == nil && subtitles.Version == version
}

// ReplaceSubtitles returns m with the subtitle tracks and the warnings of replacement, the manifest of version.
func (m Manifest) ReplaceSubtitles(version segment.TitleRef, replacement Manifest) Manifest {
	isSubtitles := func(track segment.TrackInfo) bool { return track.Track.Kind() == segment.KindSubtitles }
	m.Manifest, m.SubtitleVersion = new(*m.Manifest), &version
	m.Tracks, m.Warnings = slices.DeleteFunc(slices.Clone(m.Tracks), isSubtitles), replacement.Warnings
	for _, track := range replacement.Tracks {
		if track.Version = version.Version; isSubtitles(track) {
			m.Tracks = append(m.Tracks, track)
		}
	}
	return m
}

func (r *Resolver) loadSidecars(ctx context.Context, id string, previous sidecarStatus) (sidecarStatus, error) {
	name, err := decodeTitleID(id)
	if err != nil {
		return sidecarStatus{}, err
	}
	revision, err := r.inspector.GetSidecarRevision(ctx, name)
	if previous.isRecorded != nil && previous.revision == revision {
		return previous, err
	}
	return sidecarStatus{revision: revision, isKnown: true, isRecorded: new(atomic.Bool)}, err
}
