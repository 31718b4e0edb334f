package ledger

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/scheduler/tuning"
)

var defaults = tuning.NewDefault()

type testSession struct {
	*Account
	hasVideo bool
}

func (s *testSession) HasVideo() bool { return s.hasVideo }

func (*testSession) HandleStateChange() {}

// testCluster relays the balances of its schedulers through gateway 0, every fourth tick.
type testCluster struct {
	schedulers    []*Ledger
	sessions      []*testSession
	now           time.Duration
	capacity      Load
	isLagging     bool
	idleSlotCount int
}

func newTestCluster(schedulerCount int, slotCount float64) *testCluster {
	c := &testCluster{capacity: Load{Workers: slotCount, Store: math.Inf(1)}}
	for schedulerID := range uint64(schedulerCount) {
		c.schedulers = append(c.schedulers, New(schedulerID, defaults))
	}
	c.advanceTime(10 * time.Second)
	return c
}

// advanceTime ends with video for every admitted session.
func (c *testCluster) advanceTime(duration time.Duration) {
	for range duration / claim.TickInterval {
		c.now += claim.TickInterval
		state := GatewayState{AdmissionRate: math.Inf(1)}
		for _, scheduler := range c.schedulers {
			scheduler.Tick(Conditions{Capacity: c.capacity, SegmentCost: time.Second, IsLagging: c.isLagging,
				IdleSlotCount: c.idleSlotCount})
			state.Balances = append(state.Balances, scheduler.BuildBalance())
		}
		for _, scheduler := range c.schedulers {
			if c.now%(4*claim.TickInterval) == 0 {
				scheduler.SetGatewayState(0, state)
			}
		}
	}
	for _, listed := range c.sessions {
		listed.hasVideo = listed.GetState() == demand.Admitted
	}
}

// startSessions spreads count sessions over the schedulers. Each needs one slot and one byte per second.
func (c *testCluster) startSessions(count int, clientHash uint64, gatewayID GatewayID) []*testSession {
	for range count {
		started := &testSession{}
		started.Account = NewAccount(started, clientHash, c.now+time.Duration(len(c.sessions)))
		charge := Charge{Load: Load{1, 1}, NeedsAdmission: true, Gateway: gatewayID}
		c.schedulers[len(c.sessions)%len(c.schedulers)].SetCharge(started.Account, charge)
		c.sessions = append(c.sessions, started)
	}
	return c.sessions[len(c.sessions)-count:]
}

func countAdmitted(sessions []*testSession) int {
	return len(slices.DeleteFunc(slices.Clone(sessions),
		func(listed *testSession) bool { return listed.GetState() != demand.Admitted }))
}

func TestSchedulersTogetherFillTheTargetUtilizationAndNoMore(t *testing.T) {
	for schedulerCount := 1; schedulerCount <= 8; schedulerCount++ {
		c := newTestCluster(schedulerCount, 101)
		sessions := c.startSessions(1000, 0, 0)
		c.advanceTime(20 * time.Second)
		require.Equal(t, 95, countAdmitted(sessions), "after a burst on %d schedulers", schedulerCount)
		c.capacity[Workers] = 201
		c.advanceTime(20 * time.Second)
		require.Equal(t, 190, countAdmitted(sessions), "after growth with %d schedulers", schedulerCount)
		require.Equal(t, client.LimitWorkers, c.schedulers[0].FindLimit())
	}
}

func TestSchedulersThatEachReachOtherWorkersAdmitEverybodyBelowCapacity(t *testing.T) {
	const slotCount, sessionCount = 100, 70
	countAdmittedWith := func(reachedSlotCount float64) int {
		c := newTestCluster(2, reachedSlotCount)
		sessions := c.startSessions(sessionCount, 0, 0)
		c.advanceTime(20 * time.Second)
		return countAdmitted(sessions)
	}
	require.Equal(t, sessionCount, countAdmittedWith(slotCount))
	knownbug.ExpectExcess(t, "the number of waiting sessions", sessionCount-countAdmittedWith(slotCount/2), 0, 23)
}

func TestAPauseDoesNotEndTheOverloadOfASmallCluster(t *testing.T) {
	c := newTestCluster(1, 3)
	paused := c.startSessions(1, 0, 0)[0]
	c.schedulers[0].SetCharge(paused.Account, Charge{Load: Load{Workers: 2.5}, NeedsAdmission: true, HasPreroll: true})
	c.advanceTime(time.Second)
	newcomers := c.startSessions(1, 0, 0)
	c.advanceTime(5 * time.Second)
	c.schedulers[0].SetCharge(paused.Account, Charge{Reserve: Load{Workers: 2.5}, NeedsAdmission: true, HasPreroll: true})
	c.advanceTime(10 * time.Second)
	require.Zero(t, countAdmitted(newcomers))
	c.schedulers[0].SetCharge(paused.Account, Charge{})
	c.advanceTime(10 * time.Second)
	require.Equal(t, 1, countAdmitted(newcomers))
}

func TestNobodyIsAdmittedWithoutSlots(t *testing.T) {
	c := newTestCluster(1, 0)
	sessions := c.startSessions(3, 0, 0)
	c.advanceTime(time.Second)
	require.Zero(t, countAdmitted(sessions))
	c.capacity[Workers] = 0.5
	c.advanceTime(10 * time.Second)
	require.Equal(t, 1, countAdmitted(sessions), "an idle cluster serves one session of any cost")
}

func TestTheLoadOfASchedulerCountsUntilNoGatewayReachesIt(t *testing.T) {
	c := newTestCluster(1, 10)
	c.schedulers[0].SetGatewayState(1, GatewayState{Balances: []Balance{{SchedulerID: 7, Sums: Sums{Charged: Load{Workers: 9.4}}}}})
	sessions := c.startSessions(1, 0, 0)
	c.advanceTime(time.Minute)
	c.schedulers[0].SetGatewayState(1, GatewayState{})
	c.advanceTime(2 * time.Second)
	require.Zero(t, countAdmitted(sessions), "its sessions are about to move")
	c.advanceTime(2 * time.Second)
	require.Equal(t, 1, countAdmitted(sessions))
}

func TestARestartedSchedulerAdmitsNoWaitingSessionBeforeItKnowsTheAdmittedOnes(t *testing.T) {
	c := newTestCluster(1, 10)
	c.schedulers[0] = New(1, defaults)
	c.advanceTime(time.Second)
	c.schedulers[0].AdoptState(NewAccount(&testSession{}, 0, 0), demand.Waiting)
	sessions := c.startSessions(5, 0, 0)
	c.advanceTime(2 * time.Second)
	for range 12 {
		moved := NewAccount(&testSession{}, 0, 0)
		c.schedulers[0].AdoptState(moved, demand.Admitted)
		c.schedulers[0].SetCharge(moved, Charge{Load: Load{Workers: 1}, NeedsAdmission: true})
		require.Equal(t, demand.Admitted, moved.GetState())
	}
	c.advanceTime(time.Minute)
	require.Zero(t, countAdmitted(sessions))
}

func TestAClientThatOpensPlayersSlowlyYieldsDownToItsQuota(t *testing.T) {
	for schedulerCount := 1; schedulerCount <= 2; schedulerCount++ {
		c := newTestCluster(schedulerCount, 13)
		for range 30 {
			c.startSessions(1, 0, 0)
			c.advanceTime(10 * time.Second)
		}
		for clientHash := range uint64(12) {
			c.startSessions(1, 1+clientHash, 0)
		}
		c.advanceTime(time.Second)
		require.InDelta(t, c.schedulers[0].ComputeClientQuota(13), countAdmitted(c.sessions[:30]), 1)
		require.Equal(t, 13, countAdmitted(c.sessions))
	}
}

func TestOfTwoLargeClientsTheOneWithAQueueYields(t *testing.T) {
	c := newTestCluster(1, 101)
	campus := c.startSessions(60, 0, 0)
	c.advanceTime(time.Second)
	tool := c.startSessions(200, 1, 0)
	c.advanceTime(20 * time.Second)
	require.Equal(t, 60, countAdmitted(campus))
	require.Equal(t, 3, countAdmitted(c.startSessions(3, 0, 0)))
	require.Equal(t, 95-63, countAdmitted(tool))
}

func TestANewcomerOfASmallerClientIsAdmittedFirst(t *testing.T) {
	c := newTestCluster(1, 3.5)
	c.startSessions(8, 0, 0)
	c.advanceTime(10 * time.Second)
	sessions := c.startSessions(1, 1, 0)
	c.advanceTime(10 * time.Second)
	require.Zero(t, countAdmitted(sessions))
	c.schedulers[0].CloseAccount(c.sessions[0].Account)
	c.advanceTime(10 * time.Second)
	require.Equal(t, 1, countAdmitted(sessions))
}

func TestSlotsThatStayIdleOverruleTheCharges(t *testing.T) {
	c := newTestCluster(2, 101)
	sessions := c.startSessions(1000, 0, 0)
	c.advanceTime(20 * time.Second)
	c.idleSlotCount = 50
	c.advanceTime(9 * time.Second)
	require.Equal(t, 95, countAdmitted(sessions), "as during a failover")
	c.advanceTime(6 * time.Second)
	require.Equal(t, 95+44, countAdmitted(sessions))
}

func TestTheLatestSessionsWaitDuringALossOfCapacity(t *testing.T) {
	c := newTestCluster(4, 1000)
	sessions := c.startSessions(400, 0, 0)
	c.advanceTime(time.Second)
	c.capacity[Store] = 160
	c.advanceTime(20 * time.Second)
	require.Equal(t, 400, countAdmitted(sessions), "nothing is late yet")
	c.isLagging = true
	c.advanceTime(20 * time.Second)
	require.Equal(t, 152, countAdmitted(sessions[:152]))
	require.LessOrEqual(t, countAdmitted(sessions[152:]), len(c.schedulers))
	c.capacity[Store] = math.Inf(1)
	c.advanceTime(4 * time.Second)
	require.Equal(t, 400, countAdmitted(sessions))
}

func TestTheStoreIsTheLimitWhileWorkersCannotPublish(t *testing.T) {
	c := newTestCluster(1, 10)
	c.startSessions(100, 0, 0)
	c.schedulers[0].AccrueOutputCredit(math.Inf(1), true)
	require.Equal(t, client.LimitStore, c.schedulers[0].FindLimit())
}

func TestTheStoreIsACapacity(t *testing.T) {
	c := newTestCluster(2, 1000)
	c.capacity[Store] = 21
	c.advanceTime(10 * time.Second)
	sessions := c.startSessions(100, 0, 0)
	c.advanceTime(20 * time.Second)
	require.Equal(t, 19, countAdmitted(sessions))
	require.Equal(t, client.LimitStore, c.schedulers[0].FindLimit())
	c.capacity[Store] = math.Inf(1)
	c.advanceTime(time.Second)
	require.Equal(t, 100, countAdmitted(sessions))
}

func TestOutputFollowsTheRateOfTheStore(t *testing.T) {
	scheduler := New(0, defaults)
	for _, storeRate := range []float64{1000, 100} {
		var byteCount float64
		for range time.Minute / claim.TickInterval {
			for scheduler.AccrueOutputCredit(storeRate, true); scheduler.HasOutputCredit(); byteCount++ {
				scheduler.RecordOutput(1)
			}
		}
		require.InEpsilon(t, 60*storeRate, byteCount, 0.01)
		require.False(t, scheduler.IsOutputBlocked())
	}
	scheduler.RecordOutput(200)
	scheduler.AccrueOutputCredit(100, true)
	require.True(t, scheduler.IsOutputBlocked())
}

func TestASaturatedGatewayDelaysOnlyItsOwnNewcomers(t *testing.T) {
	c := newTestCluster(1, 1000)
	c.schedulers[0].SetGatewayState(1, GatewayState{})
	delayed, others := c.startSessions(50, 0, 1), c.startSessions(50, 0, 0)
	c.advanceTime(time.Second)
	require.Zero(t, countAdmitted(delayed))
	require.Equal(t, 50, countAdmitted(others))
	require.Equal(t, client.LimitGateways, c.schedulers[0].FindLimit())
	c.schedulers[0].SetGatewayState(1, GatewayState{AdmissionRate: 10})
	c.advanceTime(2 * time.Second)
	require.Equal(t, 20, countAdmitted(delayed))
}

func FuzzDecodeBalance(f *testing.F) {
	f.Add(Balance{SchedulerID: 1, Sums: Sums{Charged: Load{1, 2}, WaitingCount: 3}, Ticket: 4}.Encode())
	f.Add([]byte{1})
	f.Fuzz(func(t *testing.T, encoded []byte) {
		decoded, err := DecodeBalance(encoded)
		require.Equal(t, err == nil, slices.Equal(encoded, decoded.Encode()))
	})
}

func TestALateReportOfAnAdmissionEndsAWaitButNotARevocation(t *testing.T) {
	c := newTestCluster(1, 20)
	sessions := c.startSessions(100, 0, 0)
	revoked, moved := sessions[19], sessions[99]
	require.Equal(t, demand.Admitted, revoked.GetState())
	c.advanceTime(time.Second)
	for adopted, expected := range map[*testSession]demand.SessionState{revoked: demand.Waiting, moved: demand.Admitted} {
		c.schedulers[0].AdoptState(adopted.Account, demand.Admitted)
		require.Equal(t, expected, adopted.GetState())
	}
}

func TestASchedulerWithoutAdmittedSessionsSuspendsNothing(t *testing.T) {
	c := newTestCluster(2, 20)
	for range 12 {
		c.startSessions(1, 0, 0)
		c.sessions = append(c.sessions, c.sessions[0]) // The next session starts on scheduler 0 again.
	}
	c.advanceTime(time.Second)
	c.capacity[Workers], c.isLagging = 4, true
	c.advanceTime(4 * time.Second)
	newcomers := c.startSessions(2, 0, 0)
	c.advanceTime(20 * time.Second)
	require.Zero(t, countAdmitted(newcomers))
	require.Less(t, c.schedulers[0].GetSums().Charged[Workers], 6.0)
}

func TestTheRateOfTheStoreAppliesAsSoonAsItIsKnown(t *testing.T) {
	c := newTestCluster(1, 1000)
	c.capacity[Store] = 21
	c.advanceTime(claim.TickInterval)
	require.LessOrEqual(t, countAdmitted(c.startSessions(100, 0, 0)), 21)
}

func TestBriefSessionsOfOneSchedulerDoNotStarveAnother(t *testing.T) {
	c := newTestCluster(2, 20)
	c.isLagging = true
	waiting := c.startSessions(400, 0, 0)
	c.advanceTime(5 * time.Second)
	// Only the first scheduler has seen its sessions end.
	c.schedulers[0].briefTicks = int(recentPeriod / claim.TickInterval)
	for range 8 {
		waiting = slices.DeleteFunc(slices.Clone(waiting), func(listed *testSession) bool {
			isAdmitted := listed.GetState() == demand.Admitted
			if isAdmitted {
				c.schedulers[slices.Index(c.sessions, listed)%2].CloseAccount(listed.Account)
			}
			return isAdmitted
		})
		c.advanceTime(2 * time.Second)
	}
	require.Positive(t, c.schedulers[1].own.Charged[Workers])
}
