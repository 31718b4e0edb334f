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

func TestQueueMeansSaturationOnlyWhileSlotsAreIdle(t *testing.T) {
	for encodeTime, expected := range map[time.Duration]bool{claim.TickInterval / 2: true, claim.TickInterval: false} {
		h := newSerialHarness(dispatch.Config{})
		for id := range demand.ID(100) {
			stated := newDemand(strconv.Itoa(int(id)), 0, 1)
			stated.Session, stated.Windows[0].End = demand.Session{ID: id + 1, State: demand.Admitted}, 1
			h.stateDemand(id, stated)
		}
		for range 50 {
			h.completeClaim(h.requestClaims(1)[0], encodeTime)
			h.advanceTime(claim.TickInterval, func() []claim.Claim { return h.reportSlots(1, claim.ReservedSlack) })
		}
		require.Equal(t, expected, h.IsSaturated(), "one encode of %s in each tick", encodeTime)
	}
}
