package scheduler

import (
	"maps"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
)

// departureRetention is the time for which a node that left without draining is reported, unless it is replaced.
const departureRetention = time.Hour

// roster holds the gateways or the workers by name, with those that have left without draining.
type roster map[string]*rosterEntry

type rosterEntry struct {
	// state is nil for a node of a release that reports none.
	state       *schedulerpb.NodeState
	streamCount int
	leftAt      time.Duration
}

// addStream registers a stream of a node. A new name replaces the earliest
// departure, because the default name changes with each restart.
func (r roster) addStream(name string) {
	if r[name] == nil {
		var replaced string
		for otherName, other := range r {
			if other.streamCount == 0 && (replaced == "" || other.leftAt < r[replaced].leftAt) {
				replaced = otherName
			}
		}
		delete(r, replaced)
		r[name] = &rosterEntry{}
	}
	r[name].streamCount++
}

func (r roster) setState(name string, state *schedulerpb.NodeState) {
	if entry := r[name]; entry != nil && state != nil {
		entry.state = state
	}
}

func (r roster) removeStream(now time.Duration, name string) {
	if entry := r[name]; entry != nil {
		entry.streamCount, entry.leftAt = entry.streamCount-1, now
		if entry.streamCount == 0 && (entry.state == nil || entry.state.GetIsDraining()) {
			delete(r, name)
		}
	}
}

// listDepartures also removes the expired ones.
func (r roster) listDepartures(now time.Duration, role string) (nodes []client.Node) {
	maps.DeleteFunc(r, func(_ string, entry *rosterEntry) bool {
		return entry.streamCount == 0 && now-entry.leftAt > departureRetention
	})
	for name, entry := range r {
		if entry.streamCount == 0 {
			detail := "left without draining " + (now - entry.leftAt).Round(time.Second).String() + " ago"
			nodes = append(nodes, client.Node{Name: name, Role: role, Version: entry.state.GetVersion(), Detail: detail})
		}
	}
	return nodes
}

// getState returns nil for an unknown name.
func (r roster) getState(name string) *schedulerpb.NodeState {
	if entry := r[name]; entry != nil {
		return entry.state
	}
	return nil
}
