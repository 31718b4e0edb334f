package experiment

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
)

// Targets under steady load.
const (
	maxWaitOverEDF        = 0.5
	maxRebufferRatio      = 0.0001
	minPlayedOverMustOnly = 0.95
	maxStockSeekOverAPI   = 1.1
	maxStockRebufferRatio = 0.001
)

// steadyBaselines are compared at their best look-ahead: the first encodes whole segments, and the second splits them.
var steadyBaselines = []string{"edf", "edf-split"}

func listSteadyScenarios() (scenarios []scenario) {
	for _, name := range []string{"browse", "scatter", "archive"} {
		candidates := addBaselines(scenario{workload: name, peakLoad: highLoad})
		scenarios = append(scenarios, slices.DeleteFunc(candidates, func(s scenario) bool {
			return s.policy != "" && !slices.Contains(steadyBaselines, s.policy)
		})...)
	}
	return scenarios
}

func buildSteadyTable(results []*result) table {
	rows := newTable("Workload | Load | Late (0) | Rebuffer (under 0.01%) | Cold must wait p99 | " +
		"Tuned edf | Tuned edf-split | Over tuned edf (0.5)")
	for group := range slices.Chunk(results, 1+len(steadyBaselines)*len(lookAheadSeconds)) {
		r, baselines := group[0], selectBaselines(group, getColdWaitP99)
		ratio := r.ColdMustWait.P99 / getColdWaitP99(baselines[0].tuned)
		rows.addRow("%s | %.3f | %s | %s | %.3f s | %.3f s | %.3f s | %s", r.workload, r.load,
			formatChecked(r.MustLateCount == 0, "%d of %d", r.MustLateCount, r.MustWait.Count),
			formatChecked(r.RebufferRatio < maxRebufferRatio, "%.4f%%", 100*r.RebufferRatio), r.ColdMustWait.P99,
			getColdWaitP99(baselines[0].tuned), getColdWaitP99(baselines[1].tuned), formatChecked(ratio <= maxWaitOverEDF, "%.3f", ratio))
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
			shares = append(shares, r.computePlayedRatio())
		}
		ratio := shares[0] / slices.Max(shares[1:])
		rows.addRow("%.2f | %.3f | %.3f | %.3f | %s",
			group[0].load, shares[0], shares[1], shares[2], formatChecked(ratio >= minPlayedOverMustOnly, "%.3f", ratio))
	}
	return rows
}

func listStragglerScenarios() (scenarios []scenario) {
	pause := simulator.Fault{Kind: simulator.FaultPause, Share: 0.05, At: traceDuration / 2, Duration: 30 * time.Second}
	for _, name := range []string{"browse", "scatter"} {
		scenarios = append(scenarios, scenario{workload: name, peakLoad: highLoad, slowRatio: 0.1},
			scenario{workload: name, peakLoad: highLoad, faults: []simulator.Fault{pause}})
	}
	return scenarios
}

func buildStragglerTable(results []*result) table {
	rows := newTable("Workload | Disturbance | Load | Late (0) | Cold must wait p99 | Maximum")
	for _, r := range results {
		disturbance := "10% slow titles"
		if len(r.faults) > 0 {
			disturbance = "5% of the workers paused for 30 s"
		}
		rows.addRow("%s | %s | %.3f | %s | %.3f s | %.3f s", r.workload, disturbance, r.load,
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
