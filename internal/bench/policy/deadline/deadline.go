// Package deadline runs the production cores of the gateway's sessions, the
// schedulers and the workers in a simulation. It replaces only their I/O.
package deadline

import (
	"time"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/encoder/fake"
	gatewayviewer "github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/scheduler/ledger"
	"github.com/dimora/playhead/internal/scheduler/tuning"
	"github.com/dimora/playhead/internal/segment"
)

// Config configures the policy.
type Config struct {
	SchedulerCount int
	// IsMustOnly makes viewers state no soon or background window.
	IsMustOnly bool
	// Tuning is dispatch.Config.Tuning.
	Tuning *tuning.Tuning
	// OnCharged, if set, receives the charges of all schedulers' admitted sessions, and the number of waiting ones, once a second.
	OnCharged func(slots float64, waitingCount int64)
}

// cluster implements simulator.Policy.
type cluster struct {
	Config
	simulation          *simulator.Simulation
	schedulers          []*scheduler
	schedulerStartCount int
	// workers is indexed by simulator.Machine.ID, and titles by trace.Title.Index.
	workers         []*worker
	titles          []*title
	titlesByVersion map[segment.TitleVersion]*title
	// gateways is indexed by dispatch.GatewayID.
	gateways []*gateway
}

type title struct {
	gatewayviewer.Title
	index int32
}

// New returns the policy for one simulation.
func New(simulation *simulator.Simulation, config Config) simulator.Policy {
	c := &cluster{
		Config: config, simulation: simulation, titlesByVersion: map[segment.TitleVersion]*title{},
	}
	for index := range config.SchedulerCount {
		c.schedulers = append(c.schedulers, newScheduler(c, index, simulation.AllocateLoop()))
	}
	for _, played := range simulation.Trace.Titles {
		ref := segment.NewTitleRef(played.ID, fake.Revision, simulation.Cluster.Encoder.Profile(), 0)
		added := &title{Title: gatewayviewer.NewTitle(ref, simulation.DescribeTitle(played)), index: played.Index}
		c.titles, c.titlesByVersion[ref.TitleVersion] = append(c.titles, added), added
	}
	simulation.RunEvery(0, time.Second, c.reportCharges)
	return c
}

func (c *cluster) reportCharges() (isObserved bool) {
	if c.OnCharged == nil {
		return false
	}
	var slots float64
	var waitingCount int64
	for _, listed := range c.schedulers {
		if !listed.isDead {
			slots += listed.core.GetSums().Charged[ledger.Workers]
			waitingCount += listed.core.GetSums().WaitingCount
		}
	}
	c.OnCharged(slots, waitingCount)
	return true
}
