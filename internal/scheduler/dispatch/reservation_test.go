package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func TestAWorkerIsNotReservedWhileAllOthersAreSilent(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.reportPool(claim.IdleSlack)
	slots := slices.Repeat(claim.Slots{claim.IdleSlack}, 4)
	h.sendReport(poolSize, claim.Report{Registration: &claim.Registration{SlotCount: 4, CoreCount: 4}, Slots: slots})
	h.advanceTime(time.Second, func() []claim.Claim { return h.reportSlots(poolSize, slots...) })
	claims := h.stateDemand(1, newCostlyDemand("a"))
	require.NotEmpty(t, claims)
	require.False(t, claims[0].IsExclusive)
}
