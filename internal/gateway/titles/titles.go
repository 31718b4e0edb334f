// Package titles finds the current version of a title and the manifest of a version.
package titles

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
)

const (
	// A revision in use is reloaded in the background after revisionRefreshInterval,
	// and never used after revisionLifetime, which bounds the time to notice a replaced source.
	revisionRefreshInterval = 10 * time.Second
	revisionLifetime        = 45 * time.Second
	sourceTimeout           = 6 * time.Second
	maxRevisionCount        = 100_000
	manifestCacheBytes      = 64 << 20
	// maxSourceCalls bounds the threads that a hung file system can block. The Go runtime aborts at 10,000.
	maxSourceCalls = 512
)

// Manifest is a read-only manifest, and whether its title is encrypted.
type Manifest struct {
	*segment.Manifest
	IsSealed    bool
	storedBytes int
}

// Resolver is safe for concurrent use.
type Resolver struct {
	catalog     source.Catalog
	profile     string
	view        *storeview.View
	revisions   *otter.Cache[string, segment.TitleRef]
	manifests   *otter.Cache[segment.TitleVersion, Manifest]
	sourceCalls *semaphore.Weighted
}

// NewResolver returns a resolver for the titles of catalog, encoded with profile.
func NewResolver(catalog source.Catalog, profile string, view *storeview.View) *Resolver {
	return &Resolver{
		catalog: catalog, profile: profile, view: view, sourceCalls: semaphore.NewWeighted(maxSourceCalls),
		revisions: otter.Must(&otter.Options[string, segment.TitleRef]{
			MaximumSize:       maxRevisionCount,
			ExpiryCalculator:  otter.ExpiryWriting[string, segment.TitleRef](revisionLifetime),
			RefreshCalculator: otter.RefreshWriting[string, segment.TitleRef](revisionRefreshInterval),
			Logger:            &otter.NoopLogger{},
		}),
		manifests: otter.Must(&otter.Options[segment.TitleVersion, Manifest]{
			MaximumWeight: manifestCacheBytes,
			Weigher:       func(_ segment.TitleVersion, manifest Manifest) uint32 { return uint32(manifest.storedBytes) },
		}),
	}
}

// Close stops the resolver's goroutines.
func (r *Resolver) Close() { r.revisions.StopAllGoroutines() }

// FindCurrentVersion returns the first generation of the source's revision that was not purged.
func (r *Resolver) FindCurrentVersion(ctx context.Context, id string) (segment.TitleRef, error) {
	entry, isCached := r.revisions.GetEntry(id)
	if !isCached {
		return r.reloadVersion(ctx, id)
	}
	if entry.RefreshableAfter() <= 0 {
		r.revisions.SetRefreshableAfter(id, revisionRefreshInterval)
		r.revisions.Refresh(ctx, entry.Key, otter.LoaderFunc[string, segment.TitleRef](r.loadRevision))
	}
	return r.skipPurgedGenerations(ctx, entry.Value)
}

// RequireCurrentVersion is FindCurrentVersion, but fails with problem.VersionGone unless the result is version.
func (r *Resolver) RequireCurrentVersion(ctx context.Context, id string, version segment.Version) (segment.TitleRef, error) {
	current, err := r.FindCurrentVersion(ctx, id)
	if err == nil && current.Version != version {
		// Another gateway may have seen a new revision first.
		current, err = r.reloadVersion(ctx, id)
	}
	switch {
	case err != nil || current.Version == version:
		return current, err
	case r.deriveNextGeneration(current).Version == version:
		return current, problem.Errorf(problem.Busy, "the purge of title %q has not reached this gateway yet", id)
	default:
		return current, problem.Errorf(problem.VersionGone,
			"title %q has version %s, not %s: get the title again for its new URLs", id, current.Version, version)
	}
}

// GetManifest returns the manifest of a version of title id. If the store has
// none, it calls onMissing and waits for the probe, as storeview.Title.Fetch does.
func (r *Resolver) GetManifest(
	ctx context.Context, id string, version segment.TitleVersion, onMissing func() error,
) (Manifest, error) {
	title := r.view.AcquireTitle(id, version)
	defer title.Release()
	if err := title.WaitUntilSynchronized(ctx); err != nil {
		return Manifest{}, err
	}
	if describer, isDescriber := r.catalog.(source.Describer); isDescriber {
		name, err := decodeTitleID(id)
		if err != nil {
			return Manifest{}, err
		}
		manifest, err := describer.Describe(name)
		return Manifest{Manifest: manifest}, err
	}
	if manifest, isCached := r.manifests.GetIfPresent(version); isCached {
		return manifest, nil
	}
	object, err := title.Fetch(ctx, version.Key(segment.TrackManifest, 0), onMissing)
	if err != nil {
		return Manifest{}, err
	}
	return r.manifests.Get(ctx, version, otter.LoaderFunc[segment.TitleVersion, Manifest](
		func(context.Context, segment.TitleVersion) (Manifest, error) {
			manifest, err := segment.DecodeManifest(object.Data)
			return Manifest{Manifest: manifest, IsSealed: object.IsSealed, storedBytes: len(object.Data)}, err
		}))
}

// InvalidateRevision makes the next look-up of title id ask the source.
func (r *Resolver) InvalidateRevision(id string) { r.revisions.Invalidate(id) }

// reloadVersion shares one source call among concurrent requests, each of which waits only until its ctx is done.
func (r *Resolver) reloadVersion(ctx context.Context, id string) (segment.TitleRef, error) {
	select {
	case result := <-r.revisions.Refresh(ctx, strings.Clone(id), otter.LoaderFunc[string, segment.TitleRef](r.loadRevision)):
		if result.Err != nil {
			return segment.TitleRef{}, result.Err
		}
		return r.skipPurgedGenerations(ctx, result.Value)
	case <-ctx.Done():
		return segment.TitleRef{}, fmt.Errorf("the source did not answer: %w", context.Cause(ctx))
	}
}

// loadRevision returns generation 0 of the source's revision.
func (r *Resolver) loadRevision(ctx context.Context, id string) (segment.TitleRef, error) {
	name, err := decodeTitleID(id)
	if err != nil {
		return segment.TitleRef{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout)
	defer cancel()
	revision, err := r.readRevision(ctx, name)
	if err != nil && ctx.Err() != nil {
		err = problem.Errorf(problem.Busy, "the source did not answer within %s", sourceTimeout)
	}
	return segment.NewTitleRef(id, revision, r.profile, 0), err
}

// readRevision returns when ctx is done, even though a call into a hung file system does not.
func (r *Resolver) readRevision(ctx context.Context, name string) (string, error) {
	err := r.sourceCalls.Acquire(ctx, 1)
	if err != nil {
		return "", err
	}
	var revision string
	done := make(chan struct{})
	go func() {
		defer close(done)
		defer r.sourceCalls.Release(1)
		revision, err = r.catalog.GetRevision(ctx, name)
	}()
	select {
	case <-done:
		return revision, err
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

func (r *Resolver) skipPurgedGenerations(ctx context.Context, candidate segment.TitleRef) (segment.TitleRef, error) {
	for ; ; candidate = r.deriveNextGeneration(candidate) {
		title := r.view.AcquireTitle(candidate.ID, candidate.TitleVersion)
		err := title.WaitUntilSynchronized(ctx)
		title.Release()
		if !errors.Is(err, storeview.ErrPurged) {
			return candidate, err
		}
	}
}

func (r *Resolver) deriveNextGeneration(title segment.TitleRef) segment.TitleRef {
	return segment.NewTitleRef(title.ID, title.Revision, r.profile, title.Generation+1)
}

func decodeTitleID(id string) (string, error) {
	name, err := segment.DecodeTitleID(id)
	if err != nil {
		return "", problem.Errorf(problem.TitleNotFound, "%w", err)
	}
	return name, nil
}
