package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
)

// newAssignment returns a push of one single-segment claim from a scheduler whose queue slack is zero.
func newAssignment(id claim.ID, slack, cost time.Duration) claim.Assignment {
	assigned := newClaim(id, slack, 1)
	assigned.Cost = cost
	return claim.Assignment{Claims: []claim.Claim{assigned}}
}

func TestTheBatchLengthFollowsTheClaimCostAndTheBacklog(t *testing.T) {
	for _, testCase := range []struct {
		costMilliseconds, overdueMilliseconds, expectedCount int
	}{{1, 0, 8}, {25, 0, 1}, {25, 25, 1}, {25, 150, 3}, {25, 900, 5}, {60, 900, 2}, {150, 900, 1}, {151, 900, 0}} {
		h := newHarness(t, 1, 1)
		assignment := newAssignment(1, 0, time.Duration(testCase.costMilliseconds)*time.Millisecond)
		assignment.QueueSlack = -time.Duration(testCase.overdueMilliseconds) * time.Millisecond
		h.ApplyAssignment(h.now, 0, assignment)
		require.Equal(t, testCase.expectedCount, h.lastReports[0].RequestCount, "%+v", testCase)
	}
}

func TestOneLongClaimEndsBatching(t *testing.T) {
	h := newHarness(t, 4, 1)
	for id, cost := range []time.Duration{time.Millisecond, 200 * time.Millisecond, time.Millisecond} {
		h.pushClaims(0, newAssignment(claim.ID(id), 0, cost).Claims...)
	}
	h.ApplyAssignment(h.now, 0, claim.Assignment{})
	require.Equal(t, 3, h.lastReports[0].RequestCount, "one claim for the free slot and for each short encode")
}

func TestABatchIsReleasedBehindAnEncodeThatOverruns(t *testing.T) {
	h := newHarness(t, 1, 1)
	batch := claim.Assignment{IsAnswer: true, QueueSlack: claim.IdleSlack}
	for id := range claim.ID(4) {
		batch.Claims = append(batch.Claims, newAssignment(id, time.Minute, 25*time.Millisecond).Claims...)
	}
	h.ApplyAssignment(h.now, 0, batch)
	h.advanceTime(300 * time.Millisecond)
	h.requireLog("start 0 x1")
	h.advanceTime(claim.TickInterval)
	h.requireLog("release 3, release 2, release 1")
}

func TestAWorkerWithAPublishBacklogRequestsOnlyOverdueWork(t *testing.T) {
	for queueSlack, expectedCount := range map[time.Duration]int{time.Minute: 0, -time.Second: 1} {
		h := newHarness(t, 1, 1)
		for id := range claim.ID(17) {
			h.pushClaims(0, newClaim(id, time.Minute, 1))
			h.HandleEncoded(h.now, id)
		}
		h.answerReports(0, claim.IdleSlack)
		h.answerReports(1, claim.IdleSlack)
		h.ApplyAssignment(h.now, 0, claim.Assignment{QueueSlack: queueSlack})
		require.Equal(t, expectedCount, h.lastReports[0].RequestCount)
		h.HandlePublished(h.now, 0, 0, nil)
		require.Equal(t, 1, h.lastReports[0].RequestCount)
	}
}
