// Package cold moves the least recently watched objects from the store nodes to packs in object storage, and reads them back.
//
// A move commits index.BeginPack, uploads the pack, and commits index.CommitPack. Only that commit frees shards, and only
// a committed index.AbortPack or a purge, or the loss of the moving node, deletes from the tier.
// So a node may crash or pause at any step.
package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/database"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	pollInterval = 50 * time.Millisecond
	// The marker is checked after each checkInterval. Requests to the tier fail at once after a check has taken checkTimeout.
	checkInterval = time.Second
	checkTimeout  = 2 * time.Second
	// maxThrottledChecks consecutive checks can be refused for the rate before that counts as an outage, which cancels all calls.
	maxThrottledChecks = 10

	maxRetryDelay = 2 * time.Second
	markerText    = "This object marks the cold tier of a playhead store. The packs beside it are the only copy of their segments.\n"
)

var (
	errNotConfigured = errors.New("it runs without --cold-tier, which all store nodes need")
	errNoMarker      = errors.New("it is not mounted, not shared by all store nodes, or another location")
)

// Config configures a Tier.
type Config struct {
	// Location is a directory or s3://BUCKET[/PREFIX]. If it is empty, the node has no access to a cold tier.
	Location string
	// LocationRecordPath is the local file that holds Location once a majority has shared the tier there.
	LocationRecordPath string
	// DamagedPacksPath is the local file that keeps the damaged packs across a restart.
	DamagedPacksPath string
	ID               model.NodeID
	Consensus        *consensus.Node
	Pool             *transport.Pool
	Exchange         *transport.Server
	// RecordWatchedTitles commits the current time for each title that is watched on this node.
	RecordWatchedTitles func(context.Context) error
	// MarkWatched schedules the commit of the current time for a title.
	MarkWatched         func(segment.TitleVersion)
	LoadRetentionPolicy func() (*storepb.RetentionPolicy, error)
	// MaxUnwatchedAge is the time without a watch after which a title's segments move. 0 means no limit.
	MaxUnwatchedAge time.Duration
	// MaxEntryCount limits the unpacked entries of segments, and separately those of metadata. 0 means no limit.
	MaxEntryCount int64
	Logger        *slog.Logger
	Metrics       prometheus.Registerer
}

// Tier is one node's access to the cold tier. It is safe for concurrent use.
type Tier struct {
	Config
	index           *index.Index
	objects         objectstore.Store
	tables          *otter.Cache[model.Pack, *table]
	concurrentReads *fairshare.Limiter[model.PackName]
	metrics         metrics
	// markerGate protects foundMarker.
	markerGate  *semaphore.Weighted
	foundMarker markerCheck

	reachability atomic.Pointer[reachability]
	// uploadFailure and deletionFailure are the errors of the latest attempts, or nil.
	uploadFailure, deletionFailure atomic.Pointer[error]
	// locationFailure is errUncheckedLocation, or the evidence that a majority does not share Location, or nil.
	locationFailure atomic.Pointer[error]
	// expectsMarker is storepb.ColdTierState.ExpectsMarker.
	expectsMarker atomic.Bool
	// hasFailedLimitMove is set from a failed move of the bufferLimiter until its next round without a failure.
	hasFailedLimitMove atomic.Bool
	damage             damageQueue
	failedReads        failedReads
	// movingPacks is the set of the model.PackName values whose moves are in progress.
	movingPacks sync.Map
	// unansweredUploads is the set of the model.PackName values whose upload has failed within lateUploadPeriod.
	unansweredUploads sync.Map
	// keptPacks is the set of the model.PackName values for which model.KeptPackMessage was logged.
	keptPacks sync.Map
}

// markerCheck is a request that has found the marker of tierID.
type markerCheck struct {
	tierID    uint64
	startTime time.Time
}

// reachability is a context that is cancelled, with the cause, when a check of the marker fails.
type reachability struct {
	context.Context
	cancel context.CancelCauseFunc
	// tierID is that of the latest check, or 0.
	tierID uint64
}

func newReachability(tierID uint64) *reachability {
	ctx, cancel := context.WithCancelCause(context.Background())
	return &reachability{Context: ctx, cancel: cancel, tierID: tierID}
}

// CheckLocation rejects a Config.Location that can never be a cold tier. It sends no request.
func CheckLocation(location string) error {
	ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
	defer cancel()
	// A mount that does not answer is an outage, which the running node reports.
	info, err := callDetached(ctx, func() (os.FileInfo, error) { return os.Stat(location) })
	if (err == nil && !info.IsDir()) || (strings.Contains(location, ":/") && !strings.HasPrefix(location, "s3://")) {
		return fmt.Errorf("%q is neither a directory nor s3://BUCKET[/PREFIX]", location)
	}
	_, err = objectstore.Open(objectstore.Config{Location: location})
	return err
}

// callDetached returns when ctx ends, even if call is blocked in a file system that does not answer.
func callDetached[Result any](ctx context.Context, call func() (Result, error)) (zero Result, _ error) {
	var result Result
	failure := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		failure <- err
	}()
	select {
	case err := <-failure:
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// New returns a Tier that moves nothing until Run is called.
func New(config Config) (*Tier, error) {
	objects, err := objectstore.Open(objectstore.Config{
		Location: config.Location, MayBeEmpty: true, IsStrict: true, StreamsUploads: true,
	})
	t := &Tier{
		Config: config, index: config.Consensus.GetIndex(), objects: objects, tables: newTableCache(),
		concurrentReads: newReadLimiter(), markerGate: semaphore.NewWeighted(1),
	}
	if t.reachability.Store(newReachability(0)); config.Location == "" {
		t.reachability.Load().cancel(errNotConfigured)
	}
	recordResult(&t.locationFailure, errUncheckedLocation)
	if err := t.damage.loadEntries(config.DamagedPacksPath); err != nil {
		t.Logger.Warn("could not load the list of damaged packs, which `playhead verify` finds again", "error", err)
	}
	t.registerMetrics()
	if err != nil {
		return t, err
	}
	return t, t.loadLocationRecord()
}

// Run checks the tier, moves objects and deletes unreferenced packs until ctx is done.
func (t *Tier) Run(ctx context.Context) {
	if t.Location == "" {
		t.runRounds(ctx, "could not remove the cold tier", t.removeUnusedTier)
		return
	}
	var tasks sync.WaitGroup
	tasks.Go(func() { t.runChecks(ctx) })
	tasks.Go(func() { t.runRounds(ctx, "could not create the cold tier", t.registerTier) })
	tasks.Go(func() {
		t.runRounds(ctx, "could not compare the locations of the cold tier", newLocationChecker(t).compareLocations)
	})
	tasks.Go(func() { t.runRounds(ctx, "could not move segments to the cold tier", newMover(t).moveExcess) })
	tasks.Go(func() {
		t.runRounds(ctx, "could not move segments to the cold tier", newBufferLimiter(t).enforceLimits)
	})
	tasks.Go(func() { t.runRounds(ctx, "could not merge packs in the cold tier", t.mergeDuePacks) })
	tasks.Go(func() { t.runRounds(ctx, "could not delete packs from the cold tier", t.deleteAbortedPacks) })
	tasks.Go(func() { t.runLostPackDeletions(ctx) })
	tasks.Go(func() { t.runDamageChecks(ctx) })
	tasks.Wait()
}

// runRounds calls runRound while the node can commit.
func (t *Tier) runRounds(ctx context.Context, failureMessage string, runRound func(context.Context) error) {
	canCommit := func() bool { return t.Consensus.GetStatus().Reason == "" }
	wait.NewBackoff(pollInterval, maxRetryDelay).RunRounds(ctx, canCommit, runRound,
		func(err error) { t.Logger.Warn(failureMessage, "error", err) })
}

func (t *Tier) runChecks(ctx context.Context) {
	var checkedID uint64
	var throttledCount int
	for checkTime := time.Now(); ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
		tierID := t.index.GetState().ColdTier.ID
		if tierID == 0 || (tierID == checkedID && time.Since(checkTime) < checkInterval) {
			continue
		}
		current := t.reachability.Load()
		// A file system call ignores its context.
		timer := time.AfterFunc(checkTimeout, func() { current.cancel(fmt.Errorf("it has not answered within %s", checkTimeout)) })
		err := t.statMarker(ctx, tierID)
		timer.Stop()
		if throttledCount++; !errors.Is(err, source.ErrThrottled) {
			throttledCount = 0
		} else if throttledCount <= maxThrottledChecks {
			checkTime = time.Now()
			continue
		}
		if err != nil || current.Err() != nil || current.tierID != tierID {
			next := newReachability(tierID)
			if err != nil {
				current.cancel(err)
				next.cancel(err)
			}
			t.reachability.Store(next)
			t.failedReads.clearFailures() // The outage explains them.
		}
		checkedID, checkTime = tierID, time.Now()
	}
}

// checkMarker is statMarker, but concurrent calls share a successful request that has started after all of them.
func (t *Tier) checkMarker(ctx context.Context, tierID uint64) error {
	callTime := time.Now()
	if err := t.markerGate.Acquire(ctx, 1); err != nil {
		return err
	}
	defer t.markerGate.Release(1)
	if t.foundMarker.tierID == tierID && t.foundMarker.startTime.After(callTime) {
		return nil
	}
	check := markerCheck{tierID: tierID, startTime: time.Now()}
	err := repeatWhileThrottled(ctx, func() error { return t.statMarker(ctx, tierID) })
	if err == nil {
		t.foundMarker = check
	}
	return err
}

// statMarker fails unless Config.Location holds the tier with tierID.
func (t *Tier) statMarker(ctx context.Context, tierID uint64) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	_, err := t.objects.Stat(ctx, t.formatMarkerName(tierID))
	if problem.GetCode(err) == problem.TitleNotFound || errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("the marker %s is missing, so %w", t.formatMarkerName(tierID), errNoMarker)
	}
	return err
}

// registerTier makes the leader's location the store's tier, if the current one is empty and most nodes cannot reach it.
// A marker that is missing where most nodes have found it before means an outage, such as a bare mount point.
func (t *Tier) registerTier(ctx context.Context) (err error) {
	current, checked := t.index.GetState().ColdTier, t.reachability.Load()
	isMissing := current.ID == 0 || (checked.tierID == current.ID && checked.Err() != nil)
	if !isMissing || !current.IsEmpty() || t.Consensus.GetStatus().Leader != t.ID || t.Pool.GetColdTierNodes().Reachable != 0 ||
		(current.ID != 0 && !t.hasMajorityAtNewLocation()) {
		return nil
	}
	defer func() { recordResult(&t.uploadFailure, err) }()
	ctx, cancel := context.WithTimeout(ctx, minUploadTimeout)
	defer cancel()
	if !t.objects.IsRemote() {
		_, err := callDetached(ctx, func() (any, error) {
			return nil, errors.Join(os.MkdirAll(t.Location, 0o700), database.SyncAncestors(t.Location))
		})
		if err != nil {
			return err
		}
	}
	command := index.SetColdTier{ID: rand.Uint64() | 1, PreviousID: current.ID}
	err = t.objects.Put(ctx, t.formatMarkerName(command.ID), strings.NewReader(markerText), int64(len(markerText)))
	if err == nil {
		_, err = t.Consensus.Propose(ctx, command)
	}
	return err
}

// removeUnusedTier keeps purges from waiting for an empty tier that no node is configured with.
func (t *Tier) removeUnusedTier(ctx context.Context) (err error) {
	state := t.index.GetState()
	if state.ColdTier.ID != 0 && !t.IsInUse() && state.GetActiveNodes()&^t.Pool.GetView().Reachable == 0 {
		_, err = t.Consensus.Propose(ctx, index.SetColdTier{PreviousID: state.ColdTier.ID})
	}
	return err
}

func (t *Tier) isReachable() bool {
	current := t.reachability.Load()
	return current.Err() == nil && current.tierID != 0 && current.tierID == t.index.GetState().ColdTier.ID
}

// callWhileReachable passes to call a context that also ends after timeout, and when a check of the marker fails.
func (t *Tier) callWhileReachable(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	current := t.reachability.Load()
	if current.Err() != nil {
		return context.Cause(current)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	defer context.AfterFunc(current, cancel)()
	return call(ctx)
}

// callWhileMounted is callWhileReachable between two checks of the marker,
// because an unmounted directory lacks every object, and every deletion succeeds in it.
func (t *Tier) callWhileMounted(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	tierID := t.index.GetState().ColdTier.ID
	return t.callWhileReachable(ctx, timeout, func(ctx context.Context) error {
		if err := t.checkMarker(ctx, tierID); err != nil {
			return err
		}
		return cmp.Or(call(ctx), t.checkMarker(ctx, tierID))
	})
}

// formatObjectName prepends the cluster ID to name, so stores can share a location.
func (t *Tier) formatObjectName(name string) string {
	return fmt.Sprintf("store-%016x/%s", t.index.GetState().ClusterID, name)
}

func (t *Tier) formatMarkerName(tierID uint64) string {
	return t.formatObjectName(fmt.Sprintf("tier-%016x", tierID))
}

func (t *Tier) formatTitleDirectory(title segment.TitleVersion) string {
	return t.formatObjectName(model.FormatPackDirectory(title))
}

func (t *Tier) formatPackName(name model.PackName) string {
	return t.formatObjectName(name.FormatPath())
}
