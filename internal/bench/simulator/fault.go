package simulator

import (
	"errors"
	"fmt"
	"math"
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
)

// Fault affects a share of the workers from trace time At for Duration.
type Fault struct {
	Kind         string
	Share        float64
	At, Duration time.Duration
}

// ParseFault reads KIND:SHARE:AT:DURATION, such as "kill:0.3:100s:30s".
func ParseFault(text string) (Fault, error) {
	if fields := strings.Split(text, ":"); len(fields) == 4 && (fields[0] == FaultKill || fields[0] == FaultPause) {
		share, shareErr := strconv.ParseFloat(fields[1], 64)
		at, atErr := time.ParseDuration(fields[2])
		duration, durationErr := time.ParseDuration(fields[3])
		if errors.Join(shareErr, atErr, durationErr) == nil && share > 0 && share <= 1 &&
			min(at, duration) >= 0 && max(at, duration) <= trace.MaxSeconds*time.Second {
			return Fault{Kind: fields[0], Share: share, At: at, Duration: duration}, nil
		}
	}
	return Fault{}, fmt.Errorf("fault is %q, expected kill|pause:SHARE:AT:DURATION, such as kill:0.3:100s:30s", text)
}

func (s *Simulation) scheduleFault(fault Fault) {
	for workerIndex := range max(int(math.Round(fault.Share*float64(len(s.latestMachines)))), 1) {
		s.RunAfter(startupTime+fault.At, func() {
			machine := s.latestMachines[workerIndex]
			if fault.Kind == FaultPause {
				machine.addPauses(1)
				s.RunAfter(fault.Duration, func() { machine.addPauses(-1) })
			} else if machine.IsAlive() {
				machine.kill()
				s.policy.RemoveWorker(machine)
				s.RunAfter(fault.Duration, func() { s.startMachine(workerIndex) })
			}
		})
	}
}
