package dispatch_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

var errUnavailable = problem.Errorf(problem.SourceUnavailable, "SlowDown")

// failLookAhead fails every claim with err for 2 minutes, while a viewer's soon window holds the last segment.
// The returned function restates that demand and requests a claim.
func failLookAhead(t *testing.T, err error) (*schedulerHarness, func() []claim.Claim) {
	h := newSchedulerHarness(t, dispatch.Config{})
	stated := newDemand("a", segmentCount-10, 2)
	stated.Windows = stated.Windows[1:]
	stated.Windows[0].Start = segmentCount - 1
	requestClaim := func() []claim.Claim { return append(h.stateDemand(1, stated), h.requestClaims(1)...) }
	h.advanceTime(2*time.Minute, func() []claim.Claim {
		for _, granted := range requestClaim() {
			h.reportOutcome(granted, claim.Outcome{Kind: claim.Failed, Err: err})
		}
		return nil
	})
	h.failures = nil
	require.Empty(t, requestClaim())
	require.Equal(t, []error{err}, h.failures)
	return h, requestClaim
}

func TestLookAheadIsRetriedSoonAfterATransientFailure(t *testing.T) {
	for err, delay := range map[error]time.Duration{
		errUnavailable: 5 * time.Second, problem.Errorf(problem.StoreFull, "full"): 52 * time.Second,
	} {
		t.Run(err.Error(), func(t *testing.T) {
			h, requestClaim := failLookAhead(t, err)
			require.NotEmpty(t, h.advanceTime(delay, requestClaim))
		})
	}
}

func TestASuccessEndsTheBackoffOfItsTrack(t *testing.T) {
	h, requestClaim := failLookAhead(t, problem.Errorf(problem.StoreFull, "full"))
	stated := newDemand("a", 0, 1)
	stated.Windows[0].End = 1
	h.completeClaim(requireClaims(t, "a:0", append(h.stateDemand(2, stated), h.requestClaims(1)...))[0], time.Second)
	require.NotEmpty(t, h.advanceTime(5*time.Second, requestClaim))
}

func TestStatusReportsOnlyAWorkersOwnSourceFailures(t *testing.T) {
	for name, isSharedOutage := range map[string]bool{"one worker": false, "all workers": true} {
		t.Run(name, func(t *testing.T) {
			h := newSchedulerHarness(t, dispatch.Config{})
			failRead := func(granted claim.Claim) []claim.Claim {
				outcome := claim.Outcome{ID: granted.ID, Key: getFirstKey(granted), Kind: claim.Failed, Err: errUnavailable}
				return h.sendReport(h.holders[granted.ID], claim.Report{Outcomes: []claim.Outcome{outcome}})
			}
			if isSharedOutage {
				h.reportSlots(2, claim.IdleSlack)
				granted := h.stateDemand(1, newDemand("c", segmentCount-1, 1))[0]
				failRead(granted)
				h.completeClaim(requireClaims(t, "c:199", h.requestClaims(2))[0], time.Second)
			}
			for _, id := range []string{"a", "b"} {
				h.reportSlots(2, -time.Minute)
				h.reportSlots(1, claim.IdleSlack)
				first := h.stateDemand(1, newDemand(id, segmentCount-1, 1))[0]
				h.reportSlots(2, claim.IdleSlack)
				h.completeClaim(requireClaims(t, id+":199", failRead(first))[0], time.Second)
			}
			status, _ := h.BuildStatus(func() {})
			require.Equal(t, !isSharedOutage, slices.ContainsFunc(status.Nodes, func(node client.Node) bool {
				return node.Detail == "fails where other workers succeed: SlowDown"
			}))
		})
	}
}
