package fake

import (
	"context"
	"fmt"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dimora/playhead/internal/encoder"
)

// stepsPerCheck takes about 50 microseconds, which bounds both the overshoot of
// the cost and the reaction to a suspension.
const stepsPerCheck = 20_000

// maxBurstCost is below the 10 ms after which the runtime preempts a goroutine. Preempting one that is locked
// to its thread puts that thread to sleep until a second thread has woken it, which idles the slot.
const maxBurstCost = 8 * time.Millisecond

// consumeCPU calls work, then computes until its threads have consumed cost of CPU time in all.
func consumeCPU(ctx context.Context, cost time.Duration, suspension *encoder.Suspension, work func() error) error {
	for ctx.Err() == nil {
		if isSuspended, changed := suspension.GetState(); isSuspended {
			select {
			case <-changed:
			case <-ctx.Done():
			}
			continue
		}
		consumed, err := runBurst(ctx, min(cost, maxBurstCost), suspension, work)
		if cost -= consumed; err != nil || cost <= 0 {
			return err
		}
		work = func() error { return nil }
		runtime.Gosched()
	}
	return ctx.Err()
}

// runBurst is consumeCPU on one thread. It ends early at a suspension or cancellation.
func runBurst(
	ctx context.Context, cost time.Duration, suspension *encoder.Suspension, work func() error,
) (consumed time.Duration, err error) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, err := readThreadCPUTime()
	if err != nil {
		return 0, err
	}
	if err := work(); err != nil {
		return 0, err
	}
	for state := uint64(1); ; runtime.KeepAlive(state) {
		now, err := readThreadCPUTime()
		if isSuspended, _ := suspension.GetState(); err != nil || now-start >= cost || isSuspended || ctx.Err() != nil {
			return now - start, err
		}
		for range stepsPerCheck {
			state ^= state << 13
			state ^= state >> 7
			state ^= state << 17
		}
	}
}

func readThreadCPUTime() (time.Duration, error) {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		return 0, fmt.Errorf("read thread CPU time: %w", err)
	}
	return time.Duration(reading.Nano()), nil
}
