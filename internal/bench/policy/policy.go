// Package policy names the scheduling policies that the simulator can run.
package policy

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/bench/policy/baseline"
	"github.com/dimora/playhead/internal/bench/policy/deadline"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/scheduler/tuning"
)

// Names of the policies that run the production code.
const (
	Deadline = "deadline"
	// MustOnly is Deadline for viewers who state only their must windows.
	MustOnly = "must-only"
)

// Baseline is a baseline policy with its shipped look-ahead.
type Baseline struct {
	Name string
	baseline.Rules
}

// Baselines lists the baseline policies. Jellyfin and go-vod count their look-ahead
// from the furthest request, which is the end of the must window.
var Baselines = []Baseline{
	{"fifo", baseline.Rules{LookAhead: 30 * time.Second}},
	{"fifo-serial", baseline.Rules{LookAhead: 30 * time.Second, IsSerial: true}},
	{"edf", baseline.Rules{LookAhead: demand.SoonHorizon, IsDeadlineOrdered: true}},
	{"edf-split", baseline.Rules{LookAhead: demand.SoonHorizon, IsDeadlineOrdered: true, SplitTarget: 750 * time.Millisecond}},
	{"jellyfin", baseline.Rules{LookAhead: demand.MustHorizon + 180*time.Second, IsSerial: true, RestartGap: 24 * time.Second}},
	{"go-vod", baseline.Rules{
		LookAhead: demand.MustHorizon + 12*time.Second, IsSerial: true, RestartGap: 9 * time.Second, HasHysteresis: true,
	}},
}

// ListNames returns the names of all policies.
func ListNames() []string {
	names := []string{Deadline, MustOnly}
	for _, candidate := range Baselines {
		names = append(names, candidate.Name)
	}
	return names
}

// Config selects a policy.
type Config struct {
	Name string
	// SchedulerCount is the number of schedulers of Deadline and MustOnly.
	SchedulerCount int
	// LookAhead replaces the shipped look-ahead of a baseline, unless it is zero.
	LookAhead time.Duration
	// Tuning is deadline.Config.Tuning.
	Tuning *tuning.Tuning
	// OnCharged is deadline.Config.OnCharged.
	OnCharged func(slots float64, waitingCount int64)
}

// IsProduction reports whether the policy runs the production code.
func (c Config) IsProduction() bool { return c.Name == Deadline || c.Name == MustOnly }

// GetConstructor returns the value of simulator.Config.NewPolicy.
func (c Config) GetConstructor() (func(*simulator.Simulation) simulator.Policy, error) {
	if c.IsProduction() {
		config := deadline.Config{
			SchedulerCount: c.SchedulerCount, IsMustOnly: c.Name == MustOnly, Tuning: c.Tuning, OnCharged: c.OnCharged,
		}
		return func(simulation *simulator.Simulation) simulator.Policy { return deadline.New(simulation, config) }, nil
	}
	offset := slices.IndexFunc(Baselines, func(candidate Baseline) bool { return candidate.Name == c.Name })
	if offset < 0 {
		return nil, fmt.Errorf("--policy is %q, expected one of %s", c.Name, strings.Join(ListNames(), ", "))
	}
	rules := Baselines[offset].Rules
	rules.LookAhead = cmp.Or(c.LookAhead, rules.LookAhead)
	return func(simulation *simulator.Simulation) simulator.Policy { return baseline.New(simulation, rules) }, nil
}
