package checker_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
)

var stream = history.Stream{Title: "synthetic-1", Version: "v", Track: "720p"}

func newFetch(start, end float64, index uint32, fetch history.Fetch) history.Event {
	fetch.Segment = history.Segment{Stream: stream, Index: index}
	if fetch.FirstStart == 0 {
		fetch.FirstStart = start
	}
	return history.Event{Interval: history.Interval{Start: start, End: end}, Fetch: &fetch}
}

func newWait(start, end float64) history.Event {
	return newFetch(start, end, 99, history.Fetch{Client: history.ClientViewer, Digest: "a"})
}

func newFault(start, end float64, role string) history.Event {
	return history.Event{Interval: history.Interval{Start: start, End: end}, Fault: &history.Fault{Kind: "kill", Role: role}}
}

func newOutage(start, end float64, role string) history.Event {
	return history.Event{Interval: history.Interval{Start: start, End: end}, Outage: &history.Outage{Role: role}}
}

func newRefusal(code string, hasRetryAfter bool) history.Event {
	return newFetch(2, 3, 99, history.Fetch{Request: history.Request{Code: code, Status: 503, HasRetryAfter: hasRetryAfter}})
}

// newWindows returns a statement whose must, soon and background windows have statuses.
func newWindows(retryAfterSeconds float64, statuses ...string) history.Event {
	stated := &history.Demand{}
	for index, tier := range []string{client.TierMust, client.TierSoon, client.TierBackground} {
		stated.Windows = append(stated.Windows,
			client.WindowStatus{Window: client.Window{Tier: tier}, Status: statuses[index], RetryAfterSeconds: retryAfterSeconds})
	}
	return history.Event{Interval: history.Interval{Start: 5, End: 5}, Demand: stated}
}

func newGoroutineSamples(countAt func(seconds float64) float64) (events []history.Event) {
	for seconds := 0.0; seconds < 1200; seconds += 5 {
		sample := &history.Sample{Node: "store-0", Gauges: map[string]float64{"go_goroutines": countAt(seconds)}}
		events = append(events, history.Event{Interval: history.Interval{Start: seconds, End: seconds}, Sample: sample})
	}
	return events
}

func checkEvents(events []history.Event) (*checker.Result, error) {
	return checker.Check(func(visit func(*history.Event)) error {
		for index := range events {
			visit(&events[index])
		}
		return nil
	})
}

// requireVerdict checks events after a report, at 1 s, that segments 2 to 4 are ready. An empty promise means no violation.
func requireVerdict(t *testing.T, promise string, events ...history.Event) {
	t.Helper()
	report := &history.Demand{Stream: stream, PositionSeconds: 5.5, ReadyUntilSeconds: 9}
	result, err := checkEvents(append(events, history.Event{Interval: history.Interval{Start: 0.5, End: 1}, Demand: report}))
	require.NoError(t, err)
	expected := []string{}
	if promise != "" {
		expected = []string{promise}
	}
	// These histories have no audit, which TestHistoryNeedsACompleteAudit covers.
	require.Equal(t, append(expected, checker.Coverage), result.ListViolatedPromises(false))
}

func TestHistoryNeedsACompleteAudit(t *testing.T) {
	ready, summary := newFetch(1, 2, 7, history.Fetch{Digest: "a"}), history.Event{Audit: &history.Audit{}}
	audited := newFetch(3, 4, 7, history.Fetch{Client: history.ClientAudit, Digest: "a"})
	for index, events := range [][]history.Event{{ready, audited, summary}, {ready}, {ready, summary}, {ready, audited}} {
		result, err := checkEvents(events)
		require.NoError(t, err)
		require.Equal(t, index == 0, len(result.ListViolatedPromises(true)) == 0, "history %d", index)
	}
}

func TestReadySegmentMayFailOnlyInAnOutageOrOnAFaultyGateway(t *testing.T) {
	busy := newFetch(20, 28, 2, history.Fetch{Request: history.Request{Code: "busy", Status: 503, HasRetryAfter: true}})
	requireVerdict(t, "P1", busy)
	requireVerdict(t, "P1", newFetch(20, 40, 2, history.Fetch{Request: history.Request{Code: history.CodeTimeout}}))
	requireVerdict(t, "", newFetch(20, 21, 2, history.Fetch{Request: history.Request{Code: history.CodeCanceled}}))
	for _, role := range []string{"store", "scheduler", "worker"} {
		requireVerdict(t, "P1", busy, newFault(15, 30, role))
	}
	requireVerdict(t, "P1", busy, newOutage(15, 30, "worker"))
	requireVerdict(t, "", busy, newFault(15, 30, "gateway"))
	requireVerdict(t, "", busy, newOutage(15, 30, "store"))
	duringRepair := newFault(15, 30, "store")
	duringRepair.Fault.OverlapsRepair = true
	requireVerdict(t, "", busy, duringRepair)
}

// newOverload returns a load of 0.5 until 200 s, except from 50 to 80 s.
func newOverload(peakLoad float64) history.Event {
	steps := slices.Insert(slices.Repeat([]float64{0.5}, 34), 10, slices.Repeat([]float64{peakLoad}, 6)...)
	return history.Event{Load: &history.Load{PeakLoad: peakLoad, Steps: steps}}
}

func TestOverloadExcusesOnlyItsOwnWaits(t *testing.T) {
	requireVerdict(t, "P4", newOverload(0.95), newWait(40, 44))
	requireVerdict(t, "", newOverload(0.95), newWait(60, 75))
	requireVerdict(t, "P4", newOverload(0.95), newWait(90, 94))
	// A load of 2 for 30 s leaves a backlog.
	requireVerdict(t, "", newOverload(2), newWait(120, 124))
	requireVerdict(t, "P4", newOverload(2), newWait(180, 184))
}

func TestSchedulingMustResumeUnderOverload(t *testing.T) {
	encoded := history.Fetch{Digest: "a", WasCold: true}
	crash := []history.Event{newOverload(2), newWait(55, 80), newFault(56, 58, "scheduler"), newOutage(56, 58, "scheduler")}
	requireVerdict(t, "", append(crash, newFetch(60, 67, 50, encoded))...)
	requireVerdict(t, "P6", append(crash, newFetch(50, 55, 50, encoded), newFetch(60, 69, 51, encoded))...)
}

func TestDurability(t *testing.T) {
	requireVerdict(t, "", newFetch(2, 3, 2, history.Fetch{Client: history.ClientAudit, Digest: "a"}))
	requireVerdict(t, "P1", newFetch(2, 3, 2, history.Fetch{Client: history.ClientAudit}))
	requireVerdict(t, "P1", newFetch(2, 3, 4, history.Fetch{Client: history.ClientAudit, Digest: "a", WasCold: true}))
	requireVerdict(t, "P1", history.Event{Audit: &history.Audit{ReceivedCount: 3, StoreReadCount: 2}})

	cold := history.Fetch{Digest: "a", WasCold: true}
	requireVerdict(t, "P1", newFetch(20, 21, 4, cold))
	requireVerdict(t, "", newFetch(20, 21, 1, cold), newFetch(20, 21, 5, cold))
	requireVerdict(t, "P1", newFetch(1.1, 1.2, 4, cold))
	cold.Gateway = "another"
	requireVerdict(t, "", newFetch(1.1, 1.2, 4, cold))
	requireVerdict(t, "", newFetch(20, 21, 4, cold), newFault(0, 19, "gateway"))
}

func TestIntegrityAndSingleVersion(t *testing.T) {
	requireVerdict(t, "P2", newFetch(2, 3, 9, history.Fetch{Request: history.Request{Code: history.CodeWrongBytes}}))
	requireVerdict(t, "P3", newFetch(2, 3, 9, history.Fetch{Digest: "a"}), newFetch(2, 3, 9, history.Fetch{Digest: "b"}))
	requireVerdict(t, "", newFetch(2, 3, 8, history.Fetch{Digest: "a"}), newFetch(2, 3, 9, history.Fetch{Digest: "b"}))
}

func newPurge(start, end float64) history.Event {
	purge := &history.Purge{Versions: []string{stream.Version}}
	return history.Event{Interval: history.Interval{Start: start, End: end}, Purge: purge}
}

func newRestore(backupTime, start, end float64) history.Event {
	return history.Event{Interval: history.Interval{Start: start, End: end}, Restore: &history.Restore{BackupTime: backupTime}}
}

func TestPurge(t *testing.T) {
	gone := history.Fetch{Client: history.ClientAudit, Request: history.Request{Code: "version_gone", Status: 410}}
	requireVerdict(t, "", newPurge(2, 4), newFetch(3, 3, 2, history.Fetch{Digest: "a"}), newFetch(5, 6, 2, gone))
	requireVerdict(t, "purge", newPurge(2, 4), newFetch(5, 6, 2, history.Fetch{Digest: "a"}))
	requireVerdict(t, "purge", newPurge(2, 4), newFetch(5, 6, 2, history.Fetch{Client: history.ClientAudit}))
	requireVerdict(t, "P5", newPurge(7, 8), newFetch(5, 6, 9, gone))
	requireVerdict(t, "", newPurge(2, 4), newRestore(1.5, 5, 6), newFetch(7, 8, 2, history.Fetch{Digest: "a"}))
	requireVerdict(t, "P1", newPurge(2, 4), newRestore(1.5, 5, 6), newFetch(7, 8, 2, gone))
	requireVerdict(t, "purge", newPurge(2, 4), newRestore(4.5, 5, 6), newFetch(7, 8, 2, history.Fetch{Digest: "a"}))
}

func TestPurgeDoesNotExcuseATitleThatWasNotNamed(t *testing.T) {
	gone := newFetch(5, 6, 2, history.Fetch{Client: history.ClientAudit, Request: history.Request{Code: "version_gone"}})
	for named, expected := range map[string]string{stream.Title: "", "other": "P1"} {
		purge := newPurge(2, 4)
		purge.Purge.Titles, purge.Purge.NamedTitles = []string{stream.Title}, []string{named}
		requireVerdict(t, expected, purge, gone)
	}
}

func TestPurgeDoesNotExcuseTheNextGeneration(t *testing.T) {
	purge := newPurge(2, 4)
	purge.Purge = &history.Purge{Titles: []string{stream.Title}, Versions: []string{"previous"}}
	gone := newFetch(7, 8, 9, history.Fetch{Request: history.Request{Code: "version_gone", Status: 410}})
	requireVerdict(t, "P5", purge, gone)
	requireVerdict(t, "P4", purge, newWait(5, 9))
	requireVerdict(t, "P5", purge, gone, newRestore(1.5, 9, 10))
	requireVerdict(t, "", purge, newRestore(1.5, 5, 6), gone)
}

func TestRestoreExcusesOnlyTheLossOfWhatFollowedItsBackup(t *testing.T) {
	first, second, restore := history.Fetch{Digest: "a"}, history.Fetch{Digest: "b"}, newRestore(2, 6, 8)
	gone := history.Fetch{Request: history.Request{Code: "version_gone", Status: 410}}
	moveToNewEpoch := func(event history.Event) history.Event {
		event.Fetch.Version = "5f0c6b1d2e3a4798000000e1"
		return event
	}
	requireVerdict(t, "", restore, newFetch(3, 3, 9, first), newFetch(7, 7, 9, first), newFetch(9, 9, 9, gone),
		moveToNewEpoch(newFetch(9, 9, 9, second)))
	requireVerdict(t, "P5", restore, moveToNewEpoch(newFetch(9, 9, 9, gone)))
	requireVerdict(t, "", restore, moveToNewEpoch(newFetch(9, 9, 9, first)), newRestore(2, 10, 11),
		moveToNewEpoch(newFetch(12, 12, 9, gone)))
	requireVerdict(t, "P3", restore, newFetch(3, 3, 9, first), newFetch(7, 7, 9, first), newFetch(9, 9, 9, second))
	requireVerdict(t, "P3", restore, newFetch(3, 3, 9, first), newFetch(7, 7, 9, second))
	requireVerdict(t, "P3", restore, newFetch(3, 3, 9, first), newFetch(4, 4, 9, second))
	requireVerdict(t, "P3", restore, newFetch(9, 9, 9, first), newFetch(10, 10, 9, second))
	requireVerdict(t, "P3", restore, newFetch(3, 3, 2, first), newFetch(7, 7, 2, second))
	requireVerdict(t, "P3", restore, newFetch(3, 3, 2, first), newFetch(9, 9, 2, second))
	requireVerdict(t, "P1", restore, newFetch(9, 9, 2, history.Fetch{Client: history.ClientAudit}))
}

func TestLossOfMostDisksEndsVersionsAndExcusesNoSecondOne(t *testing.T) {
	loss, first := newRestore(2, 6, 8), newFetch(3, 3, 9, history.Fetch{Digest: "a"})
	loss.Restore.IsLoss, loss.Restore.AcceptanceTime = true, 7
	loss.Restore.IssueTimeByVersion = map[string]float64{stream.Version: 1}
	gone := history.Fetch{Request: history.Request{Code: "version_gone", Status: 410}}
	requireVerdict(t, "P3", loss, first, newFetch(9, 9, 9, history.Fetch{Digest: "b"}))
	requireVerdict(t, "", loss, first, newFetch(9, 9, 9, gone))
	requireVerdict(t, "P5", loss, newFetch(4, 4, 9, gone))
	requireVerdict(t, "P1", loss, newFetch(9, 9, 2, gone))
	requireVerdict(t, "", loss, newWait(20, 25))
	// The second version was issued during the repair.
	for _, issueTimes := range []map[string]float64{{"other": 1}, {stream.Version: 7.5}} {
		loss.Restore.IssueTimeByVersion = issueTimes
		requireVerdict(t, "P5", loss, newFetch(9, 9, 9, gone))
		requireVerdict(t, "P4", loss, newWait(20, 25))
	}
	loss.Restore.ConcurrentVersions = []string{stream.Version}
	requireVerdict(t, "", loss, newFetch(9, 9, 9, gone))
	requireVerdict(t, "P1", loss, newFetch(9, 9, 2, gone))
	requireVerdict(t, "P3", loss, first, newFetch(9, 9, 9, history.Fetch{Digest: "b"}))
}

func TestDeadline(t *testing.T) {
	requireVerdict(t, "", newWait(2, 5))
	requireVerdict(t, "P4", newWait(2, 5.01))
	requireVerdict(t, "P4", newWait(2, 5.01), newFault(1, 9, "store"))
	abandoned := history.Fetch{Client: history.ClientViewer, FirstStart: 2, Request: history.Request{Code: history.CodeCanceled}}
	requireVerdict(t, "P4", newFetch(5, 6, 99, abandoned))
	requireVerdict(t, "P4", newFetch(2, 9, 99, history.Fetch{Client: history.ClientPausedClaim}))
	requireVerdict(t, "", newFetch(2, 9, 99, history.Fetch{Client: history.ClientStock}))
	requireVerdict(t, "", newWait(2, 9), history.Event{Load: &history.Load{PeakLoad: 0.91}})
	requireVerdict(t, "", newWait(2, 9), history.Event{Interval: history.Interval{Start: 3, End: 30}, Load: &history.Load{}})
	requireVerdict(t, "", newWait(2, 19), newOutage(1, 9, "store"))
	requireVerdict(t, "P4", newWait(2, 19.01), newOutage(1, 9, "store"))
	requireVerdict(t, "P4", newWait(20, 23.01), newOutage(1, 9, "store"), newOutage(24, 30, "store"))
}

func TestShedding(t *testing.T) {
	const accepted, busy = client.StatusAccepted, client.StatusBusy
	requireVerdict(t, "", newRefusal("busy", true), newWindows(5, accepted, busy, busy))
	requireVerdict(t, "P5", newRefusal("busy", false))
	requireVerdict(t, "P5", newRefusal("internal", true))
	requireVerdict(t, "P5", newWindows(0, accepted, accepted, busy))
	requireVerdict(t, "P5", newWindows(5, accepted, busy, accepted))
	requireVerdict(t, "P5", newWindows(5, busy, busy, busy))
	requireVerdict(t, "", newWindows(5, busy, busy, busy), newFault(4, 6, "scheduler"))
	requireVerdict(t, "", newWindows(5, busy, busy, busy), newOutage(4, 6, "worker"))
	requireVerdict(t, "P5", newWindows(5, busy, busy, busy), newFault(4, 6, "worker"))
	clockJump := newFault(4, 6, "scheduler")
	clockJump.Fault.Kind = "clock-jump"
	requireVerdict(t, "P5", newWindows(5, busy, busy, busy), clockJump)
}

func TestResumption(t *testing.T) {
	requireVerdict(t, "", newWait(2, 19), newOutage(1, 9, "scheduler"))
	requireVerdict(t, "P6", newWait(2, 19.01), newOutage(1, 9, "scheduler"))
	requireVerdict(t, "P6", newWait(2, 12.01), newFault(1, 60, "scheduler"))
}

func TestResourcesAndRecovery(t *testing.T) {
	requireVerdict(t, "", newGoroutineSamples(func(seconds float64) float64 { return 50 + min(seconds, 200) })...)
	requireVerdict(t, "resources", newGoroutineSamples(func(seconds float64) float64 { return 50 + seconds/30 })...)
	requireVerdict(t, "recovery", history.Event{Failure: &history.Failure{Promise: checker.Recovery}})
}

func TestClientConnectionsHideNoLeak(t *testing.T) {
	// The leaks, in units per second, barely exceed the tolerances.
	for _, leakRates := range []map[string]float64{
		nil, {"process_resident_memory_bytes": 24 << 10}, {"go_goroutines": 0.045}, {"process_open_fds": 0.02},
	} {
		var events []history.Event
		for seconds := 0.0; seconds < 1200; seconds += 5 {
			sample := &history.Sample{Node: "gateway-0", ClientConnectionCount: 20 + 70*int(seconds/900)}
			connectionCount := float64(sample.ClientConnectionCount)
			sample.Gauges = map[string]float64{
				"process_resident_memory_bytes": 50e6,
				"go_goroutines":                 160 + connectionCount, "process_open_fds": 25 + connectionCount,
			}
			for gauge, rate := range leakRates {
				sample.Gauges[gauge] += rate * seconds
			}
			events = append(events, history.Event{Interval: history.Interval{Start: seconds, End: seconds}, Sample: sample})
		}
		requireVerdict(t, []string{"", "resources"}[len(leakRates)], events...)
	}
}

func TestEmptyHistoryDoesNotPass(t *testing.T) {
	_, err := checkEvents(nil)
	require.ErrorContains(t, err, "proves nothing")
}
