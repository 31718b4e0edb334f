package load

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/viewer"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/segment"
)

// session is one viewer's session. All its requests go to one gateway until that gateway fails.
type session struct {
	id               string
	number           int
	requestsPrefixes bool
	// client is set for FailoverClient. route then only records the gateway that has answered.
	client *client.Client
	// ctx ends when the session is closed.
	ctx    context.Context
	cancel context.CancelFunc
	// The goroutine that owns the population owns sequence and fetchCancels.
	sequence     uint64
	fetchCancels map[*viewer.Fetch]context.CancelFunc

	mutex     sync.Mutex
	route     *route
	originals []*heldOriginal
	// waitEnd is closed when the session may request segments again. It is nil while the session does not wait.
	waitEnd chan struct{}
	// wasRefused means that the latest wait was longer than that for the answer to the first statement.
	wasRefused atomic.Bool
	// wasDemandSlow means that the latest statement took failoverTimeout or longer.
	wasDemandSlow atomic.Bool
	// deferredDemand is not restated before restateAt.
	deferredDemand client.Demand
	restateAt      time.Time
	timeoutBackoff time.Duration
}

// route is a session's choice of gateway.
type route struct {
	gatewayIndex int
	// ctx is cancelled at a failover, which ends the requests that a silent gateway still holds.
	ctx    context.Context
	cancel context.CancelFunc
}

func newRoute(gatewayIndex int) *route {
	ctx, cancel := context.WithCancel(context.Background())
	return &route{gatewayIndex: gatewayIndex, ctx: ctx, cancel: cancel}
}

func (r *replay) getSession(owner *viewer.Viewer) *session {
	if current := r.sessions[owner.Index]; current == nil || current.number != owner.SessionNumber {
		ctx, cancel := context.WithCancel(r.ctx)
		var prefix string
		if r.Player.IsStock {
			prefix = sessions.MintedPrefix // A real stock player has fetched a playlist.
		}
		first := trace.SegmentID{
			Stream: trace.Stream{TitleIndex: owner.Title.Index, Track: owner.Track}, Index: segment.ToIndex(owner.Position),
		}
		r.sessions[owner.Index] = &session{
			ctx: ctx, cancel: cancel, requestsPrefixes: r.UsesWarmRanges && r.ReadyAtStart.Contains(first),
			id:     fmt.Sprintf("%s%s-%d-%d", prefix, r.runID, r.Trace.ViewerIDs[owner.Index], owner.SessionNumber),
			number: owner.SessionNumber, fetchCancels: map[*viewer.Fetch]context.CancelFunc{},
			route: newRoute(r.Balancer.chooseFirst(owner.Index/max(r.Subset.Count, 1) + r.Subset.Index)),
		}
		if created := r.sessions[owner.Index]; r.Failover == FailoverClient {
			created.client = r.Gateways.newFailoverClient(created.route.gatewayIndex)
		}
		if !r.Player.IsStock {
			// The first statement starts the encodes. A refusal of it costs a quarter of that of all first requests.
			r.sessions[owner.Index].waitEnd = make(chan struct{})
		}
	}
	return r.sessions[owner.Index]
}

func (s *session) getRoute() *route {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.route
}

// failOver moves the session to the gateway with nextIndex, unless another request has already left failed.
func (s *session) failOver(failed *route, nextIndex int) (hasMoved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasMoved = s.route == failed; hasMoved {
		s.route = newRoute(nextIndex)
		failed.cancel()
	}
	return hasMoved
}
