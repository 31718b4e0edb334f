package checker

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/dimora/playhead/internal/bench/history"
)

const (
	// minTrendSeconds is the shortest life of a process in which a leak differs from caches that fill.
	minTrendSeconds = 600
	maxGrowthRatio  = 1.1

	residentMemoryGauge = "process_resident_memory_bytes"
)

// GaugeTolerances holds the sampled gauges, and the growth that each may have beyond maxGrowthRatio.
var GaugeTolerances = map[string]float64{residentMemoryGauge: 8 << 20, "go_goroutines": 8, "process_open_fds": 8}

// Trend is the resource use of one long-lived process, as computeNetUsage defines it.
type Trend struct {
	Node  string `json:"node"`
	Gauge string `json:"gauge"`
	// Medians holds the median of each quarter of the process's life.
	Medians [4]float64 `json:"medians"`
}

// checkResources compares the last quarter of each long-lived process with the second. The first is warm-up.
func (c *checker) checkResources() {
	byProcess := map[string][]*history.Event{}
	slices.SortFunc(c.samples, func(left, right *history.Event) int { return cmp.Compare(left.End, right.End) })
	for _, event := range c.samples {
		if len(event.Sample.Gauges) > 0 {
			process := fmt.Sprint(event.Sample.Node, " ", event.Sample.PID)
			byProcess[process] = append(byProcess[process], event)
		}
	}
	for _, process := range slices.Sorted(maps.Keys(byProcess)) {
		events := byProcess[process]
		last := events[len(events)-1]
		if len(events) < len(Trend{}.Medians) || last.End-events[0].Start < minTrendSeconds {
			continue
		}
		for _, gauge := range slices.Sorted(maps.Keys(GaugeTolerances)) {
			trend := computeTrend(events, gauge)
			c.Trends = append(c.Trends, trend)
			if c.Verdicts[Resources].CheckedCount++; trend.Medians[3] > trend.Medians[1]*maxGrowthRatio+GaugeTolerances[gauge] {
				c.addViolation(Resources, last.End, "%s of %s has medians %.0f by quarter", gauge, trend.Node, trend.Medians)
			}
		}
	}
}

func computeTrend(events []*history.Event, gauge string) Trend {
	trend := Trend{Node: events[0].Sample.Node, Gauge: gauge}
	length := len(events) / len(trend.Medians)
	for quarter := range trend.Medians {
		var values []float64
		for _, event := range events[quarter*length:][:length] {
			values = append(values, computeNetUsage(event.Sample, gauge))
		}
		slices.Sort(values)
		trend.Medians[quarter] = values[length/2]
	}
	return trend
}

// computeNetUsage returns gauge less the descriptor or the goroutine of each connection that a client holds open.
// The idle connections of a burst of requests stay for 2 minutes.
func computeNetUsage(sample *history.Sample, gauge string) float64 {
	if gauge == residentMemoryGauge {
		return sample.Gauges[gauge]
	}
	return sample.Gauges[gauge] - float64(sample.ClientConnectionCount)
}

func (c *checker) sumCounters() {
	totalsByProcess := map[string]float64{}
	for _, event := range c.samples {
		for name, total := range event.Sample.Counters {
			if key := fmt.Sprint(event.Sample.Node, " ", event.Sample.PID, " ", name); total > totalsByProcess[key] {
				c.Counters[name] += total - totalsByProcess[key]
				totalsByProcess[key] = total
			}
		}
	}
}
