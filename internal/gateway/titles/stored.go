package titles

import (
	"context"
	"slices"

	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// storedVersion is a version that has a manifest.
type storedVersion struct {
	title      segment.TitleRef
	origin     segment.Origin
	isReplaced bool
}

// needsStoredStatus reports whether the source has not answered, and other gateways may have seen more than status holds.
func (r *Resolver) needsStoredStatus(ctx context.Context, status *sourcestate.Observation[sourcestate.Status]) bool {
	if status.Err == nil {
		return false
	} else if !status.Value.HasTitle() {
		return !status.Value.IsNewerThanMarkers()
	}
	title, err := r.skipEndedGenerations(ctx, status.Value.Title)
	if err != nil {
		return false // The caller fails in the same way.
	}
	title = r.findSurvivingVersion(ctx, title)
	return r.HasMarker(ctx, title.ID, title.TitleVersion, segment.TrackReplacements)
}

// restoreStatus replaces outdated, the status of title id, with the version that any gateway saw last. That has
// no revision if its manifest has no origin. The result is zero if the store names no version, or if outdated is unrecorded.
func (r *Resolver) restoreStatus(ctx context.Context, id string, outdated sourcestate.Status) (restored sourcestate.Status) {
	if outdated.IsNewerThanMarkers() {
		return restored // Only the source can tell whether the markers or the status are outdated.
	}
	versions := r.listStoredVersions(ctx, id)
	index := slices.IndexFunc(versions, func(version storedVersion) bool {
		_, isSubtitleVersion := version.title.GetSidecarRevision()
		return !isSubtitleVersion && !version.isReplaced
	})
	// Versions without an origin have no order, and the wrong one would be a replaced video.
	isCandidate := func(version storedVersion) bool { return !version.isReplaced }
	if index < 0 || versions[index].origin.ProbedAt.IsZero() && slices.ContainsFunc(versions[index+1:], isCandidate) {
		return restored
	}
	current := versions[index].title
	lastProbed := versions[slices.IndexFunc(versions, func(version storedVersion) bool {
		return version.title == current ||
			version.title.Revision == current.DeriveSubtitleVersion(version.origin.SidecarRevision, r.config.Profile).Revision
	})]
	return r.ReplaceStatus(id, outdated, current, lastProbed.origin.SidecarRevision)
}

// findSurvivingVersion returns current or, if that has no manifest, a version of its revision in an earlier series.
// Without the source, only that one can play.
func (r *Resolver) findSurvivingVersion(ctx context.Context, current segment.TitleRef) segment.TitleRef {
	title := r.config.View.AcquireTitle(current.ID, current.TitleVersion)
	defer title.Release()
	if title.IsReady(segment.TrackManifest, 0) || !current.Generation.IsFirst() {
		return current
	}
	for _, stored := range r.listStoredVersions(ctx, current.ID) {
		if stored.title.Revision != current.Revision || stored.title.Generation.GetSeries() == current.Generation.GetSeries() {
			continue
		}
		if open, err := r.findOpenGeneration(ctx, stored.title); err == nil && open == stored.title {
			return open
		}
	}
	return current
}

// RequireRebuildableVersion is RequireCurrentVersion for a segment that is rebuilt from its digest record.
// That publishes nothing, so it accepts each generation of the current revision that was not purged.
func (r *Resolver) RequireRebuildableVersion(ctx context.Context, id string, version segment.Version) (segment.TitleRef, error) {
	if current, err := r.FindCurrentVersion(ctx, id); err == nil && current.Revision != "" {
		stored := segment.TitleVersion{TitleHash: current.TitleHash, Version: version}
		if manifest, err := r.GetManifest(ctx, id, stored, func() error { return model.ErrNotFound }); err == nil {
			if title := segment.NewTitleRef(id, current.Revision, r.config.Profile, manifest.Origin.Generation); title.Version == version {
				return title, nil
			}
		}
	}
	return r.RequireCurrentVersion(ctx, id, version)
}

// listStoredVersions returns the versions of title id, last probed first, or none if it cannot read them all.
func (r *Resolver) listStoredVersions(ctx context.Context, id string) (versions []storedVersion) {
	entries, err := r.config.Store.ListEntries(ctx, id)
	if err != nil {
		return nil
	}
	counts := sourcestate.CountEntries(entries)
	for _, entry := range entries {
		if entry.Key != entry.Key.Title.Key(segment.TrackManifest, 0) {
			continue
		}
		manifest, err := r.GetManifest(ctx, id, entry.Key.Title, func() error { return nil })
		if problem.GetCode(err).IsPermanent() {
			continue
		} else if err != nil {
			return nil
		}
		versions = append(versions, storedVersion{origin: manifest.Origin, title: segment.TitleRef{
			TitleVersion: entry.Key.Title, ID: id, Revision: manifest.Origin.Revision, Generation: manifest.Origin.Generation,
		}, isReplaced: counts[entry.Key.Title.Key(segment.TrackReplacements, 0)]%2 == 1})
	}
	slices.SortFunc(versions, func(a, b storedVersion) int { return b.origin.ProbedAt.Compare(a.origin.ProbedAt) })
	return versions
}
