package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/peercache"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/worker/workerclient"
)

const (
	connectivityCheckInterval = 100 * time.Millisecond
	// isolationCheckCount consecutive checks must fail, so that a gateway that was paused can reconnect first.
	isolationCheckCount = 3
	// maxDisagreementCount checks allow for a node that notices an outage later, or its end earlier.
	maxDisagreementCount = 8
	// peerMemoryCount checks cover the time by which the loss of other gateways can be noticed before that of the store.
	peerMemoryCount = 30
)

// connectivity detects that the gateway is cut off from one role. Its viewers are then better served by another gateway.
type connectivity struct {
	current atomic.Pointer[context.Context]
	cancel  context.CancelCauseFunc
	cause   error
}

func newConnectivity(cause error) *connectivity {
	c := &connectivity{cause: cause}
	c.renewContext()
	return c
}

// startConnectivity returns the getContext of a connectivity that polls isReachable until ctx is done.
func startConnectivity(
	ctx context.Context, components *sync.WaitGroup, cause error, isReachable func() bool,
) func() context.Context {
	c := newConnectivity(cause)
	components.Go(func() { c.monitorCluster(ctx, isReachable) })
	return c.getContext
}

// startContacts follows the gateway's contact with the other roles until ctx is done. group can be nil.
func startContacts(
	ctx context.Context, components *sync.WaitGroup, store httpapi.Store, schedulers schedulerStates,
	workers *workerclient.Pool, group *peercache.Group,
) httpapi.Contacts {
	exchangeContact, countPeers := func(bool) bool { return false }, func() int64 { return 0 }
	if group != nil {
		exchangeContact, countPeers = group.ExchangeSchedulerContact, group.CountAnsweringPeers
	}
	return httpapi.Contacts{
		GetClusterContext: startConnectivity(ctx, components, httpapi.ErrIsolated,
			newReachabilityCheck(ctx, store, schedulers, countPeers)),
		GetSchedulerContext: startConnectivity(ctx, components, httpapi.ErrNoScheduler, schedulers.HasReachableScheduler),
		GetSchedulerLinkContext: startConnectivity(ctx, components, httpapi.ErrNoScheduler,
			newSchedulerLinkCheck(schedulers, exchangeContact)),
		GetWorkerLinkContext: startConnectivity(ctx, components, httpapi.ErrNoWorker, func() bool {
			// The schedulers list their last worker even while it is silent, but then refuse demand.
			return workers.CheckContact() || !schedulers.HasAcceptingScheduler()
		}),
	}
}

// getContext returns a context that ends, with the cause of newConnectivity, when the gateway is cut off.
func (c *connectivity) getContext() context.Context { return *c.current.Load() }

func (c *connectivity) renewContext() {
	ctx, cancel := context.WithCancelCause(context.Background())
	c.current.Store(&ctx)
	c.cancel = cancel
}

// monitorCluster polls isReachable until ctx is done.
func (c *connectivity) monitorCluster(ctx context.Context, isReachable func() bool) {
	for ticks, failureCount := time.Tick(connectivityCheckInterval), 0; ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if isReachable() {
			if failureCount >= isolationCheckCount {
				c.renewContext()
			}
			failureCount = 0
		} else if failureCount++; failureCount == isolationCheckCount {
			c.cancel(c.cause)
		}
	}
}

func isStoreReachable(ctx context.Context, store httpapi.Store) bool {
	storeStatus, _ := store.GetStatus(ctx)
	return storeclient.HasMajorityContact(storeStatus)
}

// schedulerStates is the part of schedulerclient.Router that newReachabilityCheck uses.
type schedulerStates interface {
	HasReachableScheduler() bool
	HasAcceptingScheduler() bool
}

// newReachabilityCheck returns the isReachable of monitorCluster. Without the store, the gateway is isolated unless the
// schedulers confirm the outage by refusing demand. Every gateway then has the same fault, and holds its requests.
// Their refusal confirms nothing if other gateways were lost with the store: those may be on its side of a partition.
func newReachabilityCheck(
	ctx context.Context, store httpapi.Store, schedulers schedulerStates, countPeers func() int64,
) func() bool {
	disagreementCount, checkCount := 0, 0
	// peerCounts holds the results of countPeers at the last checks that reached the store.
	peerCounts := make([]int64, peerMemoryCount)
	return func() bool {
		if isStoreReachable(ctx, store) {
			disagreementCount, checkCount = 0, checkCount+1
			peerCounts[checkCount%peerMemoryCount] = countPeers()
			return true
		}
		if disagreementCount++; !schedulers.HasAcceptingScheduler() {
			disagreementCount = 0
		}
		return schedulers.HasReachableScheduler() && disagreementCount <= maxDisagreementCount &&
			countPeers() >= slices.Max(peerCounts)
	}
}

// newSchedulerLinkCheck returns an isReachable that is false if another gateway reaches a scheduler and this one does not.
// Without that evidence the schedulers may be down for all, and no gateway would do better than to hold its requests.
func newSchedulerLinkCheck(schedulers schedulerStates, exchangeContact func(hasScheduler bool) (hasPeer bool)) func() bool {
	disagreementCount := 0
	return func() bool {
		hasScheduler := schedulers.HasReachableScheduler()
		if disagreementCount++; !exchangeContact(hasScheduler) || hasScheduler {
			disagreementCount = 0
		}
		return disagreementCount <= maxDisagreementCount
	}
}
