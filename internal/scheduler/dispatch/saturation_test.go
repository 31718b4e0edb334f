package dispatch_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func TestQueueMeansSaturationOnlyWhileSlotsWaitForTheScheduler(t *testing.T) {
	type timing struct{ encodeTime, inputDelay time.Duration }
	const tick = claim.TickInterval
	for given, expected := range map[timing]bool{{tick / 2, tick}: true, {tick, tick}: false, {tick / 2, time.Millisecond}: false} {
		h := newSerialHarness(dispatch.Config{})
		for id := range demand.ID(100) {
			stated := newDemand(strconv.Itoa(int(id)), 0, 1)
			stated.Session, stated.Windows[0].End = demand.Session{ID: id + 1, State: demand.Admitted}, 1
			h.stateDemand(id, stated)
		}
		for range 50 {
			h.completeClaim(h.requestClaims(1)[0], given.encodeTime)
			h.AddDelaySample(given.inputDelay)
			h.advanceTime(claim.TickInterval, func() []claim.Claim { return h.reportSlots(1, claim.ReservedSlack) })
		}
		require.Equal(t, expected, h.IsSaturated(), "one encode in each tick: %+v", given)
	}
}
