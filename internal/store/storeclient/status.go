package storeclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/store/exchange"
)

const (
	admissionRetryAfter = 10 * time.Second
	// connectTimeout is the time that a new client allows for its first heartbeats.
	connectTimeout = time.Second
	// statusPollInterval is longer than the age of a state with frequent heartbeats.
	statusPollInterval = 250 * time.Millisecond
)

var errNoNode = errors.New("no store node is reachable")

// Status describes the store as this client sees it.
type Status = client.StoreStatus

// Values of client.StoreMember.State.
const (
	StateHealthy     = "healthy"
	StateRepairing   = "repairing"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
	StateLost        = "lost"
)

// CheckReadiness returns nil if publishes can commit, and otherwise what the store waits for. It does not block.
func (c *Client) CheckReadiness() error {
	_, err := c.findWritableNode()
	return err
}

func (c *Client) findWritableNode() (exchange.Member, error) {
	var err error
	for _, member := range c.pool.GetMembers() {
		state := member.GetReachableState()
		if state == nil {
			continue
		}
		if state.WaitingFor == "" {
			return member, nil
		}
		err = fmt.Errorf("store node %d: %s", member.ID, state.WaitingFor)
	}
	if err == nil {
		err = fmt.Errorf("%w: %s", errNoNode, c.pool.DescribeLastFailure())
	}
	return exchange.Member{}, err
}

// GetAdmission returns the tiers that the store refuses. It does not block.
//
// The fullest node stops background work, and a majority of full nodes stops soon
// work. Background work also stops while so few nodes accept shards that k is
// at most half of its normal value, since each of them then takes twice the bytes.
func (c *Client) GetAdmission() demand.Admission {
	members := c.pool.GetMembers()
	var levels []storepb.DiskLevel
	for _, member := range members {
		if state := member.GetReachableState(); state != nil {
			levels = append(levels, state.DiskLevel)
		}
	}
	var admission demand.Admission
	if len(levels) == 0 {
		return admission
	}
	slices.Sort(levels)
	faultTolerance := exchange.GetFaultTolerance(members)
	hasFewDataShards := 2*(len(levels)-faultTolerance) <= len(members)-faultTolerance
	admission.IsBusy[demand.Background] = hasFewDataShards || slices.Max(levels) >= storepb.DiskLevel_DISK_REFUSES_BACKGROUND
	admission.IsBusy[demand.Soon] = levels[min(faultTolerance, len(levels)-1)] >= storepb.DiskLevel_DISK_REFUSES_SOON
	if admission.IsBusy[demand.Background] {
		admission.RetryAfter = admissionRetryAfter
	}
	return admission
}

// waitForMembers blocks only while a new client waits for its first heartbeats.
func (c *Client) waitForMembers(ctx context.Context) ([]exchange.Member, error) {
	c.pool.EnableFrequentHeartbeats()
	members := c.pool.GetMembers()
	isUnreachable := func(member exchange.Member) bool { return member.GetReachableState() == nil }
	for time.Since(c.creationTime) < connectTimeout && (len(members) == 0 || slices.ContainsFunc(members, isUnreachable)) {
		if err := exchange.Sleep(ctx, minRetryDelay); err != nil {
			return nil, err
		}
		members = c.pool.GetMembers()
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%w at %s: %s", errNoNode, strings.Join(c.config.Addresses, ", "), c.pool.DescribeLastFailure())
	}
	return members, nil
}

// GetStatus returns the state that each node reported in its last heartbeat.
// Each member that is down or not yet repaired lowers FaultTolerance by one.
func (c *Client) GetStatus(ctx context.Context) (Status, error) {
	members, err := c.waitForMembers(ctx)
	if err != nil {
		return Status{}, err
	}
	status := Status{IsWritable: true, FaultTolerance: exchange.GetFaultTolerance(members)}
	if err := c.CheckReadiness(); err != nil {
		status.IsWritable, status.WaitingFor = false, err.Error()
	}
	for _, member := range members {
		state := member.GetReachableState()
		status.SegmentCount = max(status.SegmentCount, int64(state.GetEntryCount()))
		status.Members = append(status.Members, client.StoreMember{
			ID: uint64(member.ID), Address: member.Address, State: describeHealth(member, state, len(members)),
			Name: state.GetName(), IsLeader: state.GetLeaderId() == uint32(member.ID),
			StoredBytes: state.GetShardBytes(), DiskUsedBytes: state.GetShardBytes(), DiskTotalBytes: state.GetCapacityBytes(),
			RepairProgress: state.GetRepair().GetScannedRatio(),
		})
	}
	for _, member := range status.Members {
		if IsPending(member) {
			status.FaultTolerance = max(status.FaultTolerance-1, 0)
		}
	}
	return status, nil
}

func describeHealth(member exchange.Member, state *storepb.NodeState, memberCount int) string {
	switch {
	case state == nil && member.IsLost:
		return StateLost
	case state == nil:
		return StateUnreachable
	case state.WaitingFor != "":
		return StateRecovering
	case !state.Repair.GetIsComplete() || len(state.Members) != memberCount:
		return StateRepairing
	default:
		return StateHealthy
	}
}
