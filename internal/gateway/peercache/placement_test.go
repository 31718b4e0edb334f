package peercache

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/segment"
)

const (
	simulatedViewerCount, simulatedRequestCount = 10_000, 3_000_000
	titleSegmentCount, meanPlayedCount          = 450, 30
	// cachedSegmentCount is 2 GiB of 720p segments.
	cachedSegmentCount = 2860
)

// BenchmarkPlacement simulates the caches under each way to share them. journal/shared-caches.md has the results.
func BenchmarkPlacement(b *testing.B) {
	for _, titleCount := range []int{48, 500} {
		for _, gatewayCount := range []int{4, 12, 30} {
			for _, policy := range []string{"separate", "affinity", "owner-only", "owner-and-copies"} {
				b.Run(fmt.Sprintf("titles=%d/gateways=%d/%s", titleCount, gatewayCount, policy), func(b *testing.B) {
					simulateCaches(b, titleCount, gatewayCount, policy)
				})
			}
		}
	}
}

func simulateCaches(b *testing.B, titleCount, gatewayCount int, policy string) {
	group, random := &Group{}, rand.New(rand.NewPCG(1, 1))
	caches := make([]*otter.Cache[segment.Key, bool], gatewayCount)
	for index := range caches {
		caches[index] = otter.Must(
			&otter.Options[segment.Key, bool]{MaximumSize: cachedSegmentCount, Executor: func(task func()) { task() }})
		group.peers = append(group.peers, &peer{Peer: schedulerpb.Peer{ID: uint64(index)}})
		group.peers[index].health.Store(&healthyPeriod{})
	}
	findOwnerIndex := func(key segment.Key) int {
		owner, _ := group.findOwner(key)
		return max(slices.Index(group.peers, owner), 0)
	}
	var storeReadCount, peerReadCount float64
	sentCounts, playheads := make([]float64, gatewayCount), make([]segment.Key, simulatedViewerCount)
	sendSegment := func(gatewayIndex int, key segment.Key, mayCache bool) (isHit bool) {
		sentCounts[gatewayIndex]++
		if _, isHit = caches[gatewayIndex].GetIfPresent(key); !isHit && mayCache {
			caches[gatewayIndex].Set(key, true)
		}
		return isHit
	}
	for number := range 2 * simulatedRequestCount {
		if number == simulatedRequestCount {
			storeReadCount, peerReadCount, sentCounts = 0, 0, make([]float64, gatewayCount)
		}
		key, gatewayIndex := &playheads[number%simulatedViewerCount], number%simulatedViewerCount%gatewayCount
		if key.Index++; key.Index == titleSegmentCount || random.IntN(meanPlayedCount) == 0 {
			key.Title.TitleHash = uint64(float64(titleCount) * math.Pow(random.Float64(), 2.5)) // A power law with exponent 0.6.
			key.Index = random.Uint32N(2) * random.Uint32N(titleSegmentCount)
		}
		ownerIndex := findOwnerIndex(*key)
		switch policy {
		case "separate":
			ownerIndex = gatewayIndex
		case "affinity":
			gatewayIndex = findOwnerIndex(segment.Key{Title: key.Title})
			ownerIndex = gatewayIndex
		}
		if sendSegment(gatewayIndex, *key, ownerIndex == gatewayIndex || policy == "owner-and-copies") {
			continue
		} else if ownerIndex != gatewayIndex {
			peerReadCount++
		}
		if ownerIndex == gatewayIndex || !sendSegment(ownerIndex, *key, true) {
			storeReadCount++
		}
	}
	b.ReportMetric(100*storeReadCount/simulatedRequestCount, "store-%")
	b.ReportMetric(100*peerReadCount/simulatedRequestCount, "peer-%")
	b.ReportMetric(slices.Max(sentCounts)*float64(gatewayCount)/simulatedRequestCount, "busiest/fair")
}
