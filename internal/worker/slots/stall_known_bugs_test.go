package slots_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/knownbug"
)

// A scheduler gives each free slot to overdue work first, so a healthy title waits until every stalled one has had the slot.
func TestManyStalledTitlesDelayNoOtherTitle(t *testing.T) {
	const stalledTitleCount = 6
	h := newHarness(t, 1, 1)
	startTime := h.now
	for id := claim.ID(1); id <= stalledTitleCount; id++ {
		h.pushClaims(0, newMustClaim(id, fmt.Sprint("stalled-", id)))
		h.HandleBlocked(h.now, id, true)
		for h.CountBusySlots() > 0 && h.now-startTime < 10*demand.MustDeadline {
			h.advanceWithAnswers(claim.TickInterval)
		}
	}
	knownbug.ExpectExcess(t, "the time for which stalled titles hold the slot", h.now-startTime, demand.MustDeadline, 8*time.Second)
}
