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
	"github.com/dimora/playhead/internal/source"
)

const (
	// SourceTimeout is the silence of the source after which a load fails. A request that can do without the source stops waiting
	// after a silence of sourceWaitTimeout, or of twice the time that the source's answers have lately taken.
	SourceTimeout     = 6 * time.Second
	sourceWaitTimeout = time.Second
	// maxPolledBytes holds about 100,000 titles. Each takes entryOverheadBytes, and idCopyCount times the length of its ID.
	maxPolledBytes, entryOverheadBytes, idCopyCount = 64 << 20, 512, 3
	// MaxSourceCalls bounds the threads that a hung file system can block. The Go runtime aborts at 10,000.
	MaxSourceCalls = 512
	// maxEvidenceAge is the age up to which an observation can replace what another gateway has recorded.
	maxEvidenceAge = time.Second
)

var (
	errSourceTimeout = problem.Errorf(problem.Busy, "the source did not answer in time")
	// errLoadPending is no outage, so the last known value cannot replace the result.
	errLoadPending = problem.Errorf(problem.Busy, "the look-up of the title in the source has not ended yet")
)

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
	// observesAnswers makes each answer of the source restart the timeouts. It needs loads of few requests.
	observesAnswers bool
	// answerDelay is the loadProgress.firstAnswerDelay of the last load that has succeeded.
	answerDelay atomic.Int64
	// isSourceReadable is Config.IsSourceReadable.
	isSourceReadable func() bool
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
	// progress is nil between loads.
	progress *loadProgress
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
// until ctx is done, or until the source has been silent for timeout. With timeout 0 it queues no call behind others.
func (p *poller[Value]) reloadValue(ctx context.Context, id string, timeout time.Duration) *Observation[Value] {
	state := p.getState(id)
	state.mutex.Lock()
	queue := p.otherQueue
	if p.isFound != nil && p.isFound(state.latest.Load().Value) {
		queue = p.foundQueue
	}
	if state.progress == nil && (timeout > 0 || !queue.isSaturated()) {
		queue.loadCount.Add(1)
		state.progress = newLoadProgress()
		go p.runLoad(strings.Clone(id), state, state.progress, queue, storeview.Flow{ID: storeview.GetFlow(ctx).ID})
	}
	progress := state.progress
	state.mutex.Unlock()
	err := errSourceTimeout
	if timeout > 0 {
		if p.isSourceReadable == nil || p.isSourceReadable() { // No load updates answerDelay during an outage.
			timeout = max(timeout, min(2*time.Duration(p.answerDelay.Load()), SourceTimeout))
		}
		if err = progress.waitWhileAnswered(ctx, progress.done, timeout); err == nil {
			return state.latest.Load()
		}
	}
	return &Observation[Value]{Value: state.latest.Load().Value, Err: err}
}

// confirmValue returns observed if it is recent enough to be recorded in the store, and otherwise asks the source again.
func (p *poller[Value]) confirmValue(ctx context.Context, id string, observed *Observation[Value]) *Observation[Value] {
	if time.Since(observed.observedAt) <= maxEvidenceAge {
		return observed
	}
	return p.reloadValue(ctx, id, SourceTimeout)
}

// runLoad ends after a silence of SourceTimeout, even though a call into a hung file system does not.
func (p *poller[Value]) runLoad(
	id string, state *pollState[Value], progress *loadProgress, queue *loadQueue, flow storeview.Flow,
) {
	ctx, cancel := context.WithCancel(context.WithValue(p.lifetime, progressKey{}, progress))
	defer cancel()
	if p.observesAnswers {
		ctx = source.ObserveAnswers(ctx, progress.recordAnswer)
	}
	defer queue.loadCount.Add(-1)
	if queue == p.otherQueue && queue.isSaturated() && p.isListed != nil && p.isListed(id) {
		flow.ID = ^flow.ID // It takes turns with the client's unlisted titles.
	}
	var loaded Observation[Value]
	done := make(chan struct{})
	go func() {
		if queue.calls.AcquirePermit(storeview.WithFlow(ctx, flow)) != nil {
			return
		}
		defer queue.calls.ReleasePermit()
		if loaded.Value, loaded.Err = p.load(ctx, id, state.latest.Load().Value); ctx.Err() == nil {
			close(done)
		}
	}()
	result := Observation[Value]{Err: errSourceTimeout}
	if progress.waitWhileAnswered(ctx, done, SourceTimeout) == nil {
		if result = loaded; result.Err == nil {
			p.answerDelay.Store(int64(progress.getFirstAnswerDelay()))
		}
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
	close(progress.done)
	state.progress = nil
}
