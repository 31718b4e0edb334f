package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	connectivityCheckInterval = 100 * time.Millisecond
	// isolationCheckCount consecutive checks must fail, so that a gateway that was paused can reconnect first.
	isolationCheckCount = 3
	// maxDisagreementCount checks allow for a scheduler that notices an outage of the store later, or its end earlier.
	maxDisagreementCount = 8
)

// connectivity detects that the gateway is cut off from the store. Its viewers are then better served by any other gateway.
type connectivity struct {
	current atomic.Pointer[context.Context]
	cancel  context.CancelCauseFunc
}

func newConnectivity() *connectivity {
	c := &connectivity{}
	c.renewContext()
	return c
}

// getContext returns a context that ends, with cause httpapi.ErrIsolated, when the gateway is isolated.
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
			c.cancel(httpapi.ErrIsolated)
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
func newReachabilityCheck(ctx context.Context, store httpapi.Store, schedulers schedulerStates) func() bool {
	disagreementCount := 0
	return func() bool {
		hasStore := isStoreReachable(ctx, store)
		if disagreementCount++; hasStore || !schedulers.HasAcceptingScheduler() {
			disagreementCount = 0
		}
		return hasStore || schedulers.HasReachableScheduler() && disagreementCount <= maxDisagreementCount
	}
}
