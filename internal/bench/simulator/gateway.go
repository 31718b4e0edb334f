package simulator

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/problem"
)

// A request that is held for holdTimeout is refused as busy, and the viewer repeats it after retryDelay.
const (
	holdTimeout = 8 * time.Second
	retryDelay  = time.Second
)

// gateway is the viewer.Service of a simulation. It sees each request at once,
// and the response bears the whole round trip.
type gateway struct {
	simulation *Simulation
	held       map[trace.SegmentID][]*viewer.Fetch
}

func newGateway(simulation *Simulation) gateway {
	return gateway{simulation: simulation, held: map[trace.SegmentID][]*viewer.Fetch{}}
}

func (g *gateway) StateDemand(owner *viewer.Viewer) {
	g.simulation.recorder.BusyWindowCount += int64(g.simulation.policy.StateDemand(owner))
}

func (g *gateway) CloseSession(owner *viewer.Viewer) { g.simulation.policy.CloseSession(owner) }

func (g *gateway) StartFetch(fetch *viewer.Fetch) { g.handleRequest(fetch, false) }

func (g *gateway) CancelFetch(fetch *viewer.Fetch) { g.releaseRequest(fetch) }

func (g *gateway) handleRequest(fetch *viewer.Fetch, wasRefused bool) {
	s, id := g.simulation, fetch.Segment
	isReady := s.GetReadyIndexes(id.Stream).Contains(id.Index)
	s.policy.ObserveRequest(fetch, !isReady)
	if isReady {
		s.RunAfter(s.RoundTrip, func() { s.population.Deliver(fetch, wasRefused) })
		return
	}
	g.held[id] = append(g.held[id], fetch)
	s.RunAfter(holdTimeout, func() {
		if !fetch.IsPending || !g.releaseRequest(fetch) {
			return
		}
		s.recorder.ErrorCounts[string(problem.Busy)]++
		s.RunAfter(retryDelay, func() {
			if fetch.IsPending {
				g.handleRequest(fetch, true)
			}
		})
	})
}

// releaseRequest reports whether the request was held.
func (g *gateway) releaseRequest(fetch *viewer.Fetch) bool {
	held := g.held[fetch.Segment]
	offset := slices.Index(held, fetch)
	if offset < 0 {
		return false
	}
	if g.held[fetch.Segment] = slices.Delete(held, offset, offset+1); len(held) == 1 {
		delete(g.held, fetch.Segment)
	}
	g.simulation.policy.ReleaseRequest(fetch)
	return true
}

// serveHeldRequests answers after one read from the store.
func (g *gateway) serveHeldRequests(id trace.SegmentID) {
	s := g.simulation
	for _, fetch := range g.held[id] {
		s.policy.ReleaseRequest(fetch)
		s.RunAfter(2*s.RoundTrip, func() { s.population.Deliver(fetch, true) })
	}
	delete(g.held, id)
}
