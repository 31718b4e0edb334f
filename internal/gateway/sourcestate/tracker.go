// Package sourcestate tracks what the source says about each title. It writes the deletion and replacement markers,
// and the records of mounts and sidecars, that share this with the gateways that cannot reach the source.
package sourcestate

import (
	"context"
	"errors"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/gateway/titleindex"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/provenance"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// Versions resolves the stored versions of a title, to which a Tracker attaches its records.
type Versions struct {
	// SkipEndedGenerations returns the first generation from candidate on that has not ended.
	SkipEndedGenerations func(ctx context.Context, candidate segment.TitleRef) (segment.TitleRef, error)
	// FindSurvivingVersion returns current or, if that has no manifest, a version of its revision in an earlier series.
	FindSurvivingVersion func(ctx context.Context, current segment.TitleRef) segment.TitleRef
	// GetOrigin returns the origin in the manifest of version. If the store has none, it calls onMissing and waits.
	GetOrigin func(ctx context.Context, id string, version segment.TitleVersion, onMissing func() error) (segment.Origin, error)
}

// Tracker polls the source for the titles in use, and records what it finds. It is safe for concurrent use.
type Tracker struct {
	config   Config
	versions Versions
	// describer and inspector are config.Catalog, or nil if it is not one.
	describer source.Describer
	inspector source.Inspector
	mounts    *mountMemory
	statuses  *poller[Status]
	sidecars  *poller[sidecarStatus]
	sealings  *poller[storedSealing]

	guard              *provenance.Guard
	audits             singleflight.Group
	markerUpdates      *semaphore.Weighted
	missingTitleAudits *rate.Limiter
	lifetime           context.Context
}

// NewTracker returns a tracker whose background work ends with lifetime.
func NewTracker(lifetime context.Context, config Config, versions Versions) *Tracker {
	t := &Tracker{
		config: config, versions: versions, lifetime: lifetime, mounts: newMountMemory(config.Catalog),
		markerUpdates:      semaphore.NewWeighted(maxMarkerUpdates),
		missingTitleAudits: rate.NewLimiter(missingTitleAuditRate, missingTitleAuditBurst),
		guard: provenance.NewGuard(provenance.Config{
			Catalog: config.Catalog, Store: config.Store, Profile: config.Profile,
		}),
	}
	t.describer, _ = config.Catalog.(source.Describer)
	t.inspector, _ = config.Catalog.(source.Inspector)
	t.watchMountLog()
	t.statuses, t.sidecars = newPoller(t.lifetime, t.loadMountedStatus), newPoller(t.lifetime, t.loadSidecars)
	t.sealings = newPoller(t.lifetime, t.loadStoredSealing)
	// In a large directory, the search for sidecars takes over 1,000 look-ups.
	t.statuses.observesAnswers, t.sidecars.observesAnswers = true, t.isSourceRemote()
	t.statuses.isSourceReadable, t.sidecars.isSourceReadable = config.IsSourceReadable, config.IsSourceReadable
	t.statuses.onLoad, t.statuses.isFound = t.startAudit, Status.HasTitle
	if config.TitleIndex != nil {
		t.statuses.isListed = func(id string) bool {
			name, err := DecodeTitleID(id)
			return err == nil && config.TitleIndex.IsListed(name)
		}
		t.sidecars.isListed = t.statuses.isListed
		t.statuses.onLoad = func(id string, status Status) {
			if t.startAudit(id, status); status.NotFoundErr != nil && t.statuses.otherQueue.isSaturated() {
				config.TitleIndex.StartScans()
			}
		}
	}
	t.sidecars.isFound = func(sidecars sidecarStatus) bool { return sidecars.isKnown }
	return t
}

// ReloadStatus asks the source for the status of title id, and waits until that is silent for SourceTimeout.
func (t *Tracker) ReloadStatus(ctx context.Context, id string) *Observation[Status] {
	return t.statuses.reloadValue(ctx, id, SourceTimeout)
}

// CheckContent fails with problem.VersionGone if the file of title was edited without a change of its revision.
// After a change of the file's stamp, that can take a read of all of it.
func (t *Tracker) CheckContent(ctx context.Context, title segment.TitleRef) error {
	err := t.guard.CheckTitle(ctx, title)
	if errors.Is(err, storeclient.ErrUnavailable) && problem.GetCode(err) == problem.Internal {
		return problem.Errorf(problem.Busy, "%w", err)
	}
	return err
}

func (t *Tracker) isSourceRemote() bool {
	remote, isRemoteCatalog := t.config.Catalog.(source.RemoteCatalog)
	return isRemoteCatalog && remote.IsRemote()
}

// HasSourceFailed reports whether the latest look-up of title id in the source has failed.
func (t *Tracker) HasSourceFailed(id string) bool { return t.statuses.getLatest(id).Err != nil }

// ReplaceStatus makes current and sidecarRevision, which the store names, the state of title id, unless
// its status is no longer outdated. It returns the status that the title then has.
func (t *Tracker) ReplaceStatus(
	id string, outdated Status, current segment.TitleRef, sidecarRevision string,
) (restored Status) {
	t.sidecars.updateLatest(id, func(sidecars *Observation[sidecarStatus]) {
		if current.Revision != "" && !isSidecarListingFresh(sidecars) && !sidecars.Value.isNewerThanRecords() {
			sidecars.Value = sidecarStatus{revision: sidecarRevision, isKnown: true}
		}
	})
	t.statuses.updateLatest(id, func(status *Observation[Status]) {
		if status.Value.Title == outdated.Title && status.Value.isUnrecorded == outdated.isUnrecorded {
			// The store cannot attest that a title is no longer encrypted.
			status.Value = Status{Title: current, isEncrypted: outdated.isEncrypted, chunks: outdated.chunks}
		}
		restored = status.Value
	})
	return restored
}

// ObjectKey identifies the content of a stored object. After a restore of the store, another one can have the same key.
type ObjectKey struct {
	segment.Key
	ResetCount uint64
}

// Config holds the collaborators of a Tracker.
type Config struct {
	Catalog source.Catalog
	// Profile is the encoding profile of the cluster's workers.
	Profile string
	View    *storeview.View
	Store   provenance.Store
	// TitleIndex, if set, keeps requests for unknown titles from delaying the listed ones.
	TitleIndex *titleindex.Index
	// IsSourceReadable, if set, is health.Monitor.IsSourceReadable. While it is false, earlier slow answers extend no timeout.
	IsSourceReadable func() bool
}

// DecodeTitleID is segment.DecodeTitleID, but fails with problem.TitleNotFound.
func DecodeTitleID(id string) (string, error) {
	name, err := segment.DecodeTitleID(id)
	if err != nil {
		return "", problem.Errorf(problem.TitleNotFound, "%w", err)
	}
	return name, nil
}
