package admin

import (
	"context"
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// AddMember makes the node that runs at address a member. Existing segments
// tolerate the larger minority only once WaitHealthy returns.
func (c *Client) AddMember(ctx context.Context, id model.NodeID, address string) error {
	err := c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.AddMember(ctx, &storepb.AddMemberRequest{Id: uint32(id), Address: address})
		return err
	})
	// A status from before the next heartbeat would show the smaller cluster as healthy.
	for err == nil {
		if _, isMember := c.pool.FindMember(id); isMember {
			break
		}
		err = wait.Sleep(ctx, statusPollInterval)
	}
	return err
}

// DeclareLost tells every reachable node that the disk of node id is gone. They
// stop waiting for it, and move its share of each segment to the other nodes.
// It returns the other nodes that it could not tell.
func (c *Client) DeclareLost(ctx context.Context, id model.NodeID) (unreachable []model.NodeID, err error) {
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return nil, err
	}
	if lost, isMember := c.pool.FindMember(id); !isMember {
		return nil, fmt.Errorf("store node %d is not a member", id)
	} else if lost.GetReachableState() != nil {
		return nil, fmt.Errorf("store node %d is running at %s, so it is not lost", id, lost.Address)
	}
	unreachable, err = c.callAllNodes(ctx, func(ctx context.Context, admin storepb.AdminServiceClient) error {
		_, err := admin.DeclareLost(ctx, &storepb.DeclareLostRequest{Id: uint32(id)})
		return err
	})
	return slices.DeleteFunc(unreachable, func(other model.NodeID) bool {
		member, _ := c.pool.FindMember(other)
		return other == id || member.IsLost
	}), err
}

// WaitHealthy returns once every member is healthy or declared lost. It passes
// each status before that to onProgress.
func (c *Client) WaitHealthy(ctx context.Context, onProgress func(storeclient.Status)) error {
	c.pool.EnableFrequentHeartbeats()
	for {
		// The delay comes first, so that the states are newer than the call.
		if err := wait.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
		current, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		if current.IsWritable && !slices.ContainsFunc(current.Members, storeclient.IsPending) {
			return nil
		}
		onProgress(current)
	}
}
