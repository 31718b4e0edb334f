package objectstore

import (
	"context"
	"io"
	"sync/atomic"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// progressInterval is the period over which transfer rates are measured, and the step by which a timeout is extended.
	progressInterval = firstAttemptTimeout / 2
	// maxIdleRatio bounds the time for which an extended attempt receives no bytes, relative to its timeout.
	maxIdleRatio = 4
)

// transferMeter counts the response bodies of all range requests of a store.
type transferMeter struct {
	receivedBytes, openBodyCount atomic.Int64
}

// isSaturated reports whether intervalBytes, received in one progressInterval, reach minBytesPerSecond
// in total, but not for each open body. A restart then gains no bandwidth, and discards the received bytes.
func (m *transferMeter) isSaturated(intervalBytes int64) bool {
	const minIntervalBytes = int64(minBytesPerSecond * progressInterval / time.Second)
	return intervalBytes >= minIntervalBytes && intervalBytes < minIntervalBytes*m.openBodyCount.Load()
}

// attemptTimer ends one attempt of a request, with its hedges, after timeout. It extends the timeout while the store is
// saturated, or while the response would be complete before the next attempt times out, but not beyond maxDeadline.
type attemptTimer struct {
	meter         *transferMeter
	timeout       time.Duration
	maxDeadline   time.Time
	responseBytes int64
	// receivedBytes excludes hedges.
	receivedBytes atomic.Int64
}

// startTimeout returns a context whose cause is context.DeadlineExceeded after the timeout.
func (t *attemptTimer) startTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(t.timeout-progressInterval, func() {
		t.waitForTimeout(ctx)
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// waitForTimeout must be called one progressInterval before the timeout. It also returns when ctx ends.
func (t *attemptTimer) waitForTimeout(ctx context.Context) {
	// The next attempt would have twice the timeout.
	progressTime, retryDeadline := time.Now(), time.Now().Add(progressInterval+2*t.timeout)
	for {
		storeBytes, attemptBytes := t.meter.receivedBytes.Load(), t.receivedBytes.Load()
		if wait.Sleep(ctx, progressInterval) != nil || !time.Now().Before(t.maxDeadline) {
			return
		}
		receivedBytes := t.receivedBytes.Load()
		if intervalBytes := receivedBytes - attemptBytes; intervalBytes > 0 {
			progressTime = time.Now()
			if t.responseBytes-receivedBytes <= intervalBytes*int64(time.Until(retryDeadline)/progressInterval) {
				continue
			}
		}
		if !t.meter.isSaturated(t.meter.receivedBytes.Load()-storeBytes) || time.Since(progressTime) >= maxIdleRatio*t.timeout {
			return
		}
	}
}

// meteredBody reports the progress of a response to its attemptTimer.
type meteredBody struct {
	io.Reader
	client attemptClient
}

func (b meteredBody) Read(buffer []byte) (int, error) {
	count, err := b.Reader.Read(buffer)
	b.client.timer.meter.receivedBytes.Add(int64(count))
	if !b.client.isHedge {
		b.client.timer.receivedBytes.Add(int64(count))
	}
	return count, err
}
