package titles

import (
	"context"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// Viewers wait for an upgrade for at least minUpgradeWait, and then while there are workers. maxUpgradeWait
	// bounds that for a version that can stay, and maxObsoleteWait for one whose segments are not known to be right.
	minUpgradeWait, maxUpgradeWait, maxObsoleteWait = 2 * time.Second, 5 * time.Second, 30 * time.Second
	// upgradeTimeout is the time for which a probe or an index pass is demanded. Both can read the whole source.
	upgradeTimeout = time.Hour
	// One that has failed is demanded again after its interval.
	upgradeRetryInterval, indexRetryInterval = 15 * time.Second, 15 * time.Minute
	// upgradeLifetime is the idle time after which a title whose upgrade failed delays a viewer again.
	upgradeLifetime = 2 * upgradeTimeout
	maxUpgradeCount = 100_000
	// storeEventDelay lets the store's event follow the failure that a scheduler reports.
	storeEventDelay = 100 * time.Millisecond
)

// Upgrader connects a Resolver to the schedulers and workers.
type Upgrader struct {
	StateDemand func(demand.Demand) (withdraw func())
	// HasWorkers reports whether that demand can reach a worker.
	HasWorkers func() bool
}

// upgradeAttempt is the latest demand for one object that the upgrade of a version needs.
type upgradeAttempt struct {
	startedAt time.Time
	// released is closed when viewers no longer wait for the result.
	released <-chan struct{}
	// demand is done once the upgrade is no longer demanded.
	demand context.Context
}

func (a upgradeAttempt) isDue(retryInterval time.Duration) bool {
	return a.demand == nil || a.demand.Err() != nil && time.Since(a.startedAt) >= retryInterval
}

func newUpgradeCache() *otter.Cache[segment.Key, upgradeAttempt] {
	return otter.Must(&otter.Options[segment.Key, upgradeAttempt]{MaximumSize: maxUpgradeCount})
}

// WaitForUpgrade has title, whose manifest is outdated, probed again. It waits only for the first
// attempt, so that ready segments play without a worker or the source. It fails if ctx ends before that wait.
func (r *Resolver) WaitForUpgrade(ctx context.Context, title segment.TitleRef, manifest Manifest, upgrader Upgrader) error {
	if title.Revision == "" || r.HasSourceFailed(title.ID) {
		return nil
	}
	attempt := r.demandUpgrade(title, manifest, upgrader)
	select {
	case <-attempt.released:
		return nil
	case <-ctx.Done():
		return problem.Errorf(problem.Busy, "title %q of an earlier release awaits a new probe: %w", title.ID, context.Cause(ctx))
	}
}

// RecheckSidecars has a worker try the files that the subtitle version with manifest lacks for a key or a permission.
// That supersedes the version if one is readable. It does not block.
func (r *Resolver) RecheckSidecars(subtitles segment.TitleRef, manifest Manifest, upgrader Upgrader) {
	if manifest.DeniedSidecarCount > 0 && !r.HasSourceFailed(subtitles.ID) {
		r.demandUpgrade(subtitles, manifest, upgrader)
	}
}

// demandUpgrade returns the current attempt at the manifest of title at segment.ProbeRevision, and starts one if that is due.
func (r *Resolver) demandUpgrade(title segment.TitleRef, manifest Manifest, upgrader Upgrader) upgradeAttempt {
	key := title.Key(segment.TrackManifest, segment.ProbeRevision)
	attempt, _ := r.upgrades.Compute(key, func(previous upgradeAttempt, _ bool) (upgradeAttempt, otter.ComputeOp) {
		if !previous.isDue(upgradeRetryInterval) {
			return previous, otter.CancelOp
		}
		attempt := r.startAttempt(key, viewer.BuildRequestDemand(viewer.Title{TitleRef: title}, key, 0, demand.Must, 0), upgrader)
		if attempt.released = previous.released; time.Since(previous.startedAt) > upgradeLifetime {
			attempt.released = startUpgradeWait(attempt.demand, manifest.IsObsolete(), upgrader.HasWorkers)
		}
		return attempt, otter.WriteOp
	})
	return attempt
}

// startUpgradeWait returns upgradeAttempt.released for an attempt that lasts as long as ctx.
func startUpgradeWait(ctx context.Context, isObsolete bool, hasWorkers func() bool) <-chan struct{} {
	timeout := maxUpgradeWait
	if isObsolete {
		timeout = maxObsoleteWait
	}
	ctx, release := context.WithTimeout(ctx, timeout)
	go func() {
		defer release()
		for delay := minUpgradeWait; wait.Sleep(ctx, delay) == nil && hasWorkers(); {
			delay = storeEventDelay
		}
	}()
	return ctx.Done()
}

// DemandIndexPass has the source of title read, whose manifest has segment.Manifest.NeedsIndex. It does not block.
func (r *Resolver) DemandIndexPass(title segment.TitleRef, upgrader Upgrader) {
	key := title.Key(segment.TrackIndexRecord, 0)
	r.upgrades.Compute(key, func(previous upgradeAttempt, _ bool) (upgradeAttempt, otter.ComputeOp) {
		if !previous.isDue(indexRetryInterval) || title.Revision == "" {
			return previous, otter.CancelOp
		}
		readiness := r.config.View.AcquireTitle(title.ID, title.TitleVersion)
		defer readiness.Release()
		// An earlier record is that of a pass that lacked a chunk.
		key := title.Key(segment.TrackIndexRecord, readiness.ListReady(segment.TrackIndexRecord).FindMissing(0))
		return r.startAttempt(key, demand.BuildIndexDemand(title, key.Index, demand.Must), upgrader), otter.WriteOp
	})
}

// startAttempt keeps stated in effect until its one object, at key, is ready or has failed.
func (r *Resolver) startAttempt(key segment.Key, stated demand.Demand, upgrader Upgrader) upgradeAttempt {
	ctx, endDemand := context.WithTimeout(r.lifetime, upgradeTimeout)
	go func() {
		defer endDemand()
		title := r.config.View.AcquireTitle(stated.Title.ID, key.Title)
		defer title.Release()
		withdraw := func() {}
		_, err := title.Fetch(ctx, key, func() error {
			withdraw = upgrader.StateDemand(stated)
			return nil
		})
		if withdraw(); err != nil && !title.IsReady(segment.TrackSuperseded, 0) {
			_ = wait.Sleep(ctx, storeEventDelay)
		}
	}()
	return upgradeAttempt{startedAt: time.Now(), demand: ctx}
}
