package dispatch_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/worker/slots"
)

var errInjected = errors.New("injected")

// cluster connects dispatchers and slot managers through ordered links with random delays. Scheduler n owns title n.
type cluster struct {
	t          *testing.T
	random     *rand.Rand
	now        time.Duration
	schedulers []*clusterScheduler
	workers    []*clusterWorker
	demands    []demand.Demand
	ready      map[segment.Key]bool
	parts      map[claim.ID]encodedPart
	// keyframeInterval is that of all sources. A long one makes workers take over parts.
	keyframeInterval time.Duration
	// hasFaults enables delays and failures.
	hasFaults bool
	// extraJobCount is the number of suspended jobs that a worker may hold beyond its usual limit.
	extraJobCount int
}

type clusterScheduler struct {
	*dispatch.Dispatcher
	cluster      *cluster
	index        int
	isSubscribed bool
	storeEvents  []func()
}

type clusterWorker struct {
	*slots.Manager
	cluster     *cluster
	id          dispatch.WorkerID
	slotCount   int
	pausedUntil time.Duration
	jobs        map[claim.ID]*clusterJob
	publishes   []func()
	// reports and assignments hold the messages in transit, by scheduler.
	reports, assignments [][]func()
}

type clusterJob struct {
	claim.Claim
	partOffset  claim.ID
	isSuspended bool
}

// FuzzCluster checks that, after any faults, all demand is met and no state is left behind.
func FuzzCluster(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		c := newCluster(t, seed)
		for range 600 {
			c.injectEvent()
			c.advanceTick()
		}
		c.hasFaults = false
		for deadline := c.now + 10*time.Minute; !c.isDemandMet(); c.advanceTick() {
			require.Less(t, c.now, deadline, "a demanded segment is never encoded")
		}
		for id := range c.demands {
			c.setDemand(id, demand.Demand{})
		}
		for range 300 {
			c.advanceTick()
		}
		for _, checked := range c.schedulers {
			sums := checked.GetSums()
			require.InDelta(t, 0, sums.Charged[ledger.Workers]+sums.Reserved[ledger.Workers], 1e-6, "a charge is retained")
		}
		require.False(t, slices.ContainsFunc(c.schedulers,
			func(s *clusterScheduler) bool { return s.isSubscribed }), "a title is retained")
		require.False(t, slices.ContainsFunc(c.workers, func(w *clusterWorker) bool { return !w.IsIdle() }), "a job is retained")
	})
}

func newCluster(t *testing.T, seed uint64) *cluster {
	random := rand.New(rand.NewPCG(seed, 0))
	c := &cluster{
		t: t, random: random, hasFaults: true, ready: map[segment.Key]bool{}, parts: map[claim.ID]encodedPart{},
		schedulers: make([]*clusterScheduler, 1+random.IntN(3)), demands: make([]demand.Demand, 1+random.IntN(8)),
		keyframeInterval: segment.Duration + time.Duration(seed%3)*3500*time.Millisecond,
	}
	for id := range dispatch.WorkerID(1 + random.IntN(10)) {
		added := &clusterWorker{
			cluster: c, id: id, slotCount: 1 + random.IntN(3), jobs: map[claim.ID]*clusterJob{},
			reports: make([][]func(), len(c.schedulers)), assignments: make([][]func(), len(c.schedulers)),
		}
		added.Manager = slots.NewManager(
			slots.Config{SlotCount: added.slotCount, CoreCount: random.IntN(8), SchedulerCount: len(c.schedulers)}, added)
		c.workers = append(c.workers, added)
	}
	for index := range c.schedulers {
		c.restartScheduler(index)
	}
	return c
}

func (c *cluster) restartScheduler(index int) {
	started := &clusterScheduler{cluster: c, index: index}
	started.Dispatcher = dispatch.New(dispatch.Config{FirstClaimID: claim.ID(c.random.Uint64())}, started)
	c.schedulers[index] = started
	for _, connected := range c.workers {
		connected.reconnect(index)
	}
	for id, stated := range c.demands {
		c.setDemand(id, stated)
	}
}

func (c *cluster) setDemand(id int, stated demand.Demand) {
	c.demands[id] = stated
	for index, receiver := range c.schedulers {
		if stated.Title.ID == fmt.Sprint(index) {
			receiver.SetDemand(c.now, gatewayID, demand.ID(id), stated)
		} else if receiver != nil {
			receiver.WithdrawDemand(c.now, gatewayID, demand.ID(id))
		}
	}
}

func (c *cluster) injectEvent() {
	id, schedulerIndex := c.random.IntN(len(c.demands)), c.random.IntN(len(c.schedulers))
	switch target := c.workers[c.random.IntN(len(c.workers))]; c.random.IntN(40) {
	case 0:
		c.restartScheduler(schedulerIndex)
	case 1:
		target.reconnect(schedulerIndex)
	case 2:
		target.pausedUntil = c.now + time.Duration(c.random.IntN(3000))*time.Millisecond
	case 3:
		c.setDemand(id, demand.Demand{})
	case 4, 5, 6, 7:
		stated := newDemand(fmt.Sprint(schedulerIndex), c.random.Uint32N(segmentCount), 1+c.random.IntN(demand.TierCount))
		stated.Tracks = []segment.Track{segment.Renditions[c.random.IntN(3)].Track, segment.NewTrack(segment.KindAudio, 0)}
		stated.Tracks, stated.Rate = stated.Tracks[:1+c.random.IntN(2)], float64(c.random.IntN(3))
		stated.CopiesAudio = schedulerIndex != 1
		stated.SourceCosts = buildSourceCosts(segment.ToIndex(stated.Position), c.keyframeInterval)
		stated.Session = demand.Session{ID: demand.ID(id), State: demand.Admitted}
		c.setDemand(id, stated)
	}
}

func (c *cluster) drawFault(rarity int) bool { return c.hasFaults && c.random.IntN(rarity) == 0 }

// deliverMessages runs the messages that are in queue now, or only the first of them.
func (c *cluster) deliverMessages(queue *[]func()) {
	for count := len(*queue); count > 0 && !c.drawFault(8); count-- {
		deliver := (*queue)[0]
		*queue = (*queue)[1:]
		deliver()
	}
}

func (c *cluster) advanceTick() {
	c.now += claim.TickInterval
	for _, current := range c.schedulers {
		c.deliverMessages(&current.storeEvents)
		for _, sender := range c.workers {
			c.deliverMessages(&sender.reports[current.index])
		}
		current.Tick(c.now)
		current.Flush(c.now)
	}
	for _, current := range c.workers {
		if c.now >= current.pausedUntil {
			current.advanceTick()
		}
	}
}

func (c *cluster) isDemandMet() bool {
	for _, stated := range c.demands {
		for _, window := range stated.Windows {
			for index := window.End; index > window.Start; index-- {
				if slices.ContainsFunc(stated.Tracks, func(id segment.Track) bool { return !c.ready[stated.Title.Key(id, index-1)] }) {
					return false
				}
			}
		}
	}
	return true
}

func (s *clusterScheduler) SendAssignment(id dispatch.WorkerID, assignment claim.Assignment) {
	receiver := s.cluster.workers[id]
	receiver.assignments[s.index] = append(receiver.assignments[s.index], func() {
		receiver.ApplyAssignment(s.cluster.now, s.index, assignment)
	})
}

func (*clusterScheduler) SendFailure(dispatch.GatewayID, segment.Key, error) {}

func (s *clusterScheduler) Subscribe(title segment.TitleVersion) {
	snapshot := model.Event{Kind: model.EventSnapshot, Title: title, Ready: map[segment.Track]segment.IndexSet{}}
	for key := range s.cluster.ready {
		if indexes := snapshot.Ready[key.Track]; key.Title == title {
			indexes.Add(key.Index)
			snapshot.Ready[key.Track] = indexes
		}
	}
	s.isSubscribed = true
	s.queueStoreEvent(snapshot)
}

func (s *clusterScheduler) Unsubscribe(segment.TitleVersion) { s.isSubscribed = false }

func (s *clusterScheduler) queueStoreEvent(event model.Event) {
	s.storeEvents = append(s.storeEvents, func() { s.ApplyStoreEvent(s.cluster.now, event) })
}

func (w *clusterWorker) reconnect(scheduler int) {
	w.Disconnect(w.cluster.now, scheduler)
	w.cluster.schedulers[scheduler].RemoveWorker(w.cluster.now, w.id)
	w.reports[scheduler], w.assignments[scheduler] = nil, nil
	w.Connect(w.cluster.now, scheduler)
}

func (w *clusterWorker) advanceTick() {
	c := w.cluster
	for scheduler := range c.schedulers {
		c.deliverMessages(&w.assignments[scheduler])
	}
	c.deliverMessages(&w.publishes)
	w.Tick(c.now)
	runningIDs := slices.DeleteFunc(slices.Sorted(maps.Keys(w.jobs)), func(id claim.ID) bool { return w.jobs[id].isSuspended })
	inputBoundCount := len(slices.DeleteFunc(slices.Clone(runningIDs), func(id claim.ID) bool { return !w.jobs[id].IsInputBound }))
	if len(runningIDs)-inputBoundCount > w.slotCount || len(w.jobs)-inputBoundCount > 2*w.slotCount+1+c.extraJobCount ||
		inputBoundCount > 4*w.slotCount {
		c.t.Fatalf("%d of %d jobs run in %d slots", len(runningIDs), len(w.jobs), w.slotCount)
	}
	for _, id := range runningIDs {
		if running := w.jobs[id]; running != nil && (!c.hasFaults || c.random.IntN(8) == 0) {
			w.finishSegment(running)
		}
	}
}

func (w *clusterWorker) finishSegment(running *clusterJob) {
	c, key := w.cluster, getFirstKey(running.Claim)
	if c.drawFault(20) {
		w.HandleFailed(c.now, running.ID, errInjected)
		return
	}
	part := running.Part
	if len(running.NextParts) > 0 {
		running.Part, running.NextParts = running.NextParts[0], running.NextParts[1:]
	} else if running.Segments.Start++; running.Segments.IsEmpty() {
		delete(w.jobs, running.ID)
	}
	w.HandleEncoded(c.now, running.ID)
	if part.IsWhole() {
		w.queuePublish(running.ID, key)
		if running.AudioSegments.Contains(key.Index) && !c.drawFault(4) {
			w.publishes = append(w.publishes, func() { c.markReady(running.Title.Key(running.AudioTrack, key.Index)) })
		}
	} else {
		c.parts[running.ID+running.partOffset] = encodedPart{part, key}
		running.partOffset++
	}
}

type encodedPart struct {
	segment.Part
	key segment.Key
}

func (w *clusterWorker) StartJoin(started claim.Join) {
	c, key := w.cluster, getFirstKey(started.Claim)
	var end byte
	for _, location := range started.Parts {
		part := c.parts[location.ID]
		require.Equal(c.t, encodedPart{segment.Part{Start: end, End: part.End}, key}, part)
		if end = part.End; c.drawFault(20) {
			w.publishes = append(w.publishes, func() {
				w.HandlePublished(c.now, started.ID, key.Index, &claim.MissingPartError{ID: location.ID})
			})
			return
		}
	}
	require.EqualValues(w.cluster.t, segment.PartUnits, end)
	w.queuePublish(started.ID, key)
}

func (w *clusterWorker) queuePublish(id claim.ID, key segment.Key) {
	c := w.cluster
	w.publishes = append(w.publishes, func() {
		if c.drawFault(20) {
			w.HandlePublished(c.now, id, key.Index, errInjected)
			return
		}
		c.markReady(key)
		w.HandlePublished(c.now, id, key.Index, nil)
	})
}

func (c *cluster) markReady(key segment.Key) {
	c.ready[key] = true
	for _, receiver := range c.schedulers {
		receiver.queueStoreEvent(model.Event{Kind: model.EventReady, Title: key.Title, Entry: model.Entry{Key: key}})
	}
}

func (w *clusterWorker) SendReport(scheduler int, report claim.Report) {
	w.reports[scheduler] = append(w.reports[scheduler],
		func() { w.cluster.schedulers[scheduler].ApplyReport(w.cluster.now, w.id, report) })
}

func (w *clusterWorker) StartJob(started claim.Claim, _ int) {
	require.False(w.cluster.t, started.IsInputBound && started.Track.Kind() == segment.KindVideo)
	w.jobs[started.ID] = &clusterJob{Claim: started}
}

func (w *clusterWorker) SetJobSuspended(id claim.ID, isSuspended bool) {
	w.jobs[id].isSuspended = isSuspended
}

func (w *clusterWorker) CancelJob(id claim.ID) {
	require.NotNil(w.cluster.t, w.jobs[id], "the cancelled job has ended or never started")
	delete(w.jobs, id)
}

func (*clusterScheduler) SendSessionState(dispatch.GatewayID, demand.ID, demand.SessionState) {}
