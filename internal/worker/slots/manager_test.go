package slots_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/slots"
)

// harness is a manager with two schedulers. It logs the effects on jobs, released claims and requests.
type harness struct {
	*slots.Manager
	t           *testing.T
	now         time.Duration
	log         []string
	lastReports [2]claim.Report
	// unansweredCounts holds the number of reports that await an answer from each scheduler.
	unansweredCounts [2]int
}

func newHarness(t *testing.T, slotCount, coreCount int) *harness {
	h := &harness{t: t}
	h.Manager = slots.NewManager(slots.Config{SlotCount: slotCount, CoreCount: coreCount, SchedulerCount: 2}, h)
	for scheduler := range 2 {
		h.Connect(0, scheduler)
		h.answerReports(scheduler, claim.IdleSlack)
	}
	return h
}

func (h *harness) SendReport(scheduler int, report claim.Report) {
	h.lastReports[scheduler] = report
	for _, outcome := range report.Outcomes {
		if outcome.Kind == claim.Released {
			h.log = append(h.log, fmt.Sprint("release ", outcome.ID))
		}
	}
	if report.NeedsAnswer() {
		h.unansweredCounts[scheduler]++
	}
	if report.RequestCount > 0 {
		h.log = append(h.log, fmt.Sprint("request from ", scheduler))
	}
}

func (h *harness) StartJoin(claim.Join) {}

func (h *harness) StartJob(started claim.Claim, threadCount int) {
	h.log = append(h.log, fmt.Sprintf("start %d x%d", started.ID, threadCount))
}

func (h *harness) SetJobSuspended(id claim.ID, isSuspended bool) {
	h.log = append(h.log, fmt.Sprint(map[bool]string{true: "suspend ", false: "resume "}[isSuspended], id))
}

func (h *harness) CancelJob(id claim.ID) { h.log = append(h.log, fmt.Sprint("cancel ", id)) }

func (h *harness) requireLog(expected string) {
	h.t.Helper()
	require.Equal(h.t, expected, strings.Join(h.log, ", "))
	h.log = nil
}

func (h *harness) answerReports(scheduler int, queueSlack time.Duration) {
	for range h.unansweredCounts[scheduler] {
		h.unansweredCounts[scheduler]--
		h.ApplyAssignment(h.now, scheduler, claim.Assignment{IsAnswer: true, QueueSlack: queueSlack})
	}
}

func (h *harness) pushClaims(scheduler int, claims ...claim.Claim) {
	h.ApplyAssignment(h.now, scheduler, claim.Assignment{Claims: claims, QueueSlack: claim.IdleSlack})
}

func (h *harness) advanceTime(duration time.Duration) {
	for range duration / claim.TickInterval {
		h.now += claim.TickInterval
		h.Tick(h.now)
	}
}

func newClaim(id claim.ID, slack time.Duration, segmentCount uint32) claim.Claim {
	created := claim.Claim{
		ID: id, Track: segment.Track720p, Segments: segment.Range{End: segmentCount}, Slack: slack, Cost: time.Second,
		Continuations: slices.Repeat([]claim.Continuation{{Cost: time.Second, Interval: segment.Duration}}, int(segmentCount)-1),
	}
	if slack >= 0 {
		created.Tier = demand.Soon
	}
	return created
}

func TestUrgentWorkSuspendsLookAheadWorkOfAnotherScheduler(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 1))
	h.pushClaims(1, newClaim(2, -time.Second, 1))
	h.requireLog("start 1 x1, suspend 1, start 2 x1")
	h.pushClaims(0, newClaim(3, -5*time.Second, 1))
	h.requireLog("release 3")
	h.HandleEncoded(h.now, 2)
	h.answerReports(0, 30*time.Second)
	h.answerReports(1, claim.IdleSlack)
	h.requireLog("resume 1")
}

func TestASuspendedJobDoesNotKeepAFreeSlotFromTheMostUrgentScheduler(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 1))
	h.pushClaims(1, newClaim(2, -time.Second, 1))
	h.HandleEncoded(h.now, 2)
	h.answerReports(0, -time.Second)
	h.answerReports(1, -2*time.Second)
	h.requireLog("start 1 x1, suspend 1, start 2 x1, request from 1")
}

func TestASuspendedJobIsReleasedWhenARestartIsFaster(t *testing.T) {
	for progress, expected := range map[time.Duration]string{100: "cancel 1, release 1", 900: ""} {
		h := newHarness(t, 1, 1)
		h.pushClaims(0, newClaim(1, time.Minute, 1))
		h.advanceTime(progress * time.Millisecond)
		h.pushClaims(0, newClaim(2, -time.Second, 1))
		h.log = nil
		h.ApplyAssignment(h.now, 0, claim.Assignment{Promotions: []claim.Promotion{{ID: 1}}, QueueSlack: claim.IdleSlack})
		h.requireLog(expected)
	}
}

func TestASuspendedBackgroundJobIsReleased(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, claim.BackgroundSlack, 1))
	h.pushClaims(0, newClaim(2, time.Minute, 10))
	h.advanceTime(5 * time.Second)
	h.requireLog("start 1 x1, suspend 1, start 2 x1, cancel 1, release 1")
}

func TestAFreeSlotGoesToTheMostUrgentResponsiveScheduler(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, 0, 1))
	h.HandleEncoded(h.now, 1)
	h.answerReports(0, 5*time.Second)
	h.requireLog("start 1 x1")
	h.answerReports(1, time.Second)
	h.requireLog("request from 1")
	h.advanceTime(2 * claim.TickInterval)
	h.requireLog("request from 0")
}

func TestTheNextClaimIsPrefetchedBehindAShortEncode(t *testing.T) {
	h := newHarness(t, 1, 1)
	short := newClaim(1, 0, 1)
	short.Cost = 25 * time.Millisecond
	h.ApplyAssignment(h.now, 0, claim.Assignment{Claims: []claim.Claim{short}})
	short.ID = 2
	h.ApplyAssignment(h.now, 0, claim.Assignment{IsAnswer: true, Claims: []claim.Claim{short}})
	h.requireLog("start 1 x1, request from 0")
	h.HandleEncoded(h.now, 1)
	h.requireLog("start 2 x1, request from 0")
}

func TestABlockingSegmentGetsAllCores(t *testing.T) {
	h := newHarness(t, 4, 8)
	blocking := newClaim(2, -time.Second, 1)
	blocking.IsBlocking = true
	h.pushClaims(0, newClaim(1, time.Minute, 5))
	h.pushClaims(0, blocking, newClaim(3, -time.Second, 1), newClaim(4, -time.Second, 1))
	h.requireLog("start 1 x1, start 2 x8, suspend 1")
	h.HandleEncoded(h.now, 2)
	h.requireLog("start 3 x4, start 4 x4")
	h.HandleEncoded(h.now, 3)
	h.HandleEncoded(h.now, 4)
	h.requireLog("resume 1")
}

func TestAnExclusiveClaimSuspendsOtherWorkAndOffersNoSlot(t *testing.T) {
	h := newHarness(t, 4, 4)
	exclusive := newClaim(2, -time.Second, 1)
	exclusive.IsExclusive = true
	h.pushClaims(0, newClaim(1, time.Second, 5))
	h.pushClaims(0, exclusive)
	h.requireLog("start 1 x1, start 2 x4, suspend 1")
	require.Equal(t, 4, h.lastReports[1].Slots.CountUnpreemptible())
	h.HandleEncoded(h.now, 2)
	h.requireLog("resume 1")
}

func TestATruncatedRunStopsAfterItsLastSegment(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 5))
	h.ApplyAssignment(h.now, 0, claim.Assignment{Truncations: []claim.Truncation{{ID: 1, End: 2}}, QueueSlack: claim.IdleSlack})
	require.True(t, h.HandleEncoded(h.now, 1))
	require.False(t, h.HandleEncoded(h.now, 1))
	h.requireLog("start 1 x1, cancel 1")
}

func TestAReconnectionRestatesRunningAndPublishingClaims(t *testing.T) {
	h := newHarness(t, 3, 1)
	h.pushClaims(0, newClaim(1, 0, 5), newClaim(2, 0, 1))
	h.pushClaims(1, newClaim(3, 0, 1))
	h.HandleEncoded(h.now, 2)
	h.Disconnect(h.now, 0)
	h.Connect(h.now, 0)
	require.Equal(t, []claim.Claim{newClaim(1, 0, 1), newClaim(2, 0, 1)}, h.lastReports[0].Registration.Claims)
}

func TestADrainFinishesAndPublishesTheCurrentSegment(t *testing.T) {
	h := newHarness(t, 2, 1)
	h.pushClaims(0, newClaim(1, 0, 5))
	h.Drain(h.now)
	h.pushClaims(0, newClaim(2, -time.Second, 1))
	h.HandleEncoded(h.now, 1)
	h.requireLog("start 1 x1, release 1, release 2, cancel 1")
	require.False(t, h.IsIdle())
	h.HandlePublished(h.now, 1, 0, nil)
	require.True(t, h.IsIdle())
}

func TestAWorkerThatCannotPublishOffersNoSlots(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, 0, 1))
	h.HandleEncoded(h.now, 1)
	h.advanceTime(3 * time.Second)
	require.Empty(t, h.lastReports[0].Slots)
	h.HandlePublished(h.now, 1, 0, nil)
	h.answerReports(0, claim.IdleSlack)
	require.Equal(t, claim.Slots{claim.IdleSlack}, h.lastReports[0].Slots)
}

func TestAJobThatWaitsForInputYieldsItsCore(t *testing.T) {
	h := newHarness(t, 1, 1)
	h.pushClaims(0, newClaim(1, time.Minute, 1))
	part := newClaim(2, -time.Second, 1)
	part.Part.End = 1
	h.pushClaims(1, part)
	h.log = nil
	h.HandleBlocked(h.now, 2, true)
	h.requireLog("resume 1")
	h.advanceTime(100 * time.Millisecond)
	h.HandleBlocked(h.now, 2, false)
	h.requireLog("suspend 1")
	h.advanceTime(50 * time.Millisecond)
	h.HandleEncoded(h.now, 2)
	outcome := h.lastReports[1].Outcomes[0]
	require.Equal(t, 100*time.Millisecond, outcome.ReadTime)
	require.Equal(t, 50*time.Millisecond, outcome.BusyTime)
}

func TestAQueuedMustJobStartsOnTheCoreOfABlockedJob(t *testing.T) {
	h := newHarness(t, 1, 4)
	short := newClaim(1, -time.Second, 1)
	short.Track, short.Cost = segment.TrackManifest, 50*time.Millisecond
	h.pushClaims(0, short)
	h.ApplyAssignment(h.now, 0, claim.Assignment{IsAnswer: true, Claims: []claim.Claim{newClaim(2, -time.Second, 1)}})
	h.log = nil
	h.HandleBlocked(h.now, 1, true)
	h.requireLog("start 2 x4")
}

func TestAnInputBoundClaimRunsBesideMustWork(t *testing.T) {
	h := newHarness(t, 1, 1)
	audio := newClaim(2, time.Minute, 1)
	audio.IsInputBound = true
	h.pushClaims(0, newClaim(1, -time.Second, 1))
	h.pushClaims(0, audio)
	h.requireLog("start 1 x1, start 2 x1")
	h.HandleFailed(h.now, 1, errors.ErrUnsupported)
	require.Zero(t, h.CountBusySlots())
	require.False(t, h.IsIdle())
}

func TestAWorkerWithoutTheStoreOffersNoSlots(t *testing.T) {
	h := newHarness(t, 1, 1)
	advanceTicks := func(duration time.Duration, isReachable bool) {
		for range duration / claim.TickInterval {
			h.RecordStoreState(isReachable)
			h.advanceTime(claim.TickInterval)
			h.answerReports(0, claim.IdleSlack)
		}
	}
	advanceTicks(2*time.Second, false)
	require.NotEmpty(t, h.lastReports[0].Slots)
	advanceTicks(2*time.Second, false)
	require.Empty(t, h.lastReports[0].Slots)
	advanceTicks(time.Second, true)
	require.NotEmpty(t, h.lastReports[0].Slots)
}

func TestAProbeMayOutlastTheTimeoutOfAnEncode(t *testing.T) {
	h := newHarness(t, 2, 1)
	probe := newClaim(2, 0, 1)
	probe.Track = segment.TrackManifest
	h.pushClaims(0, newClaim(1, 0, 1), probe)
	tickUntilElapsed := func(duration time.Duration) {
		for end := h.now + duration; h.now < end; h.now += 10 * claim.TickInterval {
			h.Tick(h.now)
		}
	}
	tickUntilElapsed(10 * time.Minute)
	require.Equal(t, 1, h.CountBusySlots())
	tickUntilElapsed(time.Hour)
	require.Zero(t, h.CountBusySlots())
}

func TestABlockingRunKeepsTheCoresUntilItHasSlack(t *testing.T) {
	h := newHarness(t, 4, 4)
	blocking := newClaim(2, -time.Second, 3)
	blocking.IsBlocking, blocking.Continuations[0].Interval = true, time.Second
	h.pushClaims(0, newClaim(1, time.Minute, 5))
	h.pushClaims(0, blocking)
	h.advanceWithAnswers(time.Second)
	h.HandleEncoded(h.now, 2)
	h.requireLog("start 1 x1, start 2 x4, suspend 1")
	h.HandleEncoded(h.now, 2)
	h.requireLog("resume 1")
}
