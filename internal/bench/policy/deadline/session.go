package deadline

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/demand"
	gatewayviewer "github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
)

// session is the gateway's state for one viewer session, and the router of its demand.
type session struct {
	cluster  *cluster
	core     *gatewayviewer.Viewer
	owner    *viewer.Viewer
	number   int
	activeAt time.Duration
	// shards holds the shard on which each demand ID of core is stated, or nil.
	shards []*shard
}

func (c *cluster) getSession(owner *viewer.Viewer) *session {
	current := c.sessionsByViewer[owner.Index]
	if current == nil || current.number != owner.SessionNumber {
		current = &session{cluster: c, owner: owner, number: owner.SessionNumber}
		current.core = gatewayviewer.New(current, demand.ID(c.sessionCount*gatewayviewer.IDCount))
		c.sessionCount++
		c.sessionsByViewer[owner.Index], c.liveSessions = current, append(c.liveSessions, current)
	}
	current.activeAt = c.simulation.Now()
	return current
}

func (c *cluster) updateSessions() bool {
	now := c.simulation.Now()
	c.liveSessions = slices.DeleteFunc(c.liveSessions, func(live *session) bool {
		live.core.UpdateDemand(now)
		isExpired := now-live.activeAt > gatewayviewer.TTL
		if isExpired && c.sessionsByViewer[live.owner.Index] == live {
			c.sessionsByViewer[live.owner.Index] = nil
		}
		return isExpired
	})
	return true
}

func (c *cluster) StateDemand(owner *viewer.Viewer) (busyCount int) {
	stated := c.titles[owner.Title.Index]
	statement := gatewayviewer.Statement{
		Title: stated.Title, Tracks: []segment.Track{owner.Track}, Position: owner.Position, Rate: owner.Rate,
	}
	if c.IsMustOnly {
		end := owner.Position + time.Duration(float64(demand.MustHorizon)*cmp.Or(owner.Rate, 1))
		statement.Intervals = []gatewayviewer.Interval{{Tier: demand.Must, Start: owner.Position, End: end}}
	}
	intervals, _ := c.getSession(owner).core.StateDemand(c.simulation.Now(), statement)
	admission := stated.shard.core.GetAdmission()
	for _, interval := range intervals {
		if admission.IsBusy[interval.Tier] {
			busyCount++
		}
	}
	return busyCount
}

func (c *cluster) CloseSession(owner *viewer.Viewer) {
	c.getSession(owner).core.WithdrawDemand(c.simulation.Now())
}

func (c *cluster) ObserveRequest(fetch *viewer.Fetch, isHeld bool) {
	core, now, requested := c.getSession(fetch.Viewer).core, c.simulation.Now(), c.titles[fetch.Segment.TitleIndex]
	key := requested.Key(fetch.Segment.Track, fetch.Segment.Index)
	var hint gatewayviewer.Hint
	if c.simulation.Player.HasCMCD {
		hint = gatewayviewer.ParseCMCD(fetch.Viewer.FormatCMCD())
	}
	core.ObserveRequest(now, key, hint)
	if isHeld {
		// A must window is always shorter than gatewayviewer.MaxHeldSegments.
		core.HoldRequest(now, requested.Title, key)
	}
}

func (c *cluster) ReleaseRequest(fetch *viewer.Fetch) {
	id := fetch.Segment
	c.getSession(fetch.Viewer).core.ReleaseRequest(c.simulation.Now(), c.titles[id.TitleIndex].Key(id.Track, id.Index))
}

// SetDemand implements gatewayviewer.Sink.
func (s *session) SetDemand(id demand.ID, stated demand.Demand) {
	owner := s.cluster.titlesByVersion[stated.Title.TitleVersion].shard
	s.routeDemand(id, owner)
	owner.sendInput(func(now time.Duration) { owner.core.SetDemand(now, gatewayID, id, stated) })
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
		previous.sendInput(func(now time.Duration) { previous.core.WithdrawDemand(now, gatewayID, id) })
	}
	s.shards[offset] = owner
}
