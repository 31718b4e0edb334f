package chaos

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/profile"
)

const (
	gatewayCount, schedulerCount = 2, 2
	minStoreCount, maxStoreCount = 3, 15
	ffmpegSeedPeriod             = 5
	maxLoad                      = 3
	maxWorkerCount               = 200
	minDuration, maxDuration     = 5 * time.Second, 2 * time.Hour
	// ffmpegCost is about the CPU time of a cold segment of a generated title, with its audio and its share of a probe.
	ffmpegCost = 300 * time.Millisecond
	// The store keeps a small segment as whole copies, and a large one as erasure-coded shards.
	smallSegmentBytes, largeSegmentBytes = 4 << 10, 80 << 10
)

// Values of Config.Originals.
const (
	originalsNone       = "none"
	originalsStored     = "stored"
	originalsDigestOnly = "digest-only"
)

// originalsBySeed has a length that is coprime to the periods of the other choices.
var originalsBySeed = []string{
	originalsNone, originalsNone, originalsNone, originalsStored, originalsStored, originalsDigestOnly, originalsDigestOnly,
}

// Config describes one run. The scenario and the seed choose the fields that are zero.
type Config struct {
	Scenario string
	Seed     uint64
	// Program is the absolute path of playhead, and Patches those that it was built with.
	Program string
	Patches []string
	// Directory is an absolute path that does not exist yet. It receives the history and the logs.
	Directory string
	// FaultKinds restricts the faults of a random schedule and of each-fault.
	FaultKinds              []string
	StoreCount, WorkerCount int
	Duration                time.Duration
	// Load is the must load on all workers but one.
	Load float64
	// StartBuffer is viewer.Player.StartBuffer.
	StartBuffer time.Duration
	// Originals, unless it is "none", adds as many viewers again, who play originals.
	Originals string
	// ColdTier, unless it is "none", gives the store nodes a cold tier and little capacity.
	ColdTier string
	// Encoder is set by Run, except for Name and FakeCost.
	Encoder profile.Settings
}

// applyDefaults gives any 12 consecutive seeds every combination of store size, determinism and segment size.
func (c *Config) applyDefaults() error {
	if err := requireMember("--scenario", c.Scenario, ListScenarios()); err != nil {
		return err
	}
	chosen := c.getScenario()
	c.StoreCount = cmp.Or(c.StoreCount, chosen.storeCount, []int{3, 5, 9}[c.Seed%3])
	c.WorkerCount = cmp.Or(c.WorkerCount, chosen.workerCount, 3)
	if chosen.needsColdTier {
		c.ColdTier = cmp.Or(c.ColdTier, coldTierDirectory)
	}
	c.ColdTier = cmp.Or(c.ColdTier, coldTierNone)
	if len(c.FaultKinds) == 0 {
		c.FaultKinds = c.listRandomKinds()
	}
	if c.Duration = cmp.Or(c.Duration, chosen.duration); c.Duration == 0 {
		c.Duration = warmUpTime + roundDelay
		for _, planned := range chosen.planRounds(*c, nil) {
			c.Duration += planned.delay + planned.faults[0].duration + time.Second
		}
	}
	if chosen.hasSourceDisk || chosen.drawsEncoder && c.Seed%ffmpegSeedPeriod == 0 {
		c.Encoder.Name = cmp.Or(c.Encoder.Name, profile.NameFFmpeg)
	}
	if chosen.drawsEncoder {
		c.Originals = cmp.Or(c.Originals, originalsBySeed[c.Seed%uint64(len(originalsBySeed))])
	}
	c.Originals = cmp.Or(c.Originals, originalsNone)
	if c.usesFFmpeg() {
		chosen.cost = ffmpegCost
	}
	c.Encoder = profile.Settings{
		Name: cmp.Or(c.Encoder.Name, profile.NameFake), FakeCost: cmp.Or(c.Encoder.FakeCost, chosen.cost, 100*time.Millisecond),
		FakeDeterministic: c.Seed%2 == 0, FakeSegmentBytes: c.Encoder.FakeSegmentBytes,
	}
	if !chosen.hasRealSizes && c.Encoder.FakeSegmentBytes == 0 {
		c.Encoder.FakeSegmentBytes = []int{smallSegmentBytes, largeSegmentBytes}[c.Seed/2%2]
	}
	return c.validate()
}

func (c *Config) validate() error {
	for _, kind := range c.FaultKinds {
		if err := requireMember("--faults", kind, c.listRandomKinds()); err != nil {
			return err
		}
	}
	for _, name := range c.Patches {
		if err := requireMember("--patch", name, patch.Names); err != nil {
			return err
		}
	}
	switch required := c.getScenario().requiredPatch; {
	case c.Encoder.Name != profile.NameFake && (!c.usesFFmpeg() || !c.getScenario().drawsEncoder):
		return fmt.Errorf("--encoder is %q, expected fake, or ffmpeg in a random scenario, split-workers or hung-source",
			c.Encoder.Name)
	case c.getScenario().hasSourceDisk && !c.usesFFmpeg():
		return fmt.Errorf("--encoder is %q, expected ffmpeg in scenario %s", c.Encoder.Name, c.Scenario)
	case c.StoreCount < minStoreCount || c.StoreCount > maxStoreCount:
		return fmt.Errorf("--stores is %d, expected %d to %d", c.StoreCount, minStoreCount, maxStoreCount)
	case c.WorkerCount < 2 || c.WorkerCount > maxWorkerCount:
		return fmt.Errorf("--workers is %d, expected 2 to %d", c.WorkerCount, maxWorkerCount)
	case c.Duration < minDuration || c.Duration > maxDuration:
		return fmt.Errorf("--duration is %s, expected %s to %s", c.Duration, minDuration, maxDuration)
	case !(c.Load > probeLoad && c.Load <= maxLoad):
		return fmt.Errorf("--load is %g, expected more than %g and at most %d", c.Load, probeLoad, maxLoad)
	case c.Encoder.FakeCost < time.Millisecond:
		return fmt.Errorf("--fake-cost is %s, expected at least 1ms", c.Encoder.FakeCost)
	case c.getScenario().needsColdTier && c.ColdTier == coldTierNone:
		return fmt.Errorf("scenario %s needs a --cold-tier", c.Scenario)
	case !c.hasPatch(required):
		return fmt.Errorf("scenario %s needs --patch %s", c.Scenario, required)
	}
	return cmp.Or(requireMember("--originals", c.Originals, slices.Compact(slices.Clone(originalsBySeed))),
		requireMember("--cold-tier", c.ColdTier, []string{coldTierNone, coldTierDirectory, coldTierSeaweedFS}))
}

func requireMember(flagName, value string, members []string) error {
	if !slices.Contains(members, value) {
		return fmt.Errorf("%s is %q, expected one of %s", flagName, value, strings.Join(members, ", "))
	}
	return nil
}

func (c Config) usesFFmpeg() bool { return c.Encoder.Name == profile.NameFFmpeg }

func (c Config) hasPatch(name string) bool { return name == "" || slices.Contains(c.Patches, name) }

func (c Config) countNodes(role string) int {
	return map[string]int{
		launcher.RoleStore: c.StoreCount, launcher.RoleWorker: c.WorkerCount,
		launcher.RoleGateway: gatewayCount, launcher.RoleScheduler: schedulerCount,
	}[role]
}

// countTolerated returns the number of nodes of role that can fail while P4 still applies.
func (c Config) countTolerated(role string) int {
	if role == launcher.RoleStore {
		return (c.StoreCount - 1) / 2
	}
	return 1
}
