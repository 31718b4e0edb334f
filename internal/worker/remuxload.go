package worker

import (
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/wait"
)

const (
	remuxLoadInterval, remuxLoadSpan = time.Second, 4
	// maxRemuxShare leaves what the kernel gives an encode on a saturated core.
	maxRemuxShare = 0.9
	// Above lightRemuxShare, probes are a large part of the load. They then save CPU time instead of latency, and above
	// heavyRemuxShare a direct probe, which duplicates a claim, is refused. See journal/remux-cost.md.
	lightRemuxShare, heavyRemuxShare = 0.1, 0.2
)

// measureRemuxShare keeps claim.Report.RemuxShare current for the worker's lifetime.
// Encoders are child processes, so while remuxes arrive, the worker's own CPU time is taken to be theirs.
func (w *worker) measureRemuxShare(server *remuxServer, config Config) {
	share := average.Moving{SampleCount: remuxLoadSpan}
	for previous := readCPUTime(); wait.Sleep(w.lifetime, remuxLoadInterval) == nil; {
		current, usedCores := readCPUTime(), 0.0
		if server.hasRemuxed.Swap(false) {
			usedCores = float64(current-previous) / float64(remuxLoadInterval)
		}
		previous = current
		spareCores := float64(max(config.Cores-config.Slots, 0))
		share.AddSample(min(max(usedCores-spareCores, 0)/float64(config.Slots), maxRemuxShare), remuxLoadSpan)
		server.isHeavilyLoaded.Store(share.Mean > heavyRemuxShare)
		w.update(func(time.Duration) { w.remuxShare = share.Mean })
	}
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
