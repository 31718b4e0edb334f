package placement_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

func newPlacement(dataShardCount int, nodes []model.NodeID) model.Placement {
	placed := model.Placement{DataShardCount: uint8(dataShardCount)}
	for _, node := range nodes {
		placed.Holders = append(placed.Holders, model.Holder{Node: node})
	}
	return placed
}

func TestKeysOfMembersThatAreLeftOutSpreadEvenly(t *testing.T) {
	const keyCount = 9000
	members := []model.NodeID{1, 2, 3, 4, 5, 6, 7, 8, 9}
	for _, absent := range [][]model.NodeID{nil, {9}, {2, 3, 4}, {1, 4, 7}} {
		keyCounts := map[model.NodeID]int{}
		for index := range uint32(keyCount) {
			ordered := placement.OrderByKey(members, segment.Key{Index: index})
			require.ElementsMatch(t, members, ordered)
			keyCounts[slices.DeleteFunc(ordered, func(id model.NodeID) bool { return slices.Contains(absent, id) })[0]]++
		}
		for _, count := range keyCounts {
			require.InEpsilon(t, keyCount/(len(members)-len(absent)), count, 0.1, "%v", keyCounts)
		}
	}
}

func TestRecodeIsDurableAndFinalAndAddsNothingToAFullNode(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		members := model.NodeSet(1<<rapid.IntRange(1, model.MaxNodeCount).Draw(t, "node count")-1) << 1
		drawNodes := func(label string) model.NodeSet { return members & model.NodeSet(rapid.Uint16().Draw(t, label)) }
		policy := placement.Policy{
			Active: members &^ drawNodes("lost"), FaultTolerance: members.GetFaultTolerance(), MaxCopyBytes: 4096,
			IsChangingMembership: rapid.Bool().Draw(t, "is changing membership"),
		}
		policy.Full = drawNodes("full")
		policy.NearlyFull = policy.Full | drawNodes("nearly full")
		policy.Spacious = drawNodes("spacious") &^ policy.NearlyFull
		previous := newPlacement(rapid.IntRange(1, 4).Draw(t, "k"), drawNodes("holders").ListIDs())
		entry := model.Entry{Key: segment.Key{Index: rapid.Uint32().Draw(t, "index")}, Size: rapid.IntRange(1, 8192).Draw(t, "size")}

		dataShardCount, holders := policy.PlanCode(entry.Size, members, previous)
		nodes := holders.ListIDs()
		if dataShardCount == 1 {
			if nodes = policy.ListCopyCandidates(entry.Key, previous); len(nodes) <= policy.FaultTolerance {
				require.LessOrEqual(t, (policy.Active &^ policy.Full).Len(), policy.FaultTolerance)
				return
			}
			nodes = nodes[:policy.FaultTolerance+1]
		}
		entry.Placement = newPlacement(dataShardCount, nodes)
		require.True(t, policy.IsDurable(entry))
		require.False(t, policy.CanImprove(entry))
		require.True(t, policy.Active.Contains(policy.FindRepairOwner(entry.Key)))
		if fullHolders := entry.Placement.GetNodes() & policy.Full; fullHolders != 0 {
			require.Zero(t, fullHolders&^previous.GetNodes())
			require.GreaterOrEqual(t, entry.Placement.DataShardCount, previous.DataShardCount)
		}
	})
}
