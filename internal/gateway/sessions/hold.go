package sessions

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// Outcome is the way in which a held request ends.
type Outcome uint8

// The outcomes.
const (
	// Answered means that the response was the object or a final error.
	Answered Outcome = iota
	// Disconnected means that the client closed the request, as after a timeout or a seek.
	Disconnected
	// TimedOut means that the gateway refused the request as busy.
	TimedOut
)

// gracePeriods holds the time for which a request remains demand after each outcome. Without
// it, an encode that is longer than a timeout would be cancelled before each retry.
var gracePeriods = [...]time.Duration{Answered: 0, Disconnected: 3 * time.Second, TimedOut: 10 * time.Second}

// Hold is a request that is demand until Group.ReleaseRequest.
type Hold struct {
	id  ID
	key segment.Key
	// shared is set instead for a request outside any session.
	shared *sessionlessHold
}

// sessionlessKey makes the retries of a request outside any session share one demand, which keeps its deadline.
type sessionlessKey struct {
	client     uint64
	key        segment.Key
	extraCount uint32
}

type sessionlessHold struct {
	key            sessionlessKey
	demandID       demand.ID
	referenceCount int
}

type retention struct {
	shared    *sessionlessHold
	expiresAt time.Duration
}

// HoldRequest makes a request for the missing object at key demand. Its response also needs the extraCount segments after key.
func (g *Group) HoldRequest(now time.Duration, id ID, title viewer.Title, key segment.Key, extraCount uint32) (Hold, error) {
	if id.Name != "" {
		if !g.GetViewer(now, id).HoldJoinedRequest(now, title, key, extraCount) {
			return Hold{}, problem.Errorf(problem.Busy, "the session already waits for its limit of %d segments", viewer.MaxHeldSegments)
		}
		return Hold{id: id, key: key}, nil
	}
	requested := sessionlessKey{client: id.Client, key: key, extraCount: extraCount}
	shared := g.sessionlessHolds[requested]
	if shared == nil {
		shared = &sessionlessHold{key: requested, demandID: g.allocateDemandIDs()}
		g.sessionlessHolds[requested] = shared
		stated := viewer.BuildRequestDemand(title, key, extraCount, demand.Must, 0)
		stated.Session.Client = id.Client
		g.sink.SetDemand(shared.demandID, stated)
	}
	shared.referenceCount++
	return Hold{shared: shared}, nil
}

// ReleaseRequest ends a result of HoldRequest.
func (g *Group) ReleaseRequest(now time.Duration, hold Hold, outcome Outcome) {
	switch {
	case hold.shared == nil:
		g.GetViewer(now, hold.id).ReleaseRequest(now, hold.key, gracePeriods[outcome])
	case outcome == Answered:
		g.releaseSessionlessHold(hold.shared)
	default:
		g.retentions = append(g.retentions, retention{shared: hold.shared, expiresAt: now + gracePeriods[outcome]})
	}
}

func (g *Group) expireRetentions(now time.Duration) {
	g.retentions = slices.DeleteFunc(g.retentions, func(retained retention) bool {
		if now >= retained.expiresAt {
			g.releaseSessionlessHold(retained.shared)
		}
		return now >= retained.expiresAt
	})
}

func (g *Group) releaseSessionlessHold(shared *sessionlessHold) {
	if shared.referenceCount--; shared.referenceCount == 0 {
		delete(g.sessionlessHolds, shared.key)
		g.sink.WithdrawDemand(shared.demandID)
	}
}
