package scheduler

import (
	"maps"
	"strings"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
)

// departureRetention is the time for which a node that left without draining is reported, unless it is replaced.
const departureRetention = time.Hour

// nodeTable holds the gateways or the workers by name, with those that have left.
type nodeTable map[string]*nodeEntry

type nodeEntry struct {
	state       *schedulerpb.NodeState
	streamCount int
	leftAt      time.Duration
}

// addStream registers a stream of a node. The default name ends with the process ID, so a new name replaces
// a node that has left, with or without draining: one of the same host if there is one, and of those the latest.
func (r nodeTable) addStream(name string) {
	if r[name] == nil {
		replaced, highestRank := "", time.Duration(-1)
		for otherName, other := range r {
			rank := other.leftAt
			if strings.HasPrefix(otherName, strings.TrimRight(name, "0123456789")) {
				rank += departureRetention
			}
			if other.streamCount == 0 && rank > highestRank {
				replaced, highestRank = otherName, rank
			}
		}
		delete(r, replaced)
		r[name] = &nodeEntry{}
	}
	r[name].streamCount++
}

func (r nodeTable) setState(name string, state *schedulerpb.NodeState) {
	if entry := r[name]; entry != nil && state != nil {
		entry.state = state
	}
}

func (r nodeTable) removeStream(now time.Duration, name string) {
	if entry := r[name]; entry != nil {
		entry.streamCount, entry.leftAt = entry.streamCount-1, now
	}
}

// listDepartures also removes the expired ones.
func (r nodeTable) listDepartures(now time.Duration, role string) (nodes []client.Node) {
	maps.DeleteFunc(r, func(_ string, entry *nodeEntry) bool {
		return entry.streamCount == 0 && now-entry.leftAt > departureRetention
	})
	for name, entry := range r {
		if entry.streamCount == 0 && !entry.state.GetIsDraining() {
			detail := "left without draining " + (now - entry.leftAt).Round(time.Second).String() + " ago"
			nodes = append(nodes, client.Node{Name: name, Role: role, Version: entry.state.GetVersion(), Detail: detail})
		}
	}
	return nodes
}

// getState returns nil for an unknown name.
func (r nodeTable) getState(name string) *schedulerpb.NodeState {
	if entry := r[name]; entry != nil {
		return entry.state
	}
	return nil
}
