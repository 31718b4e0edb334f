package dispatch_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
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
