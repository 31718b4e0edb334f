package dispatch_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
)

// completeThreadedSteps reports count claims as a worker with spare cores does.
func (h *schedulerHarness) completeThreadedSteps(count int, slotTime time.Duration) {
	for _, granted := range h.requestClaims(count) {
		h.reportOutcome(granted, claim.Outcome{Kind: claim.Encoded, BusyTime: slotTime})
		h.reportOutcome(granted, claim.Outcome{Kind: claim.Published})
	}
}

func TestNewcomersWaitInAnOverloadWhoseEncodesAllUseThreads(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for id := demand.ID(1); id <= 20; id++ {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
	}
	h.runWithSlots(2*time.Second, 3)
	h.completeThreadedSteps(12, time.Second)
	h.runWithSlots(time.Second, 3)
	h.stateSession(21, "late", 0, demand.Newcomer)
	require.Equal(t, waiting, h.sessionStates[21])
}

func TestCheapSessionsDoNotWaitOnASchedulerWhoseEncodesAllUseThreads(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	peer := ledger.Balance{SchedulerID: 7, Sums: ledger.Sums{Charged: ledger.Load{ledger.Workers: 0.8}}}
	h.SetGatewayState(gatewayID, ledger.GatewayState{AdmissionRate: math.Inf(1), Balances: []ledger.Balance{peer}})
	h.runWithSlots(time.Second, 3)
	for id := demand.ID(1); id <= 12; id++ {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
		require.Equal(t, admitted, h.sessionStates[id], "session %d", id)
		h.completeThreadedSteps(1, 150*time.Millisecond)
		h.runWithSlots(500*time.Millisecond, 3)
	}
}

// newCostlyDemand returns a viewer 12 s after a keyframe.
func newCostlyDemand(titleID string) demand.Demand {
	const index = 6
	stated := newDemand(titleID, index, 1)
	stated.SourceCosts = buildSourceCosts(index, 20*time.Second)
	return stated
}

func TestAReservedWorkerTakesOnlyALongPrerollAndOneAtATime(t *testing.T) {
	const largeWorker = poolSize
	h := newSchedulerHarness(t, dispatch.Config{})
	reportWorkers := func() {
		h.reportPool(claim.IdleSlack)
		h.sendReport(largeWorker, claim.Report{
			Registration: &claim.Registration{SlotCount: 4, CoreCount: 4}, Slots: slices.Repeat(claim.Slots{claim.IdleSlack}, 4),
		})
	}
	selectLarge := func(claims []claim.Claim) []claim.Claim {
		require.NotEmpty(t, claims)
		return slices.DeleteFunc(claims, func(granted claim.Claim) bool { return h.holders[granted.ID] != largeWorker })
	}
	reportWorkers()
	require.Empty(t, selectLarge(h.stateDemand(1, newDemand("cheap", 0, 1))))
	reportWorkers()
	exclusive := requireClaims(t, "a:6-8", selectLarge(h.stateDemand(2, newCostlyDemand("a"))))[0]
	require.True(t, exclusive.IsExclusive)
	require.Empty(t, selectLarge(h.stateDemand(3, newCostlyDemand("b"))))
}

func TestEverySegmentOfAMustWindowIsSplitOnSixWorkers(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for worker := range dispatch.WorkerID(6) {
		h.reportSlots(worker, claim.IdleSlack)
	}
	parts := h.stateDemand(1, newDemand("a", 0, 1))
	slices.SortFunc(parts, func(left, right claim.Claim) int { return int(left.ID - right.ID) })
	requireClaims(t, "a:0 a:0 a:1 a:1 a:2 a:2", parts)
}

func TestNoClaimIsExclusiveIfThatIdlesCoresOrBlocksOtherViewers(t *testing.T) {
	for name, test := range map[string]struct {
		singleCoreCount dispatch.WorkerID
		large           claim.Registration
	}{
		"the only worker":          {0, claim.Registration{SlotCount: 8, CoreCount: 8}},
		"most slots of the pool":   {2, claim.Registration{SlotCount: 8, CoreCount: 8}},
		"fewer threads than slots": {16, claim.Registration{SlotCount: 8, CoreCount: 4}},
	} {
		t.Run(name, func(t *testing.T) {
			h := newSchedulerHarness(t, dispatch.Config{})
			for worker := range test.singleCoreCount {
				h.reportSlots(worker, claim.IdleSlack)
			}
			h.sendReport(test.singleCoreCount, claim.Report{
				Registration: &test.large, Slots: slices.Repeat(claim.Slots{claim.IdleSlack}, test.large.SlotCount),
			})
			h.advanceTime(claim.TickInterval, nil)
			for id := demand.ID(1); id <= 2; id++ {
				claims := h.stateDemand(id, newCostlyDemand(fmt.Sprint(id)))
				require.NotEmpty(t, claims, "viewer %d", id)
				require.False(t, slices.ContainsFunc(claims, func(granted claim.Claim) bool { return granted.IsExclusive }))
			}
		})
	}
}

func TestAWorkerWithMostSlotsOfThePoolIsNotReserved(t *testing.T) {
	const largeWorker = 2
	h := newSchedulerHarness(t, dispatch.Config{})
	for worker := range dispatch.WorkerID(largeWorker) {
		h.reportSlots(worker, claim.IdleSlack)
	}
	h.sendReport(largeWorker, claim.Report{
		Registration: &claim.Registration{SlotCount: 8, CoreCount: 8}, Slots: slices.Repeat(claim.Slots{claim.IdleSlack}, 8),
	})
	claims := h.stateDemand(1, newDemand("a", 0, 1))
	require.NotEmpty(t, claims)
	for _, granted := range claims {
		require.EqualValues(t, largeWorker, h.holders[granted.ID])
	}
}

func TestOnlyOneOfTwoMultiCoreWorkersGetsAnExclusiveClaim(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	for worker := range dispatch.WorkerID(2) {
		h.sendReport(worker, claim.Report{
			Registration: &claim.Registration{SlotCount: 4, CoreCount: 4}, Slots: slices.Repeat(claim.Slots{claim.IdleSlack}, 4),
		})
	}
	for id := demand.ID(1); id <= 2; id++ {
		h.advanceTime(claim.TickInterval, nil)
		claims := h.stateDemand(id, newCostlyDemand(fmt.Sprint(id)))
		require.NotEmpty(t, claims)
		require.Equal(t, id == 1, claims[0].IsExclusive, "viewer %d", id)
	}
}

func TestEachMustSegmentOfAudioAtAHighBitRateHasItsOwnWorker(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportPool(claim.IdleSlack)
	stated := newDemand("a", 0, 1)
	stated.Tracks = []segment.Track{segment.NewTrack(segment.KindAudio, 0)}
	stated.SourceCosts = slices.Repeat(segment.SourceCosts{}.Append(segment.SourceCost{Bytes: 30 << 20}), 40)
	holders := map[dispatch.WorkerID]int{}
	for _, granted := range h.stateDemand(1, stated) {
		holders[h.holders[granted.ID]] += granted.Segments.Len()
	}
	require.Equal(t, []int{1, 1, 1}, slices.Collect(maps.Values(holders)))
}

func TestTheOnlyWorkerWithFreeCoresDecodesAPrerollOnceForAMustWindow(t *testing.T) {
	for workerCount, expected := range map[dispatch.WorkerID]string{1: "a:6-8", 3: "a:7-8 a:6"} {
		h := newSerialHarness(dispatch.Config{})
		reportWorkers := func() (claims []claim.Claim) {
			for worker := range workerCount {
				claims = append(claims, h.sendReport(worker, claim.Report{
					Registration: &claim.Registration{SlotCount: 4, CoreCount: 4}, Slots: slices.Repeat(claim.Slots{claim.IdleSlack}, 4),
				})...)
			}
			return claims
		}
		h.advanceTime(claim.TickInterval, reportWorkers)
		stated := newDemand("a", 6, 1)
		stated.SourceCosts = buildSourceCosts(6, 10*time.Second)
		requireClaims(t, expected, h.stateDemand(1, stated))
		require.Empty(t, h.advanceTime(500*time.Millisecond, reportWorkers), "the run is not cut")
	}
}
