package slots_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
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
	require.LessOrEqual(t, h.now-startTime, demand.MustDeadline, "the time for which stalled titles hold the slot")
}

// stallOpeningClaims gives the slot to a claim of its own title for each of ids, until that has waited 1 s for its first input.
func (h *harness) stallOpeningClaims(ids ...claim.ID) {
	for _, id := range ids {
		h.pushClaims(0, newMustClaim(id, fmt.Sprint("stalled-", id)))
		h.HandleBlocked(h.now, id, true)
		h.advanceWithAnswers(time.Second)
	}
	h.log = nil
}

func TestJobsThatGetTheirFirstInputTogetherStartFewEncodersAndAllComplete(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallOpeningClaims(1, 2, 3, 4, 5)
	h.advanceWithAnswers(time.Second)
	require.ElementsMatch(t, []claim.ID{1, 2, 3, 4, 5}, h.lastReports[0].StalledClaims)
	for id := claim.ID(1); id <= 5; id++ {
		h.HandleBlocked(h.now, id, false)
		h.HandleEncoderStart(h.now, id)
	}
	h.advanceWithAnswers(2 * time.Second)
	h.requireLog("suspend 4, suspend 5")
	for id := claim.ID(1); id <= 5; id++ {
		h.HandleEncoded(h.now, id)
		h.HandlePublished(h.now, id, 0, nil)
	}
	h.requireLog("resume 4, resume 5")
	require.True(t, h.IsIdle())
}

func TestATitleThatWaitsForItsFirstInputStartsNoFurtherJob(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallOpeningClaims(1)
	h.pushClaims(0, newMustClaim(2, "stalled-1"), newMustClaim(3, "healthy"))
	h.requireLog("start 3 x1")
}

func TestJobsThatWaitForTheirFirstInputAreBounded(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallOpeningClaims(1, 2, 3, 4, 5, 6, 7, 8, 9, 10)
	h.pushClaims(0, newMustClaim(11, "stalled-11"))
	h.HandleBlocked(h.now, 11, true)
	h.advanceWithAnswers(2 * time.Second)
	h.requireLog("start 11 x1, cancel 10, release 10")
}
