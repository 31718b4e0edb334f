package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentDeletions = 32
	deletionTimeout        = time.Minute
	// deletionReportDelay is the wait after which a purge tells its operator what it waits for.
	deletionReportDelay = 5 * time.Second
)

// deleteAbortedPacks deletes this node's share of the packs of purged titles and of failed moves.
func (t *Tier) deleteAbortedPacks(ctx context.Context) (err error) {
	defer func() { recordResult(&t.deletionFailure, err) }()
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentDeletions)
	for pending, err := range t.index.ScanPendingPacks() {
		if err != nil || ctx.Err() != nil || !t.isReachable() {
			return cmp.Or(deletions.Wait(), err)
		} else if t.shouldAbort(pending) {
			deletions.Go(func() error { return t.deletePack(ctx, pending.PackName) })
		}
	}
	return deletions.Wait()
}

func (t *Tier) shouldAbort(pending index.BeginPack) bool {
	if !pending.IsCommittable(t.index.GetState()) {
		return t.ownsTitle(pending.Title, t.Pool.GetColdTierNodes().Writable)
	}
	_, isMoving := t.movingPacks.Load(pending.PackName)
	return pending.Node == t.ID && !isMoving
}

func (t *Tier) deletePack(ctx context.Context, name model.PackName) error {
	tierID := t.index.GetState().ColdTier.ID
	if !t.proposeCommand(ctx, index.AbortPack{PackName: name, Node: t.ID}) {
		return nil
	}
	failpoint.PauseIfArmed(failpoint.PackDeleteHook)
	// Every deletion succeeds in an unmounted directory.
	if err := cmp.Or(t.checkMarker(ctx, tierID), t.deleteObjects(ctx, name), t.checkMarker(ctx, tierID)); err != nil {
		return err
	}
	t.proposeCommand(ctx, index.ForgetPack{PackName: name})
	return nil
}

// deleteObjects deletes a pack and any partial upload of it. For the ID 0, it deletes all objects of the title version.
func (t *Tier) deleteObjects(ctx context.Context, name model.PackName) error {
	return t.callWhileReachable(ctx, deletionTimeout, func(ctx context.Context) error {
		directory := t.formatTitleDirectory(name.Title)
		for entry, err := range t.objects.ListDirectory(ctx, directory, objectstore.Entry{}) {
			if err == nil && (name.ID == 0 || entry.BelongsTo(path.Base(t.formatPackName(name)))) {
				err = t.objects.Delete(ctx, path.Join(directory, entry.Name))
			}
			if err != nil {
				return fmt.Errorf("delete from %s: %w", directory, err)
			}
		}
		if name.ID != 0 || t.objects.IsRemote() {
			return nil
		}
		return t.objects.Delete(ctx, directory)
	})
}

// WaitUntilPurged returns nil once the tier has no object of a title version that this node knows as retired.
// It fails after deletionReportDelay, and the caller repeats it.
func (t *Tier) WaitUntilPurged(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deletionReportDelay)
	defer cancel()
	for t.hasPurgedPacks() {
		if wait.Sleep(ctx, pollInterval) != nil {
			return errors.New("the purged packs are not yet deleted from the cold tier, whose faults `playhead status` names")
		}
	}
	return nil
}

func (t *Tier) hasPurgedPacks() bool {
	for pending, err := range t.index.ScanPendingPacks() {
		if err == nil {
			_, err = t.index.Lookup(segment.Key{Title: pending.Title})
		}
		if err != nil && !errors.Is(err, model.ErrNotFound) {
			return true
		}
	}
	return false
}
