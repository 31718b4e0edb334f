// Package baseline simulates the scheduling rules of other systems.
//
// Every baseline has one perfect central queue and the same shared store as
// playhead. It merges the demand of all viewers, cancels abandoned work at once,
// and requeues the work of a killed worker at once. None preempts.
package baseline

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// Rules describes one baseline. Unless IsDeadlineOrdered, work runs in order of arrival.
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
	// SplitTarget, unless zero, splits a must segment into the fewest parts that each take at most this long.
	SplitTarget time.Duration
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

// job is one segment. It has one part unless it is split.
type job struct {
	parts []part
}

// part is the zero value until it is started.
type part struct {
	encode  *simulator.Encode
	machine *simulator.Machine
}

func (p part) isEncoded() bool { return p.encode != nil && p.encode.IsComplete() }

func (j *job) isEncoded() bool {
	return !slices.ContainsFunc(j.parts, func(current part) bool { return !current.isEncoded() })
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
	for range machine.SlotCount {
		s.freeSlots = append(s.freeSlots, machine)
	}
	s.fillSlots()
}

func (s *scheduler) RemoveWorker(machine *simulator.Machine) {
	s.freeSlots = slices.DeleteFunc(s.freeSlots, func(free *simulator.Machine) bool { return free == machine })
	for _, running := range s.jobs {
		for index, lost := range running.parts {
			if lost.machine == machine {
				running.parts[index] = part{}
			}
		}
	}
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
	for len(s.freeSlots) > 0 && s.queue.PeekTime() != eventqueue.Never {
		key := s.queue.PeekTime()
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
	if s.jobs[id] == nil {
		s.jobs[id] = &job{parts: make([]part, s.choosePartCount(id, tier))}
	}
	started := s.jobs[id]
	onEncoded := func() {
		if started.isEncoded() {
			machine.Publish(id, func() {})
		}
		s.freeSlots = append(s.freeSlots, machine)
		for _, current := range s.sessionsByStream[id.Stream] {
			s.enqueueSession(current)
		}
		s.fillSlots()
	}
	index := slices.Index(started.parts, part{})
	work := simulator.Work{Segment: id, Part: segment.NewEvenPart(index, len(started.parts)), Tier: tier}
	started.parts[index] = part{machine: machine, encode: machine.StartEncode(work, onEncoded)}
}

// choosePartCount knows the exact cost of the segment, which playhead can only estimate.
func (s *scheduler) choosePartCount(id trace.SegmentID, tier demand.Tier) int {
	const maxPartCount = 8
	count, number := 1, s.simulation.Trace.Titles[id.TitleIndex].Number
	for ; s.SplitTarget > 0 && tier == demand.Must && count < maxPartCount; count++ {
		last := fake.Step{Track: id.Track, Index: id.Index, Part: segment.NewEvenPart(count-1, count)}
		if fake.ComputeStepCost(s.simulation.Cluster.Encoder, number, last) <= s.SplitTarget {
			break
		}
	}
	return count
}

// cancelAbandonedJobs stops the encodes among indexes that no session needs any more.
func (s *scheduler) cancelAbandonedJobs(stream trace.Stream, indexes segment.Range) {
	ready := s.simulation.GetReadyIndexes(stream)
	for index := ready.FindMissing(indexes.Start); index < indexes.End; index = ready.FindMissing(index + 1) {
		id := trace.SegmentID{Stream: stream, Index: index}
		running := s.jobs[id]
		if running == nil || running.isEncoded() ||
			slices.ContainsFunc(s.sessionsByStream[stream], func(other *session) bool { return other.window.Contains(index) }) {
			continue
		}
		delete(s.jobs, id)
		for _, stopped := range running.parts {
			if stopped.encode != nil && !stopped.isEncoded() {
				stopped.encode.Stop()
				s.freeSlots = append(s.freeSlots, stopped.machine)
			}
		}
	}
}
