package storeclient

import (
	"context"
	"fmt"
	"math/rand/v2"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/exchange"
	"github.com/dimora/playhead/internal/store/index"
)

// maxBatchedBytes is the size above which an object fills enough packets by itself.
const maxBatchedBytes = 16 << 10

// Publish makes data the object of key unless the key already has one, and
// returns the entry that holds the key. It retries until ctx ends, except after
// problem.StoreFull and ErrRetired. The caller must not modify data afterwards,
// because a hedged request may still be queued.
func (c *Client) Publish(
	ctx context.Context, key segment.Key, data []byte, isSealed bool,
) (winner Entry, isWinner bool, err error) {
	return c.publishThrough(ctx, key, key, data, isSealed)
}

// PublishBatched is Publish, but a small object waits up to exchange.TickInterval.
// All that wait together go to one node in one message, which costs less CPU at both ends.
func (c *Client) PublishBatched(
	ctx context.Context, key segment.Key, data []byte, isSealed bool,
) (winner Entry, isWinner bool, err error) {
	if len(data) > maxBatchedBytes {
		return c.Publish(ctx, key, data, isSealed)
	}
	tick, err := exchange.WaitForTick(ctx)
	if err != nil {
		return Entry{}, false, err
	}
	return c.publishThrough(ctx, key, segment.Key{Index: c.coordinatorSeed + tick}, data, isSealed)
}

func (c *Client) publishThrough(
	ctx context.Context, key, routingKey segment.Key, data []byte, isSealed bool,
) (winner Entry, isWinner bool, err error) {
	if isSealed {
		if c.config.Sealer == nil {
			return Entry{}, false, fmt.Errorf("no segment key is configured to seal %s", key)
		}
		if data, err = c.config.Sealer.Seal(key, data); err != nil {
			return Entry{}, false, fmt.Errorf("seal %s: %w", key, err)
		}
	}
	if err := storepb.CheckObjectSize(len(data)); err != nil {
		return Entry{}, false, fmt.Errorf("publish %s: %w", key, err)
	}
	upload, checksum := rand.Uint64(), storepb.ComputeChecksum(data)
	winner, _, err = c.requestEntry(ctx, key, routingKey, &c.publishLatency, &storepb.Request{
		Operation: storepb.Operation_PUBLISH, Data: data, Checksum: checksum, IsSealed: isSealed, Upload: upload,
		IsBatched: routingKey != key,
	})
	if winner.Revision > 0 {
		// A recode between two attempts has replaced the upload ID.
		return winner, winner.Digest == segment.ComputeDigest(data), nil
	}
	return winner, err == nil && winner.Placement.Upload == index.UploadID(upload), err
}
