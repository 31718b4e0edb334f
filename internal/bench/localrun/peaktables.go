package localrun

import (
	"cmp"
	"fmt"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/launcher"
)

const (
	servedBytes = "playhead_gateway_bytes_served_total"
	// gatewayStagePrefix and workerStagePrefix precede the name of a stage in that of a series.
	gatewayStagePrefix, workerStagePrefix = "playhead_gateway_stage_seconds stage=", "playhead_worker_stage_seconds stage="
	// stageFetch contains most other stages of a gateway.
	stageFetch = "fetch"
)

// table collects rows of tab-separated cells.
type table struct{ strings.Builder }

func (t *table) addRow(format string, arguments ...any) {
	fmt.Fprintf(t, strings.ReplaceAll(format, " ", "\t")+"\n", arguments...)
}

// peakTables are the files of a report, by name.
type peakTables map[string]*table

func (p *peakReport) buildTables() peakTables {
	const stateColumns = "user_%% system_%% disk_%% steal_%% idle_%% received_MB/s sent_MB/s"
	tables := peakTables{"stages": {}}
	for name, header := range map[string]string{
		"waits": "phase group cold_count cold_p50 cold_p90 cold_p99 seek_p50 seek_p99 title_p99 max late " +
			"late_newcomers rebuffer_%%",
		"roles":    "phase role nodes cores busiest_node_cores largest_node_MB",
		"states":   "phase roles machines " + stateColumns + " highest_steal_%%",
		"machines": "phase host roles " + stateColumns + " lag_p99 cold_p50 cold_p99 late",
		"nodes":    "phase node host cores throttled_%% steal_%% served_MB/s fetch_ms longest_stage its_ms",
		"tail": "phase cold_p99_half 90%% last last_host its_steal_%% its_lag_p99 its_late " +
			"fetch_ms_half 90%% last last_gateway its_throttled_%% its_steal_%% its_MB/s its_longest_stage its_ms",
		"metrics": "phase role name increase count p50_below p90_below p99_below",
	} {
		tables[name] = &table{}
		tables[name].addRow(header)
	}
	var totals []sampleTotals
	for index, phase := range p.Phases {
		totals = append(totals, p.sumSamples(index))
		p.addWaits(tables["waits"], phase)
		p.addStates(tables["states"], index)
		tables["tail"].addRow("%s %s %s", phase.Name, p.addMachines(tables["machines"], index), p.addNodes(tables["nodes"], index))
		totals[index].addRows(tables, phase)
	}
	p.addStages(tables["stages"], totals)
	return tables
}

func (p *peakReport) addWaits(waits *table, phase Phase) {
	for _, group := range []string{groupOriginals, groupUnopened, groupEncodes, groupStorm} {
		counters := p.sumPhase(phase.Name, p.measured.Groups[group])
		if seen := counters.Summarize(); seen.MustWait.Count > 0 {
			waits.addRow("%s %s %d %.3f %.3f %.3f %.3f %.3f %.3f %.2f %d %d %.3f", phase.Name, group, seen.ColdMustWait.Count,
				seen.ColdMustWait.P50, findP90(counters.ColdMustWait), seen.ColdMustWait.P99, seen.ColdSeekWait.P50,
				seen.ColdSeekWait.P99, counters.TitleWait.Summarize().P99, seen.MustWait.Max, seen.MustLateCount,
				counters.LateNewcomerCount, 100*seen.RebufferRatio)
		}
	}
}

// listSamples returns the sample of each machine that has sent a result, in the order of the layout.
func (p *peakReport) listSamples(phaseIndex int) iter.Seq2[*Machine, sample] {
	return func(yield func(*Machine, sample) bool) {
		for _, machine := range p.Layout {
			if result := p.results[machine]; result != nil && !yield(machine, result.Samples[phaseIndex]) {
				return
			}
		}
	}
}

// formatStates returns the cells of the states and the traffic, for a sample of machineSeconds.
func (s sample) formatStates(machineSeconds int) string {
	var cells []string
	for _, state := range machineStates {
		cells = append(cells, fmt.Sprintf("%.1f", 100*s.computeShare(state)))
	}
	for _, direction := range []string{"received", "sent"} {
		cells = append(cells, fmt.Sprintf("%.1f", s[series{Owner: ownerMachine, Name: direction}]/1e6/float64(machineSeconds)))
	}
	return strings.Join(cells, "\t")
}

// addStates adds a row for each kind of machine.
func (p *peakReport) addStates(states *table, phaseIndex int) {
	phase, samplesByRoles := p.Phases[phaseIndex], map[string][]sample{}
	for machine, values := range p.listSamples(phaseIndex) {
		samplesByRoles[machine.formatRoles()] = append(samplesByRoles[machine.formatRoles()], values)
	}
	for _, roles := range slices.Sorted(maps.Keys(samplesByRoles)) {
		sum, count, highestSteal := sample{}, len(samplesByRoles[roles]), 0.0
		for _, values := range samplesByRoles[roles] {
			highestSteal = max(highestSteal, values.computeShare(stateSteal))
			for key, value := range values {
				sum[key] += value
			}
		}
		states.addRow("%s %s %d %s %.1f", phase.Name, roles, count, sum.formatStates(count*phase.Seconds), 100*highestSteal)
	}
}

// rankedRow is a machine or node, with the time by which it is ranked and the cells that explain that.
type rankedRow struct {
	time  float64
	cells string
}

// formatTail returns the time of half of rows, of 90% and of the last, and the cells of the last.
func formatTail(rows []rankedRow) string {
	if len(rows) == 0 {
		return "-"
	}
	slices.SortFunc(rows, func(a, b rankedRow) int { return cmp.Compare(a.time, b.time) })
	findRow := func(percent int) rankedRow { return rows[(len(rows)*percent+99)/100-1] }
	return fmt.Sprintf("%.3f\t%.3f\t%.3f\t%s", findRow(50).time, findRow(90).time, findRow(100).time, findRow(100).cells)
}

// addMachines adds a row for each machine, and returns the tail of the generators.
func (p *peakReport) addMachines(machines *table, phaseIndex int) (tail string) {
	phase, generators := p.Phases[phaseIndex], []rankedRow(nil)
	for machine, values := range p.listSamples(phaseIndex) {
		counters := &report.Counters{}
		if measured := p.results[machine].Measurements; measured != nil {
			counters = p.sumPhase(phase.Name, measured.Intervals)
		}
		cold, lag := counters.ColdMustWait.Summarize(), counters.GeneratorLag.Summarize().P99
		machines.addRow("%s %s %s %s %.3f %.3f %.3f %d", phase.Name, machine.Host, machine.formatRoles(),
			values.formatStates(phase.Seconds), lag, cold.P50, cold.P99, counters.LateCount)
		if machine.hasRole(roleViewers) {
			generators = append(generators, rankedRow{cold.P99,
				fmt.Sprintf("%s\t%.1f\t%.3f\t%d", machine.Host, 100*values.computeShare(stateSteal), lag, counters.LateCount)})
		}
	}
	return formatTail(generators)
}

// addNodes adds a row for each node, and returns the tail of the gateways.
func (p *peakReport) addNodes(nodes *table, phaseIndex int) (tail string) {
	phase, gateways := p.Phases[phaseIndex], []rankedRow(nil)
	for machine, values := range p.listSamples(phaseIndex) {
		for _, node := range machine.nodes {
			name := node.getName()
			getRate := func(counter string) float64 {
				return values[series{Owner: name, Name: counter}] / float64(phase.Seconds)
			}
			load := fmt.Sprintf("%.1f\t%.1f\t%.1f",
				100*getRate(throttledSeconds), 100*values.computeShare(stateSteal), getRate(servedBytes)/1e6)
			fetchTime, stage := values.computeMeanMilliseconds(name, gatewayStagePrefix+stageFetch), values.formatLongestStage(name)
			if node.role != roleViewers {
				nodes.addRow("%s %s %s %.2f %s %.1f %s", phase.Name, name, machine.Host, getRate(cpuSeconds), load, fetchTime, stage)
			}
			if node.role == launcher.RoleGateway {
				gateways = append(gateways, rankedRow{fetchTime, name + "\t" + load + "\t" + stage})
			}
		}
	}
	return formatTail(gateways)
}

func (s sample) computeMeanMilliseconds(owner, name string) float64 {
	return divide(1000*s[series{Owner: owner, Name: name}], s[series{Owner: owner, Name: name, Bound: math.Inf(1)}])
}

// formatLongestStage returns the stage of owner, other than stageFetch, that has taken the most time in all, and its mean.
func (s sample) formatLongestStage(owner string) string {
	longest, longestStage := series{}, "-"
	for key, seconds := range s {
		if stage, isStage := parseStage(key.Name); isStage && key.Owner == owner && key.Bound == 0 &&
			stage != stageFetch && seconds > s[longest] {
			longest, longestStage = key, stage
		}
	}
	return fmt.Sprintf("%s\t%.1f", longestStage, s.computeMeanMilliseconds(owner, longest.Name))
}

func parseStage(name string) (stage string, isStage bool) {
	if stage, isStage = strings.CutPrefix(name, gatewayStagePrefix); isStage {
		return stage, true
	}
	return strings.CutPrefix(name, workerStagePrefix)
}

// addStages adds the mean of each stage, with a column for each phase.
func (p *peakReport) addStages(stages *table, totals []sampleTotals) {
	header, keys := "role stage_mean_ms", map[series]bool{}
	for index, phase := range p.Phases {
		header += " " + phase.Name
		for key := range totals[index] {
			keys[key] = true
		}
	}
	stages.addRow("%s", strings.ReplaceAll(header, " ", "\t"))
	for _, key := range slices.SortedFunc(maps.Keys(keys), compareSeries) {
		if stage, isStage := parseStage(key.Name); isStage {
			cells := []string{key.Owner, stage}
			for _, phaseTotals := range totals {
				sums := phaseTotals[key].sums
				cells = append(cells, fmt.Sprintf("%.1f", divide(1000*sums[0], sums[math.Inf(1)])))
			}
			stages.addRow("%s", strings.Join(cells, "\t"))
		}
	}
}

// seriesTotal combines one series of all nodes of a role. sums is keyed by series.Bound.
type seriesTotal struct {
	sums    map[float64]float64
	maximum float64
	count   int
}

// sampleTotals is keyed by a series without a Bound, whose Owner is a role.
type sampleTotals map[series]seriesTotal

func (t sampleTotals) getSum(role, name string) float64 {
	return t[series{Owner: role, Name: name}].sums[0]
}

func (p *peakReport) sumSamples(phaseIndex int) sampleTotals {
	totals := sampleTotals{}
	for _, values := range p.listSamples(phaseIndex) {
		for key, value := range values {
			role, _, _ := strings.Cut(key.Owner, "-")
			roleKey := series{Owner: role, Name: key.Name}
			total := totals[roleKey]
			if total.sums == nil {
				total.sums = map[float64]float64{}
			}
			total.sums[key.Bound] += value
			totals[roleKey] = seriesTotal{total.sums, max(total.maximum, value), total.count + 1}
		}
	}
	return totals
}

func compareSeries(a, b series) int { return cmp.Compare(a.Owner+a.Name, b.Owner+b.Name) }

// addRows adds a row for each role, and for each metric of a role.
func (t sampleTotals) addRows(tables peakTables, phase Phase) {
	seconds := float64(phase.Seconds)
	for _, key := range slices.SortedFunc(maps.Keys(t), compareSeries) {
		if total := t[key]; key.Name == cpuSeconds {
			tables["roles"].addRow("%s %s %d %.2f %.2f %.0f", phase.Name, key.Owner, total.count, total.sums[0]/seconds,
				total.maximum/seconds, t[series{Owner: key.Owner, Name: memoryBytes}].maximum/1e6)
		} else {
			tables["metrics"].addRow("%s %s %s %g %g %g %g %g", phase.Name, key.Owner, key.Name, total.sums[0],
				total.sums[math.Inf(1)], findBound(total.sums, 0.5), findBound(total.sums, 0.9), findBound(total.sums, 0.99))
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
