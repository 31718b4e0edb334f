package localrun

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"
	"time"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
	"github.com/dimora/playhead/internal/launcher"
)

// recoveryTime is the time after the cut from which waits must be normal.
const recoveryTime = 20 * time.Second

// peakReport holds the results of all machines.
type peakReport struct {
	*peakRun
	// results lacks the machines that have sent none.
	results  map[*Machine]*machineResult
	measured *report.Measurements
	summary  *report.Report
}

// writeReport saves report.json, summary.txt and a file for each table, and prints the summary. Only the coordinator does so.
func (r *peakRun) writeReport(ctx context.Context, output io.Writer) error {
	if !r.isCoordinator() {
		return nil
	}
	p := &peakReport{peakRun: r, results: r.collectResults(ctx)}
	if err := p.mergeMeasurements(); err != nil {
		return err
	}
	var text strings.Builder
	tables, aligned := p.buildTables(), tabwriter.NewWriter(&text, 0, 0, 1, ' ', 0)
	for _, name := range []string{"roles", "states", "stages", "tail", "waits"} {
		fmt.Fprintln(aligned, tables[name])
	}
	p.printSettings(aligned)
	p.printFigures(aligned)
	encoded, err := json.MarshalIndent(p.summary, "", "  ")
	err = cmp.Or(err, aligned.Flush())
	files := map[string]string{"report.json": string(encoded), "summary.txt": text.String()}
	for name, table := range tables {
		files[name+".tsv"] = table.String()
	}
	fmt.Fprint(output, &text)
	for name, content := range files {
		err = cmp.Or(err, os.WriteFile(filepath.Join(r.RunDirectory, name), []byte(content), 0o600))
	}
	if err == nil && p.summary.ViolationCount > 0 {
		err = fmt.Errorf("found %d violations, first: %s", p.summary.ViolationCount, p.summary.Violations[0])
	} else if isMissing := func(machine *Machine) bool { return machine.isRequired() && p.results[machine] == nil }; err == nil &&
		slices.ContainsFunc(r.Layout, isMissing) {
		err = fmt.Errorf("the report lacks the machines %q", p.listMissingHosts())
	}
	return err
}

func (r *peakRun) collectResults(ctx context.Context) map[*Machine]*machineResult {
	ctx, cancel := context.WithTimeout(ctx, 3*resultTimeout)
	defer cancel()
	var mutex sync.Mutex
	var group sync.WaitGroup
	results := map[*Machine]*machineResult{}
	for _, machine := range r.Layout {
		group.Go(func() {
			if result := (&machineResult{}); r.getValue(ctx, "result/"+machine.Host, result) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				results[machine] = result
			}
		})
	}
	group.Wait()
	return results
}

// mergeMeasurements counts no waits for a generator that has sent no result.
func (p *peakReport) mergeMeasurements() (err error) {
	var parts []*report.Measurements
	generators := p.Layout.listNodes(roleViewers)
	for _, generator := range generators {
		if result := p.results[generator.machine]; result != nil {
			parts = append(parts, result.Measurements)
			continue
		}
		empty := report.NewRecorder(p.trace, trace.Subset{Index: generator.ordinal, Count: len(generators)}, nil).Measurements
		empty.Failover, parts = p.Failover.String(), append(parts, empty)
	}
	if p.measured, err = report.Merge(p.trace, parts); err == nil {
		p.summary = report.Build(p.trace, p.measured)
	}
	return err
}

func (p *peakReport) listMissingHosts() (hosts []string) {
	for _, machine := range p.Layout {
		if p.results[machine] == nil {
			hosts = append(hosts, machine.Host)
		}
	}
	return hosts
}

// printSettings describes the run as it was played.
func (p *peakReport) printSettings(output io.Writer) {
	var slowNames []string
	for _, slow := range p.listSlowNodes() {
		slowNames = append(slowNames, slow.getName())
	}
	fmt.Fprintf(output, "failover %s, slow_nodes %v, missing_machines %v\nphases %v\nstage_s %v\n",
		&p.Failover, slowNames, p.listMissingHosts(), p.Phases, p.stageTimes)
	var playCount, longestCount, unopenedCount, originalCount float64
	for _, event := range p.trace.Events {
		if event.Title == nil || event.Title.Group == groupStorm {
			continue
		}
		if playCount++; event.Title.Duration > p.TitleDuration*3/4 {
			longestCount++
		}
		if !p.isIndexed(event.Title.Number) {
			unopenedCount++
		}
		if event.Title.Group != groupEncodes {
			originalCount++
		}
	}
	fmt.Fprintf(output, "viewers %d, titles %d, plays_outside_storm %.0f: %.1f%% of %s, %.1f%% unopened, %.1f%% originals\n",
		p.Workload.ViewerCount, len(p.trace.Titles), playCount, divide(100*longestCount, playCount), p.TitleDuration,
		divide(100*unopenedCount, playCount), divide(100*originalCount, playCount))
	if p.Preparation == "copy" {
		fmt.Fprintln(output, "One title of each content was indexed. The records that the trace can read were copied to other names.")
	}
}

// printFigures prints the figures by which a run is judged. They include the unscored first tenth of the trace.
func (p *peakReport) printFigures(output io.Writer) {
	all := sumIntervals(p.measured.Intervals, 0, p.trace.Duration)
	seen := all.Summarize()
	fmt.Fprintf(output, "load %.3f, peak_load %.3f, worker_slots %d of %d\n", p.summary.Load, p.summary.PeakLoad,
		p.summary.WorkerSlots, len(p.Layout.listNodes(launcher.RoleWorker)))
	fmt.Fprintf(output, "wait_count %d, late_count %d, late_percent %.4f, cold_wait_s %s\n", seen.MustWait.Count, all.LateCount,
		divide(100*float64(all.LateCount), float64(seen.MustWait.Count)), formatQuantiles(all.ColdMustWait))
	if _, cutEnd := findPhase(p.Phases, phaseCut); cutEnd > 0 {
		p.printCut(output)
	}
	if index := slices.IndexFunc(p.Phases, func(phase Phase) bool { return phase.Name == phaseSteady }); index >= 0 {
		totals := p.sumSamples(index)
		getCPUSeconds := func(role string) float64 { return totals.getSum(role, cpuSeconds) }
		megabytes := totals.getSum(launcher.RoleGateway, servedBytes) / 1e6
		fmt.Fprintf(output, "steady: worker_and_gateway_cpu_ms_per_mb %.2f (gateway %.2f; with encoders %.2f), ",
			divide(1000*(getCPUSeconds(launcher.RoleWorker)+getCPUSeconds(launcher.RoleGateway)), megabytes),
			divide(1000*getCPUSeconds(launcher.RoleGateway), megabytes),
			divide(1000*(getCPUSeconds(launcher.RoleWorker)+getCPUSeconds(launcher.RoleGateway)+getCPUSeconds(ownerEncoder)), megabytes))
		fmt.Fprintf(output, "source_mb_per_mb %.2f, generator_cpu_ms_per_viewer_second %.3f\n",
			divide(totals.getSum(ownerSource, sourceBytes)/1e6, megabytes),
			1000*getCPUSeconds(roleViewers)/float64(p.Workload.ViewerCount*p.Phases[index].Seconds))
	}
	fmt.Fprintf(output, "generator_lag_s %s\n", formatQuantiles(p.measured.GeneratorLag))
	fmt.Fprintf(output, "audited_count %d, violation_count %d, error_counts %v\n",
		p.summary.AuditedCount, p.summary.ViolationCount, p.summary.ErrorCounts)
}

// printCut counts a late wait where it began. One that began within demand.MustDeadline before the cut was open at its start.
func (p *peakReport) printCut(output io.Writer) {
	start, end := findPhase(p.Phases, phaseCut)
	countLate := func(from, to time.Duration) (count int) {
		for _, at := range p.measured.LateStarts {
			if at >= from && at < to {
				count++
			}
		}
		return count
	}
	fmt.Fprintf(output, "late_in_cut %d, late_outside_cut %d (open at its start %d, within %s of its end %d)\n",
		countLate(start, end), len(p.measured.LateStarts)-countLate(start, end), countLate(start-demand.MustDeadline, start),
		recoveryTime, countLate(end, end+recoveryTime))
	var moveTimes histogram.Histogram
	var unmovedCount int
	for _, result := range p.results {
		moveTimes.Merge(result.MoveTimes)
		unmovedCount += result.UnmovedCount
	}
	fmt.Fprintf(output, "move_s %s, unmoved_count %d, cut_rebuffer_percent %.3f\n", formatQuantiles(moveTimes), unmovedCount,
		100*sumIntervals(p.measured.Intervals, start, end).Summarize().RebufferRatio)
	recovered := sumIntervals(p.measured.Intervals, end+recoveryTime, p.trace.Duration)
	fmt.Fprintf(output, "from %s after the return: late_count %d, cold_wait_s %s; steady: %s\n", recoveryTime, recovered.LateCount,
		formatQuantiles(recovered.ColdMustWait), formatQuantiles(p.sumPhase(phaseSteady, p.measured.Intervals).ColdMustWait))
}

func formatQuantiles(times histogram.Histogram) string {
	seen := times.Summarize()
	return fmt.Sprintf("{count %d p50 %.3f p90 %.3f p99 %.3f max %.3f}", seen.Count, seen.P50, findP90(times), seen.P99, seen.Max)
}

// findP90 returns seconds.
func findP90(times histogram.Histogram) float64 {
	remaining := 0.9 * float64(times.Summarize().Count)
	for _, bound := range slices.Sorted(maps.Keys(times.Counts)) {
		if remaining -= float64(times.Counts[bound]); remaining <= 0 {
			return min(bound, times.Max).Seconds()
		}
	}
	return 0
}

func (r *peakRun) sumPhase(name string, intervals []report.Counters) *report.Counters {
	start, end := findPhase(r.Phases, name)
	return sumIntervals(intervals, start, end)
}

func sumIntervals(intervals []report.Counters, start, end time.Duration) *report.Counters {
	sum := &report.Counters{}
	for index := start / report.IntervalLength; index < end/report.IntervalLength && intervals != nil; index++ {
		sum.Merge(intervals[index])
	}
	return sum
}
