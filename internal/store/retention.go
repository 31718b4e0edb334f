package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	retentionCheckInterval = time.Second
	// retentionIdleFactor keeps rounds that find nothing to purge, each of which commits watch times, to a tenth of the time.
	retentionIdleFactor = 9
)

// GetRetentionPolicy implements storepb.AdminServiceServer.
func (s *server) GetRetentionPolicy(ctx context.Context, _ *storepb.Empty) (*storepb.RetentionPolicy, error) {
	if err := s.requireQuorum(ctx); err != nil {
		return nil, err
	}
	return s.loadRetentionPolicy()
}

func (s *server) loadRetentionPolicy() (*storepb.RetentionPolicy, error) {
	stored, err := s.index.GetRetention()
	policy := &storepb.RetentionPolicy{}
	err = errors.Join(err, proto.Unmarshal([]byte(stored.Policy), policy))
	policy.Revision = stored.Revision
	return policy, err
}

// SetRetentionPolicy implements storepb.AdminServiceServer.
func (s *server) SetRetentionPolicy(ctx context.Context, policy *storepb.RetentionPolicy) (*storepb.Empty, error) {
	encoded, err := proto.Marshal(policy)
	if err != nil {
		return nil, err
	}
	results, err := s.proposeForAdmin(ctx, index.SetRetention{Revision: policy.Revision + 1, Policy: string(encoded)})
	if err == nil && results[0].Outcome != index.Applied {
		err = errors.New("the retention policy was changed concurrently; repeat the command")
	}
	return &storepb.Empty{}, err
}

// getSettledPolicy returns the placement policy after all drains, with only the nodes that can take shards now.
func (s *server) getSettledPolicy() placement.Policy {
	state := s.index.GetState()
	policy := s.writer.GetPolicy(state)
	policy.Active = state.GetRemainingNodes() & s.writer.Pool.GetView().Reachable
	policy.FaultTolerance = (state.GetMemberSet() &^ state.DrainingNodes).GetFaultTolerance()
	policy.IsChangingMembership = false
	return policy
}

// computeSettledBytes returns the disk space of usage by node ID, after any recode that policy calls for.
func computeSettledBytes(usage model.Usage, policy placement.Policy) []int64 {
	nodeBytes := make([]int64, model.MaxNodeCount+1)
	for group := range usage.ListGroups() {
		byteCount, holders := group.GetValueBytes(), policy.Active
		if group.DataShardCount > 0 {
			current := model.Placement{DataShardCount: uint8(group.DataShardCount)}
			for _, id := range group.Nodes.ListIDs() {
				current.Holders = append(current.Holders, model.Holder{Node: id})
			}
			var dataShardCount int
			if dataShardCount, holders = policy.PlanCode(group.Size, policy.Active, current); dataShardCount <= group.DataShardCount {
				dataShardCount, holders = group.DataShardCount, group.Nodes
			}
			byteCount = group.Count * shardlog.Record{Size: erasure.GetShardSize(group.Size, dataShardCount)}.GetSettledBytes()
		}
		for _, id := range holders.ListIDs() {
			nodeBytes[id] += byteCount
		}
	}
	return nodeBytes
}

// runRetention makes the leader apply the retention policy, as a client of its own store.
// With a cold tier, the policy causes moves instead of purges.
func (s *server) runRetention(ctx context.Context, transport rpc.Transport) {
	for wait.Sleep(ctx, retentionCheckInterval) == nil {
		policy, err := s.loadRetentionPolicy()
		members := s.writer.Pool.GetMembers()
		if err != nil || s.consensus.GetStatus().Leader != s.config.ID || s.coldTier.IsInUse() ||
			!admin.LacksFreeSpace(policy, members) {
			continue
		}
		config := storeclient.Config{Transport: transport, Logger: s.logger}
		for _, member := range s.GetState().Members {
			config.Addresses = append(config.Addresses, member.Address)
		}
		config.Addresses = slices.DeleteFunc(config.Addresses, func(address string) bool { return address == "" })
		startTime := time.Now()
		purged, err := applyRetention(ctx, config)
		if err != nil && ctx.Err() == nil {
			s.logger.Warn("could not apply the retention policy", "error", err)
		}
		for _, title := range purged {
			s.logger.Info("the retention policy purged a title version", "title", title.TitleId, "shard_bytes", title.ShardBytes)
		}
		if len(purged) == 0 {
			_ = wait.Sleep(ctx, retentionIdleFactor*time.Since(startTime))
		}
	}
}

func applyRetention(ctx context.Context, config storeclient.Config) ([]*storepb.TitleUsage, error) {
	client, err := admin.New(config)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	return client.ApplyRetention(ctx)
}
