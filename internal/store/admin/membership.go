package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// stalledRepairTimeout exceeds the longest delay between repair attempts plus two rounds of reclamation.
const stalledRepairTimeout = 15 * time.Second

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

// DeclareLost tells every reachable node that the disk of node id is gone. They stop waiting for
// it and, if it is a member, move its share of each segment to the other nodes. It returns the
// other members that it could not tell.
func (c *Client) DeclareLost(ctx context.Context, id model.NodeID) (unreachable []model.NodeID, err error) {
	members, err := c.pool.WaitForMembers(ctx)
	if err != nil {
		return nil, err
	}
	if lost, isMember := c.pool.FindMember(id); isMember && lost.GetReachableState() != nil {
		return nil, fmt.Errorf("store node %d is running at %s, so it is not lost", id, lost.Address)
	}
	var mutex sync.Mutex
	addresses := map[uint32]string{}
	declare := func(ctx context.Context, admin storepb.AdminServiceClient) error {
		response, err := admin.DeclareLost(ctx, &storepb.DeclareLostRequest{Id: uint32(id)})
		mutex.Lock()
		defer mutex.Unlock()
		maps.Copy(addresses, response.GetAddresses())
		return err
	}
	members = slices.DeleteFunc(slices.Clone(members), func(member transport.Member) bool { return member.ID == id })
	silent, err := c.callNodes(ctx, members, declare)
	if err != nil {
		return nil, err
	}
	if _, isKnown := addresses[uint32(id)]; !isKnown {
		return nil, fmt.Errorf("no reachable store node has node %d as a member or in its --peers", id)
	}
	var candidates []transport.Member
	for other, address := range addresses {
		if _, isMember := c.pool.FindMember(model.NodeID(other)); !isMember && other != uint32(id) && address != "" {
			candidates = append(candidates, transport.Member{ID: model.NodeID(other), Connection: &transport.Connection{Address: address}})
		}
	}
	for _, member := range members {
		if silent.Contains(member.ID) && !member.IsLost {
			unreachable = append(unreachable, member.ID)
		}
	}
	_, err = c.callNodes(ctx, candidates, declare)
	return unreachable, err
}

// SetDraining begins or cancels the removal of the members ids. The store removes them by itself
// once the other nodes hold their share, and WaitHealthy returns after that.
func (c *Client) SetDraining(ctx context.Context, ids []model.NodeID, isDraining bool) error {
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return err
	}
	request := &storepb.SetDrainingRequest{IsDraining: isDraining, ObservedIndex: c.pool.GetNewestState().GetAppliedIndex()}
	for _, id := range ids {
		request.Ids = append(request.Ids, uint32(id))
	}
	return c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.SetDraining(ctx, request)
		return err
	})
}

// GetRemovedNodes returns the former members. It does not block.
func (c *Client) GetRemovedNodes() model.NodeSet {
	return model.NodeSet(c.pool.GetNewestState().GetRemovedNodes())
}

// WaitHealthy returns once every member is healthy or declared lost, and every segment survives
// the loss of any minority. It passes each other status to onProgress. It returns model.ErrFull
// if the repair lacks space and the stored bytes have not changed for stalledRepairTimeout.
func (c *Client) WaitHealthy(ctx context.Context, onProgress func(storeclient.Status)) error {
	c.pool.EnableFrequentHeartbeats()
	lastStoredBytes, lastProgressTime := int64(0), time.Now()
	// By the second poll, the nodes have seen each other's states too.
	for healthyCount := 0; healthyCount < 2; {
		// The delay comes first, so that the states are newer than the call.
		if err := wait.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
		current, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		if storedBytes, lacksSpace := c.getSpaceUsage(); !lacksSpace || storedBytes != lastStoredBytes {
			lastStoredBytes, lastProgressTime = storedBytes, time.Now()
		} else if time.Since(lastProgressTime) > stalledRepairTimeout {
			return fmt.Errorf("the repair is incomplete, and resumes once there is space; %w", model.ErrFull)
		}
		isDraining := slices.ContainsFunc(c.pool.GetMembers(), func(member transport.Member) bool { return member.IsDraining })
		if healthyCount++; !current.IsWritable || isDraining || !c.pool.GetNewestState().IsRepaired ||
			slices.ContainsFunc(current.Members, storeclient.IsPending) {
			healthyCount = 0
			onProgress(current)
		}
	}
	return nil
}

// getSpaceUsage returns the shard bytes of all reachable members, and whether any of their repairs lacks space.
func (c *Client) getSpaceUsage() (storedBytes int64, lacksSpace bool) {
	for _, member := range c.pool.GetMembers() {
		state := member.GetReachableState()
		storedBytes += state.GetShardBytes()
		lacksSpace = lacksSpace || state.GetRepair().GetLacksSpace()
	}
	return storedBytes, lacksSpace
}

// DescribeWait returns what WaitHealthy waits for in status.
func DescribeWait(status storeclient.Status) string {
	causes := slices.Clone(status.Advice)
	for _, member := range status.Members {
		switch member.State {
		case storeclient.StateRepairing:
			causes = append(causes, fmt.Sprintf("node %d is repairing (%.0f%%)", member.ID, 100*member.RepairProgress))
		case storeclient.StateRecovering, storeclient.StateDraining:
			causes = append(causes, fmt.Sprintf("node %d is %s", member.ID, member.State))
		}
	}
	return cmp.Or(status.WaitingFor, strings.Join(causes, "; "), "the nodes are committing the end of the repair")
}
