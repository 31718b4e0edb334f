// Package wait provides wake-up signals, a cancellable sleep and an exponential backoff.
package wait

import (
	"context"
	"math/rand/v2"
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

// tickPhase keeps the ticks of different processes apart.
var tickPhase = rand.N(time.Second)

// SleepUntilTick waits for the next multiple of interval, and returns its number. Periodic tasks that use it share
// the wake-ups of the process, each of which costs more CPU time than most tasks, and interrupts an encode.
func SleepUntilTick(ctx context.Context, interval time.Duration) (tick int, _ error) {
	delay := ComputeTickDelay(interval)
	return int((time.Duration(time.Now().UnixNano()) + tickPhase + delay) / interval), Sleep(ctx, delay)
}

// ComputeTickDelay returns the time for which SleepUntilTick would wait.
func ComputeTickDelay(interval time.Duration) time.Duration {
	return interval - (time.Duration(time.Now().UnixNano())+tickPhase)%interval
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

// RunRounds sleeps and calls runRound until ctx is done, and skips the rounds in which canRun returns false.
// The delay grows only after consecutive failures, which it passes to onFailure.
func (b *Backoff) RunRounds(
	ctx context.Context, canRun func() bool, runRound func(context.Context) error, onFailure func(error),
) {
	for b.Sleep(ctx) == nil {
		if !canRun() {
			b.Reset()
		} else if err := runRound(ctx); err == nil {
			b.Reset()
		} else if ctx.Err() == nil {
			onFailure(err)
		}
	}
}
