package store

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// checkDrainSpace returns an error if a drain of nodes is certain to fill the others, which would stop all publishes.
// Until the removal f stays the same, so the remaining nodes need more space than afterwards.
func (s *server) checkDrainSpace(nodes model.NodeSet) error {
	state := s.index.GetState()
	remaining := state.GetRemainingNodes() &^ nodes
	dataShardCount := remaining.Len() - state.GetFaultTolerance()
	if dataShardCount < 1 || remaining == state.GetRemainingNodes() || s.writer.Pool.GetView().HasWritableColdTier {
		return nil
	}
	var capacityBytes int64
	for _, member := range s.writer.Pool.GetMembers() {
		reported := member.GetState()
		if !remaining.Contains(member.ID) {
			continue
		} else if reported == nil {
			return nil
		}
		capacityBytes += reported.CapacityBytes
	}
	usage := s.index.GetUsage()
	neededBytes := usage.SumValueBytes() * int64(remaining.Len())
	for group := range usage.ListGroups() {
		if group.DataShardCount > 0 {
			neededBytes += group.Count * int64(group.Size) * int64(remaining.Len()) / int64(dataShardCount)
		}
	}
	if computeDiskLevel(neededBytes, capacityBytes) != storepb.DiskLevel_DISK_FULL {
		return nil
	}
	return fmt.Errorf("cannot drain store nodes %v: until their removal, nodes %v would need at least %s, and have a capacity "+
		"of %s; remove fewer nodes at once, enlarge the disks or --capacity, or free space with `playhead purge`",
		nodes.ListIDs(), remaining.ListIDs(), humanize.Bytes(uint64(neededBytes)), humanize.Bytes(uint64(capacityBytes)))
}
