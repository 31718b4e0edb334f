// Package rival simulates the scheduling rules of other systems.
//
// Every rival has one perfect central queue and the same shared store as
// playhead. It merges the demand of all viewers, cancels abandoned work at once,
// and requeues the work of a killed worker at once. None preempts.
package rival

import (
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Rules describes one rival. Unless IsDeadlineOrdered, work runs in order of arrival.
type Rules struct {
	// LookAhead is the playback time that is encoded ahead of the playhead. The must window is always included.
	LookAhead time.Duration
	// IsDeadlineOrdered orders work by the time at which a playhead reaches it.
	IsDeadlineOrdered bool
	// IsSerial gives each viewer one encoder, which rejoins the queue after each
	// segment. That is the fleet's equivalent of an OS dividing the CPU among encoders.
	IsSerial bool
	// RestartGap is the media time that a serial encoder works through to reach a request, instead of restarting.
	RestartGap time.Duration
	// HasHysteresis extends the look-ahead only once requests have reached its end.
	HasHysteresis bool
}

// scheduler implements simulator.Policy.
type scheduler struct {
	Rules
	simulation       *simulator.Simulation
	sessionsByViewer []*session
	sessionsByStream map[trace.Stream][]*session
	// queue can hold superseded entries: only the one at session.queueKey counts.
	queue     eventqueue.Queue[*session]
	freeSlots []*simulator.Machine
	// jobs holds the segments that are being encoded or published.
	jobs map[trace.SegmentID]*job
}

type job struct {
	encode  *simulator.Encode
	machine *simulator.Machine
}

// New returns the policy for one simulation, which is not concurrent and whose viewers use the demand API.
func New(simulation *simulator.Simulation, rules Rules) simulator.Policy {
	return &scheduler{
		Rules: rules, simulation: simulation, sessionsByViewer: make([]*session, len(simulation.Trace.ViewerIDs)),
		sessionsByStream: map[trace.Stream][]*session{}, jobs: map[trace.SegmentID]*job{},
	}
}

func (s *scheduler) AddGateway(*simulator.Loop) simulator.RequestHandler { return s }

func (s *scheduler) AddWorker(machine *simulator.Machine) {
	for range s.simulation.SlotsPerWorker {
		s.freeSlots = append(s.freeSlots, machine)
	}
	s.fillSlots()
}

func (s *scheduler) RemoveWorker(machine *simulator.Machine) {
	s.freeSlots = slices.DeleteFunc(s.freeSlots, func(free *simulator.Machine) bool { return free == machine })
	maps.DeleteFunc(s.jobs, func(_ trace.SegmentID, lost *job) bool { return lost.machine == machine })
	for _, current := range s.sessionsByViewer {
		if current != nil {
			s.enqueueSession(current)
		}
	}
	s.simulation.RunAfter(s.simulation.RoundTrip, s.fillSlots)
}

func (s *scheduler) HandleReady(id trace.SegmentID) { delete(s.jobs, id) }

// enqueueSession queues the session under the key of its next segment, and returns that segment.
func (s *scheduler) enqueueSession(current *session) trace.SegmentID {
	index, key := s.findNextSegment(current)
	if key != current.queueKey && key != eventqueue.Never {
		s.queue.Push(key, current)
	}
	current.queueKey = key
	return trace.SegmentID{Stream: current.stream, Index: index}
}

func (s *scheduler) fillSlots() {
	for len(s.freeSlots) > 0 && s.queue.NextTime() != eventqueue.Never {
		key := s.queue.NextTime()
		head := s.queue.Pop()
		if head.queueKey != key {
			continue
		}
		// Another viewer can have claimed the segment since the session was queued.
		if id := s.enqueueSession(head); head.queueKey == key {
			s.startJob(head, id)
			head.queueKey = eventqueue.Never
			s.enqueueSession(head)
		}
	}
}

func (s *scheduler) startJob(owner *session, id trace.SegmentID) {
	machine, tier := s.freeSlots[0], demand.Soon
	s.freeSlots = s.freeSlots[1:]
	if owner.mustWindow.Contains(id.Index) {
		tier = demand.Must
	}
	onEncoded := func() {
		s.freeSlots = append(s.freeSlots, machine)
		for _, current := range s.sessionsByStream[id.Stream] {
			s.enqueueSession(current)
		}
		s.fillSlots()
	}
	s.jobs[id] = &job{machine: machine, encode: machine.StartEncode(id, tier, onEncoded, func() {})}
}

// cancelAbandonedJobs stops the encodes among indexes that no session needs any more.
func (s *scheduler) cancelAbandonedJobs(stream trace.Stream, indexes segment.Range) {
	ready := s.simulation.GetReadyIndexes(stream)
	for index := ready.NextMissing(indexes.Start); index < indexes.End; index = ready.NextMissing(index + 1) {
		id := trace.SegmentID{Stream: stream, Index: index}
		running := s.jobs[id]
		if running == nil || running.encode.IsComplete() ||
			slices.ContainsFunc(s.sessionsByStream[stream], func(other *session) bool { return other.window.Contains(index) }) {
			continue
		}
		running.encode.Stop()
		delete(s.jobs, id)
		s.freeSlots = append(s.freeSlots, running.machine)
	}
}
