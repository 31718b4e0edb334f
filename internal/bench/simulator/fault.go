package simulator

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
)

// Values of Fault.Kind.
const (
	// FaultKill closes the workers' connections and loses their encodes. They restart when the fault ends.
	FaultKill = "kill"
	// FaultPause freezes the workers with their connections open.
	FaultPause = "pause"
	// FaultKillScheduler and FaultKillGateway are FaultKill for those roles. They need a DistributedPolicy.
	FaultKillScheduler = "kill-scheduler"
	FaultKillGateway   = "kill-gateway"
	// FaultSlowStore leaves the store a share of Config.StoreBytesPerSecond.
	FaultSlowStore = "slow-store"
)

// FaultKinds lists the values of Fault.Kind.
var FaultKinds = []string{FaultKill, FaultPause, FaultKillScheduler, FaultKillGateway, FaultSlowStore}

// Fault affects a share of the nodes of one role from trace time At for Duration.
type Fault struct {
	Kind         string
	Share        float64
	At, Duration time.Duration
}

// ParseFault reads KIND:SHARE:AT:DURATION, such as "kill:0.3:100s:30s".
func ParseFault(text string) (Fault, error) {
	if fields := strings.Split(text, ":"); len(fields) == 4 && slices.Contains(FaultKinds, fields[0]) {
		share, shareErr := strconv.ParseFloat(fields[1], 64)
		at, atErr := time.ParseDuration(fields[2])
		duration, durationErr := time.ParseDuration(fields[3])
		if errors.Join(shareErr, atErr, durationErr) == nil && share > 0 && share <= 1 &&
			min(at, duration) >= 0 && max(at, duration) <= trace.MaxSeconds*time.Second {
			return Fault{Kind: fields[0], Share: share, At: at, Duration: duration}, nil
		}
	}
	return Fault{}, fmt.Errorf("fault is %q, expected %s:SHARE:AT:DURATION, such as kill:0.3:100s:30s", text,
		strings.Join(FaultKinds, "|"))
}

func (f Fault) countAffected(nodeCount int) int {
	return max(int(math.Round(f.Share*float64(nodeCount))), 1)
}

func (s *Simulation) startFault(fault Fault) {
	switch distributed, _ := s.policy.(DistributedPolicy); fault.Kind {
	case FaultKillScheduler:
		for index := range fault.countAffected(distributed.CountSchedulers()) {
			distributed.SetSchedulerRunning(index, false)
			s.RunAfter(fault.Duration, func() { distributed.SetSchedulerRunning(index, true) })
		}
	case FaultKillGateway:
		for _, killed := range s.gateways[:fault.countAffected(len(s.gateways))] {
			killed.restart(distributed, fault.Duration)
		}
	case FaultSlowStore:
		s.StoreBytesPerSecond *= fault.Share
		s.RunAfter(fault.Duration, func() { s.StoreBytesPerSecond /= fault.Share })
	default:
		for workerIndex, machine := range s.latestMachines[:fault.countAffected(len(s.latestMachines))] {
			if fault.Kind == FaultPause {
				machine.addPauses(1)
				s.RunAfter(fault.Duration, func() { machine.addPauses(-1) })
			} else if machine.IsAlive() {
				machine.kill()
				s.policy.RemoveWorker(machine)
				s.RunAfter(fault.Duration, func() { s.startMachine(workerIndex) })
			}
		}
	}
}
