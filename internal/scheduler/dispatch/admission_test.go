package dispatch_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// reportThreeSlots gives the shard room for five viewers, each of which needs just under half a slot.
func (h *shardHarness) reportThreeSlots(otherShards claim.ShardLoad, requestCount int) []claim.Claim {
	slots := slices.Repeat(claim.Slots{claim.ReservedSlack}, 3)
	return h.sendReport(0, claim.Report{Slots: slots, OtherShards: otherShards, RequestCount: requestCount})
}

func (h *shardHarness) startSession(id demand.ID, titleID string, session demand.Session) {
	stated := newDemand(titleID, 0, 2)
	stated.Session, stated.Rate = session, 0.95
	h.now += time.Millisecond
	h.stateDemand(id, stated)
}

// listServedTitles claims all work, and returns its titles.
func (h *shardHarness) listServedTitles() (titleIDs []string) {
	for _, granted := range h.reportThreeSlots(claim.ShardLoad{}, 1000) {
		titleIDs = append(titleIDs, granted.Title.ID)
	}
	slices.Sort(titleIDs)
	return slices.Compact(titleIDs)
}

// fillShard starts sessions 1 to 8 of client 0.
func fillShard(t *testing.T, otherShards claim.ShardLoad) *shardHarness {
	h := newShardHarness(t, dispatch.Config{})
	h.advanceTime(claim.TickInterval, func() []claim.Claim { return h.reportThreeSlots(otherShards, 0) })
	for id := demand.ID(1); id <= 8; id++ {
		h.startSession(id, fmt.Sprint(id), demand.Session{Stage: demand.Newcomer})
	}
	return h
}

func TestNewcomersWaitInOrderUntilTheirCostFits(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{})
	require.Equal(t, []string{"1", "2", "3", "4", "5"}, h.listServedTitles())
	h.WithdrawDemand(h.now, gatewayID, 2)
	h.flush()
	require.Equal(t, []string{"6"}, h.listServedTitles())
	require.Equal(t, 2, h.CountWaitingSessions())
	require.False(t, h.GetAdmission().IsBusy[demand.Must])

	seek := newDemand("1", 100, 2)
	seek.Session.Stage = demand.Newcomer
	h.stateDemand(1, seek)
	require.Equal(t, []string{"1"}, h.listServedTitles(), "a seek keeps the admission")
}

func TestAWaitingSessionIsNotAdmittedByStatingThatItPlays(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{})
	h.startSession(8, "8", demand.Session{Stage: demand.Playing})
	require.Equal(t, 3, h.CountWaitingSessions())
}

func TestARequestThatOvertakesItsDemandWaitsForAdmission(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{})
	h.startSession(9, "9", demand.Session{ID: 9, Stage: demand.RequestOnly})
	require.NotContains(t, h.listServedTitles(), "9")
}

func TestAdmissionNamesTheRenditionsThatWouldFit(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{ShardCount: 1, Slots: 2.8})
	require.Zero(t, h.GetAdmission().FittingRenditionCount)
	h.reportThreeSlots(claim.ShardLoad{ShardCount: 1, Slots: 2.4}, 0)
	require.Equal(t, 1, h.GetAdmission().FittingRenditionCount)
	require.True(t, h.IsSessionWaiting(gatewayID, 1))
}

func TestTheLoadOfOtherShardsCounts(t *testing.T) {
	otherShards := claim.ShardLoad{ShardCount: 1, Slots: 2}
	h := fillShard(t, otherShards)
	require.Equal(t, 8, h.CountWaitingSessions(), "the other shard may be admitting a session at the same time")
	h.advanceTime(time.Second, func() []claim.Claim { return h.reportThreeSlots(otherShards, 0) })
	require.Equal(t, 7, h.CountWaitingSessions())
}

func TestANewcomerOfALighterClientIsAdmittedFirst(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{})
	h.listServedTitles()
	h.startSession(9, "9", demand.Session{Stage: demand.Newcomer, Client: 7})
	h.WithdrawDemand(h.now, gatewayID, 2)
	h.flush()
	require.Equal(t, []string{"9"}, h.listServedTitles())
}

func TestANewcomerWhoAddsNoEncodeDoesNotWait(t *testing.T) {
	h := fillShard(t, claim.ShardLoad{})
	h.startSession(9, "1", demand.Session{Stage: demand.Newcomer})
	h.isStoreSilent = true
	h.startSession(10, "ready", demand.Session{Stage: demand.Newcomer})
	h.ApplyStoreEvent(h.now, model.Event{
		Title: newTitle("ready").TitleVersion, Ready: map[segment.Track]segment.IndexSet{segment.Track720p: {{End: segmentCount}}},
	})
	h.flush()
	require.Equal(t, 3, h.CountWaitingSessions())
}

func TestBulkRequestsGetOnlyTheCapacityThatViewersDoNotNeed(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	stateRequest := func(id demand.ID, titleID string, client uint64) {
		stated := newDemand(titleID, uint32(id), 1)
		stated.Session, stated.Windows[0].End = demand.Session{Stage: demand.RequestOnly, Client: client}, uint32(id)+1
		h.stateDemand(id, stated)
	}
	for id := range demand.ID(64) {
		stateRequest(id, "download", 0)
	}
	h.advanceTime(10*time.Second, nil)
	stateRequest(100, "lone", 7)
	h.startSession(101, "viewer", demand.Session{})
	requireClaims(t, "lone:100 viewer:0 viewer:1 viewer:2", h.requestClaims(4))
	require.Equal(t, 64+28, countSegments(h.requestClaims(1000)))
	require.Zero(t, h.GetAdmission().IsBusy)
}

func TestANewcomerDisplacesOnlyTheSurplusOfAClientThatCausesOverload(t *testing.T) {
	for burstDelay, expected := range map[time.Duration][]string{0: {"other"}, 6 * time.Second: nil} {
		t.Run(burstDelay.String(), func(t *testing.T) {
			h := newShardHarness(t, dispatch.Config{})
			otherShards := claim.ShardLoad{}
			reportSlots := func() []claim.Claim { return h.reportThreeSlots(otherShards, 0) }
			h.advanceTime(claim.TickInterval, reportSlots)
			for id := demand.ID(1); id <= 20; id++ {
				if h.startSession(id, fmt.Sprint(id), demand.Session{Stage: demand.Newcomer}); id == 5 {
					otherShards = claim.ShardLoad{ShardCount: 1, Slots: 3}
					h.advanceTime(burstDelay+claim.TickInterval, reportSlots)
				}
			}
			h.reportThreeSlots(otherShards, 1000)
			h.startSession(21, "other", demand.Session{Stage: demand.Newcomer, Client: 7})
			var titleIDs []string
			for _, granted := range h.reportThreeSlots(otherShards, 1) {
				titleIDs = append(titleIDs, granted.Title.ID)
			}
			require.Equal(t, expected, titleIDs)
		})
	}
}

func TestBulkSessionsDoNotBecomeViewersByAdvancing(t *testing.T) {
	h := newShardHarness(t, dispatch.Config{})
	h.advanceTime(claim.TickInterval, func() []claim.Claim { return h.reportThreeSlots(claim.ShardLoad{}, 0) })
	for _, stage := range []demand.Stage{demand.RequestOnly, demand.Playing} {
		for id := range demand.ID(64) {
			h.startSession(id, fmt.Sprint(id), demand.Session{Stage: stage})
		}
	}
	h.startSession(100, "viewer", demand.Session{Stage: demand.Newcomer})
	require.Zero(t, h.CountWaitingSessions())
	require.Equal(t, "viewer", h.reportThreeSlots(claim.ShardLoad{}, 1)[0].Title.ID)
}
