package dispatch_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
)

// releaseStalledClaim lets the claim of title "a" stall for 10 s, and returns it to the queue.
func releaseStalledClaim(t *testing.T) *schedulerHarness {
	h, stalled := claimLastSegment(t)
	h.advanceTime(10*time.Second, func() []claim.Claim {
		return h.sendReport(1, claim.Report{Slots: claim.Slots{claim.ReservedSlack}, StalledClaims: []claim.ID{stalled.ID}})
	})
	require.Empty(t, h.reportOutcome(stalled, claim.Outcome{Kind: claim.Released}))
	return h
}

func TestAStalledSegmentRanksBehindNewMustWork(t *testing.T) {
	h := releaseStalledClaim(t)
	h.stateDemand(2, newDemand("b", segmentCount-1, 1))
	requireClaims(t, "b:199", h.requestClaims(1))
	requireClaims(t, "a:199", h.requestClaims(1))
}

func TestMustWorkPreemptsTheNextClaimOfAStalledSegment(t *testing.T) {
	h := releaseStalledClaim(t)
	repeated := requireClaims(t, "a:199", h.sendReport(1, claim.Report{RequestCount: 1, SourceStall: "no answer"}))[0]
	h.reportSlots(1, repeated.Slack)
	requireClaims(t, "b:199", h.stateDemand(2, newDemand("b", segmentCount-1, 1)))
}

func TestAStalledSegmentPrecedesDistantLookAhead(t *testing.T) {
	h := releaseStalledClaim(t)
	h.stateDemand(2, newDemand("b", 0, 2))
	for {
		granted := h.requestClaims(1)[0]
		if granted.Title.ID == "a" {
			return
		}
		require.Less(t, granted.Slack, 10*time.Second)
	}
}
