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
		switch {
		case err != nil || ctx.Err() != nil || !t.isReachable():
			return cmp.Or(deletions.Wait(), err)
		case pending.Node != 0 && t.shouldAbort(pending):
			t.proposeCommand(ctx, index.AbortPack{PackName: pending.PackName, Node: t.ID})
		case pending.Node == 0 && t.shouldDelete(pending):
			deletions.Go(func() error { return t.deletePack(ctx, pending) })
		}
	}
	return deletions.Wait()
}

// shouldAbort leaves a pack to the member that began it, unless a purge waits. A member that
// is declared lost may only be paused, and could complete the upload after the deletion.
func (t *Tier) shouldAbort(pending index.BeginPack) bool {
	if _, isMoving := t.movingPacks.Load(pending.PackName); pending.Node == t.ID {
		return !isMoving
	}
	state := t.index.GetState()
	return !pending.IsCommittable(state) && (state.RemovedNodes.Contains(pending.Node) || t.isPurged(pending.Title))
}

func (t *Tier) shouldDelete(aborted index.BeginPack) bool {
	owners := cmp.Or(t.findDeleters(aborted), model.AllNodes)
	return owners.Contains(t.ID) && t.ownsTitle(aborted.Title, owners&t.Pool.GetColdTierNodes().Writable)
}

func (t *Tier) isPurged(title segment.TitleVersion) bool {
	_, err := t.index.Lookup(segment.Key{Title: title})
	return errors.Is(err, model.ErrRetired)
}

// findDeleters returns the members that may delete a complete pack. Unless its title is purged, they must have
// run since it began. This store may otherwise be a restored backup of one that has committed the pack later.
func (t *Tier) findDeleters(pending index.BeginPack) (nodes model.NodeSet) {
	if t.isPurged(pending.Title) {
		return model.AllNodes
	}
	state := t.index.GetState()
	for _, member := range state.Members {
		if member.Incarnation > 0 && member.Incarnation <= pending.StartIndex {
			nodes |= model.NewNodeSet(member.ID)
		}
	}
	return nodes &^ state.LostNodes
}

func (t *Tier) deletePack(ctx context.Context, pending index.BeginPack) error {
	name, tierID := pending.PackName, t.index.GetState().ColdTier.ID
	keepsCompletePack := !t.findDeleters(pending).Contains(t.ID)
	failpoint.PauseIfArmed(failpoint.PackDeleteHook)
	// Every deletion succeeds in an unmounted directory.
	err := cmp.Or(t.checkMarker(ctx, tierID), t.deleteObjects(ctx, name, keepsCompletePack), t.checkMarker(ctx, tierID))
	if err != nil {
		return err
	}
	t.proposeCommand(ctx, index.ForgetPack{PackName: name})
	return nil
}

// deleteObjects deletes a pack and any partial upload of it. For the ID 0, it deletes all objects of the title version.
func (t *Tier) deleteObjects(ctx context.Context, name model.PackName, keepsCompletePack bool) error {
	return t.callWhileReachable(ctx, deletionTimeout, func(ctx context.Context) error {
		directory, baseName := t.formatTitleDirectory(name.Title), path.Base(t.formatPackName(name))
		for entry, err := range t.objects.ListDirectory(ctx, directory, objectstore.Entry{}) {
			if keepsCompletePack && entry.Name == baseName {
				t.Logger.Warn(model.KeptPackMessage, "name", t.formatPackName(name))
			} else if err == nil && (name.ID == 0 || entry.BelongsTo(baseName)) {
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
