package cold

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/data/shardlog"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// Moves start below minFreePercent, which is far from the first watermark, and free marginPercent more.
	minFreePercent = 30
	marginPercent  = 5
	// planBatchLength is the number of titles after which a scan drops those that the plan cannot need.
	planBatchLength = 1 << 16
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
	title segment.TitleVersion
	// watchedAt is a Unix time.
	watchedAt, shardBytes int64
	isPinned              bool
	includesMetadata      bool
	// endsShortage is set for the last title of a plan that covers the excess.
	endsShortage bool
}

func (c candidate) includesEntry(entry model.Entry) bool {
	return c.includesMetadata || entry.Key.Track.Kind() != segment.KindMetadata
}

func (c candidate) getRank() int64 {
	if c.isPinned {
		return c.watchedAt + math.MaxInt64/2
	}
	return c.watchedAt
}

// selectCandidates returns the longest unwatched of candidates that cover excessBytes. Pinned titles come last.
func selectCandidates(candidates []candidate, excessBytes int64) []candidate {
	slices.SortStableFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.getRank(), right.getRank()) })
	count := 0
	for ; count < len(candidates) && excessBytes > 0; count++ {
		excessBytes -= candidates[count].shardBytes
		candidates[count].endsShortage = excessBytes <= 0
	}
	return candidates[:count]
}

// titleUsage is the size of the shards of one title version on one node.
type titleUsage struct {
	title                       segment.TitleVersion
	segmentBytes, metadataBytes int64
	// maxAllocatedBytes bounds the disk space of both.
	maxAllocatedBytes int64
}

// planMoves returns the titles that end the shortage. All nodes derive about the same plan.
//
// Manifests and source indexes stay on the nodes, so playlists and new encodes need no cold tier,
// unless the previous plan found that they take half of the capacity. Key records have no title ID, and always stay.
func (m *mover) planMoves(ctx context.Context, policy *storepb.RetentionPolicy, worst shortage) ([]candidate, error) {
	var candidates []candidate
	pins, titleCount, metadataBytes, maxAllocatedBytes := admin.NewPinSet(policy), 0, int64(0), int64(0)
	err := m.visitTitleUsages(ctx, worst.node, func(usage titleUsage) error {
		maxAllocatedBytes += usage.maxAllocatedBytes
		if metadataBytes += usage.metadataBytes; usage.segmentBytes == 0 && !m.movesMetadata[worst.node] {
			return nil
		}
		title, err := m.index.GetTitle(usage.title)
		added := candidate{
			title: usage.title, watchedAt: title.WatchedAt.Unix(), shardBytes: usage.segmentBytes,
			isPinned: title.ID != "" && pins.Contains(title.ID), includesMetadata: m.movesMetadata[worst.node] && title.ID != "",
		}
		if added.includesMetadata {
			added.shardBytes += usage.metadataBytes
		}
		if added.shardBytes > 0 {
			candidates = append(candidates, added)
		}
		if titleCount++; titleCount%planBatchLength == 0 {
			candidates = selectCandidates(candidates, worst.excessBytes)
		}
		return err
	})
	m.movesMetadata[worst.node] = 2*metadataBytes > worst.capacityBytes
	// The node's report can still include the shards of the latest packs, for which no further title must move.
	if m.observePacks(); !worst.isUrgent && time.Since(m.lastPackTime) < maxReportAge {
		worst.excessBytes = min(worst.excessBytes, maxAllocatedBytes-worst.targetBytes)
	}
	return selectCandidates(candidates, worst.excessBytes), err
}

// visitTitleUsages passes to visit the usage on node of each title version that has unpacked entries.
func (t *Tier) visitTitleUsages(ctx context.Context, node model.NodeID, visit func(titleUsage) error) error {
	var usage titleUsage
	for entry, err := range t.index.ScanEntries(segment.Key{}) {
		if err == nil && entry.Key.Title != usage.title {
			err, usage = cmp.Or(ctx.Err(), visit(usage)), titleUsage{title: entry.Key.Title}
		}
		if err != nil {
			return err
		}
		record, isHeld := shardlog.FindRecord(entry, node)
		if isHeld {
			usage.maxAllocatedBytes += record.GetMaxAllocatedBytes()
		}
		if entry.Key.Track.Kind() == segment.KindMetadata {
			usage.metadataBytes += record.GetMaxAllocatedBytes()
		} else {
			usage.segmentBytes += int64(record.Size)
		}
	}
	return visit(usage)
}
