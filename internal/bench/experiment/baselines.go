package experiment

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/simulator"
)

// Targets against the baselines.
const (
	maxWaitOverShipped     = 1.0 / 3
	maxWaitOverEncodeLimit = 1.05
	maxStallsOverBaseline  = 0.5
)

// longStall separates the stalls that a fault causes from the brief ones that follow any cold seek.
const longStall = time.Second

// lookAheadSeconds lists the look-aheads at which each baseline runs. The first stands for the shipped one.
var lookAheadSeconds = []time.Duration{0, 4, 6, 8, 12, 20, 40}

var (
	workerLoss = simulator.Fault{Kind: simulator.FaultKill, Share: 0.3, At: traceDuration / 2, Duration: 30 * time.Second}
	// Each period covers the disturbance and the recovery from it.
	workerLossPeriod = period{workerLoss.At, workerLoss.At + 2*workerLoss.Duration}
	overloadPeriod   = period{traceDuration / 4, traceDuration * 3 / 4}
)

func (s scenario) formatPolicy() string {
	if s.lookAhead == 0 {
		return s.policy
	}
	return fmt.Sprintf("%s, %s", s.policy, s.lookAhead)
}

// addBaselines returns base, followed by base for each baseline at each look-ahead.
func addBaselines(base scenario) []scenario {
	scenarios := []scenario{base}
	for _, baseline := range policy.Baselines {
		for _, seconds := range lookAheadSeconds {
			base.policy, base.lookAhead = baseline.Name, seconds*time.Second
			scenarios = append(scenarios, base)
		}
	}
	return scenarios
}

// baselineResults holds a baseline's results with its shipped look-ahead and with its best one.
type baselineResults struct{ shipped, tuned *result }

// selectBaselines picks from the results of addBaselines. The best look-ahead is the one with the lowest measure.
func selectBaselines(results []*result, measure func(*result) float64) (baselines []baselineResults) {
	for group := range slices.Chunk(results[1:], len(lookAheadSeconds)) {
		tuned := slices.MinFunc(group, func(a, b *result) int { return cmp.Compare(measure(a), measure(b)) })
		baselines = append(baselines, baselineResults{shipped: group[0], tuned: tuned})
	}
	return baselines
}

func (r baselineResults) listDistinct() []*result {
	return slices.Compact([]*result{r.shipped, r.tuned})
}

func getColdWaitP99(r *result) float64 { return r.ColdMustWait.P99 }

func listBaselineScenarios() []scenario {
	return addBaselines(scenario{workload: "browse", peakLoad: highLoad})
}

func buildBaselineTable(results []*result) table {
	rows := newTable("Policy, look-ahead | Cold must wait p99 | Cold waits | Late | Rebuffer | deadline's p99 over this")
	ours := results[0]
	addRow := func(r *result) {
		ratio := getColdWaitP99(ours) / getColdWaitP99(r)
		isAtLimit := getColdWaitP99(ours) <= maxWaitOverEncodeLimit*ours.encodeP99
		needsMargin := r != ours && r.lookAhead == 0 && r.policy != "edf" && !isAtLimit
		rows.addRow("%s | %.3f s | %d | %d | %.3f%% | %s", r.formatPolicy(), getColdWaitP99(r), r.ColdMustWait.Count, r.MustLateCount,
			100*r.RebufferRatio, formatChecked(ratio <= maxWaitOverShipped || ratio <= 1 && !needsMargin, "%.3f", ratio))
	}
	addRow(ours)
	for _, baseline := range selectBaselines(results, getColdWaitP99) {
		for _, r := range baseline.listDistinct() {
			addRow(r)
		}
	}
	return rows
}

func listWorkerLossScenarios() []scenario {
	return addBaselines(scenario{workload: "browse", peakLoad: highLoad, faults: []simulator.Fault{workerLoss}})
}

func buildWorkerLossTable(results []*result) table { return buildStallTable(results, workerLossPeriod) }

func listOverloadStallScenarios() []scenario {
	return addBaselines(scenario{workload: "overload", peakLoad: overloadLoad})
}

func buildOverloadStallTable(results []*result) table {
	return buildStallTable(results, overloadPeriod)
}

func buildStallTable(results []*result, within period) table {
	rows := newTable("Policy, look-ahead | Stalled viewers | For over 1 s | Rebuffer | Late | " +
		"Cold seek wait p50 | p99 | deadline's stalled viewers over this (0.5)")
	countStalled := func(r *result) float64 { return r.countStalledViewers(within, 0) }
	addRow := func(r *result) {
		during, ratio := mergePeriod(within, r.runs...).Summarize(), countStalled(results[0])/countStalled(r)
		if countStalled(results[0]) == countStalled(r) {
			ratio = 1
		}
		rows.addRow("%s | %.0f | %.0f | %.3f%% | %d | %.2f s | %.2f s | %s", r.formatPolicy(), countStalled(r),
			r.countStalledViewers(within, longStall), 100*during.RebufferRatio, during.MustLateCount,
			during.ColdSeekWait.P50, during.ColdSeekWait.P99,
			formatChecked(r == results[0] || ratio <= maxStallsOverBaseline, "%.2f", ratio))
	}
	addRow(results[0])
	for _, baseline := range selectBaselines(results, countStalled) {
		for _, r := range baseline.listDistinct() {
			addRow(r)
		}
	}
	return rows
}

// countStalledViewers counts the viewers of all runs who stalled for more than threshold in all.
func (r *result) countStalledViewers(within period, threshold time.Duration) float64 {
	return r.computeSum(func(current *run) (count float64) {
		for _, stallTime := range mergePeriod(within, current).StallTimeByViewer {
			if stallTime > threshold {
				count++
			}
		}
		return count
	})
}
