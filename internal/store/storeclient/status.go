package storeclient

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

const backpressureRetryAfter = 10 * time.Second

// Status describes the store as this client sees it.
type Status = client.StoreStatus

// Values of client.StoreMember.State.
const (
	StateHealthy     = "healthy"
	StateRepairing   = "repairing"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
	StateDraining    = "draining"
	StateLost        = "lost"
)

// CheckReadiness returns nil if publishes can commit, and otherwise what the store waits for. It does not block.
func (c *Client) CheckReadiness() error {
	_, err := c.pool.FindWritableNode()
	return err
}

// CheckReadable is CheckReadiness, but also succeeds while a majority runs and waits for the other members.
func (c *Client) CheckReadable() error {
	members, waitingCount := c.pool.GetMembers(), 0
	for _, member := range members {
		if state := member.GetReachableState(); state.GetBlocker() == storepb.Blocker_MISSING_NODES && state.AppliedIndex > 0 {
			waitingCount++
		}
	}
	if 2*waitingCount > len(members) {
		return nil
	}
	return c.CheckReadiness()
}

// GetPublishCapacity returns the capacity and the use of the publish path. It does not block.
func (c *Client) GetPublishCapacity() model.PublishCapacity { return c.pool.GetPublishCapacity() }

// GetBackpressure returns the tiers that the store refuses. It does not block.
//
// The fullest node stops background work, and a majority of full nodes stops soon
// work. Background work also stops while so few nodes accept shards that k is
// at most half of its normal value, since each of them then takes twice the bytes.
func (c *Client) GetBackpressure() demand.Backpressure {
	members := c.pool.GetMembers()
	var levels []storepb.DiskLevel
	for _, member := range members {
		if state := member.GetReachableState(); state != nil {
			levels = append(levels, state.DiskLevel)
		}
	}
	var backpressure demand.Backpressure
	if len(levels) == 0 {
		return backpressure
	}
	slices.Sort(levels)
	faultTolerance := transport.GetFaultTolerance(members)
	hasFewDataShards := 2*(len(levels)-faultTolerance) <= len(members)-faultTolerance
	backpressure.IsBusy[demand.Background] = hasFewDataShards || slices.Max(levels) >= storepb.DiskLevel_DISK_REFUSES_BACKGROUND
	backpressure.IsBusy[demand.Soon] = levels[min(faultTolerance, len(levels)-1)] >= storepb.DiskLevel_DISK_REFUSES_SOON
	if backpressure.IsBusy[demand.Background] {
		backpressure.RetryAfter = backpressureRetryAfter
	}
	return backpressure
}

// GetStatus returns the state that each node reported in its last heartbeat.
// Each member that is down or not yet repaired lowers FaultTolerance by one.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	members, err := c.pool.WaitForMembers(ctx)
	if err != nil {
		return Status{}, err
	}
	newest := c.pool.GetNewestState()
	status := Status{IsWritable: true, FaultTolerance: int(newest.RepairedTolerance), ColdTier: c.describeColdTier()}
	status.SegmentCount = int64(newest.EntryCount)
	if err = c.CheckReadiness(); err == nil {
		status.Advice, err = listAdvice(members), checkDisks(members)
	}
	if err != nil {
		status.IsWritable, status.WaitingFor = false, err.Error()
	}
	if c.isFreeingSpace() {
		status.Advice = slices.DeleteFunc(status.Advice, func(advice string) bool { return advice == model.ErrFull.Error() })
	}
	for _, member := range members {
		state := member.GetReachableState()
		status.Members = append(status.Members, client.StoreMember{
			ID: uint64(member.ID), Address: member.Address, State: describeHealth(member, state, newest),
			Name: member.GetLastState().GetName(), Version: member.GetLastState().GetVersion(), Label: formatLabel(member),
			Zone:        member.GetLastState().GetZone(),
			IsLeader:    state.GetLeaderId() == uint32(member.ID),
			StoredBytes: state.GetShardBytes(), DiskUsedBytes: state.GetShardBytes(), DiskTotalBytes: state.GetCapacityBytes(),
			RepairProgress: state.GetRepair().GetScannedRatio(),
		})
	}
	for _, member := range status.Members {
		if IsPending(member) {
			status.FaultTolerance = max(status.FaultTolerance-1, 0)
		}
	}
	status.Warnings = listZoneWarnings(status.Members, transport.GetFaultTolerance(members))
	return status, nil
}

// listZoneWarnings names the zones with more than faultTolerance members.
func listZoneWarnings(members []client.StoreMember, faultTolerance int) (warnings []string) {
	idsByZone := map[string][]uint64{}
	for _, member := range members {
		idsByZone[member.Zone] = append(idsByZone[member.Zone], member.ID)
	}
	for _, zone := range slices.Sorted(maps.Keys(idsByZone)) {
		if zone != "" && len(idsByZone[zone]) > faultTolerance {
			warnings = append(warnings, fmt.Sprintf("zone %q holds store nodes %d, but the store survives the loss of only %d",
				zone, idsByZone[zone], faultTolerance))
		}
	}
	return warnings
}

// destroyedAdvice is the element of Status.Advice for destroyed segments.
const destroyedAdvice = "stored segments are destroyed; restore the disks, or run `playhead purge --unreadable` " +
	"to have their titles encoded again"

// listAdvice names the faults of a writable store that only an operator can end.
func listAdvice(members []transport.Member) (advice []string) {
	spaceCount := 0
	for _, member := range members {
		state := member.GetReachableState()
		if state == nil && !member.IsLost {
			advice = append(advice, DescribeUnreachableNode(members, member.ID))
		}
		peers := transport.FindReporters(members, member.ID, (*storepb.NodeState).GetUnreachableNodes)
		if state != nil && len(peers) > 0 {
			advice = append(advice, fmt.Sprintf("the link from store nodes %d to store node %d is down: check the network",
				peers, member.ID))
		}
		if state.GetWaitingFor() == "" {
			advice = append(advice, state.GetAdvice()...)
		}
		if fault := state.GetDiskFault(); fault != "" {
			action := fmt.Sprintf("repair or replace it, or stop the node and run `playhead store declare-lost %d`", member.ID)
			if checkDisks(members) != nil {
				action = "repair it and keep its data, because too few other disks work"
			}
			advice = append(advice, fmt.Sprintf("store node %d has a failing disk (%s): %s", member.ID, fault, action))
		}
		if state.GetRepair().GetHasDestroyedEntries() {
			advice = append(advice, destroyedAdvice)
		}
		if state.GetRepair().GetLacksSpace() {
			advice = append(advice, model.ErrFull.Error())
		}
		if !member.IsLost && !member.IsDraining && state.GetDiskLevel() != storepb.DiskLevel_DISK_FULL {
			spaceCount++
		}
	}
	if spaceCount <= transport.GetFaultTolerance(members) {
		advice = append(advice, model.ErrFull.Error())
	}
	slices.Sort(advice)
	return slices.Compact(advice)
}

// DescribeUnreachableNode returns the advice for a member that is unreachable and not declared lost.
func DescribeUnreachableNode(members []transport.Member, id model.NodeID) string {
	if IsReachableFromPeers(members, id) {
		return fmt.Sprintf("store node %d is unreachable from this process, but answers other store nodes: check the network", id)
	}
	return fmt.Sprintf("store node %d is unreachable: start it, or run `playhead store declare-lost %[1]d`", id)
}

// IsReachableFromPeers reports whether node id answered the heartbeats of any reachable member, as of that member's last state.
func IsReachableFromPeers(members []transport.Member, id model.NodeID) bool {
	return len(transport.FindReporters(members, id, (*storepb.NodeState).GetReachableNodes)) > 0
}

// checkDisks fails if disk faults leave too few running members for a publish.
func checkDisks(members []transport.Member) error {
	var faulty []model.NodeID
	workingCount := 0
	for _, member := range members {
		if state := member.GetReachableState(); state.GetDiskFault() != "" {
			faulty = append(faulty, member.ID)
		} else if state != nil || IsReachableFromPeers(members, member.ID) {
			workingCount++
		}
	}
	if len(faulty) > 0 && workingCount <= transport.GetFaultTolerance(members) {
		return fmt.Errorf("new segments wait for the failing disks of store nodes %d", faulty)
	}
	return nil
}

func describeHealth(member transport.Member, state, newest *storepb.NodeState) string {
	switch {
	case state == nil && member.IsLost:
		return StateLost
	case state == nil:
		return StateUnreachable
	case state.WaitingFor != "":
		return StateRecovering
	case member.IsDraining:
		return StateDraining
	case !state.Repair.GetIsComplete() || state.MembershipIndex != newest.MembershipIndex:
		return StateRepairing
	default:
		return StateHealthy
	}
}

// IsPending reports whether member is neither healthy nor declared lost.
func IsPending(member client.StoreMember) bool {
	return member.State != StateHealthy && member.State != StateLost
}

func formatLabel(member transport.Member) string {
	return fmt.Sprintf("store node %d (%s)", member.ID, member.Address)
}
