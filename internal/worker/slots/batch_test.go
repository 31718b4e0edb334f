package slots_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/scheduler/claim"
)

// newAssignment returns a push of one single-segment claim from a shard whose queue slack is zero.
func newAssignment(id claim.ID, slack, cost time.Duration) claim.Assignment {
	assigned := newClaim(id, slack, 1)
	assigned.Cost = cost
	return claim.Assignment{Claims: []claim.Claim{assigned}}
}

func TestTheBatchLengthFollowsTheClaimCost(t *testing.T) {
	for costMilliseconds, expectedCount := range map[time.Duration]int{1: 8, 25: 5, 60: 2, 100: 1, 150: 1, 151: 0} {
		h := newHarness(t, 1, 1)
		h.ApplyAssignment(h.now, 0, newAssignment(1, 0, costMilliseconds*time.Millisecond))
		require.Equal(t, expectedCount, h.lastReports[0].RequestCount, "cost of %d ms", costMilliseconds)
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

func TestABatchedSlotRefusesPushesWhileAQueueIsUrgent(t *testing.T) {
	for queueSlack, expectedSlack := range map[time.Duration]time.Duration{0: claim.ReservedSlack, time.Second: time.Minute} {
		h := newHarness(t, 1, 1)
		assignment := newAssignment(1, time.Minute, 25*time.Millisecond)
		assignment.QueueSlack = queueSlack
		h.ApplyAssignment(h.now, 0, assignment)
		require.Equal(t, claim.Slots{expectedSlack}, h.lastReports[0].Slots)
	}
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
