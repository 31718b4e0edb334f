package localrun

import (
	"context"
	"slices"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// slowGatewayInterval is the number of gateways of which one is slow.
	slowGatewayInterval = 10
	// slowShare is the share of the time in which a slow node can run.
	slowShare = 0.5
	// throttlePeriod is about one stop and one run of a slow node. stealPeriod is the time over which steal is measured.
	throttlePeriod, stealPeriod = 20 * time.Millisecond, 2 * time.Second
)

// listSlowNodes returns one gateway in ten, from the second on, and the first store node that the cut leaves, if there is one.
func (r *peakRun) listSlowNodes() []*node {
	if !r.HasSlowNodes {
		return nil
	}
	gateways, stores := r.Layout.listNodes(launcher.RoleGateway), r.Layout.listNodes(launcher.RoleStore)
	offset := min(1, len(gateways)-1)
	store := stores[max(slices.IndexFunc(stores, func(store *node) bool { return store.machine.Zone != r.getCutZone() }), 0)]
	return append(slices.DeleteFunc(gateways, func(gateway *node) bool { return gateway.ordinal%slowGatewayInterval != offset }),
		store)
}

// computeStopShare returns the share of the time for which to stop a slow node whose host takes stealShare.
func computeStopShare(stealShare float64) float64 {
	return 1 - slowShare/max(1-stealShare, slowShare)
}

// throttleProcess stops and continues the process until ctx ends. Unlike a busy neighbor, that spares a generator beside it.
func (n *node) throttleProcess(ctx context.Context) {
	for previous, stopShare := readMachineSample(), computeStopShare(0); ctx.Err() == nil; {
		for end := time.Now().Add(stealPeriod); time.Now().Before(end) && ctx.Err() == nil; {
			runTime := throttlePeriod
			if stopTime := time.Duration(stopShare * float64(throttlePeriod)); stopTime >= time.Millisecond {
				// A stop that lasts too long, because this process is delayed, earns a longer run.
				runTime = time.Duration(float64(n.stopBriefly(stopTime)) * (1 - stopShare) / stopShare)
			}
			_ = wait.Sleep(ctx, runTime)
		}
		current := readMachineSample()
		stopShare, previous = computeStopShare(current.subtractSample(previous).computeShare(stateSteal)), current
	}
}

// stopBriefly returns the time for which the process was stopped. It leaves a paused process so.
func (n *node) stopBriefly(duration time.Duration) time.Duration {
	n.signalMutex.Lock()
	defer n.signalMutex.Unlock()
	if n.isPaused {
		return duration
	}
	start := time.Now()
	_ = n.command.Process.Signal(syscall.SIGSTOP) // The samples show a node that has exited.
	time.Sleep(duration)
	_ = n.command.Process.Signal(syscall.SIGCONT)
	duration = time.Since(start)
	n.throttledNanoseconds.Add(int64(duration))
	return duration
}
