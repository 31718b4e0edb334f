package dispatch_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/store/model"
)

func TestOnlyUrgentWorkIsClaimedWhileTheStoreHasALongQueue(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.runWithSlots(time.Second, 4)
	h.SetStoreCapacity(model.PublishCapacity{QueueDelay: 2 * time.Second})
	h.stateDemand(1, newDemand("film", 0, 3))
	require.Less(t, countSegments(h.requestClaims(1000)), 5)
	h.SetStoreCapacity(model.PublishCapacity{})
	require.Greater(t, countSegments(h.requestClaims(1000)), 30)
}

func TestSessionsAreSuspendedWhileAllWorkersWaitForTheStore(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.runWithSlots(time.Second, 100)
	h.stateDemand(1000, newDemand("timed", 0, 1))
	h.completeClaim(h.requestClaims(1)[0], time.Second)
	for id := demand.ID(1); id <= 40; id++ {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Playing)
	}
	require.Zero(t, h.GetSums().WaitingCount)
	const sessionBytesPerSecond = 3e6 / 8
	h.advanceTime(10*time.Second, func() []claim.Claim {
		h.SetStoreCapacity(model.PublishCapacity{BytesPerSecond: 12 * sessionBytesPerSecond, QueueDelay: 5 * time.Second})
		return h.reportSlots(0)
	})
	require.InDelta(t, 30, h.GetSums().WaitingCount, 2)
}

func TestADeferrablePublishIsHedgedWhenAViewerNeedsItFromASaturatedStore(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.runWithSlots(time.Second, 1)
	far := newDemand("film", 0, 3)
	far.Windows = far.Windows[2:]
	h.stateDemand(1, far)
	deferred := h.requestClaims(1)[0]
	h.reportOutcome(deferred, claim.Outcome{Kind: claim.Encoded, BusyTime: time.Second})
	h.stateDemand(2, newDemand("film", deferred.Segments.Start, 1))
	h.advanceTime(time.Second, func() []claim.Claim {
		h.SetStoreCapacity(model.PublishCapacity{QueueDelay: 5 * time.Second})
		return append(h.reportSlots(0, claim.ReservedSlack), h.reportSlots(1, claim.IdleSlack)...)
	})
	require.Positive(t, h.GetCounters().HedgeCount)
}
