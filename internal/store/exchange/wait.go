package exchange

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxBatchesPerSecond = 1000
	maxBatchBurst       = 16
)

// Pacer delays a loop that would otherwise process thousands of tiny batches a
// second, each with its own packet or sync. It never delays light traffic.
type Pacer struct{ limiter *rate.Limiter }

// NewPacer returns a Pacer that allows a batch at once.
func NewPacer() Pacer { return Pacer{rate.NewLimiter(maxBatchesPerSecond, maxBatchBurst)} }

// WaitForBatch waits, for about a millisecond at most, until the next batch is due.
func (p Pacer) WaitForBatch() { time.Sleep(p.limiter.Reserve().Delay()) }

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

// AddJitter returns between 0.5 and 1.5 times delay, so that clients that failed together do not retry together.
func AddJitter(delay time.Duration) time.Duration { return delay/2 + rand.N(delay+1) }

// Sleep waits for duration. It returns the error of ctx if that ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(duration):
		return nil
	}
}
