// Package sessions holds the viewers of a gateway, and gives them a clock, locks and a memory bound.
package sessions

import (
	"context"
	"hash/maphash"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	shardCount = 256
	// maxSessionsPerShard is exceeded only by sessions with held requests.
	maxSessionsPerShard = 1024
	// idleTimeout is longer than viewer.TTL, so that an estimated playhead outlasts a gap between requests.
	idleTimeout = 30 * time.Second
	// shardsPerTick spreads the periodic updates evenly over viewer.UpdateInterval.
	shardsPerTick   = 32
	maxHeldRequests = 200_000
)

// ID identifies a session. A request outside any session has an empty Name.
type ID struct {
	// Scope separates the names that holders of different tokens choose.
	Scope string
	Name  string
	// Client is demand.Session.Client. It does not distinguish sessions, because a viewer's address can change.
	Client uint64
}

// Table is safe for concurrent use.
type Table struct {
	sink      viewer.Sink
	startedAt time.Time
	seed      maphash.Seed
	shards    [shardCount]shard

	lastDemandID atomic.Uint64
	sessionCount atomic.Int64
	heldCount    atomic.Int64
	// playingUpdateCount counts the periodic updates that found a session playing.
	playingUpdateCount atomic.Int64
}

type shard struct {
	mutex    sync.Mutex
	sessions map[ID]*session
}

type session struct {
	*viewer.Viewer
	usedAt time.Duration
}

// NewTable returns an empty table whose viewers send their demand to sink. The caller must call Run.
func NewTable(sink viewer.Sink) *Table {
	table := &Table{sink: sink, startedAt: time.Now(), seed: maphash.MakeSeed()}
	for offset := range table.shards {
		table.shards[offset].sessions = map[ID]*session{}
	}
	return table
}

// Run updates the demand of every session and removes idle ones, until ctx is done.
func (t *Table) Run(ctx context.Context) {
	ticks := time.Tick(viewer.UpdateInterval * shardsPerTick / shardCount)
	for offset := 0; ; offset = (offset + 1) % shardCount {
		if offset%shardsPerTick == 0 {
			select {
			case <-ticks:
			case <-ctx.Done():
				return
			}
		}
		t.updateShard(&t.shards[offset])
	}
}

// UseViewer calls use with exclusive access to the viewer of session id, which it creates if necessary.
func (t *Table) UseViewer(id ID, use func(now time.Duration, v *viewer.Viewer)) {
	owner := &t.shards[maphash.String(t.seed, id.Name)%shardCount]
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	now := time.Since(t.startedAt)
	current := owner.sessions[ID{Scope: id.Scope, Name: id.Name}]
	if current == nil {
		t.evictSessionsLocked(owner, now)
		current = &session{Viewer: viewer.New(t.sink, t.allocateDemandIDs())}
		current.SetClient(id.Client)
		// The name is usually a substring of a request's URL, which must not be retained.
		owner.sessions[ID{Scope: id.Scope, Name: strings.Clone(id.Name)}] = current
		t.sessionCount.Add(1)
	}
	current.usedAt = now
	use(now, current.Viewer)
}

// HoldRequest makes a request for the missing object at key demand, until release is called.
// The response also needs the extraCount segments after key.
func (t *Table) HoldRequest(id ID, title viewer.Title, key segment.Key, extraCount uint32) (release func(), err error) {
	if t.heldCount.Load() >= maxHeldRequests {
		return nil, problem.Errorf(problem.Busy, "the gateway already holds its limit of %d requests", maxHeldRequests)
	}
	if id.Name == "" {
		stated := viewer.BuildRequestDemand(title, key, extraCount, demand.Must, 0)
		stated.Session.Client = id.Client
		withdraw := t.StateDemand(stated)
		t.heldCount.Add(1)
		return func() {
			withdraw()
			t.heldCount.Add(-1)
		}, nil
	}
	var isHeld bool
	t.UseViewer(id, func(now time.Duration, v *viewer.Viewer) { isHeld = v.HoldJoinedRequest(now, title, key, extraCount) })
	if !isHeld {
		return nil, problem.Errorf(problem.Busy, "the session already waits for its limit of %d segments", viewer.MaxHeldSegments)
	}
	t.heldCount.Add(1)
	return func() {
		t.UseViewer(id, func(now time.Duration, v *viewer.Viewer) { v.ReleaseRequest(now, key) })
		t.heldCount.Add(-1)
	}, nil
}

// StateDemand states demand that belongs to no session, until withdraw is called.
func (t *Table) StateDemand(stated demand.Demand) (withdraw func()) {
	demandID := t.allocateDemandIDs()
	t.sink.SetDemand(demandID, stated)
	return func() { t.sink.WithdrawDemand(demandID) }
}

// CountSessions returns the number of sessions in the table.
func (t *Table) CountSessions() int64 { return t.sessionCount.Load() }

// CountHeldRequests returns the number of HoldRequest calls that were not released.
func (t *Table) CountHeldRequests() int64 { return t.heldCount.Load() }

// CountWatchSeconds returns the total time for which sessions were playing.
func (t *Table) CountWatchSeconds() int64 {
	return t.playingUpdateCount.Load() / int64(time.Second/viewer.UpdateInterval)
}

// allocateDemandIDs returns the first of viewer.IDCount unused IDs.
func (t *Table) allocateDemandIDs() demand.ID { return demand.ID(t.lastDemandID.Add(viewer.IDCount)) }

func (t *Table) updateShard(owner *shard) {
	owner.mutex.Lock()
	defer owner.mutex.Unlock()
	now := time.Since(t.startedAt)
	for id, current := range owner.sessions {
		if current.IsPlaying() {
			t.playingUpdateCount.Add(1)
		}
		if current.UpdateDemand(now); now-current.usedAt > idleTimeout {
			t.removeUnlessHoldingLocked(owner, id, now)
		}
	}
}

// evictSessionsLocked removes random sessions until the shard is below its limit. A
// session that is still in use is rebuilt by its next request.
func (t *Table) evictSessionsLocked(owner *shard, now time.Duration) {
	for id := range owner.sessions {
		if len(owner.sessions) < maxSessionsPerShard {
			return
		}
		t.removeUnlessHoldingLocked(owner, id, now)
	}
}

func (t *Table) removeUnlessHoldingLocked(owner *shard, id ID, now time.Duration) {
	if current := owner.sessions[id]; !current.HasHeldRequests() {
		current.WithdrawDemand(now)
		delete(owner.sessions, id)
		t.sessionCount.Add(-1)
	}
}
