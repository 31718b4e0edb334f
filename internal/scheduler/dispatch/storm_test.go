package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

// BenchmarkStorm states and flushes 15,000 demands for one title, whose every segment is claimed while slots stay idle.
func BenchmarkStorm(b *testing.B) {
	for b.Loop() {
		h := newSerialHarness(dispatch.Config{})
		h.advanceTime(time.Second, func() []claim.Claim {
			return h.reportSlots(0,
				slices.Repeat(claim.Slots{claim.IdleSlack}, 100)...)
		})
		stated := newDemand("storm", 0, demand.TierCount)
		for id := range demand.ID(15_000) {
			stated.Session = demand.Session{ID: 1 + id, Stage: demand.Newcomer}
			h.stateDemand(id, stated)
		}
	}
}
