package experiment

import (
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/demand"
)

// Targets while newcomers wait.
const (
	maxAdmittedRebufferRatio = 0.001
	minPlayedRatio           = 0.85
)

func listArrivalScenarios() (scenarios []scenario) {
	for _, name := range []string{"linear-arrivals", "arrivals"} {
		scenarios = append(scenarios,
			scenario{workload: name, peakLoad: overloadLoad}, scenario{workload: name, peakLoad: 2 * overloadLoad})
	}
	return scenarios
}

func (r *result) computePlayedRatio() float64 {
	return r.computeMean(func(current *run) float64 {
		return current.ComputePlayedCost(current.trace).Seconds() / current.Cluster.EncodeTime.Sum().Seconds()
	})
}

func buildArrivalTable(results []*result) table {
	rows := newTable("Workload | Peak load | Rebuffer (under 0.1%) | Played load (0.85) | Admitted seek p99 (3 s)")
	for _, r := range results {
		played := r.computeMean(func(current *run) float64 { return report.Build(current.trace, current.Measurements).PlayedLoad })
		wait := r.AdmittedSeekWait.P99
		rows.addRow("%s | %.2f | %s | %s | %s", r.workload, r.measuredPeakLoad,
			formatChecked(r.RebufferRatio < maxAdmittedRebufferRatio, "%.3f%%", 100*r.RebufferRatio),
			formatChecked(played >= minPlayedRatio, "%.3f", played), formatChecked(wait < demand.MustDeadline.Seconds(), "%.2f s", wait))
	}
	return rows
}
