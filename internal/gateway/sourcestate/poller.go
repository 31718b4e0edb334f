package sourcestate

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// SourceTimeout bounds a call of the source, and sourceWaitTimeout the wait for it of a request that can do without it.
	SourceTimeout     = 6 * time.Second
	sourceWaitTimeout = time.Second
	// maxPolledBytes holds about 100,000 titles. Each takes entryOverheadBytes, and idCopyCount times the length of its ID.
	maxPolledBytes, entryOverheadBytes, idCopyCount = 64 << 20, 512, 3
	// MaxSourceCalls bounds the threads that a hung file system can block. The Go runtime aborts at 10,000.
	MaxSourceCalls = 512
	// maxEvidenceAge is the age up to which an observation can replace what another gateway has recorded.
	maxEvidenceAge = time.Second
)

var errSourceTimeout = problem.Errorf(problem.Busy, "the source did not answer in time")

// IsSourceFailure reports whether err means that the source has failed or has not answered.
func IsSourceFailure(err error) bool {
	return errors.Is(err, errSourceTimeout) || problem.GetCode(err) == problem.SourceUnavailable
}

// poller caches what the source says about each title, and keeps it while the source is unreachable.
type poller[Value any] struct {
	// load returns the value that follows previous, which is zero at first.
	load func(ctx context.Context, id string, previous Value) (Value, error)
	// onLoad, if set, is called once a loaded value is the latest. It must not block.
	onLoad func(id string, value Value)
	// isFound, if set, reports whether value is that of a title that the source has.
	isFound func(value Value) bool
	// isListed, if set, reports whether a listing of the source has had title id.
	isListed func(id string) bool
	// A client can fill otherQueue by naming missing titles, so the titles that were found have their own.
	foundQueue, otherQueue *loadQueue
	states                 *otter.Cache[string, *pollState[Value]]
	lifetime               context.Context
}

// loadQueue runs at most MaxSourceCalls loads at once. Clients take turns.
type loadQueue struct {
	// loadCount includes the loads that wait for calls.
	loadCount atomic.Int64
	calls     *storeview.ReadQueue
}

func newLoadQueue() *loadQueue { return &loadQueue{calls: storeview.NewReadQueue(MaxSourceCalls)} }

func (q *loadQueue) isSaturated() bool { return q.loadCount.Load() >= MaxSourceCalls }

// Observation is the result of one call of the source.
type Observation[Value any] struct {
	// Value is the last known one if err is set.
	Value      Value
	Err        error
	observedAt time.Time
}

type pollState[Value any] struct {
	latest atomic.Pointer[Observation[Value]]

	mutex sync.Mutex
	// loaded is closed when the load in progress, which began at startedAt, ends. It is nil between loads.
	loaded    chan struct{}
	startedAt time.Time
}

func newPoller[Value any](lifetime context.Context, load func(context.Context, string, Value) (Value, error)) *poller[Value] {
	return &poller[Value]{
		lifetime: lifetime, load: load, foundQueue: newLoadQueue(), otherQueue: newLoadQueue(),
		states: otter.Must(&otter.Options[string, *pollState[Value]]{
			MaximumWeight: maxPolledBytes,
			Weigher:       func(id string, _ *pollState[Value]) uint32 { return uint32(entryOverheadBytes + idCopyCount*len(id)) },
		}),
	}
}

func (p *poller[Value]) getState(id string) *pollState[Value] {
	state, isCached := p.states.GetIfPresent(id)
	if !isCached {
		state = &pollState[Value]{}
		state.latest.Store(&Observation[Value]{})
		state, _ = p.states.SetIfAbsent(strings.Clone(id), state)
	}
	return state
}

// getLatest returns the latest observation of title id, which is zero before the first.
func (p *poller[Value]) getLatest(id string) *Observation[Value] { return p.getState(id).latest.Load() }

// updateLatest applies update to a copy of the latest observation of title id.
func (p *poller[Value]) updateLatest(id string, update func(*Observation[Value])) {
	state := p.getState(id)
	state.mutex.Lock()
	defer state.mutex.Unlock()
	updated := *state.latest.Load()
	update(&updated)
	state.latest.Store(&updated)
}

// reloadValue shares one call of the source among concurrent requests. It waits
// until ctx is done, or until that call has lasted timeout. With timeout 0 it queues no call behind others.
func (p *poller[Value]) reloadValue(ctx context.Context, id string, timeout time.Duration) *Observation[Value] {
	state := p.getState(id)
	state.mutex.Lock()
	queue := p.otherQueue
	if p.isFound != nil && p.isFound(state.latest.Load().Value) {
		queue = p.foundQueue
	}
	if state.loaded == nil && (timeout > 0 || !queue.isSaturated()) {
		queue.loadCount.Add(1)
		state.loaded, state.startedAt = make(chan struct{}), time.Now()
		go p.runLoad(strings.Clone(id), state, queue, storeview.Flow{ID: storeview.GetFlow(ctx).ID})
	}
	loaded, remaining := state.loaded, timeout-time.Since(state.startedAt)
	state.mutex.Unlock()
	select {
	case <-loaded:
		return state.latest.Load()
	case <-time.After(remaining):
	case <-ctx.Done():
	}
	return &Observation[Value]{Value: state.latest.Load().Value, Err: errSourceTimeout}
}

// confirmValue returns observed if it is recent enough to be recorded in the store, and otherwise asks the source again.
func (p *poller[Value]) confirmValue(ctx context.Context, id string, observed *Observation[Value]) *Observation[Value] {
	if time.Since(observed.observedAt) <= maxEvidenceAge {
		return observed
	}
	return p.reloadValue(ctx, id, SourceTimeout)
}

// runLoad ends after SourceTimeout, even though a call into a hung file system does not.
func (p *poller[Value]) runLoad(id string, state *pollState[Value], queue *loadQueue, flow storeview.Flow) {
	ctx, cancel := context.WithTimeout(p.lifetime, SourceTimeout)
	defer cancel()
	defer queue.loadCount.Add(-1)
	if queue == p.otherQueue && queue.isSaturated() && p.isListed != nil && p.isListed(id) {
		flow.ID = ^flow.ID // It takes turns with the client's unlisted titles.
	}
	results := make(chan Observation[Value], 1)
	if queue.calls.AcquirePermit(storeview.WithFlow(ctx, flow)) == nil {
		go func() {
			defer queue.calls.ReleasePermit()
			if value, err := p.load(ctx, id, state.latest.Load().Value); ctx.Err() == nil {
				results <- Observation[Value]{Value: value, Err: err}
			}
		}()
	}
	result := Observation[Value]{Err: errSourceTimeout}
	select {
	case result = <-results:
	case <-ctx.Done():
	}
	state.mutex.Lock()
	defer state.mutex.Unlock()
	if result.observedAt = time.Now(); result.Err != nil {
		result.Value = state.latest.Load().Value
	}
	state.latest.Store(&result)
	if result.Err == nil && p.onLoad != nil {
		p.onLoad(id, result.Value)
	}
	close(state.loaded)
	state.loaded = nil
}
