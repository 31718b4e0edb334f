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

// LargeWorkerSlots is the number of slots and cores of a large worker.
const LargeWorkerSlots = 4

// threadExponent gives four threads the measured 2.8-fold speed.
const threadExponent = 0.75

// Machine is one worker process, from its start until it is killed.
type Machine struct {
	// ID is unique within a simulation: a restarted worker is a new Machine.
	ID int
	// SlotCount is also the number of cores. Only a large worker uses threads.
	SlotCount int
	IsLarge   bool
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
	// BusyTime is the single-threaded slot time of the work up to the last suspension, cancellation or completion.
	BusyTime time.Duration

	machine   *Machine
	cost      time.Duration
	onEncoded func()
	// speed is relative to one thread with a core of its own. It and endsAt are zero unless the encode is running.
	speed       float64
	endsAt      time.Duration
	isSuspended bool
}

func (s *Simulation) startMachine(workerIndex int) {
	machine := &Machine{ID: len(s.machines), Loop: s.workerLoops[workerIndex%len(s.workerLoops)], simulation: s}
	if machine.SlotCount, machine.IsLarge = s.SlotsPerWorker, workerIndex < s.LargeWorkerCount; machine.IsLarge {
		machine.SlotCount = LargeWorkerSlots
	}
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
	// ThreadCount is 1 if it is zero.
	ThreadCount int
}

func (w Work) selectMediaTime() (start, end time.Duration) {
	first, last := w.Part.Select(int64(segment.GetStart(w.Segment.Index)), int64(segment.GetStart(w.Segment.Index+1)))
	return time.Duration(first), time.Duration(last)
}

// StartEncode calls onEncoded when work is done. The caller keeps the number of running encodes within the slots.
func (m *Machine) StartEncode(work Work, onEncoded func()) *Encode {
	encode := &Encode{Work: work, machine: m, cost: m.drawCost(work), onEncoded: onEncoded}
	m.encodes = append(m.encodes, encode)
	m.shareCores()
	return encode
}

// addPauses changes the number of faults that pause the machine.
func (m *Machine) addPauses(count int) {
	m.pauseCount += count
	m.shareCores()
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
	e.machine.shareCores()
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

// shareCores sets the speed of each encode. Running encodes have an equal share of the cores for each thread.
func (m *Machine) shareCores() {
	var threadSum float64
	for _, encode := range m.encodes {
		threadSum += encode.countRunningThreads()
	}
	for _, encode := range m.encodes {
		speed := math.Pow(encode.countRunningThreads(), threadExponent)
		if m.IsLarge {
			speed *= min(float64(m.SlotCount)/threadSum, 1)
		}
		encode.setSpeed(speed)
	}
}

func (e *Encode) countRunningThreads() float64 {
	if e.isSuspended || !e.machine.IsRunning() {
		return 0
	}
	return float64(max(e.ThreadCount, 1))
}

func (e *Encode) setSpeed(speed float64) {
	m := e.machine
	if speed == e.speed {
		return
	} else if e.speed > 0 {
		e.BusyTime = e.cost - time.Duration(e.speed*float64(e.endsAt-m.now))
	}
	if e.speed, e.endsAt = speed, 0; speed > 0 {
		e.endsAt = m.now + time.Duration(float64(e.cost-e.BusyTime)/speed)
		m.RunAfter(e.endsAt-m.now, func() {
			if e.endsAt == m.now {
				e.Stop()
				e.onEncoded()
			}
		})
	}
}
