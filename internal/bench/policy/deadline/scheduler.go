package deadline

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	claimIDsPerScheduler = 1 << 48
	// registrationPeriod is the time from a scheduler's start until it answers gateways.
	registrationPeriod = 350 * time.Millisecond
)

// scheduler implements dispatch.Effects for one scheduler.
type scheduler struct {
	*simulator.Loop
	cluster       *cluster
	index         int
	nameHash      uint64
	core          *dispatch.Dispatcher
	subscriptions map[*title]bool
	isDead        bool
}

func newScheduler(c *cluster, index int, loop *simulator.Loop) *scheduler {
	s := &scheduler{
		Loop: loop, cluster: c, index: index, subscriptions: map[*title]bool{},
		nameHash: segment.HashTitle(fmt.Sprintf("scheduler-%d", index)),
	}
	c.schedulerStartCount++
	s.core = dispatch.New(dispatch.Config{FirstClaimID: claim.ID(c.schedulerStartCount) * claimIDsPerScheduler, Tuning: c.Tuning}, s)
	s.RunEvery(computeTickPhase(index, c.SchedulerCount), claim.TickInterval, func() bool {
		s.applyInput(func(now time.Duration) {
			s.core.SetStoreCapacity(c.simulation.GetPublishCapacity())
			s.core.Tick(now)
		})
		return !s.isDead
	})
	s.RunEvery(registrationPeriod, heartbeatInterval, func() bool {
		state := schedulerState{scheduler: s, backpressure: s.core.GetBackpressure(), balance: s.core.BuildBalance()}
		if s.isDead {
			return false
		}
		s.broadcastState(state)
		return true
	})
	return s
}

func (s *scheduler) broadcastState(state schedulerState) {
	for _, receiver := range s.cluster.gateways {
		s.SendMessage(receiver.Loop, func() { receiver.applySchedulerState(s.index, state) })
	}
}

func (c *cluster) CountSchedulers() int { return c.SchedulerCount }

func (c *cluster) SetSchedulerRunning(index int, isRunning bool) {
	previous := c.schedulers[index]
	if previous.isDead != isRunning {
		return
	}
	if previous.isDead = true; isRunning {
		c.schedulers[index] = newScheduler(c, index, previous.Loop)
	} else {
		previous.broadcastState(schedulerState{})
	}
	for _, connected := range c.workers {
		connected.machine.Execute(func() {
			if isRunning {
				connected.core.Connect(connected.machine.Now(), index)
			} else {
				connected.core.Disconnect(connected.machine.Now(), index)
			}
		})
	}
}

func (s *scheduler) SendSessionState(id dispatch.GatewayID, sessionID demand.ID, state demand.SessionState) {
	receiver := s.cluster.gateways[id]
	s.SendMessage(receiver.Loop, func() { receiver.sessionStates.SetState(sessionID, state) })
}

// computeTickPhase spreads the ticks of count nodes evenly.
func computeTickPhase(index, count int) time.Duration {
	return claim.TickInterval * time.Duration(index%count) / time.Duration(count)
}

// sendInput applies input to the core after the network delay.
func (s *scheduler) sendInput(sender *simulator.Loop, input func(now time.Duration)) {
	sender.SendMessage(s.Loop, func() { s.applyInput(input) })
}

func (s *scheduler) applyInput(input func(now time.Duration)) {
	if !s.isDead {
		input(s.Now())
		s.core.Flush(s.Now())
	}
}

func (s *scheduler) SendAssignment(id dispatch.WorkerID, assignment claim.Assignment) {
	receiver := s.cluster.workers[id]
	s.SendMessage(receiver.machine.Loop, func() {
		receiver.machine.Execute(func() {
			if !s.isDead {
				receiver.core.ApplyAssignment(receiver.machine.Now(), s.index, assignment)
				for _, join := range assignment.Joins {
					receiver.core.HandleJoined(join.ID) // A simulated join takes no time.
				}
			}
		})
	})
}

// SendFailure does nothing: a simulated viewer would repeat the failed request, so it stays held.
func (*scheduler) SendFailure(dispatch.GatewayID, segment.Key, error) {}

func (s *scheduler) Subscribe(version segment.TitleVersion) {
	subscribed, simulation := s.cluster.titlesByVersion[version], s.cluster.simulation
	s.RunAfter(simulation.RoundTrip, func() {
		snapshot := model.Event{Kind: model.EventSnapshot, Title: version, Ready: map[segment.Track]segment.IndexSet{}}
		for _, rendition := range segment.Renditions {
			if ready := simulation.GetReadyIndexes(trace.Stream{TitleIndex: subscribed.index, Track: rendition.Track}); len(ready) > 0 {
				snapshot.Ready[rendition.Track] = slices.Clone(ready)
			}
		}
		s.subscriptions[subscribed] = true
		s.applyInput(func(now time.Duration) { s.core.ApplyStoreEvent(now, snapshot) })
	})
}

func (s *scheduler) Unsubscribe(version segment.TitleVersion) {
	delete(s.subscriptions, s.cluster.titlesByVersion[version])
}

func (c *cluster) HandleReady(id trace.SegmentID) {
	changed := c.titles[id.TitleIndex]
	entry := model.Entry{Key: changed.Key(id.Track, id.Index), Size: simulator.ComputeSegmentSize(id.Track)}
	for _, receiver := range c.schedulers {
		c.simulation.SendMessage(receiver.Loop, func() {
			if receiver.subscriptions[changed] {
				receiver.applyInput(func(now time.Duration) {
					receiver.core.ApplyStoreEvent(now, model.Event{Kind: model.EventReady, Title: changed.TitleVersion, Entry: entry})
				})
			}
		})
	}
}
