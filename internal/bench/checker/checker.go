// Package checker tests a history against the promises of docs/guarantees.md.
package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/dimora/playhead/internal/bench/history"
)

// The promises that a history can violate.
const (
	Durability    = "P1"
	Integrity     = "P2"
	SingleVersion = "P3"
	Deadline      = "P4"
	Shedding      = "P5"
	Resumption    = "P6"
	// Recovery means that no node exits by itself, and that all become healthy once the faults end.
	Recovery = "recovery"
	// DeadEnd means that the commands which status and the docs name make the store healthy and writable again.
	DeadEnd = "dead-end"
	// Retirement means that no segment is served after its purge.
	Retirement = "purge"
	// Resources means that memory, goroutines and descriptors do not grow.
	Resources = "resources"
	// Coverage means that an audit has fetched every ready segment. Without that, the history does not show P1.
	Coverage = "audit"
)

// Promises lists every promise, in the order of a report.
var Promises = []string{
	Durability, Integrity, SingleVersion, Deadline, Shedding, Resumption, Recovery, DeadEnd, Retirement, Resources, Coverage,
}

// OriginalsCounter is the key of Result.Counters for the responses that held a segment of an original.
const OriginalsCounter = "received_originals"

const maxExampleCount = 10

// Verdict is the result of the checks of one promise.
type Verdict struct {
	// CheckedCount is the number of observations that could have violated the promise.
	CheckedCount   int      `json:"checked_count"`
	ViolationCount int      `json:"violation_count"`
	Examples       []string `json:"examples,omitempty"`
}

// Result is the outcome of Check. Its times are seconds from the start of the history.
type Result struct {
	Verdicts map[string]*Verdict `json:"verdicts"`
	// ReadyCount segments were reported ready, and an audit fetched AuditedCount of them.
	ReadyCount   int `json:"ready_count"`
	AuditedCount int `json:"audited_count"`
	history.Load
	// RunQueueRatio is the mean number of threads of a node that waited for a CPU. From about 0.3 on, the
	// machine was oversubscribed, so the workers were slower and the load higher than stated.
	RunQueueRatio float64       `json:"run_queue_ratio"`
	Faults        []FaultEffect `json:"faults,omitempty"`
	Trends        []Trend       `json:"trends,omitempty"`
	// Counters holds the sum of history.Sample.Counters over all processes, and OriginalsCounter.
	Counters map[string]float64 `json:"counters,omitempty"`
}

// ListViolatedPromises returns the promises that have violations. isSafetyOnly leaves out those about time.
func (r *Result) ListViolatedPromises(isSafetyOnly bool) []string {
	return slices.DeleteFunc(slices.Clone(Promises), func(promise string) bool {
		return r.Verdicts[promise].ViolationCount == 0 || isSafetyOnly && (promise == Deadline || promise == Resumption)
	})
}

type checker struct {
	Result
	start, scoreStart float64
	pages             map[pageKey]*segmentPage
	firstDigests      map[history.Segment]string
	withdrawals       history.Withdrawals
	outages           []*history.Event
	samples           []*history.Event
	overloads         []history.Interval
	hasAudit          bool
	// encodeEnds holds the time of each response that had waited for an encode.
	encodeEnds []float64
	// longWaits holds the end of each wait that is longer than the deadline of P4.
	longWaits map[waitID]float64
}

// Check reads source twice: first for the ready reports and the faults, then to test each event against them.
func Check(source history.Source) (*Result, error) {
	c := &checker{
		Result: Result{Verdicts: map[string]*Verdict{}, Counters: map[string]float64{}}, start: math.Inf(1),
		pages: map[pageKey]*segmentPage{}, longWaits: map[waitID]float64{}, firstDigests: map[history.Segment]string{},
	}
	for _, promise := range Promises {
		c.Verdicts[promise] = &Verdict{}
	}
	if err := source(c.collectFacts); err != nil {
		return nil, err
	}
	if c.withdrawals.HasRestore() {
		// A restore changes the expiry of the reports before it.
		c.pages, c.ReadyCount = map[pageKey]*segmentPage{}, 0
		if err := source(c.collectReadyReports); err != nil {
			return nil, err
		}
	}
	slices.SortFunc(c.Faults, func(left, right FaultEffect) int { return cmp.Compare(left.Start, right.Start) })
	slices.Sort(c.encodeEnds)
	c.overloads = c.findOverloads()
	if err := source(c.checkEvent); err != nil {
		return nil, err
	}
	byStart := func(left, right waitID) int { return cmp.Compare(left.start, right.start) }
	for _, id := range slices.SortedFunc(maps.Keys(c.longWaits), byStart) {
		c.checkLongWait(id, c.longWaits[id])
	}
	c.checkResources()
	c.sumCounters()
	c.RunQueueRatio = c.computeRunQueueRatio()
	for index := range c.Faults {
		c.Faults[index].Start -= c.start
		c.Faults[index].End -= c.start
	}
	if c.ReadyCount == 0 && len(c.ListViolatedPromises(true)) == 0 {
		return nil, errors.New("the history reports no segment ready, so it proves nothing")
	}
	if c.Verdicts[Coverage].CheckedCount = c.ReadyCount; !c.hasAudit || c.AuditedCount < c.ReadyCount {
		c.addViolation(Coverage, c.start, "a complete audit is missing: %d of %d ready segments were audited",
			c.AuditedCount, c.ReadyCount)
	}
	return &c.Result, nil
}

func (c *checker) collectFacts(event *history.Event) {
	c.start = min(c.start, event.Start)
	c.collectReadyReports(event)
	c.withdrawals.AddEvent(event)
	switch {
	case event.Fault != nil:
		c.Faults = append(c.Faults, FaultEffect{
			Interval: event.Interval, Fault: *event.Fault, MaxWaitSeconds: map[string]float64{}, ErrorCounts: map[string]int{},
		})
	case event.Outage != nil:
		c.outages = append(c.outages, event)
	case event.Sample != nil:
		c.samples = append(c.samples, event)
	case event.Load != nil:
		c.addLoad(event)
	case event.Audit != nil:
		c.hasAudit = true
	case event.Fetch != nil && event.Fetch.WasCold:
		c.encodeEnds = append(c.encodeEnds, event.End)
	}
}

func (c *checker) checkEvent(event *history.Event) {
	switch {
	case event.Fetch != nil:
		c.checkBytes(event)
		c.countAuditedSegment(event)
		if purge := c.withdrawals.FindPurge(event.Fetch.Stream, event.End); purge != nil {
			c.checkRetirement(event, purge)
		} else {
			c.checkDurability(event)
		}
		c.checkRefusal(event, event.Fetch.Stream)
		// The viewers of a history keep requesting a retired URL.
		if !c.withdrawals.HasEnded(event.Fetch.Stream, event.End) {
			c.measureWait(event)
		}
	case event.Demand != nil:
		c.checkRefusal(event, event.Demand.Stream)
		c.checkWindows(event)
	case event.Audit != nil && event.Audit.StoreReadCount < event.Audit.ReceivedCount:
		c.addViolation(Durability, event.End,
			"the audit is inconclusive: the gateways served %d segments with %d store reads; restart and list all of them",
			event.Audit.ReceivedCount, event.Audit.StoreReadCount)
	case event.Failure != nil:
		c.addViolation(event.Failure.Promise, event.End, "%s", event.Failure.Detail)
	case event.Fault != nil && event.Fault.NeedsOperator:
		c.Verdicts[DeadEnd].CheckedCount++
	case event.Fault != nil:
		c.Verdicts[Recovery].CheckedCount++
	}
}

func (c *checker) addViolation(promise string, at float64, format string, arguments ...any) {
	verdict := cmp.Or(c.Verdicts[promise], c.Verdicts[Recovery])
	if verdict.ViolationCount++; len(verdict.Examples) < maxExampleCount {
		verdict.Examples = append(verdict.Examples, fmt.Sprintf("at %.3f s: ", at-c.start)+fmt.Sprintf(format, arguments...))
	}
}
