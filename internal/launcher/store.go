package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// Start-up stops waiting once the store has asked for an operator for this long. Advice
	// can end by itself, in particular during the growth of a full store.
	blockerTimeout      = 2 * time.Second
	adviceTimeout       = 10 * time.Second
	growthAdviceTimeout = time.Minute
)

var errNeedsOperator = errors.New("the store needs an operator")

// storeCountError is the number of store nodes with which the cluster must start again.
type storeCountError int

func (e storeCountError) Error() string {
	return fmt.Sprintf("the cluster must start again with %d store nodes", int(e))
}

func hasStoreFiles(directory string) bool {
	paths, _ := fs.Glob(os.DirFS(directory), RoleStore+"-*/*") // The pattern is valid.
	return len(paths) > 0
}

func newEmptyStoreError(directory string) error {
	return fmt.Errorf("%s has held a store, but the data directories of its store nodes are empty: mount their disks, or "+
		"restore them from a backup. To create a new store instead, delete %s", directory, filepath.Join(directory, layoutFileName))
}

// waitForCluster creates or grows the store, and waits until nodes are ready. The
// store nodes come first in nodes, in the order of storeAddresses and of their IDs.
func (l *launcher) waitForCluster(ctx context.Context, nodes []Node, storeAddresses []string) error {
	store, err := l.config.ConnectToStore(storeAddresses)
	if err != nil {
		return err
	}
	defer store.Close()
	progress := rate.Sometimes{Interval: progressInterval}
	progress.Do(func() {})
	reportWait := func(cause error) { progress.Do(func() { l.printf("waiting: %v", cause) }) }
	if l.layout.IsCreating {
		if err := store.CreateStore(ctx, reportWait); err != nil && !errors.Is(err, admin.ErrStoreExists) {
			return err
		}
		l.layout.IsCreating = false
		if err := writeLayout(l.config.DataDirectory, l.layout); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timeout := adviceTimeout
	if l.layout.IsGrowing {
		timeout = growthAdviceTimeout
	}
	go func() { cancel(l.monitorStore(ctx, store, timeout)) }()
	highestID, err := l.checkStoreCount(ctx, store, reportWait)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	} else if highestID != len(storeAddresses) {
		return storeCountError(highestID)
	}
	if err := l.growStore(ctx, store, storeAddresses, reportWait); errors.Is(err, model.ErrFull) {
		return fmt.Errorf("%w: %w", errNeedsOperator, err)
	} else if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	for offset, node := range nodes {
		isRemoved := node.Role == RoleStore && store.GetRemovedNodes().Contains(model.NodeID(offset+1))
		if !isRemoved && !l.waitForNode(ctx, node) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// monitorStore returns an error once the store cannot become healthy by itself.
func (l *launcher) monitorStore(ctx context.Context, store *admin.Client, adviceTimeout time.Duration) error {
	for lastNormalTime := time.Now(); wait.Sleep(ctx, readinessPollInterval) == nil; {
		status, _ := store.GetStatus(ctx)
		blocker, elapsed := store.GetBlocker(), time.Since(lastNormalTime)
		switch {
		case blocker < storepb.Blocker_NOT_CREATED && len(status.Advice) == 0:
			lastNormalTime = time.Now()
		case blocker == storepb.Blocker_NOT_CREATED && elapsed > blockerTimeout:
			return newEmptyStoreError(l.config.DataDirectory)
		case blocker == storepb.Blocker_MAJORITY_LOST && elapsed > blockerTimeout, elapsed > adviceTimeout:
			return fmt.Errorf("%w: %s", errNeedsOperator, cmp.Or(status.WaitingFor, strings.Join(status.Advice, "; ")))
		}
	}
	return ctx.Err()
}

// checkStoreCount compares the requested number of members with the store and the layout, whose removed nodes do not
// count. It returns the highest ID that is to be a member, and extends the layout up to that.
func (l *launcher) checkStoreCount(ctx context.Context, store *admin.Client, reportWait func(error)) (int, error) {
	var status storeclient.Status
	err := retryUntilSuccess(ctx, func() (err error) {
		if err = store.CheckReadiness(); err == nil {
			status, err = store.GetStatus(ctx)
		}
		return err
	}, reportWait)
	if err != nil {
		return 0, err
	}
	stored := l.layout
	highestID, err := l.applyStoreCount(len(status.Members), store.GetRemovedNodes().Len())
	if l.layout.PendingCount = 0; l.layout != stored {
		err = cmp.Or(writeLayout(l.config.DataDirectory, l.layout), err)
	}
	return highestID, err
}

// applyStoreCount is checkStoreCount on l.layout in memory.
func (l *launcher) applyStoreCount(memberCount, removedCount int) (int, error) {
	previousCount := cmp.Or(l.layout.RequestedCount, l.layout.StoreCount)
	requestedCount := cmp.Or(l.requestedStoreCount, l.layout.PendingCount, previousCount)
	switch highestID := requestedCount + removedCount; {
	case requestedCount == previousCount: // A repeated command must undo neither a removal nor a restore.
		if l.requestedStoreCount != 0 && highestID > l.layout.StoreCount {
			l.printf("--stores is still %d, but `playhead store remove` has left %d nodes; to grow again, start once with --stores %[2]d",
				requestedCount, l.layout.StoreCount-removedCount)
		}
		highestID = min(max(highestID, memberCount+removedCount), l.layout.StoreCount)
		l.layout.IsGrowing = l.layout.IsGrowing || highestID > memberCount+removedCount
		return highestID, nil
	case requestedCount < memberCount:
		return 0, fmt.Errorf("--stores is %d, but %s holds a store of %d nodes, and only `playhead store remove` shrinks it",
			requestedCount, l.config.DataDirectory, memberCount)
	default:
		highestID = min(highestID, model.MaxNodeCount) // growStore takes the rest from the removed nodes.
		l.layout.RequestedCount, l.layout.IsGrowing = requestedCount, l.layout.IsGrowing || requestedCount > memberCount
		l.layout.StoreCount = max(l.layout.StoreCount, highestID)
		return highestID, nil
	}
}

func retryUntilSuccess(ctx context.Context, attempt func() error, reportWait func(error)) error {
	return wait.NewBackoff(readinessPollInterval, readinessPollInterval).Retry(ctx, func() bool {
		err := attempt()
		if err != nil {
			reportWait(err)
		}
		return err == nil
	})
}

// growStore adds the nodes that are not members, as after a restore from before a growth. During a
// growth it also waits for the repair. If ctx is done first, the next run resumes the growth.
func (l *launcher) growStore(ctx context.Context, store *admin.Client, addresses []string, reportWait func(error)) error {
	err := retryUntilSuccess(ctx, func() error {
		err := store.CheckReadiness()
		for ordinal, address := range addresses {
			removed := store.GetRemovedNodes()
			needsRemovedID := l.layout.IsGrowing && l.layout.RequestedCount+removed.Len() > model.MaxNodeCount
			if id := model.NodeID(ordinal + 1); err == nil && (!removed.Contains(id) || needsRemovedID) {
				err = store.AddMember(ctx, id, address)
			}
		}
		return err
	}, reportWait)
	if err != nil || !l.layout.IsGrowing {
		return err
	}
	l.printf("growing the store to %d nodes", len(addresses)-store.GetRemovedNodes().Len())
	err = store.WaitHealthy(ctx, func(status storeclient.Status) { reportWait(errors.New(admin.DescribeWait(status))) })
	if err != nil {
		return err
	}
	l.layout.IsGrowing = false
	return writeLayout(l.config.DataDirectory, l.layout)
}
