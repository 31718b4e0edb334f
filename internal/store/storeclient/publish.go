package storeclient

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxBatchedBytes is the size above which an object fills enough packets by itself.
	maxBatchedBytes = 16 << 10
	// The resend delays apply to a retry that transfers the object again.
	minResendDelay = 100 * time.Millisecond
	maxResendDelay = 400 * time.Millisecond
)

// Publish makes data the object of key unless the key already has one, and
// returns the entry that holds the key. It retries until ctx ends, except after
// problem.StoreFull and ErrRetired. The caller must not modify data afterwards,
// because a hedged request may still be queued.
func (c *Client) Publish(
	ctx context.Context, key segment.Key, data []byte, isSealed bool,
) (winner model.Entry, isWinner bool, err error) {
	return c.PublishContent(ctx, key, Content{Data: data, IsSealed: isSealed})
}

// PublishContent is Publish with all options.
func (c *Client) PublishContent(
	ctx context.Context, key segment.Key, content Content,
) (winner model.Entry, isWinner bool, err error) {
	data := content.Data
	if content.IsSealed {
		if c.config.Sealer == nil {
			return model.Entry{}, false, fmt.Errorf("no segment key is configured to seal %s", key)
		}
		if data, err = c.config.Sealer.Seal(key, data); err != nil {
			return model.Entry{}, false, fmt.Errorf("seal %s: %w", key, err)
		}
	}
	upload, checksum := rand.Uint64(), storepb.ComputeChecksum(data)
	request := &storepb.Request{
		Operation: storepb.Operation_PUBLISH, Data: data, Checksum: checksum, IsSealed: content.IsSealed, Upload: upload,
		Provenance: content.Provenance,
	}
	if err := request.CheckSizes(); err != nil {
		return model.Entry{}, false, fmt.Errorf("publish %s: %w", key, err)
	}
	call := c.newEntryCall(key, &c.publishLatency, request)
	winner, _, err = call.decodeResult(c.retryPublish(ctx, call, !content.IsDeferrable))
	if winner.Revision > 0 {
		// A recode between two attempts has replaced the upload ID.
		return winner, winner.Digest == segment.ComputeDigest(data), nil
	}
	return winner, err == nil && winner.Placement.Upload == model.UploadID(upload), err
}

// retryPublish keeps the window slot during the backoff, so that the window also limits the rate of failed attempts.
func (c *Client) retryPublish(ctx context.Context, call *entryCall, isUrgent bool) error {
	backoff, byteCount := wait.NewBackoff(minResendDelay, maxResendDelay), len(call.template.Data)
	attempt := func(batch transport.Batch) bool {
		routingKey := call.key
		if batch.HasWaited && byteCount <= maxBatchedBytes {
			routingKey = segment.Key{Index: batch.Number} // The batch goes to one node, in one message.
		}
		if call.sendAttempt(ctx, routingKey) {
			return true
		}
		if slices.ContainsFunc(c.pool.GetMembers(), func(member transport.Member) bool { return member.CheckPublish() == nil }) {
			_ = backoff.Sleep(ctx)
		} else {
			// No object is sent until a heartbeat changes a state.
			backoff.Reset()
			_ = wait.Sleep(ctx, transport.TickInterval/4)
		}
		return false
	}
	// A client that is still connecting has seen no overload.
	err := retryWithBackoff(ctx, func() bool { return len(c.pool.GetMembers()) > 0 })
	for err == nil && !c.publishWindow.RunAttempt(ctx, isUrgent, byteCount, attempt) {
		err = ctx.Err()
	}
	return err
}
