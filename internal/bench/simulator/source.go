package simulator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// A calibrated title costs the resident encoder these shares of its trace.Cost. journal/long-preroll.md has the fit.
const (
	// prerollShare is that of the decode ratio, and outputShare that of the rest of the encode ratio.
	prerollShare, outputShare = 0.73, 0.55
	// startupPreroll is the pre-roll that costs as much as the start of a job, with its two keyframes.
	startupPreroll = 700 * time.Millisecond
)

const (
	// Scenes last minSceneDuration plus an exponential time. Each starts with a keyframe, and varies the cost by up to sceneSpread.
	minSceneDuration, meanSceneExtension = time.Second, 5 * time.Second
	sceneSpread                          = 0.15
)

// gop is the stretch of a source from one keyframe to the next.
type gop struct {
	start      time.Duration
	costFactor float64
}

// drawGOPs returns nil for a synthetic title. A longest GOP of whole seconds is taken to be a fixed interval.
func drawGOPs(title *trace.Title) (gops []gop) {
	random := rand.New(rand.NewPCG(uint64(title.Number), 0))
	for start := time.Duration(0); !title.IsSynthetic && start < title.Duration; {
		gops = append(gops, gop{start: start, costFactor: 1 + sceneSpread*(2*random.Float64()-1)})
		duration := max(title.Cost.LongestGOP, segment.Duration/segment.PartUnits)
		if duration%time.Second != 0 {
			duration = min(duration, minSceneDuration+time.Duration(random.ExpFloat64()*float64(meanSceneExtension)))
		}
		start += duration
	}
	return gops
}

func (s *Simulation) findGOP(title *trace.Title, position time.Duration) gop {
	gops := s.gops[title.Index]
	index, _ := slices.BinarySearchFunc(gops, position+1, func(listed gop, end time.Duration) int { return int(listed.start - end) })
	return gops[index-1]
}

// DescribeTitle returns what a probe of title tells the scheduler.
func (s *Simulation) DescribeTitle(title *trace.Title) *segment.Manifest {
	if title.IsSynthetic {
		manifest, _ := fake.Catalog{GOPs: s.Cluster.Encoder.FakeGOPs}.Describe(title.ID)
		return manifest
	}
	manifest := &segment.Manifest{Duration: title.Duration}
	for _, rendition := range segment.Renditions {
		manifest.Tracks = append(manifest.Tracks, segment.TrackInfo{Track: rendition.Track})
	}
	for start := time.Duration(0); start < title.Duration; start += segment.Duration {
		manifest.SourceCosts = manifest.SourceCosts.Append(segment.SourceCost{
			Preroll: start - s.findGOP(title, start).start, Bytes: int64(title.Cost.BytesPerSecond * segment.Duration.Seconds()),
		})
	}
	return manifest
}

func (s *Simulation) computeCalibratedCost(title *trace.Title, work Work) time.Duration {
	start, end := work.selectMediaTime()
	cost, first := title.Cost, s.findGOP(title, start)
	total := float64(end-start) * (cost.DecodeRatio + outputShare*(cost.EncodeRatios[work.Segment.Track.Ordinal()]-cost.DecodeRatio))
	if !work.IsContinuation {
		total += float64(startupPreroll+start-first.start) * prerollShare * cost.DecodeRatio
	}
	return time.Duration(total * first.costFactor)
}
