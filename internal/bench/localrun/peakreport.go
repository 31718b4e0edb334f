package localrun

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/histogram"
)

// table collects rows of tab-separated cells.
type table struct{ strings.Builder }

func (t *table) addRow(format string, arguments ...any) {
	fmt.Fprintf(t, strings.ReplaceAll(format, " ", "\t")+"\n", arguments...)
}

// peakTables are the files of a report, by name.
type peakTables map[string]*table

func newPeakTables() peakTables {
	tables := peakTables{}
	for name, header := range map[string]string{
		"waits":    "phase group cold_count cold_p50 cold_p99 seek_p50 seek_p99 title_p99 max late rebuffer_%%",
		"roles":    "phase role nodes cores busiest_node_cores largest_node_MB",
		"machines": "phase host roles user_%% system_%% disk_%% steal_%% idle_%% received_MB/s sent_MB/s cold_p99 late",
		"metrics":  "phase role name increase count p50_below p99_below",
	} {
		tables[name] = &table{}
		tables[name].addRow(header)
	}
	return tables
}

// writeReport saves report.json and a file for each table, and prints the main figures. Only the coordinator does so.
func (r *peakRun) writeReport(ctx context.Context, output io.Writer) error {
	if !r.isCoordinator() {
		return nil
	}
	results, parts, moveTimes := map[*Machine]*machineResult{}, []*report.Measurements(nil), histogram.Histogram{}
	for _, machine := range r.Layout {
		resultCtx, cancel := context.WithTimeout(ctx, resultTimeout)
		result := &machineResult{}
		if err := r.getValue(resultCtx, "result/"+machine.Host, result); err != nil {
			r.Logger.Warn("the report lacks a machine", "host", machine.Host, "error", err)
		} else if results[machine] = result; result.Measurements != nil {
			parts = append(parts, result.Measurements)
			moveTimes.Merge(result.MoveTimes)
		}
		cancel()
	}
	measured, err := report.Merge(r.trace, parts)
	if err != nil {
		return err
	}
	tables, summary := newPeakTables(), report.Build(r.trace, measured)
	for index, phase := range r.Phases {
		r.addWaits(tables["waits"], phase, measured)
		r.addSamples(tables, index, results)
	}
	aligned := tabwriter.NewWriter(output, 0, 0, 1, ' ', 0)
	fmt.Fprintf(aligned, "%s\n%s\n", tables["roles"], tables["waits"])
	fmt.Fprintf(aligned, "move_s %+v\nload %.3f, peak_load %.3f, worker_slots %d, generator_lag_p99_s %.3f\n",
		moveTimes.Summarize(), summary.Load, summary.PeakLoad, summary.WorkerSlots, summary.GeneratorLag.P99)
	fmt.Fprintf(aligned, "audited_count %d, violation_count %d, error_counts %v\n",
		summary.AuditedCount, summary.ViolationCount, summary.ErrorCounts)
	encoded, err := json.MarshalIndent(summary, "", "  ")
	err = cmp.Or(err, aligned.Flush(), os.WriteFile(filepath.Join(r.RunDirectory, "report.json"), encoded, 0o600))
	for name, table := range tables {
		err = cmp.Or(err, os.WriteFile(filepath.Join(r.RunDirectory, name+".tsv"), []byte(table.String()), 0o600))
	}
	if err == nil && summary.ViolationCount > 0 {
		err = fmt.Errorf("found %d violations, first: %s", summary.ViolationCount, summary.Violations[0])
	}
	return err
}

func (r *peakRun) sumPhase(name string, intervals []report.Counters) *report.Counters {
	sum := &report.Counters{}
	start, end := findPhase(r.Phases, name)
	for index := start / report.IntervalLength; index < end/report.IntervalLength && intervals != nil; index++ {
		sum.Merge(intervals[index])
	}
	return sum
}

func (r *peakRun) addWaits(waits *table, phase Phase, measured *report.Measurements) {
	for _, group := range []string{groupOriginals, groupUnopened, groupEncodes, groupStorm} {
		counters := r.sumPhase(phase.Name, measured.Groups[group])
		if seen := counters.Summarize(); seen.MustWait.Count > 0 {
			waits.addRow("%s %s %d %.3f %.3f %.3f %.3f %.3f %.2f %d %.3f", phase.Name, group, seen.ColdMustWait.Count,
				seen.ColdMustWait.P50, seen.ColdMustWait.P99, seen.ColdSeekWait.P50, seen.ColdSeekWait.P99,
				counters.TitleWait.Summarize().P99, seen.MustWait.Max, seen.MustLateCount, 100*seen.RebufferRatio)
		}
	}
}

// addSamples adds a row for each machine, each role, and each metric of a role.
func (r *peakRun) addSamples(tables peakTables, phaseIndex int, results map[*Machine]*machineResult) {
	phase, seconds := r.Phases[phaseIndex].Name, float64(r.Phases[phaseIndex].Seconds)
	sums, maximums, counts := map[series]map[float64]float64{}, sample{}, map[series]int{}
	for _, machine := range r.Layout {
		if results[machine] == nil {
			continue
		}
		values := results[machine].Samples[phaseIndex]
		getValue := func(name string) float64 { return values[series{Owner: ownerMachine, Name: name}] }
		percent := (getValue("user") + getValue("system") + getValue("disk") + getValue("steal") + getValue("idle")) / 100
		var seen report.Experience
		if measured := results[machine].Measurements; measured != nil {
			seen = r.sumPhase(phase, measured.Intervals).Summarize()
		}
		tables["machines"].addRow("%s %s %s %.1f %.1f %.1f %.1f %.1f %.1f %.1f %.3f %d", phase, machine.Host, machine.formatRoles(),
			getValue("user")/percent, getValue("system")/percent, getValue("disk")/percent, getValue("steal")/percent,
			getValue("idle")/percent, getValue("received")/1e6/seconds, getValue("sent")/1e6/seconds,
			seen.ColdMustWait.P99, seen.MustLateCount)
		for key, value := range values {
			role, _, _ := strings.Cut(key.Owner, "-")
			total := series{Owner: role, Name: key.Name}
			if sums[total] == nil {
				sums[total] = map[float64]float64{}
			}
			sums[total][key.Bound] += value
			maximums[total], counts[total] = max(maximums[total], value), counts[total]+1
		}
	}
	compareSeries := func(a, b series) int { return cmp.Compare(a.Owner+a.Name, b.Owner+b.Name) }
	for _, key := range slices.SortedFunc(maps.Keys(sums), compareSeries) {
		if sum := sums[key]; key.Name == cpuSeconds {
			tables["roles"].addRow("%s %s %d %.2f %.2f %.0f", phase, key.Owner, counts[key], sum[0]/seconds, maximums[key]/seconds,
				maximums[series{Owner: key.Owner, Name: memoryBytes}]/1e6)
		} else {
			tables["metrics"].addRow("%s %s %s %g %g %g %g", phase, key.Owner, key.Name, sum[0], sum[math.Inf(1)],
				findBound(sum, 0.5), findBound(sum, 0.99))
		}
	}
}

// findBound returns the lowest bound of the cumulative buckets that covers quantile, or 0 for a counter.
func findBound(buckets map[float64]float64, quantile float64) float64 {
	for _, bound := range slices.Sorted(maps.Keys(buckets)) {
		if bound > 0 && buckets[bound] >= quantile*buckets[math.Inf(1)] {
			return bound
		}
	}
	return 0
}
