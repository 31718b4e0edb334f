// Package workerclient sends a gateway's remux requests to workers.
package workerclient

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	reconnectInterval = 500 * time.Millisecond
	// maxCallsPerWorker bounds the responses that wait in a worker's memory for a congested link.
	maxCallsPerWorker = 32
	// maxStalledCallsPerWorker bounds the calls that no longer count for that, because no response has started.
	maxStalledCallsPerWorker = 16 * maxCallsPerWorker
	// assumedGatewayCount applies until the first call of SetGateways.
	assumedGatewayCount = 1024
)

// Unsealer opens the responses for encrypted titles, as keyring.Keyring does.
type Unsealer interface {
	OpenWithDigest(key segment.Key, digest segment.Digest, ciphertext []byte) ([]byte, error)
}

// Pool holds a connection to each worker of its subset. It is safe for concurrent use.
type Pool struct {
	// OnDamage, if set before the first call of Remux, receives each failure with problem.SourceDamaged.
	OnDamage func(ctx context.Context, title segment.TitleRef, failure error)
	// SubsetSize, if set before the first call of SetWorkers, is the least number of workers to use.
	SubsetSize int

	transport    rpc.Transport
	unsealer     Unsealer
	logger       *slog.Logger
	dialWarnings rate.Sometimes

	// meanLatency and meanTransferTime are moving averages over the calls to all workers, in nanoseconds.
	meanLatency, meanTransferTime atomic.Int64
	remuxHedging                  hedge.Policy
	// timeoutBudget bounds the requests that time out while no later one is answered.
	timeoutBudget hedge.Policy
	// latestAnsweredStart is the latest start of a request that has got its segments.
	latestAnsweredStart atomic.Pointer[time.Time]
	// minRoundTrip is the least time outside a worker until the first byte of a response, in nanoseconds, or zero.
	minRoundTrip atomic.Int64
	// silentCheckCount is the number of calls of CheckContact since the last response of any worker.
	silentCheckCount atomic.Int64
	// failedWorkers holds the workers that failed to build a segment. Its next request goes to others first.
	failedWorkers *otter.Cache[segment.Key, []*worker]
	// stalls is common to all workers, so that an answer from any of them ends the stall of a title.
	stalls fairshare.Stalls[segment.TitleVersion]

	mutex   sync.RWMutex
	workers map[string]*worker
	// listedAddresses and the gateways are in the order of sortByHash.
	listedAddresses            []string
	gatewayIndex, gatewayCount int
	// declines is the number of workers that decline one call.
	declines average.Moving
}

type worker struct {
	address string
	// connection carries all calls but remuxes, and shows whether the worker is reachable.
	connection *grpc.ClientConn
	remuxes    *http.Transport
	// lifetime ends when the worker is removed.
	lifetime    context.Context
	endLifetime context.CancelFunc
	addressHash uint64
	callPermits *fairshare.Limiter[segment.TitleVersion]
	latestCall  atomic.Pointer[latencySample]
	// answerCount counts the segments that the worker has copied.
	answerCount atomic.Int64
	latestStall atomic.Pointer[stalledRequest]
}

// NewPool returns a pool without workers. unsealer is required only for encrypted titles. The caller must call Run.
func NewPool(transport rpc.Transport, unsealer Unsealer, logger *slog.Logger) *Pool {
	return &Pool{
		transport: transport, unsealer: unsealer, logger: logger, workers: map[string]*worker{},
		gatewayIndex: rand.IntN(assumedGatewayCount), gatewayCount: assumedGatewayCount,
		dialWarnings: rate.Sometimes{Interval: time.Minute}, timeoutBudget: hedge.Policy{CreditPerSecond: timeoutsPerSecond},
		failedWorkers: otter.Must(&otter.Options[segment.Key, []*worker]{
			MaximumSize: maxFailedSegments, ExpiryCalculator: otter.ExpiryWriting[segment.Key, []*worker](failureLifetime),
		}),
	}
}

// Run keeps the connections open until ctx is done.
func (p *Pool) Run(ctx context.Context) {
	defer p.SetWorkers(nil)
	for wait.Sleep(ctx, reconnectInterval) == nil {
		p.mutex.Lock()
		p.updateMembersLocked()
		p.mutex.Unlock()
	}
}

func (p *Pool) addMemberLocked(address string) {
	connection, err := p.transport.Dial(address)
	if err != nil {
		p.dialWarnings.Do(func() { p.logger.Warn("cannot connect to a worker", "address", address, "error", err) })
		return
	}
	lifetime, endLifetime := context.WithCancel(context.Background())
	p.workers[address] = &worker{
		remuxes: p.transport.NewHTTPTransport(maxCallsPerWorker), lifetime: lifetime, endLifetime: endLifetime,
		address: address, connection: connection, addressHash: segment.HashTitle(address),
		callPermits: fairshare.NewLimiter(fairshare.NewSemaphore[segment.TitleVersion](maxCallsPerWorker), &p.stalls,
			fairshare.StallLimits{RetryWeight: maxCallsPerWorker / 2, OverflowWeight: maxStalledCallsPerWorker}),
	}
}

// removeMemberLocked cancels the calls to member after gracePeriod.
func (p *Pool) removeMemberLocked(member *worker, gracePeriod time.Duration) {
	delete(p.workers, member.address)
	time.AfterFunc(gracePeriod, func() {
		member.endLifetime()
		// Both wait for the peer.
		go member.connection.Close()
		member.remuxes.CloseIdleConnections()
	})
}

// HasReachableWorker reports whether a remux is expected to succeed.
func (p *Pool) HasReachableWorker() bool { return p.selectWorker(0, nil) != nil }

func (w *worker) callRemux(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(w.lifetime, cancel)()
	return workerpb.CallRemux(ctx, w.remuxes, w.address, request)
}

func (w *worker) isReachable() bool {
	state := w.connection.GetState()
	return state == connectivity.Ready || state == connectivity.Idle
}
