package report

import (
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/histogram"
)

// IntervalLength is the length of each element of Measurements.Intervals.
const IntervalLength = 5 * time.Second

// Counters accumulates the waits that began, and the playback that happened, in one period.
type Counters struct {
	MustWait, ColdMustWait, ColdSeekWait, AdmittedSeekWait histogram.Histogram
	LateCount, AbandonedCount                              int64
	// Startup and Seek hold the completed waits, cold or not, for the first segment after a play and after a seek.
	Startup, Seek histogram.Histogram
	// TitleWait is the part of each play's first wait that the look-up and the probe took.
	TitleWait histogram.Histogram
	// LateNewcomerCount counts the late waits of viewers who had not played yet.
	LateNewcomerCount int64
	// GeneratorLag is Measurements.GeneratorLag for the requests that were due in the period. Only Measurements.Intervals has it.
	GeneratorLag histogram.Histogram
	// LastLateAt is the trace time at which the last late wait ended.
	LastLateAt          time.Duration
	PlayTime, StallTime time.Duration
	// StallTimeByViewer is keyed by viewer index.
	StallTimeByViewer map[int]time.Duration
}

func (c *Counters) addStall(viewerIndex int, stallTime time.Duration) {
	if c.StallTimeByViewer == nil {
		c.StallTimeByViewer = map[int]time.Duration{}
	}
	c.StallTime += stallTime
	c.StallTimeByViewer[viewerIndex] += stallTime
}

func isAbandonedEarly(wait viewer.Wait) bool {
	return wait.IsAbandoned && wait.Duration <= demand.MustDeadline
}

func (c *Counters) addWait(wait viewer.Wait) {
	if isAbandonedEarly(wait) {
		c.AbandonedCount++
		return
	}
	c.MustWait.Add(wait.Duration)
	if wait.Duration > demand.MustDeadline {
		c.LateCount++
		c.LastLateAt = wait.EnteredAt + wait.Duration
		if !wait.HasPlayed {
			c.LateNewcomerCount++
		}
	}
	if wait.Cause == viewer.CausePlay && wait.IsSeek {
		c.TitleWait.Add(wait.Latencies.Title)
	}
	if wait.IsSeek && !wait.IsAbandoned && wait.Cause == viewer.CausePlay {
		c.Startup.Add(wait.Duration)
	} else if wait.IsSeek && !wait.IsAbandoned && wait.Cause == viewer.CauseSeek {
		c.Seek.Add(wait.Duration)
	}
	if wait.IsCold {
		c.ColdMustWait.Add(wait.Duration)
	}
	if wait.IsCold && wait.IsSeek {
		c.ColdSeekWait.Add(wait.Duration)
	}
	if wait.IsCold && wait.IsSeek && wait.HasPlayed {
		c.AdmittedSeekWait.Add(wait.Duration)
	}
}

// Merge adds the counts of other.
func (c *Counters) Merge(other Counters) {
	c.MustWait.Merge(other.MustWait)
	c.ColdMustWait.Merge(other.ColdMustWait)
	c.ColdSeekWait.Merge(other.ColdSeekWait)
	c.AdmittedSeekWait.Merge(other.AdmittedSeekWait)
	c.Startup.Merge(other.Startup)
	c.Seek.Merge(other.Seek)
	c.TitleWait.Merge(other.TitleWait)
	c.GeneratorLag.Merge(other.GeneratorLag)
	c.LateCount += other.LateCount
	c.LateNewcomerCount += other.LateNewcomerCount
	c.AbandonedCount += other.AbandonedCount
	c.PlayTime += other.PlayTime
	c.LastLateAt = max(c.LastLateAt, other.LastLateAt)
	for viewerIndex, stallTime := range other.StallTimeByViewer {
		c.addStall(viewerIndex, stallTime)
	}
}

// Recorder is the viewer.Recorder that fills Measurements. It is not safe for concurrent use.
type Recorder struct {
	*Measurements
	trace *trace.Trace
	// isExcluded is indexed by trace.Title.Index.
	isExcluded []bool
}

// NewRecorder returns a recorder for one replay. If isExcluded is not nil, waits
// and playback of the titles that it selects are not counted.
func NewRecorder(replayed *trace.Trace, subset trace.Subset, isExcluded func(*trace.Title) bool) *Recorder {
	recorder := &Recorder{Measurements: newMeasurements(replayed, subset), trace: replayed}
	for _, title := range replayed.Titles {
		recorder.isExcluded = append(recorder.isExcluded, isExcluded != nil && isExcluded(title))
	}
	return recorder
}

// RecordWait implements viewer.Recorder.
func (r *Recorder) RecordWait(wait viewer.Wait) {
	if r.isExcluded[wait.Segment.TitleIndex] {
		return
	}
	r.updateInterval(wait.Segment, wait.EnteredAt, func(counters *Counters) { counters.addWait(wait) })
	isScored := wait.EnteredAt >= r.trace.ScoreStart()
	if isScored {
		r.Scored.addWait(wait)
	}
	isLate := wait.Duration > demand.MustDeadline
	if isLate {
		r.LateStarts = append(r.LateStarts, wait.EnteredAt)
	}
	if isLate || isScored && !wait.IsAbandoned {
		r.addSlowWait(wait)
	}
}

// RecordLag records that a request was sent lag after the trace time dueAt.
func (r *Recorder) RecordLag(dueAt, lag time.Duration) {
	r.GeneratorLag.Add(lag)
	r.Intervals[dueAt/IntervalLength].GeneratorLag.Add(lag)
}

// RecordPlay implements viewer.Recorder.
func (r *Recorder) RecordPlay(id trace.SegmentID, start, end time.Duration) {
	r.addPlay(id, start)
	if !r.isExcluded[id.TitleIndex] {
		r.distributeTime(id, start, end, func(counters *Counters, part time.Duration) { counters.PlayTime += part })
	}
}

// RecordStall implements viewer.Recorder.
func (r *Recorder) RecordStall(viewerIndex int, id trace.SegmentID, start, end time.Duration) {
	if !r.isExcluded[id.TitleIndex] {
		r.distributeTime(id, start, end, func(counters *Counters, part time.Duration) { counters.addStall(viewerIndex, part) })
	}
}

// updateInterval calls update with the counters of all titles, and with those of the group of id.
func (r *Recorder) updateInterval(id trace.SegmentID, at time.Duration, update func(*Counters)) {
	update(&r.Intervals[at/IntervalLength])
	if intervals := r.Groups[r.trace.Titles[id.TitleIndex].Group]; intervals != nil {
		update(&intervals[at/IntervalLength])
	}
}

// distributeTime calls add with the part of [start, end) that falls in each period.
func (r *Recorder) distributeTime(id trace.SegmentID, start, end time.Duration, add func(*Counters, time.Duration)) {
	if scored := end - max(start, r.trace.ScoreStart()); scored > 0 {
		add(&r.Scored, scored)
	}
	for start < end {
		partEnd := min(end, start.Truncate(IntervalLength)+IntervalLength)
		r.updateInterval(id, start, func(counters *Counters) { add(counters, partEnd-start) })
		start = partEnd
	}
}
