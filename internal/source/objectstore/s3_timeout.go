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
	// fastByteSurplus is the size of the responses that were complete within progressInterval, minus that of the later ones.
	fastByteSurplus atomic.Int64
}

// recordCompletion adds a complete response, whose request was sent at startTime.
func (m *transferMeter) recordCompletion(byteCount int64, startTime time.Time) {
	if time.Since(startTime) > progressInterval {
		byteCount = -byteCount
	}
	m.fastByteSurplus.Add(byteCount)
}

// isSaturated reports whether intervalBytes, received in one progressInterval, reach minBytesPerSecond
// in total, but not for each open body. A restart then gains no bandwidth, and discards the received bytes.
// Hung or throttled bodies look the same, but beside them other responses are fast: fastByteSurplus exceeds startSurplus.
func (m *transferMeter) isSaturated(intervalBytes, startSurplus int64) bool {
	const minIntervalBytes = int64(minBytesPerSecond * progressInterval / time.Second)
	return intervalBytes >= minIntervalBytes && intervalBytes < minIntervalBytes*m.openBodyCount.Load() &&
		m.fastByteSurplus.Load() <= startSurplus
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
	startSurplus := t.meter.fastByteSurplus.Load()
	timer := time.AfterFunc(t.timeout-progressInterval, func() {
		t.waitForTimeout(ctx, startSurplus)
		cancel(context.DeadlineExceeded)
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// waitForTimeout must be called one progressInterval before the timeout. It also returns when ctx ends.
func (t *attemptTimer) waitForTimeout(ctx context.Context, startSurplus int64) {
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
		if !t.meter.isSaturated(t.meter.receivedBytes.Load()-storeBytes, startSurplus) ||
			time.Since(progressTime) >= maxIdleRatio*t.timeout {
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
