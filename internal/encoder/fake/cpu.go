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

// consumeCPU calls work, then computes until the thread has consumed cost of CPU time in all.
func consumeCPU(ctx context.Context, cost time.Duration, suspension *encoder.Suspension, work func() error) error {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	start, err := readThreadCPUTime()
	if err != nil {
		return err
	}
	if err := work(); err != nil {
		return err
	}
	for state := uint64(1); ctx.Err() == nil; runtime.KeepAlive(state) {
		if now, err := readThreadCPUTime(); err != nil || now-start >= cost {
			return err
		}
		if err := suspension.WaitUntilResumed(ctx); err != nil {
			return err
		}
		for range stepsPerCheck {
			state ^= state << 13
			state ^= state >> 7
			state ^= state << 17
		}
	}
	return ctx.Err()
}

func readThreadCPUTime() (time.Duration, error) {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &reading); err != nil {
		return 0, fmt.Errorf("read thread CPU time: %w", err)
	}
	return time.Duration(reading.Nano()), nil
}
