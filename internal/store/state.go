package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	stateRefreshInterval = transport.StateInterval
	// indexReserveBytes of the file system are never used for shards, so that the
	// index can still commit a purge. The last watermark adds a proportional reserve.
	indexReserveBytes = 1 << 30
	// A shard that replaces another may borrow the reserve down to replacementReserveBytes.
	replacementReserveBytes = indexReserveBytes / 2
	// writeFailureBackoff is the time after a failed write for which uploads leave this node out.
	writeFailureBackoff = 2 * time.Second
	// electionDuration covers an election and the commits that have waited for it.
	electionDuration = 500 * time.Millisecond
	// maxDiskStall is the duration of one read or write from which the disk counts as failed.
	maxDiskStall = 5 * time.Second
	// maxReadStall is the duration of one read from which readers avoid the node.
	maxReadStall   = 500 * time.Millisecond
	shutdownReason = "the node is shutting down"
)

// watermarks holds the share of the capacity at which each storepb.DiskLevel above normal begins.
var watermarks = [...]float64{0.80, 0.90, 0.97}

func computeDiskLevel(usedBytes, capacityBytes int64) (level storepb.DiskLevel) {
	for _, watermark := range watermarks {
		if float64(usedBytes) >= watermark*float64(capacityBytes) {
			level++
		}
	}
	return level
}

// GetState returns the state as of at most stateRefreshInterval ago.
func (s *server) GetState() *storepb.NodeState { return s.state.Load() }

func (s *server) checkReadiness() error {
	if reason := s.GetState().WaitingFor; reason != "" {
		return errors.New(reason)
	}
	return nil
}

func (s *server) runStateRefresh(ctx context.Context) {
	for wait.Sleep(ctx, stateRefreshInterval) == nil {
		s.refreshState()
		s.watchPeriod.updateLength(s.index.GetState().RemovedNodes)
	}
	state := s.collectState()
	state.WaitingFor, state.AcceptsShards = shutdownReason, false
	s.state.Store(state)
	s.exchange.AnnounceState()
}

func (s *server) refreshState() {
	state := s.collectState()
	previous := s.state.Swap(state)
	if previous.GetSlowNodes() != state.SlowNodes {
		s.logger.Warn("the set of slow store nodes changed", "nodes", fmt.Sprintf("%d", model.NodeSet(state.SlowNodes).ListIDs()))
	}
	if previous.GetLeaderId() != 0 && state.LeaderId == 0 {
		// Each message of the election would wait behind the shards.
		inbound, outbound := s.exchange.GetQueues()
		inbound.DrainLink(electionDuration)
		outbound.DrainLink(electionDuration)
	}
	if previous.GetDiskFault() == "" && state.DiskFault != "" {
		s.logger.Error("the disk is failing", "fault", state.DiskFault)
	}
	if previous.GetDiskLevel() != state.DiskLevel {
		s.logger.Warn("disk use crossed a watermark", "disk_level", state.DiskLevel.String(),
			"shard_bytes", state.ShardBytes, "capacity_bytes", state.CapacityBytes)
	}
	// The repair may need the space of failed uploads, and no move frees it.
	s.reclaimer.SetLacksSpace((state.DiskLevel == storepb.DiskLevel_DISK_FULL && !state.IsRepaired) ||
		(state.DiskLevel != storepb.DiskLevel_DISK_NORMAL && state.ColdTier.GetIsWritable()))
	s.writer.Pool.UpdateMembers()
	s.consensus.SetDownNodes(transport.FindDownNodes(s.writer.Pool.GetMembers()))
	s.exchange.AnnounceState()
}

func (s *server) collectState() *storepb.NodeState {
	status, replicated := s.consensus.GetStatus(), s.index.GetState()
	state := &storepb.NodeState{
		Version: buildinfo.GetVersion(), Zone: s.config.Zone,
		Id: uint32(s.config.ID), Name: s.name, ClusterId: replicated.ClusterID, LeaderId: uint32(status.Leader),
		AppliedIndex: replicated.AppliedIndex, EntryCount: replicated.EntryCount,
		Epochs: storepb.EncodeLineage(replicated.Epochs.Lineage), UnixTimeUs: s.config.readWallClock().UnixMicro(),
		ShardBytes: s.measureUsedBytes(), Repair: s.repairer.GetState(replicated),
		WaitingFor: status.Reason, Blocker: storepb.Blocker(status.Blocker), Incarnation: status.Incarnation,
		MembershipIndex: replicated.MembershipIndex, IsRepaired: replicated.IsRepaired(), IsDrainSuspended: replicated.IsDrainSuspended,
		RepairedTolerance: int32(replicated.RepairedTolerance), RemovedNodes: uint32(replicated.RemovedNodes),
		Load:         s.exchange.MeasureLoad(s.writer.Pool.GetLinkDelay()),
		MaxCopyBytes: uint64(s.config.MaxCopyBytes), ProcessId: s.processID, ColdTier: s.coldTier.GetState(),
	}
	state.CapacityBytes = s.measureCapacity(state.ShardBytes)
	state.DiskLevel = computeDiskLevel(state.ShardBytes, state.CapacityBytes)
	failureTime := s.lastWriteFailure.Load()
	isDiskFailing := failureTime != nil && time.Since(*failureTime) < writeFailureBackoff
	state.Load.StallSeconds = float32(max(status.WriteStall, status.ApplyStall, s.shards.GetWriteStall()).Seconds())
	state.Load.ProposalSeconds = float32(status.ProposalStall.Seconds())
	state.Load.TimerDelaySeconds = float32(time.Duration(s.starvation.timerDelay.Load()).Seconds())
	state.Load.LagSeconds = float32(max(status.Lag, status.ProposalStall).Seconds())
	state.IsLagging = s.lag.updateVerdict(state, s.writer.Pool.GetMembers())
	state.HasStalledReads = s.shards.GetReadStall() > maxReadStall
	state.DiskFault = s.describeDiskFault(status)
	state.Repair.IsComplete = state.Repair.IsComplete && state.DiskFault == ""
	state.AcceptsShards = status.CanWrite && !isDiskFailing && s.shards.GetFault() == nil
	s.availability.leaderSilence = status.LeaderSilence
	vote := s.availability.updateVote(state, s.writer.Pool.GetMembers(), replicated)
	state.LiveNodes, state.SlowNodes = uint32(vote.Live), uint32(vote.Slow)
	reachable, unreachable := s.availability.classifyLinks(replicated.GetMemberSet())
	state.ReachableNodes, state.UnreachableNodes = uint32(reachable), uint32(unreachable)
	if state.DiskLevel >= storepb.DiskLevel_DISK_REFUSES_SOON && !state.IsRepaired && !s.reclaimer.IsIdle() {
		state.Repair.IsComplete = false // The growth of a full store is complete once it has freed space.
	}
	state.Advice = append(s.describeUnaddedPeers(replicated, status.Lost), s.coldTier.ListAdvice()...)
	if err := s.reclaimer.GetFileFailure(); err != nil {
		state.Advice = append(state.Advice, fmt.Sprintf("store node %d %v; check or replace its disk", s.config.ID, err))
	}
	members := replicated.Members
	if len(members) == 0 {
		// Without members, a client could not show what a new cluster waits for.
		for _, id := range slices.Sorted(maps.Keys(s.config.Peers)) {
			members = append(members, model.Member{ID: id})
		}
	}
	for _, member := range members {
		state.Members = append(state.Members, &storepb.Member{
			Id: uint32(member.ID), Incarnation: member.Incarnation,
			Address: cmp.Or(status.Addresses[member.ID], s.config.Peers[member.ID]),
			IsLost:  replicated.LostNodes.Contains(member.ID), IsDraining: replicated.DrainingNodes.Contains(member.ID),
		})
	}
	return state
}

// describeDiskFault returns the storepb.NodeState.DiskFault.
func (s *server) describeDiskFault(status consensus.Status) string {
	switch fault := s.shards.GetFault(); {
	case fault != nil:
		return fault.Error()
	case max(status.WriteStall, s.shards.GetWriteStall()) > maxDiskStall:
		return fmt.Sprintf("a write has not completed within %s", maxDiskStall)
	case s.shards.GetReadStall() > maxDiskStall:
		return fmt.Sprintf("a read has not completed within %s", maxDiskStall)
	case status.ApplyStall > maxDiskStall:
		return fmt.Sprintf("a read or write of the index has not completed within %s", maxDiskStall)
	case s.hasUnreadableMetadata.Load():
		return "a read of the Raft log or the index has failed with EIO"
	default:
		return ""
	}
}

// describeUnaddedPeers names the nodes of an interrupted growth. A recovery after quorum loss would wait for them.
func (s *server) describeUnaddedPeers(replicated *model.State, lost []model.NodeID) (advice []string) {
	for id, address := range s.config.Peers {
		if (replicated.GetMemberSet() | replicated.RemovedNodes).Contains(id) || id == s.config.ID || slices.Contains(lost, id) {
			continue
		}
		action := fmt.Sprintf("start it, or run `playhead store declare-lost %d`", id)
		if s.writer.Pool.IsReachable(address) {
			action = fmt.Sprintf("run `playhead store add %d=%s`", id, address)
		}
		advice = append(advice, fmt.Sprintf("store node %d is in --peers but is not a member: %s", id, action))
	}
	return advice
}

// measureUsedBytes returns the disk space of the shards, and of the entries that hold their value.
func (s *server) measureUsedBytes() int64 {
	return s.shards.GetAllocatedBytes() + s.index.GetUsage().SumValueBytes()
}

// measureCapacity returns the value of shardBytes at which no space would be left for shards.
func (s *server) measureCapacity(shardBytes int64) int64 {
	var usage unix.Statfs_t
	if err := unix.Statfs(s.config.DataDirectory, &usage); err != nil {
		return 0
	}
	s.freeBytes.Store(int64(usage.Bavail) * usage.Bsize)
	capacity := shardBytes + max(s.freeBytes.Load()-indexReserveBytes, 0)
	if s.config.CapacityBytes > 0 {
		return min(capacity, int64(s.config.CapacityBytes))
	}
	return capacity
}
