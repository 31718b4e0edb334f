package simulator

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// Machine is one worker process, from its start until it is killed.
type Machine struct {
	// ID is unique within a simulation: a restarted worker is a new Machine.
	ID int
	*Loop

	simulation *Simulation
	// costFactor is the inverse of the machine's speed.
	costFactor float64
	random     *rand.Rand
	// usedProcessCount is the number of spare encoder processes that have not been replaced.
	usedProcessCount int
	encodes          []*Encode
	encodeTime       report.EncodeTime
	isDead           bool
	pauseCount       int
	// deferred holds the actions that became due during a pause.
	deferred []func()
}

// Encode is one attempt at one segment or part.
type Encode struct {
	Work
	// BusyTime is the slot time spent up to the last suspension, cancellation or completion.
	BusyTime time.Duration

	machine   *Machine
	cost      time.Duration
	onEncoded func()
	// endsAt is zero unless the encode is running.
	endsAt      time.Duration
	isSuspended bool
}

func (s *Simulation) startMachine(workerIndex int) {
	machine := &Machine{ID: len(s.machines), Loop: s.workerLoops[workerIndex%len(s.workerLoops)], simulation: s}
	machine.costFactor = 1 / (1 + s.SpeedSpread*(2*math.Mod(0.5+float64(workerIndex)*math.Phi, 1)-1))
	machine.random = rand.New(rand.NewPCG(uint64(machine.ID), 0))
	s.machines, s.latestMachines[workerIndex] = append(s.machines, machine), machine
	s.policy.AddWorker(machine)
}

// IsAlive reports whether the machine has not been killed.
func (m *Machine) IsAlive() bool { return !m.isDead }

// IsRunning reports whether the machine is alive and not paused.
func (m *Machine) IsRunning() bool { return !m.isDead && m.pauseCount == 0 }

// Execute calls action at once, at the end of a pause, or never if the machine is killed.
func (m *Machine) Execute(action func()) {
	if m.IsRunning() {
		action()
	} else if m.IsAlive() {
		m.deferred = append(m.deferred, action)
	}
}

// Work is what one Encode produces.
type Work struct {
	Segment trace.SegmentID
	Part    segment.Part
	// IsContinuation means that the machine has just encoded the previous segment in the same job.
	IsContinuation bool
	Tier           demand.Tier
}

func (w Work) selectMediaTime() (start, end time.Duration) {
	first, last := w.Part.Select(int64(segment.GetStart(w.Segment.Index)), int64(segment.GetStart(w.Segment.Index+1)))
	return time.Duration(first), time.Duration(last)
}

// StartEncode calls onEncoded when work is done. The caller keeps the number of running encodes within the slots.
func (m *Machine) StartEncode(work Work, onEncoded func()) *Encode {
	encode := &Encode{Work: work, machine: m, cost: m.drawCost(work), onEncoded: onEncoded}
	m.encodes = append(m.encodes, encode)
	encode.updateProgress()
	return encode
}

// addPauses changes the number of faults that pause the machine.
func (m *Machine) addPauses(count int) {
	m.pauseCount += count
	for _, encode := range m.encodes {
		encode.updateProgress()
	}
	deferred := m.deferred
	m.deferred = nil
	for _, action := range deferred {
		m.Execute(action)
	}
}

func (m *Machine) kill() {
	m.isDead = true
	for len(m.encodes) > 0 {
		m.encodes[0].Stop()
	}
}

// IsComplete reports whether the whole segment was encoded.
func (e *Encode) IsComplete() bool { return e.BusyTime == e.cost }

// SetSuspended stops or resumes the encode, which keeps its progress.
func (e *Encode) SetSuspended(isSuspended bool) {
	e.isSuspended = isSuspended
	e.updateProgress()
}

// Stop cancels the encode. The publish of a complete encode continues.
func (e *Encode) Stop() {
	m := e.machine
	offset := slices.Index(m.encodes, e)
	if offset < 0 {
		return
	}
	e.SetSuspended(true)
	m.encodes = slices.Delete(m.encodes, offset, offset+1)
	m.encodeTime[e.Tier] += e.BusyTime
	if m.simulation.OnEncode != nil {
		m.simulation.OnEncode(m.now-startupTime, e)
	}
}

// updateProgress starts or stops the use of CPU to match the state of the encode and its machine.
func (e *Encode) updateProgress() {
	m := e.machine
	switch shouldRun := !e.isSuspended && m.IsRunning(); {
	case shouldRun && e.endsAt == 0:
		e.endsAt = m.now + e.cost - e.BusyTime
		m.RunAfter(e.cost-e.BusyTime, func() {
			if e.endsAt == m.now {
				e.Stop()
				e.onEncoded()
			}
		})
	case !shouldRun && e.endsAt != 0:
		e.BusyTime, e.endsAt = e.cost-(e.endsAt-m.now), 0
	}
}
