package simulator

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/problem"
)

// retryDelay is the time after which a viewer repeats a request that was refused as busy.
const retryDelay = time.Second

// gateway is the viewer.Service of one subset of the viewers. It sees each request at once,
// and the response bears the whole round trip.
type gateway struct {
	*Loop
	simulation *Simulation
	// handler is nil while the gateway is down.
	handler    RequestHandler
	population *viewer.Population
	recorder   *report.Recorder
	held       map[trace.SegmentID][]*viewer.Fetch
	delivered  map[trace.SegmentID]bool
	// wakeAt is the trace time of the event that next advances the population.
	wakeAt time.Duration
}

func newGateway(s *Simulation, subset trace.Subset) *gateway {
	g := &gateway{
		Loop: s.AllocateLoop(), simulation: s, recorder: report.NewRecorder(s.Trace, subset, s.IsExcluded),
		held: map[trace.SegmentID][]*viewer.Fetch{}, delivered: map[trace.SegmentID]bool{}, wakeAt: eventqueue.Never,
	}
	g.handler = s.policy.AddGateway(g.Loop)
	g.population = viewer.NewPopulation(viewer.Config{
		Trace: s.Trace, Subset: subset, Player: s.Player, Download: s.Download, Service: g, Recorder: g.recorder,
	})
	g.scheduleWake()
	return g
}

func (g *gateway) scheduleWake() {
	if next := g.population.PeekTime(); next < g.wakeAt {
		g.wakeAt = next
		g.RunAfter(startupTime+next-g.now, func() {
			if g.wakeAt == next {
				g.wakeAt = eventqueue.Never
				g.population.AdvanceTo(next)
				g.scheduleWake()
			}
		})
	}
}

func (g *gateway) deliverAfter(delay time.Duration, fetch *viewer.Fetch, isCold bool) {
	if g.simulation.HasSharedCache {
		g.delivered[fetch.Segment] = true
	}
	g.RunAfter(delay, func() {
		g.population.AdvanceTo(g.now - startupTime)
		g.population.Deliver(fetch, isCold)
		g.scheduleWake()
	})
}

// restart fails all held requests, and refuses further ones for downtime.
func (g *gateway) restart(policy DistributedPolicy, downtime time.Duration) {
	if g.handler == nil {
		return
	}
	policy.RemoveGateway(g.handler)
	for _, id := range slices.SortedFunc(maps.Keys(g.held), func(left, right trace.SegmentID) int {
		return cmp.Or(cmp.Compare(left.TitleIndex, right.TitleIndex), cmp.Compare(left.Track, right.Track),
			cmp.Compare(left.Index, right.Index))
	}) {
		for _, fetch := range g.held[id] {
			g.retryRequest(fetch)
		}
	}
	clear(g.held)
	g.handler = nil
	g.simulation.RunAfter(downtime, func() { g.handler = policy.AddGateway(g.Loop) })
}

func (g *gateway) retryRequest(fetch *viewer.Fetch) {
	g.RunAfter(retryDelay, func() {
		if fetch.IsPending {
			g.handleRequest(fetch, true)
		}
	})
}

// sendStatement calls receive with the present state of owner, after any Config.DemandDelay.
func (g *gateway) sendStatement(owner *viewer.Viewer, receive func(*viewer.Viewer)) {
	if delay := g.simulation.DemandDelay; delay > 0 && owner.Index%2 == 1 {
		snapshot := *owner
		g.RunAfter(delay, func() {
			if g.handler != nil {
				receive(&snapshot)
			}
		})
	} else if g.handler != nil {
		receive(owner)
	}
}

func (g *gateway) StateDemand(owner *viewer.Viewer) { g.sendStatement(owner, g.handleStatement) }

func (g *gateway) handleStatement(owner *viewer.Viewer) {
	statuses := g.handler.StateDemand(owner)
	for _, status := range statuses {
		if status == client.StatusBusy {
			g.recorder.BusyWindowCount++
		}
	}
	if g.simulation.OnDemand != nil {
		g.simulation.OnDemand(g.population.Now(), owner, statuses)
	}
}

func (g *gateway) CloseSession(owner *viewer.Viewer) {
	g.sendStatement(owner, func(closed *viewer.Viewer) { g.handler.CloseSession(closed) })
}

func (g *gateway) StartFetch(fetch *viewer.Fetch) { g.handleRequest(fetch, false) }

func (g *gateway) CancelFetch(fetch *viewer.Fetch) { g.releaseRequest(fetch, sessions.Disconnected) }

func (g *gateway) handleRequest(fetch *viewer.Fetch, wasRefused bool) {
	if g.delivered[fetch.Segment] {
		g.deliverAfter(g.simulation.RoundTrip, fetch, wasRefused)
		return
	} else if g.handler == nil {
		g.retryRequest(fetch)
		return
	}
	id := fetch.Segment
	isReady := g.simulation.GetReadyIndexes(id.Stream).Contains(id.Index)
	timeout := g.handler.ObserveRequest(fetch, !isReady)
	if isReady {
		g.deliverAfter(g.simulation.RoundTrip, fetch, wasRefused)
		return
	}
	g.held[id] = append(g.held[id], fetch)
	g.RunAfter(timeout, func() {
		if !fetch.IsPending || !g.releaseRequest(fetch, sessions.TimedOut) {
			return
		}
		g.recorder.ErrorCounts[string(problem.Busy)]++
		g.retryRequest(fetch)
	})
}

// releaseRequest reports whether the request was held.
func (g *gateway) releaseRequest(fetch *viewer.Fetch, outcome sessions.Outcome) bool {
	held := g.held[fetch.Segment]
	offset := slices.Index(held, fetch)
	if offset < 0 {
		return false
	}
	if g.held[fetch.Segment] = slices.Delete(held, offset, offset+1); len(held) == 1 {
		delete(g.held, fetch.Segment)
	}
	g.handler.ReleaseRequest(fetch, outcome)
	return true
}

// serveHeldRequests answers after one read from the store.
func (g *gateway) serveHeldRequests(id trace.SegmentID) {
	for _, fetch := range g.held[id] {
		g.handler.ReleaseRequest(fetch, sessions.Answered)
		g.deliverAfter(2*g.simulation.RoundTrip, fetch, true)
	}
	delete(g.held, id)
}
