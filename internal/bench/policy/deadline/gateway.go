package deadline

import (
	"cmp"
	"strconv"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/sessions"
	gatewayviewer "github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
	"github.com/dimora/playhead/internal/segment"
)

// gateway implements simulator.RequestHandler.
type gateway struct {
	*cluster
	*router
	sessions     *sessions.Group
	lastDemandID demand.ID
	holds        map[*viewer.Fetch]sessions.Hold
}

func (c *cluster) AddGateway(loop *simulator.Loop) simulator.RequestHandler {
	added := &gateway{
		cluster: c, router: newRouter(loop, dispatch.GatewayID(len(c.gateways)), c.SchedulerCount),
		holds: map[*viewer.Fetch]sessions.Hold{},
	}
	added.sessions = sessions.NewGroup(added, func() demand.ID {
		added.lastDemandID += gatewayviewer.IDCount
		return added.lastDemandID
	})
	c.gateways = append(c.gateways, added)
	loop.RunEvery(0, gatewayviewer.UpdateInterval, func() bool {
		added.sessions.UpdateSessions(loop.Now())
		return !added.isDead
	})
	return added
}

func (*cluster) RemoveGateway(handler simulator.RequestHandler) { handler.(*gateway).close() }

func getSessionID(owner *viewer.Viewer) sessions.ID {
	return sessions.ID{Scope: strconv.Itoa(owner.SessionNumber), Name: sessions.MintedPrefix + strconv.Itoa(owner.Index)}
}

func (g *gateway) getViewer(owner *viewer.Viewer) *gatewayviewer.Viewer {
	return g.sessions.GetViewer(g.Now(), getSessionID(owner))
}

func (g *gateway) StateDemand(owner *viewer.Viewer) (statuses simulator.WindowStatuses) {
	stated := g.titles[owner.Title.Index]
	statement := gatewayviewer.Statement{
		Title: stated.Title, Tracks: []segment.Track{owner.Track}, Position: owner.Position, Rate: owner.Rate,
	}
	if g.IsMustOnly {
		end := owner.Position + time.Duration(float64(demand.MustHorizon)*cmp.Or(owner.Rate, 1))
		statement.Intervals = []gatewayviewer.Interval{{Tier: demand.Must, Start: owner.Position, End: end}}
	}
	intervals, _ := g.getViewer(owner).StateDemand(g.Now(), statement)
	backpressure := g.findOwner(stated.TitleHash).backpressure.ResolveForTitle(stated.TitleHash)
	for _, interval := range intervals {
		statuses[interval.Tier] = client.StatusAccepted
		if backpressure.IsBusy[interval.Tier] {
			statuses[interval.Tier] = client.StatusBusy
		}
	}
	return statuses
}

func (g *gateway) CloseSession(owner *viewer.Viewer) {
	g.getViewer(owner).WithdrawDemand(g.Now())
}

func (g *gateway) ObserveRequest(fetch *viewer.Fetch, isHeld bool) (timeout time.Duration) {
	now, requested := g.Now(), g.titles[fetch.Segment.TitleIndex]
	key, id := requested.Key(fetch.Segment.Track, fetch.Segment.Index), sessions.ID{Name: fetch.DownloadSession}
	var hint gatewayviewer.Hint
	if fetch.Viewer == nil && g.simulation.Download.Address != "" {
		id.Client = 1
	} else if fetch.Viewer != nil {
		if id = getSessionID(fetch.Viewer); g.simulation.Player.HasCMCD {
			hint = gatewayviewer.ParseCMCD(fetch.Viewer.FormatCMCD())
		}
	}
	if timeout = gatewayviewer.RequestTimeout; id.Name != "" {
		core := g.sessions.GetViewer(now, id)
		core.ObserveRequest(now, key, hint)
		if timeout = core.GetRequestTimeout(); !isHeld {
			core.ObserveDelivery(key)
		}
	}
	if isHeld {
		// A must window is always shorter than gatewayviewer.MaxHeldSegments.
		g.holds[fetch], _ = g.sessions.HoldRequest(now, id, requested.Title, key, 0)
	}
	return timeout
}

func (g *gateway) ReleaseRequest(fetch *viewer.Fetch, outcome sessions.Outcome) {
	g.sessions.ReleaseRequest(g.Now(), g.holds[fetch], outcome)
	delete(g.holds, fetch)
	if key := (segment.Key{Track: fetch.Segment.Track}); outcome == sessions.Answered && fetch.Viewer != nil {
		g.getViewer(fetch.Viewer).ObserveDelivery(key)
	} else if outcome == sessions.Answered && fetch.DownloadSession != "" {
		g.sessions.GetViewer(g.Now(), sessions.ID{Name: fetch.DownloadSession}).ObserveDelivery(key)
	}
}
