package checker

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/launcher"
)

// resumptionSeconds is the limit of P6. It also applies after the outage of any other role.
const resumptionSeconds = 10

// FaultEffect is what clients saw while one fault was in force.
type FaultEffect struct {
	history.Interval
	history.Fault
	// MaxWaitSeconds holds the longest wait for a segment, its encode included, by history.Fetch.Client.
	MaxWaitSeconds map[string]float64 `json:"max_wait_s"`
	// ResumeSeconds is the time from the end of the fault until the last probe that it delayed was served.
	ResumeSeconds float64 `json:"resume_s"`
	// LateCount counts the waits that violate P4 or P6.
	LateCount int `json:"late_count"`
	// ErrorCounts counts the failed requests of viewers, by code.
	ErrorCounts map[string]int `json:"error_counts,omitempty"`
}

// waitID is the same for every attempt of one wait.
type waitID struct {
	session string
	segment history.Segment
	start   float64
}

func (c *checker) listFaults(interval history.Interval) (effects []*FaultEffect) {
	for index := range c.Faults {
		if c.Faults[index].Overlaps(interval) {
			effects = append(effects, &c.Faults[index])
		}
	}
	return effects
}

func (c *checker) listRecentOutages(interval history.Interval) []*history.Event {
	interval.Start -= resumptionSeconds
	return slices.DeleteFunc(slices.Clone(c.outages), func(outage *history.Event) bool { return !outage.Overlaps(interval) })
}

func isSchedulerFault(effect *FaultEffect) bool { return effect.Role == launcher.RoleScheduler }

func (c *checker) measureWait(event *history.Event) {
	fetch := event.Fetch
	wait := history.Interval{Start: fetch.FirstStart, End: event.End}
	seconds, effects := wait.End-wait.Start, c.listFaults(wait)
	for _, effect := range effects {
		effect.MaxWaitSeconds[fetch.Client] = max(effect.MaxWaitSeconds[fetch.Client], seconds)
		if fetch.Client == history.ClientProbe {
			effect.ResumeSeconds = max(effect.ResumeSeconds, event.End-effect.End)
		}
	}
	// The other clients prefetch, or stay on a gateway that is down.
	hasDeadline := fetch.Client == history.ClientViewer || fetch.Client == history.ClientPausedClaim
	if !hasDeadline || fetch.FirstStart < c.scoreStart {
		return
	}
	if fetch.Code == "" && !c.isOverloaded(wait) {
		if len(c.listRecentOutages(wait)) == 0 {
			c.Verdicts[Deadline].CheckedCount++
		}
		if slices.ContainsFunc(effects, isSchedulerFault) {
			c.Verdicts[Resumption].CheckedCount++
		}
	}
	if seconds > demand.MustDeadline.Seconds() {
		id := waitID{session: fetch.Session, segment: fetch.Segment, start: fetch.FirstStart}
		c.longWaits[id] = max(c.longWaits[id], event.End)
	}
}

// checkLongWait tests a wait of over 3 s. Only an outage excuses it, and only until resumptionSeconds after its end.
func (c *checker) checkLongWait(id waitID, end float64) {
	wait := history.Interval{Start: id.start, End: end}
	if c.isOverloaded(wait) {
		c.checkProgress(wait)
		return
	}
	promise, deadline := Deadline, wait.Start+demand.MustDeadline.Seconds()
	for _, outage := range c.listRecentOutages(wait) {
		deadline = max(deadline, outage.End+resumptionSeconds)
		if outage.Outage.Role == launcher.RoleScheduler {
			promise = Resumption
		}
	}
	if end <= deadline {
		return
	}
	var causes []string
	for _, effect := range c.listFaults(wait) {
		effect.LateCount++
		causes = append(causes, fmt.Sprint(effect.Kind, effect.Nodes))
		if isSchedulerFault(effect) && end-max(wait.Start, effect.Start) > resumptionSeconds {
			promise = Resumption
		}
	}
	c.addViolation(promise, wait.Start, "%s took %.3f s; faults: %s; run-queue delay of the most delayed node: %.3f s",
		id.segment, end-wait.Start, strings.Join(causes, ", "), c.sumRunQueueSeconds(wait))
}

// sumRunQueueSeconds returns the run-queue delay during interval of the process that had the most.
func (c *checker) sumRunQueueSeconds(interval history.Interval) (longest float64) {
	secondsByNode := map[string]float64{}
	for _, event := range c.samples {
		if event.Overlaps(interval) {
			secondsByNode[event.Sample.Node] += event.Sample.RunQueueSeconds
			longest = max(longest, secondsByNode[event.Sample.Node])
		}
	}
	return longest
}

func (c *checker) computeRunQueueRatio() float64 {
	var delaySeconds, sampledSeconds float64
	for _, event := range c.samples {
		delaySeconds += event.Sample.RunQueueSeconds
		sampledSeconds += event.End - event.Start
	}
	return delaySeconds / max(sampledSeconds, 1)
}
