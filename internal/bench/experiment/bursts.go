package experiment

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/encoder/fake"
)

// Targets for storms and overload.
const (
	// maxStormAttempts allows one encode and one hedge.
	maxStormAttempts    = 2
	maxWaitRiseInStorm  = 1.1
	maxWaitOverMustOnly = 1.05
	maxRecoverySeconds  = 10
)

var stormPeriod = period{traceDuration / 2, traceDuration/2 + 10*time.Second}

func listStormScenarios() (scenarios []scenario) {
	for _, name := range []string{"scatter", "archive"} {
		scenarios = append(scenarios,
			scenario{workload: name, peakLoad: highLoad, stormAt: stormPeriod.start, isExcluded: isStormTitle, keepsHistory: true},
			scenario{workload: name, peakLoad: highLoad})
	}
	return scenarios
}

func isStormTitle(seed uint64, title *trace.Title) bool {
	return title.ID == workload.GetStormTitleID(seed)
}

func buildStormTable(results []*result) table {
	rows := newTable("Workload | Most attempts at one segment (2) | Others' cold must wait p99, next 10 s | " +
		"Without the storm | Ratio (1.1) | Others' late segments")
	for pair := range slices.Chunk(results, 2) {
		attemptCount := pair[0].computeMax(countStormAttempts)
		during, without := mergePeriod(stormPeriod, pair[0].runs...).Summarize(), mergePeriod(stormPeriod, pair[1].runs...).Summarize()
		ratio := during.ColdMustWait.P99 / without.ColdMustWait.P99
		rows.addRow("%s | %s | %.3f s | %.3f s | %s | %d", pair[0].workload,
			formatChecked(attemptCount <= maxStormAttempts, "%.0f", attemptCount), during.ColdMustWait.P99, without.ColdMustWait.P99,
			formatChecked(ratio < maxWaitRiseInStorm, "%.3f", ratio), during.MustLateCount)
	}
	return rows
}

// countStormAttempts returns the most encodes that were started for one segment of the storm title.
func countStormAttempts(current *run) (highest float64) {
	counts := map[trace.SegmentID]float64{}
	for _, encode := range current.encodes {
		if encode.isFirstPart && isStormTitle(current.seed, current.trace.Titles[encode.segment.TitleIndex]) {
			counts[encode.segment]++
			highest = max(highest, counts[encode.segment])
		}
	}
	return highest
}

func listOverloadScenarios() []scenario {
	return []scenario{
		{workload: "overload", peakLoad: overloadLoad}, {workload: "overload", peakLoad: overloadLoad, policy: policy.MustOnly},
	}
}

func buildOverloadTable(results []*result) table {
	rows := newTable("Policy | Busy windows | Late | Must wait p99 | Over must-only (1.05) | Longest recovery (10 s)")
	for _, r := range results {
		busyCount := r.computeSum(func(current *run) float64 { return float64(current.BusyWindowCount) })
		ratio, recovery := r.MustWait.P99/results[1].MustWait.P99, r.computeMax(computeRecoverySeconds)
		rows.addRow("%s | %s | %d | %.2f s | %s | %s", r.policy,
			formatChecked(busyCount > 0 || r.policy == policy.MustOnly, "%.0f", busyCount), r.MustLateCount, r.MustWait.P99,
			formatChecked(ratio <= maxWaitOverMustOnly, "%.3f", ratio), formatChecked(recovery <= maxRecoverySeconds, "%.1f s", recovery))
	}
	return rows
}

// computeRecoverySeconds returns the time from the middle of the first report
// interval below 90% load, after the surge, to the end of the last late wait.
func computeRecoverySeconds(current *run) float64 {
	const step, halfInterval = 100 * time.Millisecond, report.IntervalLength / 2
	fallsAt := traceDuration / 2
	for current.work.ComputeLoad(fallsAt-halfInterval, fallsAt+halfInterval) >= highLoad {
		fallsAt += step
	}
	return max(current.Scored.LastLateAt-fallsAt, 0).Seconds()
}

// floodTitle is a popular title of the archive workload, so no scatter viewer plays it.
const floodTitle = 1

// floodSessions lists the behaviours of one added viewer. The first is the reference:
// an honest viewer at the highest rate and the mean seek interval of browse.
var floodSessions = []struct {
	rate         float64
	seekInterval time.Duration
}{
	{2, 25 * time.Second},
	{1, 20 * time.Millisecond}, {1, 500 * time.Millisecond}, {1, 1500 * time.Millisecond}, {4, 1500 * time.Millisecond},
}

func listFloodScenarios() (scenarios []scenario) {
	const seekDistance = 97 * time.Second
	coldLength := fake.ComputeTitleDuration(floodTitle) - workload.PopularDuration
	for _, session := range floodSessions {
		var lines []trace.Line
		for step := range traceDuration / session.seekInterval {
			lines = append(lines, trace.Line{
				AtSeconds: new((step * session.seekInterval).Seconds()), Viewer: new(-1.0), Title: fake.FormatTitleID(floodTitle),
				PositionSeconds: new((workload.PopularDuration + step*seekDistance%coldLength).Seconds()), Rate: &session.rate,
			})
		}
		scenarios = append(scenarios, scenario{workload: "scatter", peakLoad: saturatingLoad, extraLines: lines, keepsHistory: true})
	}
	return scenarios
}

func buildFloodTable(results []*result) table {
	countSlots := func(current *run) (slotCount float64) {
		for _, encode := range current.encodes {
			if current.trace.Titles[encode.segment.TitleIndex].Number == floodTitle {
				slotCount += encode.busyTime.Seconds() / traceDuration.Seconds()
			}
		}
		return slotCount
	}
	rows := newTable("Stated rate | A seek every | Slots used in a saturated cluster (at most the first row's)")
	for index, r := range results {
		slotCount := r.computeMean(countSlots)
		rows.addRow("%g | %s | %s", floodSessions[index].rate, floodSessions[index].seekInterval,
			formatChecked(slotCount <= results[0].computeMean(countSlots), "%.2f", slotCount))
	}
	return rows
}
