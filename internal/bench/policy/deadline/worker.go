package deadline

import (
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/slots"
)

// worker implements slots.Effects for one machine.
type worker struct {
	cluster *cluster
	machine *simulator.Machine
	core    *slots.Manager
	jobs    map[claim.ID]*job
}

type job struct {
	// encode is nil during the read, and between two segments of a claim.
	encode      *simulator.Encode
	isSuspended bool
	nextParts   []segment.Part
}

func (c *cluster) AddWorker(machine *simulator.Machine) {
	simulation := c.simulation
	added := &worker{cluster: c, machine: machine, jobs: map[claim.ID]*job{}}
	config := slots.Config{
		Name: fmt.Sprintf("worker-%d", machine.ID), SlotCount: machine.SlotCount,
		SchedulerCount: c.SchedulerCount, Settings: simulation.Cluster.Encoder,
	}
	if machine.IsLarge {
		config.CoreCount = machine.SlotCount
	}
	added.core = slots.NewManager(config, added)
	c.workers = append(c.workers, added)
	for index := range c.schedulers {
		added.core.Connect(machine.Now(), index)
	}
	phase := computeTickPhase(machine.ID, simulation.CountWorkers())
	machine.RunEvery(phase, claim.TickInterval, func() bool {
		if machine.IsRunning() {
			added.core.Tick(machine.Now())
		}
		return machine.IsAlive()
	})
}

func (c *cluster) RemoveWorker(machine *simulator.Machine) {
	for _, receiver := range c.schedulers {
		receiver.sendInput(machine.Loop, func(now time.Duration) { receiver.core.RemoveWorker(now, dispatch.WorkerID(machine.ID)) })
	}
}

func (w *worker) SendReport(schedulerIndex int, report claim.Report) {
	receiver, id := w.cluster.schedulers[schedulerIndex], dispatch.WorkerID(w.machine.ID)
	receiver.sendInput(w.machine.Loop, func(now time.Duration) { receiver.core.ApplyReport(now, id, report) })
}

func (w *worker) getFirstSegment(started claim.Claim) trace.SegmentID {
	stream := trace.Stream{TitleIndex: w.cluster.titlesByVersion[started.Title.TitleVersion].index, Track: started.Track}
	return trace.SegmentID{Stream: stream, Index: started.Segments.Start}
}

func (w *worker) StartJob(started claim.Claim, threadCount int) {
	w.jobs[started.ID] = &job{nextParts: started.NextParts}
	work := simulator.Work{Segment: w.getFirstSegment(started), Part: started.Part, Tier: started.Tier, ThreadCount: threadCount}
	readTime := w.machine.DrawReadTime()
	if readTime == 0 {
		w.startEncode(started.ID, work)
		return
	}
	for _, delay := range []time.Duration{0, readTime} {
		w.machine.RunAfter(delay, func() {
			w.machine.Execute(func() {
				if w.core.HandleBlocked(w.machine.Now(), started.ID, delay == 0); delay > 0 && w.jobs[started.ID] != nil {
					w.startEncode(started.ID, work)
					w.core.HandleEncoderStart(w.machine.Now(), started.ID)
				}
			})
		})
	}
}

func (w *worker) StartJoin(started claim.Join) {
	w.publishSegment(started.ID, w.getFirstSegment(started.Claim))
}

func (w *worker) publishSegment(claimID claim.ID, id trace.SegmentID) {
	w.machine.Publish(id, func() { w.core.HandlePublished(w.machine.Now(), claimID, id.Index, nil) })
}

func (w *worker) startEncode(claimID claim.ID, work simulator.Work) {
	running := w.jobs[claimID]
	running.encode = w.machine.StartEncode(work, func() {
		if running.encode = nil; work.Part.IsWhole() {
			w.publishSegment(claimID, work.Segment)
		}
		if w.core.HandleEncoded(w.machine.Now(), claimID) && w.jobs[claimID] != nil {
			if work.IsContinuation = true; work.Part.IsWhole() {
				work.Segment.Index++
			} else {
				work.Part, running.nextParts = running.nextParts[0], running.nextParts[1:]
			}
			w.startEncode(claimID, work)
		} else {
			delete(w.jobs, claimID)
		}
	})
	running.encode.SetSuspended(running.isSuspended)
}

func (w *worker) SetJobSuspended(id claim.ID, isSuspended bool) {
	changed := w.jobs[id]
	if changed.isSuspended = isSuspended; changed.encode != nil {
		changed.encode.SetSuspended(isSuspended)
	}
}

func (w *worker) CancelJob(id claim.ID) {
	if encode := w.jobs[id].encode; encode != nil {
		encode.Stop()
	}
	delete(w.jobs, id)
}
