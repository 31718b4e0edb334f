package checker

import (
	"slices"

	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/launcher"
)

// PromisedLoad is the load up to which P4 applies.
const PromisedLoad = 0.9

// addLoad adds the share of the load that one subset of a replay has reported.
func (c *checker) addLoad(event *history.Event) {
	c.scoreStart, c.StepsStart = event.Start, event.Load.StepsStart
	c.MeanLoad += event.Load.MeanLoad
	c.PeakLoad += event.Load.PeakLoad
	c.StalledViewerCount += event.Load.StalledViewerCount
	for index, load := range event.Load.Steps {
		if index == len(c.Steps) {
			c.Steps = append(c.Steps, 0)
		}
		c.Steps[index] += load
	}
}

// findOverloads returns the steps within a report.PeakInterval above PromisedLoad, and those that their backlog takes.
func (c *checker) findOverloads() (overloads []history.Interval) {
	windowLength := min(int(report.PeakInterval/report.IntervalLength), len(c.Steps))
	overloadEnd, backlog := 0, 0.0
	for index, load := range c.Steps {
		excess := 0.0
		for _, windowLoad := range c.Steps[index:min(index+windowLength, len(c.Steps))] {
			excess += windowLoad - PromisedLoad
		}
		if excess > 0 && index+windowLength <= len(c.Steps) {
			overloadEnd = index + windowLength
		}
		if index < overloadEnd || backlog > 0 {
			start := c.StepsStart + float64(index)*report.IntervalLength.Seconds()
			overloads = append(overloads, history.Interval{Start: start, End: start + report.IntervalLength.Seconds()})
			backlog = max(backlog+load-PromisedLoad, 0)
		}
	}
	return overloads
}

// isOverloaded reports whether the load exempts wait from P4. A history without steps has only its peak.
func (c *checker) isOverloaded(wait history.Interval) bool {
	return c.PeakLoad > PromisedLoad && (len(c.Steps) == 0 || slices.ContainsFunc(c.overloads, wait.Overlaps))
}

// checkProgress tests P6 under overload, where one wait has no limit: while wait lasts, some encode must end within
// resumptionSeconds of the start of one scheduler's fault, and of the end of an outage.
func (c *checker) checkProgress(wait history.Interval) {
	for _, effect := range c.listFaults(wait) {
		window := history.Interval{Start: max(effect.Start, wait.Start)}
		for _, outage := range c.listRecentOutages(wait) {
			window.Start = max(window.Start, outage.End)
		}
		window.End = window.Start + resumptionSeconds
		if effect.Role != launcher.RoleScheduler || wait.End <= window.End {
			continue
		}
		c.Verdicts[Resumption].CheckedCount++
		if next, _ := slices.BinarySearch(c.encodeEnds, window.Start); next == len(c.encodeEnds) || c.encodeEnds[next] > window.End {
			effect.LateCount++
			c.addViolation(Resumption, window.Start, "no client received a new segment for %d s after %s %v",
				resumptionSeconds, effect.Kind, effect.Nodes)
		}
	}
}
