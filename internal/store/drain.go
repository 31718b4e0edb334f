package store

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
)

// maxSampledEntries bounds the scan of an estimate. Keys are ordered by a hash of their title.
const maxSampledEntries = 200_000

// checkDrainSpace returns an error if a drain of nodes is certain to fill the others, which would stop all publishes.
// Until the removal f stays the same, so the remaining nodes need more space than afterwards.
func (s *server) checkDrainSpace(nodes model.NodeSet) error {
	state := s.index.GetState()
	remaining := state.GetRemainingNodes() &^ nodes
	dataShardCount := remaining.Len() - state.GetFaultTolerance()
	if dataShardCount < 1 || remaining == state.GetRemainingNodes() || s.writer.Pool.GetView().HasWritableColdTier {
		return nil
	}
	var shardBytes, capacityBytes int64
	for _, member := range s.writer.Pool.GetMembers() {
		reported := member.GetState()
		if shardBytes += reported.GetShardBytes(); !remaining.Contains(member.ID) {
			continue
		} else if reported == nil {
			return nil
		}
		capacityBytes += reported.CapacityBytes
	}
	objectBytes, err := s.estimateObjectBytes(shardBytes)
	neededBytes := int64(objectBytes * float64(remaining.Len()) / float64(dataShardCount))
	if err != nil || computeDiskLevel(neededBytes, capacityBytes) != storepb.DiskLevel_DISK_FULL {
		return err
	}
	return fmt.Errorf("cannot drain store nodes %v: until their removal, nodes %v would need at least %s, and have a capacity "+
		"of %s; remove fewer nodes at once, enlarge the disks or --capacity, or free space with `playhead purge`",
		nodes.ListIDs(), remaining.ListIDs(), humanize.Bytes(uint64(neededBytes)), humanize.Bytes(uint64(capacityBytes)))
}

// estimateObjectBytes returns the size of the objects that have shards. shardBytes is the space that those use on all nodes.
func (s *server) estimateObjectBytes(shardBytes int64) (float64, error) {
	var entryCount, sampledObjectBytes, sampledShardBytes int
	for entry, err := range s.index.ScanEntries(segment.Key{}) {
		if err != nil {
			return 0, err
		} else if !entry.HasShards() {
			continue
		}
		sampledObjectBytes += entry.Size
		sampledShardBytes += len(entry.Placement.Holders) * erasure.GetShardSize(entry.Size, int(entry.Placement.DataShardCount))
		if entryCount++; entryCount == maxSampledEntries {
			return float64(shardBytes) * float64(sampledObjectBytes) / float64(max(sampledShardBytes, 1)), nil
		}
	}
	return float64(sampledObjectBytes), nil
}
