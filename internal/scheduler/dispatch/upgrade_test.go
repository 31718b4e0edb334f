package dispatch_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

func TestAReviewThatAnOlderWorkerRejectsIsNoFault(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	reviewRange := segment.Range{Start: segment.ProbeRevision, End: segment.ProbeRevision + 1}
	h.stateDemand(1, demand.Demand{
		Title: newTitle("film"), Tracks: []segment.Track{segment.TrackManifest},
		Windows: []demand.Window{{Tier: demand.Soon, Range: reviewRange}},
	})
	// A worker of 97a6821 returns this error for each review.
	rejection := errors.New("the review has probe revision 3, expected 2: gateways and workers need the same release")
	attempts := h.advanceTime(10*time.Second, func() []claim.Claim {
		claims := h.requestClaims(1)
		for _, granted := range claims {
			h.reportOutcome(granted, claim.Outcome{Kind: claim.Failed, Err: rejection})
		}
		return claims
	})
	require.NotEmpty(t, attempts)
	status, _ := h.BuildStatus(func() {})
	for _, fault := range status.Faults {
		require.NotEqual(t, client.HealthFailing, fault.Health, fault.Detail)
	}
}
