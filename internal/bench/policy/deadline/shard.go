package deadline

import (
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

const claimIDsPerShard = 1 << 48

// shard implements dispatch.Effects for one scheduler.
type shard struct {
	*simulator.Loop
	cluster  *cluster
	index    int
	nameHash uint64
	core     *dispatch.Dispatcher
}

func newShard(c *cluster, index int) *shard {
	s := &shard{
		Loop: c.simulation.AllocateLoop(), cluster: c, index: index,
		nameHash: segment.HashTitle(fmt.Sprintf("scheduler-%d", index)),
	}
	s.core = dispatch.New(dispatch.Config{FirstClaimID: claim.ID(index+1) * claimIDsPerShard}, s)
	s.RunEvery(computeTickPhase(index, c.ShardCount), claim.TickInterval, func() bool {
		s.core.Tick(s.Now())
		s.core.Flush(s.Now())
		return true
	})
	s.RunEvery(0, admissionInterval, func() bool {
		admission := s.core.GetAdmission()
		for _, receiver := range c.gateways {
			s.SendMessage(receiver.Loop, func() { receiver.admissions[index] = admission })
		}
		return true
	})
	return s
}

// computeTickPhase spreads the ticks of count nodes evenly.
func computeTickPhase(index, count int) time.Duration {
	return claim.TickInterval * time.Duration(index%count) / time.Duration(count)
}

// sendInput applies input to the core after the network delay.
func (s *shard) sendInput(sender *simulator.Loop, input func(now time.Duration)) {
	sender.SendMessage(s.Loop, func() { s.applyInput(input) })
}

func (s *shard) applyInput(input func(now time.Duration)) {
	input(s.Now())
	s.core.Flush(s.Now())
}

func (s *shard) SendAssignment(id dispatch.WorkerID, assignment claim.Assignment) {
	receiver := s.cluster.workers[id]
	s.SendMessage(receiver.machine.Loop, func() {
		receiver.machine.Execute(func() { receiver.core.ApplyAssignment(receiver.machine.Now(), s.index, assignment) })
	})
}

// SendFailure does nothing: a simulated viewer would repeat the failed request, so it stays held.
func (*shard) SendFailure(dispatch.GatewayID, segment.Key, error) {}

func (s *shard) Subscribe(version segment.TitleVersion) {
	subscribed, simulation := s.cluster.titlesByVersion[version], s.cluster.simulation
	s.RunAfter(simulation.RoundTrip, func() {
		snapshot := model.Event{Kind: model.EventSnapshot, Title: version, Ready: map[segment.Track]segment.IndexSet{}}
		for _, rendition := range segment.Renditions {
			if ready := simulation.GetReadyIndexes(trace.Stream{TitleIndex: subscribed.index, Track: rendition.Track}); len(ready) > 0 {
				snapshot.Ready[rendition.Track] = slices.Clone(ready)
			}
		}
		subscribed.isSubscribed = true
		s.applyInput(func(now time.Duration) { s.core.ApplyStoreEvent(now, snapshot) })
	})
}

func (s *shard) Unsubscribe(version segment.TitleVersion) {
	s.cluster.titlesByVersion[version].isSubscribed = false
}

func (c *cluster) HandleReady(id trace.SegmentID) {
	changed := c.titles[id.TitleIndex]
	changed.shard.sendInput(c.simulation.Loop, func(now time.Duration) {
		if changed.isSubscribed {
			changed.shard.core.ApplyStoreEvent(now, model.Event{
				Kind: model.EventReady, Title: changed.TitleVersion, Entry: model.Entry{Key: changed.Key(id.Track, id.Index)},
			})
		}
	})
}
