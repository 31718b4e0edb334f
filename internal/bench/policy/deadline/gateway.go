package deadline

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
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
	admissions []demand.Admission
	// sessionsByViewer holds the latest session of each viewer, and liveSessions all that have not expired.
	sessionsByViewer []*session
	liveSessions     []*session
	sessionCount     int
}

func (c *cluster) AddGateway(loop *simulator.Loop) simulator.RequestHandler {
	added := &gateway{
		cluster: c, Loop: loop, id: dispatch.GatewayID(len(c.gateways)), admissions: make([]demand.Admission, c.ShardCount),
		sessionsByViewer: make([]*session, len(c.simulation.Trace.ViewerIDs)),
	}
	c.gateways = append(c.gateways, added)
	loop.RunEvery(0, gatewayviewer.UpdateInterval, added.updateSessions)
	return added
}

// session is the gateway's state for one viewer session, and the router of its demand.
type session struct {
	gateway  *gateway
	core     *gatewayviewer.Viewer
	owner    *viewer.Viewer
	number   int
	activeAt time.Duration
	// shards holds the shard on which each demand ID of core is stated, or nil.
	shards []*shard
}

func (g *gateway) getSession(owner *viewer.Viewer) *session {
	current := g.sessionsByViewer[owner.Index]
	if current == nil || current.number != owner.SessionNumber {
		current = &session{gateway: g, owner: owner, number: owner.SessionNumber}
		g.sessionCount++
		current.core = gatewayviewer.New(current, demand.ID(g.sessionCount*gatewayviewer.IDCount))
		current.core.ObservePlaylist()
		g.sessionsByViewer[owner.Index], g.liveSessions = current, append(g.liveSessions, current)
	}
	current.activeAt = g.Now()
	return current
}

func (g *gateway) updateSessions() bool {
	now := g.Now()
	g.liveSessions = slices.DeleteFunc(g.liveSessions, func(live *session) bool {
		live.core.UpdateDemand(now)
		isExpired := now-live.activeAt > gatewayviewer.TTL
		if isExpired && g.sessionsByViewer[live.owner.Index] == live {
			g.sessionsByViewer[live.owner.Index] = nil
		}
		return isExpired
	})
	return true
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
	intervals, _ := g.getSession(owner).core.StateDemand(g.Now(), statement)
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
	g.getSession(owner).core.WithdrawDemand(g.Now())
}

func (g *gateway) ObserveRequest(fetch *viewer.Fetch, isHeld bool) {
	core, now, requested := g.getSession(fetch.Viewer).core, g.Now(), g.titles[fetch.Segment.TitleIndex]
	key := requested.Key(fetch.Segment.Track, fetch.Segment.Index)
	var hint gatewayviewer.Hint
	if g.simulation.Player.HasCMCD {
		hint = gatewayviewer.ParseCMCD(fetch.Viewer.FormatCMCD())
	}
	core.ObserveRequest(now, key, hint)
	if isHeld {
		// A must window is always shorter than gatewayviewer.MaxHeldSegments.
		core.HoldRequest(now, requested.Title, key)
	}
}

func (g *gateway) ReleaseRequest(fetch *viewer.Fetch) {
	id := fetch.Segment
	g.getSession(fetch.Viewer).core.ReleaseRequest(g.Now(), g.titles[id.TitleIndex].Key(id.Track, id.Index))
}

// SetDemand implements gatewayviewer.Sink.
func (s *session) SetDemand(id demand.ID, stated demand.Demand) {
	owner := s.gateway.titlesByVersion[stated.Title.TitleVersion].shard
	s.routeDemand(id, owner)
	owner.sendInput(s.gateway.Loop, func(now time.Duration) { owner.core.SetDemand(now, s.gateway.id, id, stated) })
}

// WithdrawDemand implements gatewayviewer.Sink.
func (s *session) WithdrawDemand(id demand.ID) { s.routeDemand(id, nil) }

// routeDemand withdraws demand id from its shard, unless that shard is owner.
func (s *session) routeDemand(id demand.ID, owner *shard) {
	offset := int(id % gatewayviewer.IDCount)
	for len(s.shards) <= offset {
		s.shards = append(s.shards, nil)
	}
	if previous := s.shards[offset]; previous != nil && previous != owner {
		previous.sendInput(s.gateway.Loop, func(now time.Duration) { previous.core.WithdrawDemand(now, s.gateway.id, id) })
	}
	s.shards[offset] = owner
}
