package titles

import (
	"context"
	"errors"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// errNoLaterManifest is permanent, so that storeview.Title.Fetch asks the store before it returns it.
var errNoLaterManifest = problem.Errorf(problem.VersionGone, "the version has no later manifest")

// ConfirmManifest returns the last manifest that the store has of a version of title id, whose last one
// in the view is known. The view can lag, and a later manifest can add copied tracks and their aligned renditions.
func (r *Resolver) ConfirmManifest(
	ctx context.Context, id string, version segment.TitleVersion, known Manifest,
) (Manifest, error) {
	if r.describer != nil {
		return known, nil
	}
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	onMissing, index := func() error { return errNoLaterManifest }, max(known.Index+1, segment.IndexedManifestIndex)
	if known.IsOutdated() {
		index = segment.ProbeRevision
	}
	for ; ; index++ {
		if _, err := title.Fetch(ctx, version.GetManifestKey(index), onMissing); err != nil && !errors.Is(err, errNoLaterManifest) {
			return known, err
		} else if err != nil && index >= segment.IndexedManifestIndex {
			return r.GetManifest(ctx, id, version, onMissing)
		}
	}
}
