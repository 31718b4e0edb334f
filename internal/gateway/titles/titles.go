// Package titles finds the current version of a title and the manifest of a version.
package titles

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/gateway/sourcestate"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// maxManifestCacheBytes holds 8,000 titles of 3 hours with irregular keyframes.
	// manifestLimitDivisor bounds its share of a memory limit.
	maxManifestCacheBytes, manifestLimitDivisor = 256 << 20, 16
	// manifestIdleTimeout keeps the memory of the cache in proportion to the titles in play.
	manifestIdleTimeout = 2 * time.Minute
)

// Manifest is a read-only manifest, and whether its title is encrypted.
type Manifest struct {
	*segment.Manifest
	IsSealed bool
	// Epochs begins with the version's first manifest, since later ones have the same output.
	Epochs segment.EpochRange
	// SubtitleVersion is set by ReplaceSubtitles.
	SubtitleVersion *segment.TitleRef
	sidecarRevision string
}

// Resolver is safe for concurrent use.
type Resolver struct {
	*sourcestate.Tracker
	config sourcestate.Config
	// describer is config.Catalog, or nil if it is not one.
	describer   source.Describer
	manifests   *otter.Cache[sourcestate.ObjectKey, Manifest]
	upgrades    *otter.Cache[segment.Key, upgradeAttempt]
	lifetime    context.Context
	endLifetime context.CancelFunc
}

// NewResolver returns a resolver. The caller must Close it.
func NewResolver(config sourcestate.Config) *Resolver {
	r := &Resolver{
		config: config, upgrades: newUpgradeCache(),
		manifests: otter.Must(&otter.Options[sourcestate.ObjectKey, Manifest]{
			MaximumWeight:    uint64(memory.ReadLimit().FitSize(maxManifestCacheBytes, manifestLimitDivisor)),
			ExpiryCalculator: otter.ExpiryAccessing[sourcestate.ObjectKey, Manifest](manifestIdleTimeout),
			Weigher:          func(_ sourcestate.ObjectKey, manifest Manifest) uint32 { return uint32(manifest.EstimateBytes()) },
		}),
	}
	r.describer, _ = config.Catalog.(source.Describer)
	r.lifetime, r.endLifetime = context.WithCancel(context.Background())
	r.Tracker = sourcestate.NewTracker(r.lifetime, config, sourcestate.Versions{
		SkipEndedGenerations: r.skipEndedGenerations, FindSurvivingVersion: r.findSurvivingVersion,
		GetOrigin: func(ctx context.Context, id string, version segment.TitleVersion, onMissing func() error) (segment.Origin, error) {
			manifest, err := r.GetManifest(ctx, id, version, onMissing)
			if err != nil {
				return segment.Origin{}, err
			}
			return manifest.Origin, nil
		},
	})
	return r
}

// Close stops the resolver's background work.
func (r *Resolver) Close() {
	r.endLifetime()
	r.manifests.StopAllGoroutines()
}

// FindCurrentVersion returns the first generation of the source's revision that was neither purged nor
// superseded. While the source is unreachable it returns the last known version, whose Revision can be empty.
func (r *Resolver) FindCurrentVersion(ctx context.Context, id string) (segment.TitleRef, error) {
	return r.resolveStatus(ctx, id, r.LookUpStatus(ctx, id))
}

// RequireCurrentVersion is FindCurrentVersion for a version that is about to be
// encoded. It fails with problem.VersionGone unless that is the current version or supplies subtitles to it.
func (r *Resolver) RequireCurrentVersion(ctx context.Context, id string, version segment.Version) (segment.TitleRef, error) {
	current, err := r.FindCurrentVersion(ctx, id)
	if err != nil || current.Version == version && current.Revision != "" {
		return current, err
	}
	if subtitles := r.findStoredSubtitleVersion(ctx, current); subtitles.Version == version && subtitles.Revision != "" {
		return subtitles, nil
	}
	if subtitles, isFound := r.findEarlierSubtitleVersion(ctx, current, version); isFound {
		return subtitles, nil
	}
	// Another gateway may have seen a change first.
	r.InvalidateRevision(id)
	waitForSidecars := r.RefreshSidecars(ctx, id)
	status := r.ReloadStatus(ctx, id)
	if current, err = r.resolveStatus(ctx, id, status); cmp.Or(err, status.Err) != nil {
		return current, cmp.Or(err, status.Err)
	}
	waitForSidecars()
	for _, candidate := range []segment.TitleRef{current, r.findStoredSubtitleVersion(ctx, current)} {
		if candidate.Version == version {
			return candidate, nil
		} else if r.deriveNextGeneration(candidate).Version == version && r.mayHaveEnded(ctx, candidate) {
			return current, problem.Errorf(problem.Busy, "the new generation of title %q has not reached this gateway yet", id)
		}
	}
	return current, problem.Errorf(problem.VersionGone,
		"title %q has version %s, not %s: get the title again for its new URLs", id, current.Version, version)
}

// mayHaveEnded is false if a quorum of the store confirms that title is neither purged nor superseded.
// The view cannot tell an event that is late from one that a restore has undone.
func (r *Resolver) mayHaveEnded(ctx context.Context, title segment.TitleRef) bool {
	_, err := r.config.Store.Get(ctx, title.Key(segment.TrackSuperseded, 0))
	return !errors.Is(err, model.ErrNotFound)
}

// GetManifest returns the manifest of a version of title id. If the store has
// none, it calls onMissing and waits for the probe, as storeview.Title.Fetch does.
func (r *Resolver) GetManifest(
	ctx context.Context, id string, version segment.TitleVersion, onMissing func() error,
) (Manifest, error) {
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	if err := title.WaitUntilSynchronized(ctx); err != nil {
		return Manifest{}, err
	}
	if r.describer != nil {
		name, err := sourcestate.DecodeTitleID(id)
		if err != nil {
			return Manifest{}, err
		}
		manifest, err := r.describer.Describe(name)
		return Manifest{Manifest: manifest, Epochs: segment.EpochRange{Last: r.config.View.GetLineage().GetLatest()}}, err
	}
	key := sourcestate.ObjectKey{Key: findManifestKey(title, version), ResetCount: r.config.View.GetResetCount()}
	epoch := r.config.View.GetLineage().GetLatest()
	if manifest, isCached := r.manifests.GetIfPresent(key); isCached && manifest.Epochs.Last != epoch {
		r.manifests.Invalidate(key)
	} else if isCached && title.IsReady(key.Track, key.Index) {
		return manifest, nil
	}
	object, err := title.Fetch(ctx, key.Key, onMissing)
	if err != nil {
		return Manifest{}, err
	}
	return r.manifests.Get(ctx, key, otter.LoaderFunc[sourcestate.ObjectKey, Manifest](
		func(ctx context.Context, _ sourcestate.ObjectKey) (Manifest, error) {
			manifest, err := r.decodeManifest(ctx, id, version, object)
			if err != nil || key.Key == version.GetManifestKey(0) || object.Epochs.First == 0 {
				return manifest, err
			}
			first, err := title.Fetch(ctx, version.Key(segment.TrackManifest, 0), onMissing)
			if err == nil {
				manifest.Epochs.First = first.Epochs.First
			}
			return manifest, err
		}))
}

// findManifestKey returns the key of the manifest in effect, or that of the first if title, the view of version, has none.
func findManifestKey(title *storeview.Title, version segment.TitleVersion) segment.Key {
	index := uint32(segment.IndexedManifestIndex)
	isReady := func(index uint32) bool {
		key := version.GetManifestKey(index)
		return title.IsReady(key.Track, key.Index)
	}
	for isReady(index + 1) {
		index++
	}
	for index > 0 && !isReady(index) {
		index--
	}
	return version.GetManifestKey(index)
}

func (r *Resolver) decodeManifest(
	ctx context.Context, id string, version segment.TitleVersion, object *storeview.Object,
) (Manifest, error) {
	manifest, err := segment.DecodeManifest(object.Data)
	if err := cmp.Or(r.CheckSealing(func() context.Context { return ctx }, id, version, object.IsSealed), err); err != nil {
		return Manifest{}, err
	}
	return Manifest{
		Manifest: manifest, IsSealed: object.IsSealed, Epochs: object.Epochs,
		sidecarRevision: manifest.GetSidecarRevision(),
	}, nil
}

func (r *Resolver) resolveStatus(
	ctx context.Context, id string, status *sourcestate.Observation[sourcestate.Status],
) (segment.TitleRef, error) {
	known := status.Value
	if r.needsStoredStatus(ctx, status) {
		if known = r.restoreStatus(ctx, id, known); !known.HasTitle() {
			if status = r.ReloadStatus(ctx, id); status.Err == nil {
				known = status.Value
			}
		}
	}
	if !known.HasTitle() {
		return segment.TitleRef{}, cmp.Or(known.NotFoundErr, status.Err)
	}
	title, err := r.skipEndedGenerations(ctx, known.Title)
	if err == nil && status.Err != nil {
		title = r.findSurvivingVersion(ctx, title)
		err = r.RequirePresence(ctx, id, title.TitleVersion)
	}
	return title, err
}

// skipEndedGenerations returns the first generation from candidate on that has not ended, in the store's latest series.
func (r *Resolver) skipEndedGenerations(ctx context.Context, candidate segment.TitleRef) (segment.TitleRef, error) {
	for {
		series := r.config.View.GetSeries()
		if candidate.Generation.GetSeries() != series && candidate.Revision != "" {
			candidate = segment.NewTitleRef(candidate.ID, candidate.Revision, r.config.Profile, series.GetFirstGeneration())
		}
		if current, err := r.findOpenGeneration(ctx, candidate); r.config.View.GetSeries() == series {
			return current, err
		}
	}
}

// findOpenGeneration is skipEndedGenerations within the series of candidate.
func (r *Resolver) findOpenGeneration(ctx context.Context, candidate segment.TitleRef) (segment.TitleRef, error) {
	for ; ; candidate = r.deriveNextGeneration(candidate) {
		title := r.config.View.AcquireTitle(candidate.ID, candidate.TitleVersion)
		err := title.WaitUntilSynchronized(ctx)
		hasEnded := errors.Is(err, storeview.ErrPurged) || title.IsReady(segment.TrackSuperseded, 0)
		title.Release()
		if !hasEnded {
			return candidate, err
		} else if candidate.Revision == "" {
			return candidate, problem.Errorf(problem.SourceUnavailable, "the next version of title %q needs the source", candidate.ID)
		}
	}
}

func (r *Resolver) deriveNextGeneration(title segment.TitleRef) segment.TitleRef {
	return segment.NewTitleRef(title.ID, title.Revision, r.config.Profile, title.Generation+1)
}
