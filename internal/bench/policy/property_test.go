package policy

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/simulator"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

var firstSeed = flag.Uint64("first-seed", 0, "seed of the first of those shapes")
var seedCount = flag.Uint64("seeds", 8, "number of traffic shapes in TestNoSegmentIsLateBelowCapacity")

// regressionSeeds have a run that a faster viewer needs (82, 903), a suspended run (22112),
// a costly segment that needs a split (30081), and bursts at the limit of P4 (the others).
var regressionSeeds = []uint64{82, 98, 118, 182, 713, 903, 907, 1284, 22112, 30081}

// A shape's traffic starts on an idle cluster at the end of the unscored period, so all of it is scored.
const shapeStartSeconds, shapeEndSeconds = 10.0, 100.0

// cohort is the behaviour of some of the viewers. Its times are in seconds.
type cohort struct {
	arrivalStart, arrivalPeriod, watchTime, eventInterval float64
	firstTitle, titleCount                                int
	// positionStep separates the start positions of consecutive viewers. Zero draws them at random.
	positionStep float64
	rates        []float64
}

func pickOne[Value any](random *rand.Rand, values ...Value) Value {
	return values[random.IntN(len(values))]
}

func drawCohort(random *rand.Rand, isBurst bool) cohort {
	drawn := cohort{
		arrivalStart: shapeStartSeconds, arrivalPeriod: pickOne(random, 5.0, 20, 40, 70),
		watchTime:     pickOne(random, 20.0, 60, 200, 200),
		eventInterval: pickOne(random, 10.0, 30, 60, math.Inf(1)),
		firstTitle:    pickOne(random, 0, 1000), titleCount: pickOne(random, 1, 30, 1_000_000, 1_000_000),
		positionStep: pickOne(random, 0, 0, 0.01, -8, 5),
		rates:        pickOne(random, []float64{1}, []float64{0.5, 1, 1, 1, 1.5, 2}),
	}
	if isBurst {
		drawn.arrivalStart, drawn.arrivalPeriod = 20+60*random.Float64(), pickOne(random, 1.0, 3, 8)
		drawn.watchTime = pickOne(random, 4.0, 10, 200)
	}
	return drawn
}

func (c cohort) generateLines(random *rand.Rand, viewerIndex int) []trace.Line {
	var maxPosition float64
	drawTitle := func() string {
		number := c.firstTitle + random.IntN(c.titleCount)
		maxPosition = fake.ComputeTitleDuration(number).Seconds() - 1
		return fake.FormatTitleID(number)
	}
	drawRendition := func() string { return segment.Renditions[pickOne(random, 0, 1, 1, 2)].Name }
	at := c.arrivalStart + c.arrivalPeriod*random.Float64()
	end := min(at+c.watchTime*(0.5+random.Float64()), shapeEndSeconds)
	line := trace.Line{Title: drawTitle(), Rendition: drawRendition(), Rate: new(pickOne(random, c.rates...))}
	if line.PositionSeconds = new(maxPosition * random.Float64()); c.positionStep != 0 {
		*line.PositionSeconds = math.Mod(c.positionStep*float64(viewerIndex)+1000*maxPosition, maxPosition)
	}
	var lines []trace.Line
	// The gateway throttles a viewer who seeks more often than every few seconds.
	for ; at < end; at += 3 + c.eventInterval*random.ExpFloat64() {
		line.AtSeconds, line.Viewer = new(at), new(float64(viewerIndex))
		lines, line = append(lines, line), trace.Line{}
		switch random.IntN(6) {
		case 0:
			line.PositionSeconds = new(maxPosition * random.Float64())
		case 1:
			line.SkipSeconds = new(pickOne(random, -10.0, 10, 30))
		case 2:
			line.Rate = new(0.0)
		case 3:
			line.Rate = new(pickOne(random, c.rates...))
		case 4:
			line.Rendition = drawRendition()
		default:
			line.Title, line.PositionSeconds, line.Rate = drawTitle(), new(0.0), new(1.0)
		}
	}
	return append(lines, trace.Line{AtSeconds: &end, Viewer: new(float64(viewerIndex)), End: trace.EndClose})
}

// buildShape returns a random cluster with the most random traffic that P4 covers.
func buildShape(t *testing.T, seed uint64, slowRatio float64) (config simulator.Config, description string) {
	random := rand.New(rand.NewPCG(seed, math.MaxUint64))
	workerCount, schedulerCount := int(math.Round(20*math.Pow(40, random.Float64()))), 1+random.IntN(8)
	config = buildConfig(t, nil, Config{Name: Deadline, SchedulerCount: schedulerCount}, workerCount)
	config.GatewayCount, config.DemandDelay = 1+random.IntN(3), pickOne(random, 0, 20*time.Millisecond)
	config.Cluster.Encoder.FakeSlowRatio = slowRatio
	steady := drawCohort(random, false)
	cohorts := []cohort{steady, steady, steady, drawCohort(random, false), drawCohort(random, true), drawCohort(random, true)}
	cohorts = cohorts[:3+random.IntN(4)]
	fitTrace(&config, func(viewerCount int) *trace.Trace {
		lines := createSession(viewerCount, shapeEndSeconds, shapeEndSeconds, 0, 0)
		for index := range viewerCount {
			lines = append(lines, cohorts[index%len(cohorts)].generateLines(rand.New(rand.NewPCG(seed, uint64(index))), index)...)
		}
		return buildTrace(t, lines)
	}, func(work *report.MustWork) bool {
		return work.ComputePeakLoad() < 0.9 && work.ComputeBurstOverload() == 0
	})
	return config, fmt.Sprintf("%d workers, %d schedulers, cohorts %v", workerCount, schedulerCount, cohorts[2:])
}

func TestNoSegmentIsLateBelowCapacity(t *testing.T) {
	seeds := slices.Clone(regressionSeeds)
	for offset := range *seedCount {
		seeds = append(seeds, *firstSeed+offset)
	}
	slices.Sort(seeds)
	for _, seed := range slices.Compact(seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			config, description := buildShape(t, seed, 0)
			result := simulate(t, config)
			t.Logf("slowest waits: %+v", result.SlowestWaits[:min(len(result.SlowestWaits), 3)])
			require.Zero(t, result.MustLateCount,
				"peak load %.2f, longest wait %.2f s, %s", result.PeakLoad, result.MustWait.Max, description)
		})
	}
}
