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

// admissionInterval is the period of the heartbeats from which a gateway learns which tiers are busy.
const admissionInterval = 100 * time.Millisecond

// gateway implements simulator.RequestHandler.
type gateway struct {
	*cluster
	*simulator.Loop
	id dispatch.GatewayID
	// admissions is indexed by shard.
	admissions   []demand.Admission
	sessions     *sessions.Group
	lastDemandID demand.ID
	holds        map[*viewer.Fetch]sessions.Hold
	// shardsByDemand holds the shard on which each demand is stated.
	shardsByDemand map[demand.ID]*shard
}

func (c *cluster) AddGateway(loop *simulator.Loop) simulator.RequestHandler {
	added := &gateway{
		cluster: c, Loop: loop, id: dispatch.GatewayID(len(c.gateways)), admissions: make([]demand.Admission, c.ShardCount),
		holds: map[*viewer.Fetch]sessions.Hold{}, shardsByDemand: map[demand.ID]*shard{},
	}
	added.sessions = sessions.NewGroup(added, func() demand.ID {
		added.lastDemandID += gatewayviewer.IDCount
		return added.lastDemandID
	})
	c.gateways = append(c.gateways, added)
	loop.RunEvery(0, gatewayviewer.UpdateInterval, func() bool {
		added.sessions.UpdateSessions(loop.Now())
		return true
	})
	return added
}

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
	admission := g.admissions[stated.shard.index].ResolveForTitle(stated.TitleHash)
	for _, interval := range intervals {
		statuses[interval.Tier] = client.StatusAccepted
		if admission.IsBusy[interval.Tier] {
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

// SetDemand implements gatewayviewer.Sink.
func (g *gateway) SetDemand(id demand.ID, stated demand.Demand) {
	owner := g.titlesByVersion[stated.Title.TitleVersion].shard
	if g.shardsByDemand[id] != owner {
		g.WithdrawDemand(id)
		g.shardsByDemand[id] = owner
	}
	owner.sendInput(g.Loop, func(now time.Duration) { owner.core.SetDemand(now, g.id, id, stated) })
}

// WithdrawDemand implements gatewayviewer.Sink.
func (g *gateway) WithdrawDemand(id demand.ID) {
	if owner := g.shardsByDemand[id]; owner != nil {
		delete(g.shardsByDemand, id)
		owner.sendInput(g.Loop, func(now time.Duration) { owner.core.WithdrawDemand(now, g.id, id) })
	}
}
