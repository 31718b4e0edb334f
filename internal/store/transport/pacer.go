package transport

import (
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
