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

// restorePeriod is the time after a scheduler's start in which all running nodes connect to it.
const restorePeriod = 10 * time.Second

// nodeTable holds the gateways or the workers by name, with those that have left.
type nodeTable map[string]*nodeEntry

type nodeEntry struct {
	state       *schedulerpb.NodeState
	streamCount int
	// leftAt is negative for a departure before the scheduler's start.
	leftAt time.Duration
	// isProtected keeps the nodes that only reconnect from replacing such a departure.
	isProtected bool
	// nodeCount is the schedulerpb.Departure.NodeCount of such a departure.
	nodeCount int
}

// addStream registers a stream of a node. The default name ends with the process ID, so a new name replaces
// a node that has left, with or without draining: one of the same host if there is one, and of those the latest.
func (r nodeTable) addStream(name string) {
	if r[name] == nil {
		replaced, highestRank := "", -departureRetention
		for otherName, other := range r {
			rank := other.leftAt
			if strings.HasPrefix(otherName, strings.TrimRight(name, "0123456789")) {
				rank += departureRetention
			}
			if other.streamCount == 0 && !other.isProtected && rank > highestRank {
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

// exchangeDepartures returns the departures. A new scheduler first restores those that it had listed listAge ago.
func (r nodeTable) exchangeDepartures(
	now time.Duration, listed []schedulerpb.Departure, listAge time.Duration,
) []schedulerpb.Departure {
	for _, departure := range listed {
		if r[departure.Name] == nil && now < restorePeriod && listAge+departure.Age > now {
			r[departure.Name] = &nodeEntry{
				state: &schedulerpb.NodeState{Version: departure.Version}, leftAt: now - listAge - departure.Age,
				nodeCount: departure.NodeCount,
			}
		}
	}
	r.removeReplacedDepartures()
	for _, entry := range r {
		if entry.isProtected = entry.leftAt < 0 && now < restorePeriod; !entry.isProtected {
			entry.nodeCount = 0
		}
	}
	return r.findDepartures(now)
}

// removeReplacedDepartures removes the latest restored departure for each node beyond the previous scheduler's count.
func (r nodeTable) removeReplacedDepartures() {
	for {
		replaced := ""
		for name, entry := range r {
			if entry.streamCount == 0 && entry.nodeCount > 0 && len(r) > entry.nodeCount &&
				(replaced == "" || entry.leftAt > r[replaced].leftAt) {
				replaced = name
			}
		}
		if replaced == "" {
			return
		}
		delete(r, replaced)
	}
}

// findDepartures also removes the expired ones.
func (r nodeTable) findDepartures(now time.Duration) (departures []schedulerpb.Departure) {
	maps.DeleteFunc(r, func(_ string, entry *nodeEntry) bool {
		return entry.streamCount == 0 && now-entry.leftAt > departureRetention
	})
	for name, entry := range r {
		if entry.streamCount == 0 && !entry.state.GetIsDraining() {
			departures = append(departures, schedulerpb.Departure{
				Name: name, Version: entry.state.GetVersion(), Age: now - entry.leftAt, NodeCount: max(entry.nodeCount, len(r)),
			})
		}
	}
	return departures
}

func (r nodeTable) listDepartures(now time.Duration, role string) (nodes []client.Node) {
	for _, departure := range r.findDepartures(now) {
		detail := "left without draining " + departure.Age.Round(time.Second).String() + " ago"
		nodes = append(nodes, client.Node{Name: departure.Name, Role: role, Version: departure.Version, Detail: detail})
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
