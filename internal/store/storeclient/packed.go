package storeclient

import (
	"context"
	"errors"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

// coldTierOutageTimeout is below the minute after which a worker abandons a publish.
const coldTierOutageTimeout = 50 * time.Second

type packedReadHookKey struct{}

// WithPackedReadHook returns a context with which Get and Read call hook, in the caller's
// goroutine, before they read from the cold tier. They fail with its error.
func WithPackedReadHook(ctx context.Context, hook func() error) context.Context {
	return context.WithValue(ctx, packedReadHookKey{}, hook)
}

// RunPackedReadHook calls the hook of WithPackedReadHook, if ctx has one.
func RunPackedReadHook(ctx context.Context) error {
	if hook, hasHook := ctx.Value(packedReadHookKey{}).(func() error); hasHook {
		return hook()
	}
	return nil
}

// readPackedObject asks each node at most once. The nodes have retried already,
// and waiting for an unavailable tier would occupy the gateway's permits for other reads.
func (c *Client) readPackedObject(ctx context.Context, packed model.Entry) (Object, error) {
	if err := RunPackedReadHook(ctx); err != nil {
		return Object{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		// As in Read, the wait for grants has no timeout. The nodes limit their own wait for the tier.
		for wait.Sleep(ctx, readTimeout) == nil && c.pool.HasQueuedReads() {
			continue
		}
	}()
	entry, data, err := c.pool.ReadPackedObject(ctx, packed, storepb.Priority_URGENT)
	if err == nil {
		return c.openObject(entry, data)
	}
	if errors.Is(err, model.ErrDestroyed) {
		if _, refreshError := c.RefreshEntry(ctx, packed.Key); refreshError != nil {
			return Object{}, refreshError // A purge may have deleted the pack.
		}
	}
	return Object{}, err
}

// isFreeingSpace reports whether full nodes move segments to the cold tier, so that a publish only has to wait.
func (c *Client) isFreeingSpace() bool { return c.pool.GetView().HasWritableColdTier }

// mayFreeSpace is isFreeingSpace, and also holds during the first coldTierOutageTimeout of an outage of the tier.
func (c *Client) mayFreeSpace() bool {
	view := c.pool.GetView()
	return c.HasColdTier() && (view.HasWritableColdTier || time.Since(view.ColdTierChangeTime) < coldTierOutageTimeout)
}

// HasColdTier does not block.
func (c *Client) HasColdTier() bool { return c.describeColdTier() != nil }

func (c *Client) describeColdTier() *client.ColdTierStatus {
	state := c.pool.GetNewestState().GetColdTier()
	if state == nil {
		return nil
	}
	return &client.ColdTierStatus{
		IsWritable: c.isFreeingSpace(), SegmentCount: int64(state.EntryCount),
		PackCount: int64(state.PackCount), StoredBytes: int64(state.PackBytes),
	}
}
