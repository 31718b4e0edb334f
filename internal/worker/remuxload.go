package worker

import (
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

const (
	remuxLoadInterval, remuxLoadSpan = time.Second, 4
	// initialRequestCost is the CPU time of a remux of 1 MB.
	initialRequestCost = 8 * time.Millisecond
	// maxRemuxShare leaves what the kernel gives an encode on a saturated core.
	maxRemuxShare = 0.9
	// Above lightRemuxShare, probes save CPU time instead of latency. See journal/remux-cost.md.
	lightRemuxShare = 0.1
)

// remuxLoad counts the work that runs in the worker's own process. It is safe for concurrent use.
type remuxLoad struct {
	// requestCount counts the remuxes and scans, and passCount the index passes, of the current interval.
	requestCount, passCount atomic.Int64
	runningPassCount        atomic.Int64
	// spareCount is the part of requestCount that only uses spare capacity.
	spareCount atomic.Int64
}

func (l *remuxLoad) addRemux(isSpare bool) {
	if l.requestCount.Add(1); isSpare {
		l.spareCount.Add(1)
	}
}

// addClaim returns the function that ends the claim.
func (l *remuxLoad) addClaim(track segment.Track) (endClaim func()) {
	if track.IsScan() {
		l.requestCount.Add(1)
	} else if track == segment.TrackIndexRecord {
		l.runningPassCount.Add(1)
		l.passCount.Add(1)
		return func() { l.runningPassCount.Add(-1) }
	}
	return func() {}
}

// measureRemuxShare keeps claim.Report.RemuxShare current for the worker's lifetime.
// Encoders are child processes, so while remuxes or scans arrive, the worker's own CPU time is taken to be theirs.
// An index pass takes the rest of its core, so during one their time is that which they had before.
// Remuxes with is_spare do not count, or one download would make newcomers and probes wait.
func (w *worker) measureRemuxShare(config Config) {
	share, requestCost := average.Moving{SampleCount: remuxLoadSpan}, average.Moving{Mean: float64(initialRequestCost)}
	for previous := readCPUTime(); wait.Sleep(w.lifetime, remuxLoadInterval) == nil; {
		current, requestCount := readCPUTime(), float64(w.load.requestCount.Swap(0))
		usedTime := float64(current - previous)
		if hasPass := w.load.passCount.Swap(w.load.runningPassCount.Load()) > 0; hasPass || requestCount == 0 {
			usedTime = min(usedTime, requestCount*requestCost.Mean)
		} else {
			requestCost.AddSample(usedTime/requestCount, remuxLoadSpan)
		}
		loadShare := max(1-float64(w.load.spareCount.Swap(0))/max(requestCount, 1), 0)
		usedCores := loadShare * usedTime / float64(remuxLoadInterval)
		previous = current
		spareCores := float64(max(config.Cores-config.Slots, 0))
		share.AddSample(min(max(usedCores-spareCores, 0)/float64(config.Slots), maxRemuxShare), remuxLoadSpan)
		w.update(func(time.Duration) { w.remuxShare = share.Mean })
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
