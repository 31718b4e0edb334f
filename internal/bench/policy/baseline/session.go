package baseline

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	gatewayviewer "github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
)

// playhead is what a statement or a segment request tells the baseline about a viewer. The zero value needs nothing.
type playhead struct {
	stream             trace.Stream
	position, statedAt time.Duration
	rate               float64
	mustWindow         segment.Range
	segmentCount       uint32
}

type session struct {
	playhead
	number int
	// window holds the segments to encode, and requestTimes the time at which each of them entered it.
	window       segment.Range
	requestTimes []time.Duration
	// queueKey is eventqueue.Never while the session has no segment to start.
	queueKey time.Duration
}

func (s *scheduler) StateDemand(owner *viewer.Viewer) simulator.WindowStatuses {
	segmentCount := segment.CountSegments(owner.Title.Duration)
	s.sendPlayhead(s.getSession(owner), playhead{
		stream: trace.Stream{TitleIndex: owner.Title.Index, Track: owner.Track}, segmentCount: segmentCount,
		position: owner.Position, rate: cmp.Or(owner.Rate, 1), statedAt: s.simulation.Now(),
		mustWindow: demand.ComputeCaps(owner.Position, owner.Rate, segmentCount)[demand.Must],
	})
	return simulator.WindowStatuses{}
}

func (s *scheduler) CloseSession(owner *viewer.Viewer) {
	s.sendPlayhead(s.getSession(owner), playhead{})
}

func (s *scheduler) ObserveRequest(fetch *viewer.Fetch, _ bool) (timeout time.Duration) {
	s.StateDemand(fetch.Viewer)
	return gatewayviewer.RequestTimeout
}

func (*scheduler) ReleaseRequest(*viewer.Fetch, sessions.Outcome) {}

func (s *scheduler) getSession(owner *viewer.Viewer) *session {
	if current := s.sessionsByViewer[owner.Index]; current != nil && current.number == owner.SessionNumber {
		return current
	}
	added := &session{number: owner.SessionNumber, queueKey: eventqueue.Never}
	s.sessionsByViewer[owner.Index] = added
	s.simulation.RunEvery(gatewayviewer.TTL, viewer.RestateInterval, func() bool {
		isLive := s.simulation.Now()+viewer.RestateInterval-added.statedAt <= gatewayviewer.TTL
		if !isLive {
			s.sendPlayhead(added, playhead{})
		}
		return isLive
	})
	return added
}

// sendPlayhead applies stated after the two network hops from a gateway through a scheduler to a worker.
func (s *scheduler) sendPlayhead(current *session, stated playhead) {
	s.simulation.RunAfter(s.simulation.RoundTrip, func() {
		previousStream, previousWindow := current.stream, current.window
		if stated.stream != previousStream {
			s.moveToStream(current, stated.stream)
		}
		current.playhead = stated
		s.setWindow(current, s.computeWindow(current))
		s.cancelAbandonedJobs(previousStream, previousWindow)
		s.enqueueSession(current)
		s.fillSlots()
	})
}

func (s *scheduler) moveToStream(moved *session, stream trace.Stream) {
	sessions := s.sessionsByStream
	sessions[moved.stream] = slices.DeleteFunc(sessions[moved.stream], func(other *session) bool { return other == moved })
	if stream != (trace.Stream{}) {
		sessions[stream] = append(sessions[stream], moved)
	}
	moved.window = segment.Range{}
}

// computeWindow returns the successor of current.window for current.playhead.
func (s *scheduler) computeWindow(current *session) segment.Range {
	previous, must := current.window, current.mustWindow
	lookAheadEnd := segment.ToIndex(current.position+time.Duration(float64(s.LookAhead)*current.rate)) + 1
	window := segment.Range{Start: must.Start, End: min(max(lookAheadEnd, must.End), current.segmentCount)}
	if s.HasHysteresis && previous.Start <= must.Start && must.End < previous.End {
		window.End = previous.End
	}
	ready := s.simulation.GetReadyIndexes(current.stream)
	encoderIndex, requestedIndex := ready.FindMissing(previous.Start), ready.FindMissing(must.Start)
	if !previous.IsEmpty() && segment.GetStart(requestedIndex)-segment.GetStart(encoderIndex) <= s.RestartGap {
		window.Start = min(window.Start, encoderIndex)
	}
	return window
}

func (s *scheduler) setWindow(current *session, window segment.Range) {
	requestTimes := slices.Repeat([]time.Duration{s.simulation.Now()}, window.Len())
	if kept := window.Intersect(current.window); !kept.IsEmpty() {
		copy(requestTimes[kept.Start-window.Start:], current.requestTimes[kept.Start-current.window.Start:])
	}
	current.window, current.requestTimes = window, requestTimes
}

// findNextSegment returns the index that the session would start next and its queue key, or a key of eventqueue.Never.
func (s *scheduler) findNextSegment(current *session) (index uint32, key time.Duration) {
	ready := s.simulation.GetReadyIndexes(current.stream)
	for index = ready.FindMissing(current.window.Start); index < current.window.End; index = ready.FindMissing(index + 1) {
		running := s.jobs[trace.SegmentID{Stream: current.stream, Index: index}]
		if running == nil || slices.Contains(running.parts, part{}) {
			return index, s.computeQueueKey(current, index)
		}
		if s.IsSerial && !running.isEncoded() {
			break
		}
	}
	return index, eventqueue.Never
}

func (s *scheduler) computeQueueKey(current *session, index uint32) time.Duration {
	switch {
	case s.IsDeadlineOrdered:
		return current.statedAt + time.Duration(float64(max(segment.GetStart(index)-current.position, 0))/current.rate)
	case s.IsSerial:
		return min(current.queueKey, s.simulation.Now())
	default:
		return current.requestTimes[index-current.window.Start]
	}
}
