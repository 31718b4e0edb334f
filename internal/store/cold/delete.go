package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentDeletions = 32
	deletionTimeout        = time.Minute
	// deletionReportDelay is the wait after which a purge tells its operator what it waits for.
	deletionReportDelay = 5 * time.Second
	// lostPackInterval is the delay between two deletions of the packs that lost members have begun.
	lostPackInterval = 5 * time.Second
	// lateUploadPeriod is the time for which a server may still complete an upload whose request has failed.
	lateUploadPeriod = 30 * time.Second
)

// deleteAbortedPacks deletes this node's share of the packs of purged titles and of failed moves.
func (t *Tier) deleteAbortedPacks(ctx context.Context) (err error) {
	defer func() { recordResult(&t.deletionFailure, err) }()
	if t.index.GetState().ColdTier.PendingCount == 0 {
		return nil // The scan would step over the deleted record of each recent pack.
	}
	var deletions errgroup.Group
	deletions.SetLimit(maxConcurrentDeletions)
	for pending, err := range t.index.ScanPendingPacks() {
		switch {
		case err != nil || ctx.Err() != nil || !t.isReachable() || (t.checkSharedLocation() != nil && !t.isNeverShared()):
			return cmp.Or(deletions.Wait(), err)
		case pending.Node != 0 && t.shouldAbort(pending):
			t.proposeCommand(ctx, index.AbortPack{PackName: pending.PackName, Node: t.ID})
		case pending.Node == 0 && t.shouldDelete(pending):
			deletions.Go(func() error { return t.deletePack(ctx, pending) })
		}
	}
	return deletions.Wait()
}

// shouldAbort leaves a pack to the member that began it, until that is removed. A member that
// is declared lost may only be paused, and could complete the upload after the deletion.
func (t *Tier) shouldAbort(pending index.BeginPack) bool {
	if _, isMoving := t.movingPacks.Load(pending.PackName); pending.Node == t.ID {
		_, mayComplete := t.unansweredUploads.Load(pending.PackName)
		return !isMoving && !mayComplete
	}
	return t.index.GetState().RemovedNodes.Contains(pending.Node)
}

// awaitLateUpload keeps a pack pending, so that its deletion and any purge follow a late completion of its failed upload.
func (t *Tier) awaitLateUpload(name model.PackName) {
	t.unansweredUploads.Store(name, nil)
	time.AfterFunc(lateUploadPeriod, func() { t.unansweredUploads.Delete(name) })
}

// runLostPackDeletions repeats the deletion of the packs that lost members have begun. Those stay pending
// until their member returns or is removed, so an upload that completes late is deleted too.
func (t *Tier) runLostPackDeletions(ctx context.Context) {
	for delay := pollInterval; wait.Sleep(ctx, delay) == nil; {
		// A pack that is pending in a later scan than this state has not committed, and never will.
		state := t.index.GetState()
		if delay = pollInterval; state.LostNodes == 0 || !t.isReachable() || t.checkSharedLocation() != nil {
			continue
		}
		delay = lostPackInterval
		for pending, err := range t.index.ScanPendingPacks() {
			isAbandoned := state.LostNodes.Contains(pending.Node) && pending.StartIndex <= state.AppliedIndex
			if err == nil && isAbandoned && t.shouldDelete(pending) {
				err = t.deletePendingObjects(ctx, pending)
			}
			if err != nil && ctx.Err() == nil {
				t.Logger.Warn("could not delete the pack of a lost store node", "error", err)
			}
		}
	}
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
	failpoint.PauseIfArmed(failpoint.PackDeleteHook)
	if err := t.deletePendingObjects(ctx, pending); err != nil {
		return err
	}
	t.proposeCommand(ctx, index.ForgetPack{PackName: pending.PackName})
	return nil
}

func (t *Tier) deletePendingObjects(ctx context.Context, pending index.BeginPack) error {
	keepsCompletePack := !t.findDeleters(pending).Contains(t.ID)
	err := t.callWhileMounted(ctx, deletionTimeout, func(ctx context.Context) error {
		return t.deleteObjects(ctx, pending.PackName, keepsCompletePack)
	})
	if err != nil || pending.ID != 0 || t.isNeverShared() {
		return err
	}
	return t.confirmWithMajority(ctx, model.FormatPackDirectory(pending.Title)+"/", storepb.Code_NOT_FOUND)
}

// DeletePurgedVersion deletes all objects of a title version that this node knows as retired.
func (t *Tier) DeletePurgedVersion(ctx context.Context, title segment.TitleVersion) error {
	if !t.isPurged(title) {
		return fmt.Errorf("title version %s is not retired", title.Version)
	}
	return t.deletePendingObjects(ctx, index.BeginPack{PackName: model.PackName{Title: title}})
}

// deleteObjects deletes a pack and any partial upload of it. For the ID 0, it deletes all objects of the title version.
func (t *Tier) deleteObjects(ctx context.Context, name model.PackName, keepsCompletePack bool) error {
	return t.callWhileReachable(ctx, deletionTimeout, func(ctx context.Context) error {
		directory, baseName := t.formatTitleDirectory(name.Title), path.Base(t.formatPackName(name))
		for entry, err := range t.listDirectory(ctx, directory) {
			if keepsCompletePack && entry.Name == baseName {
				if _, isLogged := t.keptPacks.LoadOrStore(name, nil); !isLogged {
					t.Logger.Warn(model.KeptPackMessage, "name", t.formatPackName(name))
				}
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
	for t.hasPurgedPacks(ctx) {
		if wait.Sleep(ctx, pollInterval) != nil {
			return errors.New("the purged packs are not yet deleted from the cold tier, whose faults `playhead status` names")
		}
	}
	return nil
}

func (t *Tier) hasPurgedPacks(ctx context.Context) bool {
	for pending, err := range t.index.ScanPendingPacks() {
		if err == nil {
			_, err = t.index.Lookup(segment.Key{Title: pending.Title})
		}
		switch {
		case err == nil || errors.Is(err, model.ErrNotFound):
		case errors.Is(err, model.ErrRetired) && t.index.GetState().LostNodes.Contains(pending.Node):
			// The pack of a lost member stays pending after its deletion.
			if t.confirmWithMajority(ctx, model.FormatPackDirectory(pending.Title)+"/", storepb.Code_NOT_FOUND) != nil {
				return true
			}
		default:
			return true
		}
	}
	return false
}
