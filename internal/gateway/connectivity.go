package gateway

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	connectivityCheckInterval = 100 * time.Millisecond
	// isolationCheckCount consecutive checks must fail, so that a gateway that was paused can reconnect first.
	isolationCheckCount = 3
)

// connectivity detects that the gateway reaches no other node. Its viewers are then better served by any other gateway.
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
	isReachable := func(member client.StoreMember) bool {
		return member.State != storeclient.StateUnreachable && member.State != storeclient.StateLost
	}
	return slices.ContainsFunc(storeStatus.Members, isReachable)
}

// isClusterReachable uses the network only while no store node sends heartbeats.
func isClusterReachable(ctx context.Context, store httpapi.Store, schedulers httpapi.Schedulers) bool {
	if isStoreReachable(ctx, store) {
		return true
	}
	// Unlike GetStatus, this fails at once if no scheduler sends heartbeats.
	_, err := schedulers.GetTimeline(ctx, segment.TitleVersion{})
	return err == nil
}
