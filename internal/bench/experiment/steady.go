package experiment

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// Targets under steady load.
const (
	maxWaitOverEncode     = 1.25
	maxRebufferRatio      = 0.0001
	minPlayedOverMustOnly = 0.95
	maxStockSeekOverAPI   = 1.1
	maxStockRebufferRatio = 0.001
)

func listSteadyScenarios() []scenario {
	return []scenario{
		{workload: "browse", peakLoad: highLoad}, {workload: "scatter", peakLoad: highLoad}, {workload: "archive", peakLoad: highLoad},
	}
}

func buildSteadyTable(results []*result) table {
	rows := newTable("Workload | Load | Late (0) | Rebuffer (under 0.01%) | Cold must wait p99 | Over encode p99 (1.25)")
	for _, r := range results {
		ratio := r.ColdMustWait.P99 / r.encodeP99
		rows.addRow("%s | %.3f | %s | %s | %.3f s | %s", r.workload, r.load,
			formatChecked(r.MustLateCount == 0, "%d of %d", r.MustLateCount, r.MustWait.Count),
			formatChecked(r.RebufferRatio < maxRebufferRatio, "%.4f%%", 100*r.RebufferRatio),
			r.ColdMustWait.P99, formatChecked(ratio <= maxWaitOverEncode, "%.3f", ratio))
	}
	return rows
}

// The pool comparison tries poolStepCount peak loads for each worker count and policy.
const (
	poolFirstLoad, poolLoadStep = 0.3, 0.05
	poolStepCount               = 18
)

func listPoolScenarios() (scenarios []scenario) {
	policies := []scenario{{}, {policy: "edf", lookAhead: 6 * time.Second}, {policy: "fifo", lookAhead: demand.MustHorizon}}
	for _, workerCount := range []int{4, 20, 100} {
		for _, base := range policies {
			for step := range poolStepCount {
				base.workload, base.workerCount, base.peakLoad = "browse", workerCount, poolFirstLoad+poolLoadStep*float64(step)
				scenarios = append(scenarios, base)
			}
		}
	}
	return scenarios
}

func buildPoolTable(results []*result) table {
	rows := newTable("Workers | Policy | Mean load | Peak load")
	for steps := range slices.Chunk(results, poolStepCount) {
		highest := &result{}
		for index := 0; index < len(steps) && steps[index].MustLateCount == 0; index++ {
			highest = steps[index]
		}
		rows.addRow("%d | %s | %.2f | %.2f", steps[0].workerCount, steps[0].formatPolicy(), highest.load, highest.measuredPeakLoad)
	}
	return rows
}

func listWasteScenarios() (scenarios []scenario) {
	for _, peakLoad := range []float64{saturatingLoad, overloadLoad} {
		scenarios = append(scenarios,
			scenario{workload: "scatter", peakLoad: peakLoad},
			scenario{workload: "scatter", peakLoad: peakLoad, policy: policy.MustOnly},
			scenario{workload: "scatter", peakLoad: peakLoad, policy: "fifo", lookAhead: demand.MustHorizon})
	}
	return scenarios
}

func buildWasteTable(results []*result) table {
	rows := newTable("Load | deadline | must-only | fifo, 4s | deadline over the best (0.95)")
	for group := range slices.Chunk(results, 3) {
		var shares []float64
		for _, r := range group {
			shares = append(shares, r.computeMean(func(current *run) float64 {
				return current.ComputePlayedCost(current.trace).Seconds() / current.Cluster.EncodeTime.Sum().Seconds()
			}))
		}
		ratio := shares[0] / slices.Max(shares[1:])
		rows.addRow("%.2f | %.3f | %.3f | %.3f | %s",
			group[0].load, shares[0], shares[1], shares[2], formatChecked(ratio >= minPlayedOverMustOnly, "%.3f", ratio))
	}
	return rows
}

func listSlowTitleScenarios() []scenario {
	const slowRatio = 0.1
	isSlow := func(_ uint64, title *trace.Title) bool {
		computeCost := func(ratio float64) time.Duration {
			return fake.ComputeCost(encoder.Settings{FakeCost: time.Second, FakeSlowRatio: ratio}, title.Number, segment.Track720p, 0)
		}
		return computeCost(slowRatio) > computeCost(0)
	}
	return []scenario{
		{workload: "browse", peakLoad: highLoad, slowRatio: slowRatio, isExcluded: isSlow},
		{workload: "scatter", peakLoad: highLoad, slowRatio: slowRatio, isExcluded: isSlow},
	}
}

func buildSlowTitleTable(results []*result) table {
	rows := newTable("Workload | Load | Late (0) | Cold must wait p99 | Maximum")
	for _, r := range results {
		rows.addRow("%s | %.3f | %s | %.3f s | %.3f s", r.workload, r.load,
			formatChecked(r.MustLateCount == 0, "%d of %d", r.MustLateCount, r.MustWait.Count), r.ColdMustWait.P99, r.ColdMustWait.Max)
	}
	return rows
}

var playerNames = []string{"demand API", "stock with CMCD", "stock"}

func listStockScenarios() (scenarios []scenario) {
	for _, name := range []string{"browse", "scatter"} {
		for _, player := range []viewer.Player{{}, {IsStock: true, HasCMCD: true}, {IsStock: true}} {
			scenarios = append(scenarios, scenario{workload: name, peakLoad: moderateLoad, player: player})
		}
	}
	return scenarios
}

func buildStockTable(results []*result) table {
	rows := newTable("Workload | Load | Player | Cold seek wait p99 | Over demand API (1.1) | Rebuffer (under 0.1%)")
	for group := range slices.Chunk(results, len(playerNames)) {
		for index, r := range group {
			ratio := r.ColdSeekWait.P99 / group[0].ColdSeekWait.P99
			rows.addRow("%s | %.3f | %s | %.3f s | %s | %s", r.workload, r.load, playerNames[index], r.ColdSeekWait.P99,
				formatChecked(ratio <= maxStockSeekOverAPI, "%.3f", ratio),
				formatChecked(r.RebufferRatio < maxStockRebufferRatio, "%.3f%%", 100*r.RebufferRatio))
		}
	}
	return rows
}
