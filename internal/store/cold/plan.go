package cold

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// Moves start below minFreePercent, which is far from the first watermark, and free marginPercent more.
	minFreePercent = 30
	marginPercent  = 5
	// maxPlanLength bounds the time of a plan, in titles.
	maxPlanLength = 1 << 14
)

// shortage describes the disk use of one node.
type shortage struct {
	node          model.NodeID
	capacityBytes int64
	// excessBytes is the size of the node's shards that must be freed, with the margin.
	excessBytes int64
	// targetBytes is the size of its shards at which the shortage ends.
	targetBytes int64
	// isUrgent means that the node refuses work for lack of space.
	isUrgent bool
}

func (s shortage) exceedsMargin() bool { return s.excessBytes > s.capacityBytes/100*marginPercent }

// listShortages returns the active nodes that have an excess, the fullest first.
func (t *Tier) listShortages(policy *storepb.RetentionPolicy) (shortages []shortage) {
	targetPercent := 100 - int64(max(policy.MinFreePercent, minFreePercent)) - marginPercent
	active := t.index.GetState().GetActiveNodes()
	for _, member := range t.Pool.GetMembers() {
		state := member.GetReachableState()
		targetBytes := state.GetCapacityBytes() / 100 * targetPercent
		if active.Contains(member.ID) && state.GetCapacityBytes() > 0 && state.ShardBytes > targetBytes {
			shortages = append(shortages, shortage{
				node: member.ID, capacityBytes: state.CapacityBytes, excessBytes: state.ShardBytes - targetBytes,
				targetBytes: targetBytes, isUrgent: state.DiskLevel != storepb.DiskLevel_DISK_NORMAL,
			})
		}
	}
	computeRatio := func(s shortage) float64 { return float64(s.targetBytes+s.excessBytes) / float64(s.capacityBytes) }
	slices.SortStableFunc(shortages, func(left, right shortage) int { return cmp.Compare(computeRatio(right), computeRatio(left)) })
	return shortages
}

// candidate is a title version that has objects to move.
type candidate struct {
	index.Title
	isPinned, includesMetadata bool
}

// newCandidate excludes the metadata of key records, which have no title ID and always stay on the nodes.
func newCandidate(title index.Title, pins admin.PinSet, movesMetadata bool) candidate {
	return candidate{
		Title: title, isPinned: title.ID != "" && pins.Contains(title.ID), includesMetadata: movesMetadata && title.ID != "",
	}
}

func selectOrder(movesMetadata bool) index.Order {
	if movesMetadata {
		return index.OrderUnpacked
	}
	return index.OrderUnpackedSegments
}

// nodeUsage is the disk space of some entries on one node.
type nodeUsage struct {
	segmentBytes, metadataBytes int64
	// maxAllocatedBytes bounds the disk space of both.
	maxAllocatedBytes int64
}

func measureNodeUsage(usage model.Usage, node model.NodeID) (measured nodeUsage) {
	for group := range usage.ListGroups() {
		byteCount, allocatedBytes := group.GetValueBytes(), group.GetValueBytes()
		if group.Nodes.Contains(node) {
			record := shardlog.Record{Size: erasure.GetShardSize(group.Size, group.DataShardCount)}
			byteCount, allocatedBytes = group.Count*int64(record.Size), group.Count*record.GetMaxAllocatedBytes()
		}
		if measured.maxAllocatedBytes += allocatedBytes; group.IsMetadata {
			measured.metadataBytes += allocatedBytes
		} else {
			measured.segmentBytes += byteCount
		}
	}
	return measured
}

// planMoves returns the longest unwatched titles that cover the excess, pinned ones last, and whether they do.
// All nodes derive about the same plan.
//
// Manifests and source indexes stay on the nodes, so playlists and new encodes need no cold tier,
// unless they take half of the capacity.
func (m *mover) planMoves(policy *storepb.RetentionPolicy, worst shortage) (planned []candidate, endsShortage bool, _ error) {
	total, pins, excessBytes := measureNodeUsage(m.index.GetUsage(), worst.node), admin.NewPinSet(policy), worst.excessBytes
	movesMetadata := 2*total.metadataBytes > worst.capacityBytes
	// The node's report can still include the shards of the latest packs, for which no further title must move.
	if m.observePacks(); !worst.isUrgent && time.Since(m.lastPackTime) < maxReportAge {
		excessBytes = min(excessBytes, total.maxAllocatedBytes-worst.targetBytes)
	}
	if total.segmentBytes == 0 && !movesMetadata {
		return nil, false, nil
	}
	for _, selectsPinned := range [...]bool{false, true} {
		for title, err := range m.index.ScanOrder(selectOrder(movesMetadata), index.Title{}) {
			found := newCandidate(title, pins, movesMetadata)
			if err != nil || excessBytes <= 0 || len(planned) == maxPlanLength {
				return planned, excessBytes <= 0, err
			} else if found.isPinned != selectsPinned {
				continue
			}
			byteCount, err := m.measureCandidate(found, worst.node)
			if err != nil {
				return nil, false, err
			} else if byteCount > 0 {
				planned, excessBytes = append(planned, found), excessBytes-byteCount
			}
		}
	}
	return planned, excessBytes <= 0, nil
}

// measureCandidate returns the disk space that its move frees on node.
func (t *Tier) measureCandidate(found candidate, node model.NodeID) (int64, error) {
	totals, err := t.index.GetTotals(found.TitleVersion)
	usage := measureNodeUsage(totals.Usage, node)
	if found.includesMetadata {
		return usage.segmentBytes + usage.metadataBytes, err
	}
	return usage.segmentBytes, err
}
