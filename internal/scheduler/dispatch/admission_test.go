package dispatch_test

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const free, waiting, admitted = demand.Free, demand.Waiting, demand.Admitted

// runWithSlots ticks for duration with slotCount slots that take no pushed claim.
func (h *schedulerHarness) runWithSlots(duration time.Duration, slotCount int) {
	h.advanceTime(duration, func() []claim.Claim {
		return h.reportSlots(0, slices.Repeat(claim.Slots{claim.ReservedSlack}, slotCount)...)
	})
}

// stateSession states a demand of session id at segment index, with the state that a gateway would know.
func (h *schedulerHarness) stateSession(id demand.ID, titleID string, index uint32, stage demand.Stage) {
	stated := newDemand(titleID, index, 2)
	stated.Session, stated.SegmentCount = demand.Session{ID: id, Stage: stage, State: h.sessionStates[id]}, segmentCount
	h.now += time.Millisecond
	h.stateDemand(id, stated)
}

// listServedTitles claims all work, and returns its titles.
func (h *schedulerHarness) listServedTitles() (titleIDs []string) {
	for _, granted := range h.requestClaims(1000) {
		titleIDs = append(titleIDs, granted.Title.ID)
	}
	slices.Sort(titleIDs)
	return slices.Compact(titleIDs)
}

// fillScheduler starts sessions 1 to 8 on 4 slots. Each needs half a slot and a reserve, so that 3 fit.
func fillScheduler(t *testing.T) *schedulerHarness {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.stateDemand(1, newDemand("timed", 0, 1))
	h.completeClaim(h.requestClaims(1)[0], 1030*time.Millisecond)
	h.WithdrawDemand(h.now, gatewayID, 1)
	h.SetGatewayState(0, ledger.GatewayState{AdmissionRate: math.Inf(1)})
	h.runWithSlots(5*time.Second, 4)
	for id := demand.ID(1); id <= 8; id++ {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
	}
	h.runWithSlots(5*time.Second, 4)
	require.Equal(t, []string{"1", "2", "3"}, h.listServedTitles())
	return h
}

func TestNewcomersWaitInOrderUntilTheirCostFits(t *testing.T) {
	h := fillScheduler(t)
	require.Equal(t, [...]bool{false, true, true}, h.GetBackpressure().IsBusy, "the must window stays accepted")
	h.runWithSlots(7*time.Second, 4)
	require.Equal(t, 1, h.GetBackpressure().FittingRenditionCount)
	h.WithdrawDemand(h.now, gatewayID, 2)
	h.runWithSlots(4*time.Second, 4)
	require.Equal(t, []string{"4"}, h.listServedTitles())
	h.stateSession(1, "1", 100, demand.Newcomer)
	require.Equal(t, []string{"1"}, h.listServedTitles(), "a seek keeps the admission")
}

func TestStatusCountsTheLoadOfWaitingSessions(t *testing.T) {
	status, _ := fillScheduler(t).BuildStatus(func() {})
	require.EqualValues(t, 5, status.WaitingSessionCount)
	require.Equal(t, client.LimitWorkers, status.AdmissionLimit)
	require.InDelta(t, (5*3.0/10+5*0.5)/4, status.MustLoad, 0.1)
}

func TestMustLoadHasNoSpikeAfterARestart(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.SetGatewayState(0, ledger.GatewayState{AdmissionRate: math.Inf(1)})
	h.runWithSlots(500*time.Millisecond, 4)
	const viewerCount, cost = 22, 50 * time.Millisecond
	const expected = viewerCount * float64(cost) / float64(segment.Duration) / 4
	for index := range uint32(10) {
		for id := demand.ID(1); id <= viewerCount; id++ {
			stated := newDemand(fmt.Sprint(id), index, 1)
			stated.Session, stated.SinceSeek = demand.Session{ID: id, Stage: demand.Playing, State: admitted}, time.Minute+h.now
			h.stateDemand(id, stated)
			require.Less(t, h.ComputeMustLoad(), 1.5*expected, "segment %d", index)
			for _, granted := range h.requestClaims(3) {
				h.completeClaim(granted, cost)
			}
		}
		h.runWithSlots(segment.Duration, 4)
	}
	require.InEpsilon(t, expected, h.ComputeMustLoad(), 0.2)
}

func TestAWaitingSessionIsNotAdmittedByStatingThatItPlays(t *testing.T) {
	h := fillScheduler(t)
	h.stateSession(8, "8", 0, demand.Playing)
	h.runWithSlots(time.Second, 4)
	require.Equal(t, waiting, h.sessionStates[8])
}

func TestARequestThatOvertakesItsDemandWaitsForAdmission(t *testing.T) {
	h := fillScheduler(t)
	for _, stage := range []demand.Stage{demand.RequestOnly, demand.Newcomer} {
		h.stateSession(9, "9", 0, stage)
		require.Empty(t, h.listServedTitles())
		require.Equal(t, waiting, h.sessionStates[9])
	}
}

func TestANewcomerWhoAddsNoEncodeDoesNotWait(t *testing.T) {
	h := fillScheduler(t)
	h.stateSession(9, "1", 0, demand.Newcomer)
	h.isStoreSilent = true
	h.stateSession(10, "ready", 0, demand.Newcomer)
	h.ApplyStoreEvent(h.now, model.Event{
		Title: newTitle("ready").TitleVersion, Ready: map[segment.Track]segment.IndexSet{segment.Track720p: {{End: 50}}},
	})
	h.flush()
	require.EqualValues(t, 5, h.GetSums().WaitingCount)
	h.stateSession(10, "ready", 48, demand.Playing)
	require.Equal(t, admitted, h.sessionStates[10], "playback continues beyond the ready segments")
}

func TestAdmissionsSurviveTheLossOfTheGateway(t *testing.T) {
	h := fillScheduler(t)
	clear(h.sessionStates)
	h.RemoveGateway(h.now, gatewayID)
	require.Equal(t, map[demand.ID]demand.SessionState{1: admitted, 2: admitted, 3: admitted}, h.sessionStates, "sent to gateway 0")
	clear(h.sessionStates)
	for id := demand.ID(8); id >= 1; id-- {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
		h.runWithSlots(time.Second, 4)
		require.Equal(t, id <= 3, h.sessionStates[id] == admitted, "session %d", id)
	}
}

func TestAdmissionsSurviveZeroCapacityAndAMoveAwayAndBack(t *testing.T) {
	h := fillScheduler(t)
	expected := maps.Clone(h.sessionStates)
	for id := range expected {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Playing)
	}
	h.runWithSlots(10*time.Second, 0)
	for id := range expected {
		h.HandOverDemand(h.now, gatewayID, id)
	}
	h.runWithSlots(100*time.Millisecond, 4)
	for id := demand.ID(8); id >= 1; id-- {
		h.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
		h.runWithSlots(claim.TickInterval, 4)
	}
	require.Equal(t, expected, h.sessionStates)
}

func TestAnEndedSessionLeavesNoCharge(t *testing.T) {
	h := fillScheduler(t)
	h.RemoveGateway(h.now, gatewayID)
	h.runWithSlots(11*time.Second, 4)
	require.InDelta(t, 0, h.GetSums().Charged[ledger.Workers], 1e-9)
	require.Zero(t, h.GetSums().WaitingCount)
}

func TestTheSessionsOfADownloadToolKeepNoViewerWaiting(t *testing.T) {
	h := fillScheduler(t)
	h.RemoveGateway(h.now, gatewayID)
	h.runWithSlots(time.Minute, 4)
	for id := demand.ID(100); id < 164; id++ {
		h.stateSession(id, fmt.Sprint(id), 0, demand.RequestOnly)
	}
	h.runWithSlots(claim.TickInterval, 4)
	h.stateSession(200, "viewer", 0, demand.Newcomer)
	require.Equal(t, free, h.sessionStates[163])
	require.Equal(t, "viewer", h.requestClaims(1)[0].Title.ID)
}

func TestBulkRequestsGetOnlyTheCapacityThatViewersDoNotNeed(t *testing.T) {
	h := newSchedulerHarness(t, dispatch.Config{})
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
	h.stateDemand(101, newDemand("viewer", 0, 2))
	requireClaims(t, "lone:100 viewer:0 viewer:1 viewer:2", h.requestClaims(4))
	require.Equal(t, 64+28, countSegments(h.requestClaims(1000)))
	require.Zero(t, h.GetBackpressure().IsBusy)
}

func TestRemuxesReduceTheCapacityForSessions(t *testing.T) {
	h := fillScheduler(t)
	runWithEightSlots := func(remuxShare float64) []string {
		h.advanceTime(5*time.Second, func() []claim.Claim {
			return h.sendReport(0, claim.Report{Slots: slices.Repeat(claim.Slots{claim.ReservedSlack}, 8), RemuxShare: remuxShare})
		})
		return h.listServedTitles()
	}
	require.NotContains(t, runWithEightSlots(0.5), "4")
	require.Contains(t, runWithEightSlots(0), "4")
}

func TestProbesOfOneClientAreBulkOnlyBeyondWhatTheWorkersRunAtOnce(t *testing.T) {
	for probeCount, expectedTrack := range map[demand.ID]segment.Track{100: segment.TrackManifest, 200: segment.Track720p} {
		h := newSerialHarness(dispatch.Config{})
		h.runWithSlots(time.Second, 16)
		for id := range probeCount {
			probe := newDemand(fmt.Sprint(id), 0, 1)
			probe.Tracks, probe.Windows[0].End, probe.Session.Stage = []segment.Track{segment.TrackManifest}, 1, demand.RequestOnly
			h.stateDemand(id, probe)
		}
		h.stateSession(1000, "viewer", 0, demand.Newcomer)
		require.Equal(t, expectedTrack, h.requestClaims(1)[0].Track)
	}
}

func TestProbesThatWaitForTheSourceKeepNoSessionWaiting(t *testing.T) {
	h := fillScheduler(t)
	h.RemoveGateway(h.now, gatewayID)
	h.runWithSlots(time.Minute, 4)
	for id := demand.ID(100); id < 700; id++ {
		probe := newDemand(fmt.Sprint(id), 0, 1)
		probe.Tracks, probe.Windows[0].End = []segment.Track{segment.TrackManifest}, 1
		granted := append(h.stateDemand(id, probe), h.requestClaims(1)...)[0]
		outcome := claim.Outcome{ID: granted.ID, Kind: claim.Published, Key: granted.Title.Key(granted.Track, 0)}
		encoded := outcome
		encoded.Kind, encoded.IsCostSample = claim.Encoded, true
		encoded.BusyTime, encoded.ReadTime = 10*time.Millisecond, 400*time.Millisecond
		h.sendReport(0, claim.Report{Outcomes: []claim.Outcome{encoded, outcome}})
		h.WithdrawDemand(h.now, gatewayID, id)
		h.runWithSlots(claim.TickInterval, 4)
	}
	h.stateSession(1000, "viewer", 0, demand.Newcomer)
	require.Equal(t, admitted, h.sessionStates[1000])
}

// startTimedSession returns a scheduler without overload, whose only session is charged half a slot.
func startTimedSession(t *testing.T) *schedulerHarness {
	h := newSchedulerHarness(t, dispatch.Config{})
	h.runWithSlots(time.Second, 4)
	h.stateSession(1, "film", 0, demand.Playing)
	for _, granted := range h.requestClaims(1000) {
		h.completeClaim(granted, time.Second)
	}
	h.stateSession(1, "film", 0, demand.Playing)
	h.requireCharged(t, true)
	return h
}

func (h *schedulerHarness) requireCharged(t *testing.T, isCharged bool) {
	t.Helper()
	require.Equal(t, isCharged, h.GetSums().Charged[ledger.Workers] > 0.1, "sums are %+v", h.GetSums())
}

func TestASessionIsChargedUntilItMissesAStatement(t *testing.T) {
	h := startTimedSession(t)
	h.runWithSlots(3900*time.Millisecond, 4)
	h.requireCharged(t, true)
	h.runWithSlots(2100*time.Millisecond, 4)
	h.requireCharged(t, false)
	h.stateSession(1, "film", 3, demand.Playing)
	h.runWithSlots(8*time.Second, 4)
	h.requireCharged(t, true) // Its statements are 6 s apart.
	h.stateSession(1, "film", 100, demand.Playing)
	h.runWithSlots(time.Minute, 4)
	h.requireCharged(t, true) // It is stalled.
}

func TestTheSessionsOfALostGatewayStayChargedOnlyUnderOverload(t *testing.T) {
	for name, loseGateway := range map[string]func(*schedulerHarness){
		"silent":  func(h *schedulerHarness) { h.MarkGatewaySilent(gatewayID) },
		"removed": func(h *schedulerHarness) { h.RemoveGateway(h.now, gatewayID) },
	} {
		for isOverloaded, start := range map[bool]func(*testing.T) *schedulerHarness{false: startTimedSession, true: fillScheduler} {
			t.Run(fmt.Sprint(name, " ", isOverloaded), func(t *testing.T) {
				h := start(t)
				loseGateway(h)
				h.requireCharged(t, isOverloaded)
				h.stateSession(1, "film", 0, demand.Playing)
				h.requireCharged(t, true)
			})
		}
	}
}

func TestAStartBeforeTheWorkersIsNoOverload(t *testing.T) {
	first, second := newSchedulerHarness(t, dispatch.Config{}), newSerialHarness(dispatch.Config{})
	for id := demand.ID(1); id <= 8; id++ {
		first.stateSession(id, fmt.Sprint(id), 0, demand.Newcomer)
	}
	first.runWithSlots(5*time.Second, 0)
	// The gateway moves a session, with its state, to a scheduler that has answered later.
	second.sessionStates[1] = first.sessionStates[1]
	second.stateSession(1, "1", 0, demand.Newcomer)
	for _, h := range []*schedulerHarness{first, second} {
		h.runWithSlots(claim.TickInterval, 8)
		require.Zero(t, h.GetSums().WaitingCount)
	}
}

func TestTheInitialEstimateIsChargedOnlyBesideALoadedScheduler(t *testing.T) {
	for peerSlots, isCharged := range map[float64]bool{0.1: false, 1: true} {
		h := newSerialHarness(dispatch.Config{})
		peer := ledger.Balance{SchedulerID: 7, Sums: ledger.Sums{Charged: ledger.Load{ledger.Workers: peerSlots}}}
		h.SetGatewayState(gatewayID, ledger.GatewayState{AdmissionRate: math.Inf(1), Balances: []ledger.Balance{peer}})
		h.runWithSlots(time.Second, 3)
		h.stateSession(1, "film", 0, demand.Newcomer)
		h.requireCharged(t, isCharged)
	}
}
