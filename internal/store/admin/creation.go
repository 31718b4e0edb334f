package admin

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const recoveryTimeout = 5 * time.Second

// ErrStoreExists is the error of CreateStore for nodes that hold a store.
var ErrStoreExists = errors.New("these nodes already hold a store, which was left unchanged")

// CreateStore waits until all configured nodes are running and empty, makes them a store, and
// returns once each can commit. It passes what it waits for to onProgress.
func (c *Client) CreateStore(ctx context.Context, onProgress func(error)) error {
	c.pool.EnableFrequentHeartbeats()
	var member transport.Member
	err := pollUntil(ctx, func() bool {
		var cause error
		member, cause = c.pool.FindWritableNode()
		isKnown := cause == nil || c.pool.GetNewestState().GetAppliedIndex() > 0 ||
			transport.GetBlocker(cause) == storepb.Blocker_NOT_CREATED
		if !isKnown {
			onProgress(cause)
		}
		return isKnown
	})
	if err != nil {
		return err
	}
	if c.pool.GetNewestState().GetAppliedIndex() > 0 {
		return ErrStoreExists
	}
	err = c.pool.CallNode(member, func(admin storepb.AdminServiceClient) error {
		_, err := admin.CreateStore(ctx, &storepb.Empty{})
		if status.Code(err) == codes.AlreadyExists {
			return ErrStoreExists
		}
		return err
	})
	if err != nil {
		return err
	}
	return pollUntil(ctx, func() bool {
		return !slices.ContainsFunc(c.pool.GetMembers(), func(member transport.Member) bool { return member.CheckPublish() != nil })
	})
}

// GetBlocker returns why the store cannot commit, or NO_BLOCKER. It does not block.
func (c *Client) GetBlocker() storepb.Blocker { return transport.GetBlocker(c.CheckReadiness()) }

// WaitForRecovery waits up to recoveryTimeout until each reachable node can commit, or has determined its blocker.
func (c *Client) WaitForRecovery(ctx context.Context) error {
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return err
	}
	deadline := time.Now().Add(recoveryTimeout)
	return pollUntil(ctx, func() bool {
		return time.Now().After(deadline) || !slices.ContainsFunc(c.pool.GetMembers(), func(member transport.Member) bool {
			state := member.GetReachableState()
			// A blocker is outdated once another node can commit.
			return state.GetWaitingFor() != "" && (state.Blocker == storepb.Blocker_NO_BLOCKER || c.CheckReadiness() == nil)
		})
	})
}

// AcceptLoss makes a store whose blocker is MAJORITY_LOST continue from the newest remaining index, and
// returns once it can commit. Commits that only the lost disks held are abandoned.
func (c *Client) AcceptLoss(ctx context.Context) error {
	var callError error
	err := pollUntil(ctx, func() bool {
		if c.GetBlocker() == storepb.Blocker_MAJORITY_LOST {
			_, callError = c.callNodes(ctx, c.pool.GetMembers(), func(ctx context.Context, admin storepb.AdminServiceClient) error {
				_, err := admin.AcceptLoss(ctx, &storepb.Empty{})
				return err
			})
		}
		return callError != nil || c.CheckReadiness() == nil
	})
	if err := errors.Join(err, callError); err != nil {
		return err
	}
	return c.WaitForRecovery(ctx)
}

func pollUntil(ctx context.Context, isDone func() bool) error {
	return wait.NewBackoff(readinessPollInterval, readinessPollInterval).Retry(ctx, isDone)
}
