// Package deadline runs the production cores of the gateway's sessions, the
// scheduler shards and the workers in a simulation. It replaces only their I/O.
package deadline

import (
	"cmp"
	"slices"

	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/encoder/fake"
	gatewayviewer "github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/segment"
)

// Config configures the policy.
type Config struct {
	ShardCount int
	// IsMustOnly makes viewers state no soon or background window.
	IsMustOnly bool
}

// cluster implements simulator.Policy.
type cluster struct {
	Config
	simulation *simulator.Simulation
	shards     []*shard
	// workers is indexed by simulator.Machine.ID, and titles by trace.Title.Index.
	workers         []*worker
	titles          []*title
	titlesByVersion map[segment.TitleVersion]*title
	gateways        []*gateway
}

type title struct {
	gatewayviewer.Title
	index        int32
	shard        *shard
	isSubscribed bool
}

// New returns the policy for one simulation.
func New(simulation *simulator.Simulation, config Config) simulator.Policy {
	c := &cluster{
		Config: config, simulation: simulation, titlesByVersion: map[segment.TitleVersion]*title{},
	}
	for index := range config.ShardCount {
		c.shards = append(c.shards, newShard(c, index))
	}
	for _, played := range simulation.Trace.Titles {
		ref := segment.NewTitleRef(played.ID, fake.Revision, simulation.Cluster.Encoder.Profile(), 0)
		// The trace has only synthetic titles.
		manifest, _ := fake.Catalog{GOPs: simulation.Cluster.Encoder.FakeGOPs}.Describe(played.ID)
		added := &title{Title: gatewayviewer.NewTitle(ref, manifest), index: played.Index}
		added.shard = slices.MaxFunc(c.shards, func(a, b *shard) int {
			return cmp.Compare(
				schedulerclient.ComputeShardWeight(a.nameHash, ref.TitleHash), schedulerclient.ComputeShardWeight(b.nameHash, ref.TitleHash))
		})
		c.titles, c.titlesByVersion[ref.TitleVersion] = append(c.titles, added), added
	}
	return c
}
