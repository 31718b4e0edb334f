package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
)

func TestAWorkerTakesOnlyUrgentClaimsWhileTheStoreDefersItsPublish(t *testing.T) {
	share := newClaim(1, 2*time.Second, 1)
	share.Tier = demand.Background
	for _, deferred := range []claim.Claim{newClaim(1, 10*time.Second, 1), share} {
		h := newHarness(t, 4, 4)
		h.pushClaims(0, deferred)
		h.HandleEncoded(h.now, 1)
		runFor := func(duration time.Duration) {
			for range duration / claim.TickInterval {
				h.advanceTime(claim.TickInterval)
				h.answerReports(0, claim.IdleSlack)
				h.answerReports(1, claim.IdleSlack)
			}
		}
		runFor(8 * time.Second)
		require.Equal(t, 4, h.lastReports[0].Slots.CountAtLeast(0))
		require.Zero(t, h.lastReports[0].Slots.CountAtLeast(claim.IdleSlack))
		h.ApplyAssignment(h.now, 0, claim.Assignment{QueueSlack: -time.Second})
		require.Equal(t, 1, h.lastReports[0].RequestCount)
		runFor(6 * time.Second)
		require.Equal(t, deferred.Tier == demand.Soon, len(h.lastReports[0].Slots) == 0, "the soon publish is overdue")
	}
}

func TestARunWithSlackEndsWhenThePublishQueueIsFull(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 30))
	encodedCount := 1
	for h.HandleEncoded(h.now, 1) {
		encodedCount++
	}
	require.Equal(t, 17, encodedCount)
	h.requireLog("start 1 x1, cancel 1, release 1")
}
