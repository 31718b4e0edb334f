// Package sessions holds the viewers of a gateway, and gives them a clock, locks and a memory bound.
package sessions

import (
	"context"
	"hash/maphash"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	stripeCount = 256
	// maxSessionsPerStripe is exceeded only by sessions with held requests.
	maxSessionsPerStripe = 1024
	// stripesPerTick spreads the periodic updates evenly over viewer.UpdateInterval.
	stripesPerTick = 32
	// maxNewcomerHolds bounds the memory of waiting stock players, which cannot be told to retry.
	maxNewcomerHolds = 200_000
)

// ErrTooManyNewcomers refuses a request so that a connection remains for a viewer who is playing.
var ErrTooManyNewcomers = problem.Errorf(problem.Busy, "the gateway holds its limit of requests for new sessions")

// Table is safe for concurrent use.
type Table struct {
	// The owner feeds Remuxes with the calls to workers, and Egress with the responses.
	Remuxes capacity.Remuxes
	Egress  capacity.Meter
	// The owner sets PeersHaveCapacity while HasSpareCapacity holds for a quarter of the other gateways.
	PeersHaveCapacity atomic.Bool
	// The owner sets PeerDelay to the median GetOwnDelay of the other gateways, in nanoseconds. It is infinite by default.
	PeerDelay atomic.Int64
	// AnnounceSession, if set before Run, passes the hash of an admitted session to AddRemoteSessions of other gateways.
	AnnounceSession func(hash demand.ID)

	sink      viewer.Sink
	createdAt time.Time
	seed      maphash.Seed
	stripes   [stripeCount]stripe
	// newcomerHoldLimit is the heldCount from which only sessions that have played can add to it.
	newcomerHoldLimit int64
	starts            startLimiter
	turns             turnQueue
	remote            remoteSessions

	lastDemandID atomic.Uint64
	sessionCount atomic.Int64
	heldCount    atomic.Int64
	// playingUpdateCount counts the periodic updates that found a session playing.
	playingUpdateCount atomic.Int64
}

// stripe is the part of a table that one lock guards.
type stripe struct {
	mutex sync.Mutex
	group *Group
}

// NewTable returns an empty table whose viewers send their demand to sink. The caller must call Run.
func NewTable(sink viewer.Sink) *Table {
	table := &Table{sink: sink, createdAt: time.Now(), seed: maphash.MakeSeed()}
	table.starts.credit, table.starts.grantCounts = math.Inf(1), map[uint64]int{}
	table.starts.ownLimit = limitCPU
	table.starts.egress, table.Egress.IsLink = &table.Egress, true
	table.turns.freeCount = turnsPerCore * runtime.GOMAXPROCS(0)
	table.PeerDelay.Store(math.MaxInt64)
	table.starts.deferredCounts = map[string]int64{}
	table.starts.suspensionExpiries = map[uint64]time.Duration{}
	var fileLimit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &fileLimit) // It fails only for an invalid argument.
	table.newcomerHoldLimit = int64(min(fileLimit.Cur/2, maxNewcomerHolds))
	for offset := range table.stripes {
		table.stripes[offset].group = NewGroup(sink, table.allocateDemandIDs)
	}
	return table
}

// Run updates the demand of every session and removes idle ones, until ctx is done.
func (t *Table) Run(ctx context.Context) {
	ticks := time.Tick(viewer.UpdateInterval * stripesPerTick / stripeCount)
	for offset := 0; ; offset = (offset + 1) % stripeCount {
		if offset%stripesPerTick == 0 {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
		t.useGroup(uint64(offset), func(now time.Duration, g *Group) {
			t.playingUpdateCount.Add(int64(g.UpdateSessions(now)))
			for _, current := range g.sessions {
				t.announceSession(now, current)
			}
		})
	}
}

// UseViewer calls use with exclusive access to the viewer of session id, which it creates if necessary.
func (t *Table) UseViewer(id ID, use func(now time.Duration, v *viewer.Viewer)) {
	t.useGroup(maphash.String(t.seed, id.Name), func(now time.Duration, g *Group) {
		current := g.getSession(now, id)
		use(now, current.Viewer)
		current.isDormant = current.IsDormant(now)
	})
}

// HoldRequest is Group.HoldRequest. The caller must call release once.
func (t *Table) HoldRequest(id ID, title viewer.Title, key segment.Key, extraCount uint32) (release func(Outcome), err error) {
	hash := maphash.String(t.seed, id.Name)
	if id.Name == "" {
		hash = maphash.Comparable(t.seed, key)
	}
	var hold Hold
	t.useGroup(hash, func(now time.Duration, g *Group) {
		if t.heldCount.Load() >= t.newcomerHoldLimit && (id.Name == "" || !g.GetViewer(now, id).HasPlayed()) {
			err = ErrTooManyNewcomers
		} else {
			hold, err = g.HoldRequest(now, id, title, key, extraCount)
		}
	})
	if err != nil {
		return nil, err
	}
	t.heldCount.Add(1)
	return func(outcome Outcome) {
		t.useGroup(hash, func(now time.Duration, g *Group) { g.ReleaseRequest(now, hold, outcome) })
		t.heldCount.Add(-1)
	}, nil
}

// HoldWithoutDemand counts a request of a session that is not started as held, while wait runs.
func (t *Table) HoldWithoutDemand(wait func() error) error {
	defer t.heldCount.Add(-1)
	if t.heldCount.Add(1) > t.newcomerHoldLimit {
		return ErrTooManyNewcomers
	}
	return wait()
}

// StateDemand states demand that belongs to no session, until withdraw is called.
func (t *Table) StateDemand(stated demand.Demand) (withdraw func()) {
	demandID := t.allocateDemandIDs()
	t.sink.SetDemand(demandID, stated)
	return func() { t.sink.WithdrawDemand(demandID) }
}

// CountSessions returns the number of sessions in the table that their viewers have not deleted.
func (t *Table) CountSessions() int64 { return t.sessionCount.Load() }

// CountHeldRequests returns the number of requests that wait for a segment or for the start of their session.
func (t *Table) CountHeldRequests() int64 { return t.heldCount.Load() }

// CountWatchSeconds returns the total time for which sessions were playing.
func (t *Table) CountWatchSeconds() int64 {
	return t.playingUpdateCount.Load() / int64(time.Second/viewer.UpdateInterval)
}

// CountOriginalViewers returns, by title ID, the number of sessions that play only copied tracks.
func (t *Table) CountOriginalViewers() map[string]int {
	counts := map[string]int{}
	for index := range uint64(stripeCount) {
		t.useGroup(index, func(now time.Duration, g *Group) {
			for _, current := range g.sessions {
				if current.isDormant {
					continue
				} else if titleID, isFound := current.FindCopiedTitle(now); isFound {
					counts[titleID]++
				}
			}
		})
	}
	return counts
}

// allocateDemandIDs returns the first of viewer.IDCount unused IDs.
func (t *Table) allocateDemandIDs() demand.ID { return demand.ID(t.lastDemandID.Add(viewer.IDCount)) }

// useGroup calls use with exclusive access to the stripe of hash, and then applies the stripe's limit.
func (t *Table) useGroup(hash uint64, use func(now time.Duration, g *Group)) {
	owner := &t.stripes[hash%stripeCount]
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	now, previousCount := time.Since(t.createdAt), owner.group.countSessions()
	use(now, owner.group)
	if owner.group.evictSessions(now, maxSessionsPerStripe); owner.group.countSessions() != previousCount {
		t.sessionCount.Add(int64(owner.group.countSessions() - previousCount))
	}
}
