package localrun

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/wait"
)

// The phases that have an effect.
const phaseArrivals, phaseStorm, phasePaused, phaseKilled, phaseCut = "arrivals", "storm", "paused", "killed", "cut"

// phaseSteady is the phase with which the report compares the others.
const phaseSteady = "steady"

// pausedInterval is the number of workers of which one pauses.
const pausedInterval = 20

// Phase is a period of the trace. The fault that it names lasts until its end.
type Phase struct {
	Name    string
	Seconds int
}

// PeakPhases lists the phases in their order, with their default lengths.
var PeakPhases = []Phase{
	{phaseArrivals, 120}, {phaseSteady, 20}, {phaseStorm, 20}, {phasePaused, 30}, {"resumed", 5},
	{phaseKilled, 10}, {"restarted", 5}, {phaseCut, 60}, {"returned", 20}, {"normal", 40},
}

// EncodePhases replaces PeakPhases if all viewers play encodes.
var EncodePhases = []Phase{{phaseSteady, 120}}

// findPhase returns the trace times of the phase name, or zeros.
func findPhase(phases []Phase, name string) (start, end time.Duration) {
	for _, phase := range phases {
		if start, end = end, end+time.Duration(phase.Seconds)*time.Second; phase.Name == name {
			return start, end
		}
	}
	return 0, 0
}

// runPhases injects this machine's faults, and samples each phase.
func (r *peakRun) runPhases(ctx context.Context, start time.Time) error {
	err := wait.Sleep(ctx, time.Until(start))
	throttleCtx, stopThrottling := context.WithCancel(ctx)
	var throttles sync.WaitGroup
	defer throttles.Wait()
	defer stopThrottling()
	for _, slow := range r.listSlowNodes() {
		if slow.machine == r.machine {
			throttles.Go(func() { slow.throttleProcess(throttleCtx) })
		}
	}
	previous := r.readSample(ctx)
	for _, phase := range r.Phases {
		if err == nil {
			r.Logger.Info("phase started", "phase", phase.Name)
			err = r.setFault(ctx, phase.Name, true)
		}
		if err != nil {
			return err
		}
		_, end := findPhase(r.Phases, phase.Name)
		_ = wait.Sleep(ctx, time.Until(start.Add(end)))
		err = r.setFault(ctx, phase.Name, false)
		current := r.readSample(ctx)
		r.result.Samples = append(r.result.Samples, current.subtractSample(previous))
		maps.Copy(previous, current) // A series that could not be read keeps its last value.
	}
	return err
}

// getCutZone returns the zone of the first store node.
func (r *peakRun) getCutZone() string { return r.Layout.listNodes(launcher.RoleStore)[0].machine.Zone }

func (r *peakRun) setFault(ctx context.Context, phaseName string, isOn bool) error {
	signal, isCut := syscall.SIGCONT, phaseName == phaseCut && r.machine.Zone == r.getCutZone()
	if isOn {
		signal = syscall.SIGSTOP
	}
	// A generator must keep its network, so the gateway beside it pauses instead.
	if isCut && !r.machine.hasRole(roleViewers) {
		return r.setPartition(ctx, isOn)
	}
	for _, node := range r.machine.nodes {
		isKilled := phaseName == phaseKilled && node.role == launcher.RoleScheduler && node.ordinal == 0
		isPaused := phaseName == phasePaused && node.role == launcher.RoleWorker && node.ordinal%pausedInterval == 0
		switch {
		case isCut && node.command != nil, isPaused:
			node.sendSignal(signal)
		case isKilled && isOn:
			node.killProcess()
		case isKilled:
			return r.startNode(ctx, node)
		}
	}
	return ctx.Err()
}

// setPartition drops everything that this machine sends to other zones.
func (r *peakRun) setPartition(ctx context.Context, isOn bool) error {
	var script strings.Builder
	for _, machine := range r.Layout {
		if machine.Zone != r.machine.Zone {
			address, err := net.ResolveIPAddr("ip4", machine.Host)
			if err != nil {
				return err
			}
			fmt.Fprintln(&script, "route", map[bool]string{true: "add", false: "delete"}[isOn], "blackhole", address)
		}
	}
	command := exec.CommandContext(context.WithoutCancel(ctx), "ip", "-batch", "-")
	command.Stdin = strings.NewReader(script.String())
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip route: %w: %s", err, output)
	}
	return nil
}

// observeMoves records when each session that used the cut zone gets its first answer from another,
// and counts those whose requests have failed without such an answer.
func (r *peakRun) observeMoves(start time.Time) func(load.Exchange) {
	cutStart, cutEnd := findPhase(r.Phases, phaseCut)
	isInOtherZone := func(gateway *node) bool { return gateway.machine.Zone != r.getCutZone() }
	cutURLs := listAddresses(slices.DeleteFunc(r.listGateways(), isInOtherZone), "http://")
	var mutex sync.Mutex
	// hasFailed has a key for each session whose latest answer came from the cut zone.
	hasFailed := map[string]bool{}
	return func(exchange load.Exchange) {
		at := exchange.End.Sub(start)
		if at >= cutEnd || errors.Is(exchange.Err, context.Canceled) {
			return
		}
		mutex.Lock()
		defer mutex.Unlock()
		hadFailed, wasInCutZone := hasFailed[exchange.SessionID]
		switch {
		case exchange.Err == nil && slices.Contains(cutURLs, exchange.GatewayURL):
			hasFailed[exchange.SessionID] = hadFailed
		case exchange.Err == nil && wasInCutZone:
			if delete(hasFailed, exchange.SessionID); at > cutStart {
				r.result.MoveTimes.Add(at - cutStart)
			}
			if hadFailed {
				r.result.UnmovedCount--
			}
		case wasInCutZone && !hadFailed && at > cutStart:
			hasFailed[exchange.SessionID] = true
			r.result.UnmovedCount++
		}
	}
}
