package cold

import (
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	// maxStallSeconds is the age of the oldest proposal or write on a majority above which moves yield.
	maxStallSeconds = 0.05
	// throttleInterval exceeds the time in which a change of the concurrency shows in the nodes' reports.
	throttleInterval = 200 * time.Millisecond
)

// moveThrottle lowers the concurrency of moves while commits are slow. The commands of a small pack take as long
// to apply as 25 commits, and all nodes apply them serially. See journal/store-after-zone-return.md.
type moveThrottle struct {
	weight     int
	updateTime time.Time
}

// updateWeight returns the least weight of a pack, from 1 to moveLimit, at which valuePackFactor packs still run at once.
func (t *moveThrottle) updateWeight(moveLimit int, shouldYield func() bool) int {
	if intervalCount := int(time.Since(t.updateTime) / throttleInterval); intervalCount > 0 {
		if t.updateTime = time.Now(); shouldYield() {
			t.weight *= 4
		} else {
			t.weight -= min(intervalCount, t.weight)
		}
	}
	t.weight = min(max(t.weight, 1), moveLimit)
	return t.weight
}

// shouldYieldToCommits is false once a node lacks space, or the entries exceed Config.MaxEntryCount by marginPercent.
func (t *Tier) shouldYieldToCommits() bool {
	members := t.Pool.GetMembers()
	nearlyFull := transport.SelectNodes(members, func(member transport.Member) bool {
		return member.GetReachableState().GetDiskLevel() != storepb.DiskLevel_DISK_NORMAL
	})
	stalled := transport.SelectNodes(members, func(member transport.Member) bool {
		return member.GetReachableState().GetLoad().GetDelaySeconds() > maxStallSeconds
	})
	segmentCount, metadataCount := t.index.GetUsage().CountEntries()
	isBehind := t.MaxEntryCount > 0 && max(segmentCount, metadataCount) > t.MaxEntryCount*(100+marginPercent)/100
	return nearlyFull == 0 && !isBehind && stalled.HasMajorityOf(t.Pool.GetView().Reachable)
}
