package titles

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// FindSubtitleVersion returns the version with the current subtitle tracks of title, which has manifest.
// That is title itself, unless its last known sidecars differ from those that were probed.
func (r *Resolver) FindSubtitleVersion(ctx context.Context, title segment.TitleRef, manifest Manifest) (segment.TitleRef, error) {
	revision, isKnown := r.FindSidecarRevision(ctx, title, manifest.sidecarRevision)
	restoredRevision, _, hasArchived := strings.Cut(revision, source.ArchivedSidecarsSeparator)
	if !isKnown || restoredRevision == manifest.sidecarRevision {
		return title, nil
	}
	if hasArchived { // Tracks that were stored before their files were archived still play.
		restored, err := r.findSubtitleGeneration(ctx, title.DeriveSubtitleVersion(restoredRevision, r.config.Profile), manifest)
		if err == nil {
			_, err = r.GetManifest(ctx, title.ID, restored.TitleVersion, func() error { return model.ErrNotFound })
		}
		if !errors.Is(err, model.ErrNotFound) {
			return restored, err
		} else if revision == manifest.sidecarRevision {
			return title, nil
		}
	}
	return r.findSubtitleGeneration(ctx, title.DeriveSubtitleVersion(revision, r.config.Profile), manifest)
}

// findSubtitleGeneration is findOpenGeneration for a subtitle version whose parent has manifest. It first supersedes
// one of another duration, which releases up to 15d1f199 have probed by samples beside an indexed parent.
func (r *Resolver) findSubtitleGeneration(
	ctx context.Context, first segment.TitleRef, manifest Manifest,
) (segment.TitleRef, error) {
	epoch := r.config.Store.GetEpoch()
	open, err := r.findOpenGeneration(ctx, first)
	if err != nil {
		return open, err
	}
	stored, storedErr := r.GetManifest(ctx, open.ID, open.TitleVersion, func() error { return model.ErrNotFound })
	if storedErr != nil || !manifest.IsIndexed() || stored.IsIndexed() || stored.Duration == manifest.Duration {
		return open, nil //nolint:nilerr // The caller reads the manifest again.
	}
	cause := storeclient.Content{Data: []byte("has another duration"), Epoch: &epoch}
	if _, _, err := r.config.Store.PublishContent(ctx, open.Key(segment.TrackSuperseded, 0), cause); err != nil {
		return open, err
	}
	return r.findOpenGeneration(ctx, r.deriveNextGeneration(open))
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

// FindSubtitleTrack returns manifest, that of title, with the subtitles of the version in key, if that has the track of key.
func (r *Resolver) FindSubtitleTrack(
	ctx context.Context, title segment.TitleRef, manifest Manifest, key segment.Key,
) (_ Manifest, isFound bool) {
	if key.Title.TitleHash != title.TitleHash {
		return manifest, false
	} else if key.Title != title.TitleVersion {
		subtitles, isOpen := r.findEarlierSubtitleVersion(ctx, title, key.Title.Version)
		replacement, err := r.GetManifest(ctx, title.ID, key.Title, func() error { return model.ErrNotFound })
		if !isOpen || err != nil {
			return manifest, false
		}
		manifest = manifest.ReplaceSubtitles(subtitles, replacement)
	}
	return manifest, manifest.FindTrack(key.Track) != nil
}

// FindRemovedSubtitleTrack is FindSubtitleTrack for the last probed version that has track. Without one it returns manifest.
func (r *Resolver) FindRemovedSubtitleTrack(
	ctx context.Context, title segment.TitleRef, manifest Manifest, track segment.Track,
) (Manifest, error) {
	versions := r.listStoredVersions(ctx, title.ID)
	for _, stored := range versions {
		if earlier, isFound := r.FindSubtitleTrack(ctx, title, manifest, stored.title.Key(track, 0)); isFound {
			return earlier, nil
		}
	}
	if len(versions) == 0 && r.describer == nil {
		return manifest, problem.Errorf(problem.Busy, "the store did not list the earlier subtitles of title %q", title.ID)
	}
	return manifest, nil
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
