// Package wait provides wake-up signals, a cancellable sleep and an exponential backoff.
package wait

import (
	"context"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
)

// Signal wakes one goroutine. Notifications that arrive before it wakes are merged.
type Signal chan struct{}

// NewSignal returns a Signal with no pending notification.
func NewSignal() Signal { return make(Signal, 1) }

// Notify makes the next receive succeed. It never blocks.
func (s Signal) Notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Broadcast wakes any number of goroutines. The zero value is ready.
type Broadcast struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// GetChannel returns a channel that the next Notify closes.
func (b *Broadcast) GetChannel() <-chan struct{} {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel == nil {
		b.channel = make(chan struct{})
	}
	return b.channel
}

// Notify closes the channel that GetChannel has returned since the previous call.
func (b *Broadcast) Notify() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.channel != nil {
		close(b.channel)
		b.channel = nil
	}
}

// Sleep waits for duration. It returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}

// Backoff yields delays that double after each use. Each is randomized by up to
// half of its value, so that callers that failed together do not retry together.
type Backoff struct{ backoff.ExponentialBackOff }

// NewBackoff returns a Backoff whose mean delay grows from minDelay to maxDelay.
func NewBackoff(minDelay, maxDelay time.Duration) *Backoff {
	return &Backoff{backoff.ExponentialBackOff{
		InitialInterval: minDelay, MaxInterval: maxDelay, Multiplier: 2, RandomizationFactor: backoff.DefaultRandomizationFactor,
	}}
}

// Sleep waits for the next delay. It returns the error of ctx if that ends first.
func (b *Backoff) Sleep(ctx context.Context) error { return Sleep(ctx, b.NextBackOff()) }

// Retry calls attempt until it returns true, and sleeps after each failure. It returns the error of ctx if that ends first.
func (b *Backoff) Retry(ctx context.Context, attempt func() bool) error {
	for !attempt() {
		if err := b.Sleep(ctx); err != nil {
			return err
		}
	}
	return nil
}
