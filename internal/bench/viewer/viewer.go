package viewer

import (
	"math"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Viewer is one playhead. A Service reads the exported fields during its calls, and never writes them.
type Viewer struct {
	// Index is the offset of the viewer in Trace.ViewerIDs.
	Index int
	// SessionNumber counts the viewer's ended sessions. A line after an "end" starts a new session.
	SessionNumber int
	Title         *trace.Title
	Track         segment.Track
	Position      time.Duration
	Rate          float64

	population *Population
	isActive   bool
	hasPlayed  bool
	// isSeeking holds from a play or seek until playback can start.
	isSeeking bool
	// cause is that of the event being applied, and otherwise CausePlayback.
	cause Cause
	// movedAt is the time at which Position was exact.
	movedAt, restateAt, wakeAt time.Duration
	// buffer describes consecutive segments, from the one at the playhead.
	buffer []bufferEntry
}

func newViewer(population *Population, index int) *Viewer {
	return &Viewer{Index: index, Track: trace.DefaultTrack, Rate: 1, population: population, wakeAt: eventqueue.Never}
}

func (v *Viewer) applyEvent(event *trace.Event) {
	v.movePlayhead()
	v.cause = v.classifyEvent(event)
	if event.Title != nil && event.Title != v.Title {
		v.clearBuffer()
		v.Title, v.isSeeking = event.Title, true
	}
	if event.Track != 0 && event.Track != v.Track {
		v.switchTrack(event.Track)
	}
	if event.HasRate {
		v.Rate = event.Rate
	}
	switch {
	case event.HasPosition:
		v.Position, v.isSeeking = event.Position, true
	case event.HasSkip:
		v.Position, v.isSeeking = v.Position+event.Position, true
	}
	v.Position = min(max(v.Position, 0), v.Title.Duration)
	if event.End != "" {
		v.endSession(event.End)
		return
	}
	v.isSeeking = v.isSeeking || !v.isActive
	v.isActive, v.restateAt = true, v.population.now
	v.update()
	v.cause = CausePlayback
}

func (v *Viewer) classifyEvent(event *trace.Event) Cause {
	switch {
	case !v.isActive || event.Title != nil && event.Title != v.Title:
		return CausePlay
	case event.HasPosition || event.HasSkip:
		return CauseSeek
	default:
		return CauseSwitch
	}
}

func (v *Viewer) endSession(end string) {
	if !v.isActive {
		return
	}
	v.movePlayhead()
	v.clearBuffer()
	if config := &v.population.config; end == trace.EndClose && config.usesDemandAPI() {
		config.Service.CloseSession(v)
	}
	v.SessionNumber++
	v.isActive, v.hasPlayed, v.wakeAt = false, false, eventqueue.Never
}

// movePlayhead accounts for the time since movedAt. A timer fires at every
// segment boundary, so that time lies within one segment.
func (v *Viewer) movePlayhead() {
	start, now := v.movedAt, v.population.now
	v.movedAt = now
	if start == now || len(v.buffer) == 0 || v.Rate == 0 || v.isSeeking {
		return
	}
	if current, recorder := &v.buffer[0], v.population.config.Recorder; current.isPlayable {
		v.Position = min(v.Position+time.Duration(float64(now-start)*v.Rate), v.Title.Duration)
		v.hasPlayed = true
		recorder.RecordPlay(current.playableSegment, start, now)
	} else {
		recorder.RecordStall(v.Index, current.segment, start, now)
	}
}

// update sends the requests that the current state calls for, and sets the next timer.
func (v *Viewer) update() {
	config, now := &v.population.config, v.population.now
	v.alignBuffer()
	wakeAt := v.computeBoundaryTime()
	if config.usesDemandAPI() {
		if now >= v.restateAt {
			v.restateAt = now + RestateInterval
			config.Service.StateDemand(v)
		}
		wakeAt = min(wakeAt, v.restateAt)
	}
	v.startFetches()
	if wakeAt != v.wakeAt && wakeAt != eventqueue.Never {
		v.population.timers.Push(wakeAt, v)
	}
	v.wakeAt = wakeAt
}

// computeBoundaryTime returns when the playhead or the end of its must window reaches the next segment.
func (v *Viewer) computeBoundaryTime() time.Duration {
	if v.Rate == 0 || v.isSeeking || len(v.buffer) == 0 || !v.buffer[0].isPlayable {
		return eventqueue.Never
	}
	windowEnd := v.Position + time.Duration(float64(demand.MustHorizon)*v.Rate)
	distance := min(segment.Duration-max(v.Position%segment.Duration, windowEnd%segment.Duration), v.Title.Duration-v.Position)
	return v.population.now + time.Duration(math.Ceil(float64(distance)/v.Rate))
}
