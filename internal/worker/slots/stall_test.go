package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/segment"
)

func newMustClaim(id claim.ID, titleID string) claim.Claim {
	created := newClaim(id, -time.Second, 1)
	created.Title = segment.TitleRef{ID: titleID}
	return created
}

// advanceWithAnswers is advanceTime while both schedulers answer.
func (h *harness) advanceWithAnswers(duration time.Duration) {
	for range duration / claim.TickInterval {
		h.advanceTime(claim.TickInterval)
		h.answerReports(0, claim.IdleSlack)
		h.answerReports(1, claim.IdleSlack)
	}
}

func (h *harness) stallClaims(titleID string, ids ...claim.ID) {
	for _, id := range ids {
		h.pushClaims(0, newMustClaim(id, titleID))
		h.HandleEncoderStart(h.now, id)
		h.HandleBlocked(h.now, id, true)
	}
	h.advanceWithAnswers(time.Second)
}

func TestAStalledJobFreesItsSlotAndStillCompletes(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallClaims("stalled", 1)
	require.Equal(t, claim.Slots{claim.MaxForegroundSlack}, h.lastReports[0].Slots)
	h.pushClaims(0, newMustClaim(2, "healthy"))
	h.advanceWithAnswers(30 * time.Second)
	h.HandleBlocked(h.now, 1, false)
	h.advanceWithAnswers(time.Second)
	h.HandleEncoded(h.now, 2)
	h.advanceWithAnswers(claim.TickInterval)
	require.Equal(t, 1, h.CountBusySlots())
	h.HandleEncoded(h.now, 1)
	require.Equal(t, 3*time.Second, h.lastReports[0].Outcomes[0].ReadTime)
	h.HandlePublished(h.now, 1, 0, nil)
	h.HandlePublished(h.now, 2, 0, nil)
	h.requireLog("start 1 x1, start 2 x1")
	require.True(t, h.IsIdle())
}

func TestFurtherClaimsOfAStalledTitleTakeNoSlotAndDoNotFail(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallClaims("stalled", 1)
	h.pushClaims(0, newMustClaim(2, "stalled"), newMustClaim(3, "healthy"))
	h.requireLog("start 1 x1, start 3 x1")
	h.advanceWithAnswers(time.Second)
	h.requireLog("release 2")
}

func TestStalledTitlesShareTheLimitOfStalledJobs(t *testing.T) {
	h := newHarness(t, 2, 1)
	h.stallClaims("first", 1, 2)
	h.stallClaims("second", 3, 4)
	h.log = nil
	h.stallClaims("third", 5)
	h.requireLog("start 5 x1, cancel 4, release 4")
	h.stallClaims("fourth", 6)
	h.requireLog("start 6 x1, cancel 2, release 2")
	require.Zero(t, h.CountBusySlots())
	h.stallClaims("fifth", 7)
	h.requireLog("start 7 x1, cancel 5, release 5")
	require.Zero(t, h.CountBusySlots())
}

func TestFurtherStalledTitlesEvictEachOtherButNotTheOldestJob(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallClaims("first", 1)
	h.stallClaims("second", 2)
	h.stallClaims("third", 3)
	h.requireLog("start 1 x1, start 2 x1, start 3 x1")
	h.advanceWithAnswers(time.Second)
	h.requireLog("cancel 2, release 2")
	h.pushClaims(0, newMustClaim(4, "second"), newMustClaim(5, "healthy"))
	h.requireLog("start 5 x1")
	h.HandleEncoded(h.now, 5)
	h.HandlePublished(h.now, 5, 0, nil)
	h.advanceWithAnswers(30 * time.Second)
	h.stallClaims("second", 6)
	h.requireLog("release 4, start 6 x1, cancel 3, release 3")
	h.HandleBlocked(h.now, 1, false)
	h.HandleEncoded(h.now, 1)
	h.pushClaims(0, newMustClaim(7, "third"))
	h.requireLog("start 7 x1")
}

func TestLookAheadWorkNeedsASlotAfterAStall(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 1))
	h.HandleEncoderStart(h.now, 1)
	h.HandleBlocked(h.now, 1, true)
	h.advanceWithAnswers(time.Second)
	h.pushClaims(0, newMustClaim(2, "healthy"))
	h.requireLog("start 1 x1, start 2 x1")
	h.HandleBlocked(h.now, 1, false)
	h.advanceWithAnswers(claim.TickInterval)
	h.requireLog("suspend 1")
}

func TestAJoinCountsAsAPublishOnlyOnceItsSegmentIsComplete(t *testing.T) {
	h := newHarness(t, 1, 1)
	joins := []claim.Join{{Claim: newMustClaim(1, "stalled")}}
	h.ApplyAssignment(h.now, 0, claim.Assignment{Joins: joins, QueueSlack: claim.IdleSlack})
	h.advanceWithAnswers(10 * time.Second)
	require.Equal(t, claim.Slots{claim.IdleSlack}, h.lastReports[0].Slots)
	require.False(t, h.IsIdle())
	h.HandleJoined(1)
	h.advanceWithAnswers(3 * time.Second)
	require.Empty(t, h.lastReports[0].Slots)
	h.HandlePublished(h.now, 1, 0, nil)
	require.True(t, h.IsIdle())
}

func TestStalledClaimsAreReportedToTheirScheduler(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.stallClaims("first", 1)
	h.stallClaims("second", 2)
	h.stallClaims("third", 3)
	require.ElementsMatch(t, []claim.ID{1, 2, 3}, h.lastReports[0].StalledClaims)
	require.Empty(t, h.lastReports[1].StalledClaims)
}
