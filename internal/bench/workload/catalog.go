package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// The popular stretches of the archive workload are the first PopularDuration of
// titles 0 to PopularTitleCount-1, in every rendition and for every
// seed. At a cost of 1 s, 800 workers encode them in 88 s.
const (
	PopularTitleCount = 48
	PopularDuration   = 900 * time.Second
)

const (
	popularZipfExponent = 0.8
	coldTitleCount      = fake.TitleCount - PopularTitleCount
	// rankStride is coprime to coldTitleCount, so ranks map to distinct titles.
	rankStride = 1_000_003
	// catalogStream is the random stream of a seed that no member uses.
	catalogStream = math.MaxUint64
	// stormMarginSeconds is the least media time that follows the target of a storm.
	stormMarginSeconds = 600
	minTitleDuration   = 2 * endMarginSeconds * time.Second
)

// GetTitle returns the synthetic title number if titles is nil. Otherwise numbers wrap around
// the real titles, and that of a title under minTitleDuration selects the next longer one.
func GetTitle(titles *calibration.Catalog, number int) *trace.Title {
	if titles == nil {
		return trace.NewSyntheticTitle(number)
	}
	candidates := titles.Titles[number%len(titles.Titles):]
	if !slices.ContainsFunc(candidates, isLongEnough) {
		candidates = titles.Titles
	}
	return &candidates[max(slices.IndexFunc(candidates, isLongEnough), 0)]
}

func isLongEnough(title trace.Title) bool { return title.Duration >= minTitleDuration }

// catalog maps popularity ranks to titles. The mapping depends on the seed, so a
// new seed finds cold titles on a cluster that has served other seeds.
type catalog struct {
	rankOffset int
	// The storm title has the last rank, which drawColdTitle never returns.
	stormTitle           int
	stormPositionSeconds float64
}

func newCatalog(config Config) catalog {
	random := rand.New(rand.NewPCG(config.Seed, catalogStream))
	result := catalog{rankOffset: random.IntN(coldTitleCount)}
	result.stormTitle = result.findTitle(coldTitleCount - 1)
	titleSeconds := config.selectTitle(result.stormTitle, false).Duration.Seconds()
	result.stormPositionSeconds = random.Float64() * max(titleSeconds-stormMarginSeconds, 0)
	return result
}

func (c catalog) findTitle(rank int) int {
	return PopularTitleCount + int((int64(c.rankOffset)+int64(rank)*rankStride)%coldTitleCount)
}

func (c catalog) drawColdTitle(random *rand.Rand, zipfExponent float64) int {
	return c.findTitle(drawZipfRank(random, coldTitleCount-1, zipfExponent))
}

// drawZipfRank returns a rank in [0, count) from a power law. rand.Zipf needs an exponent above 1.
func drawZipfRank(random *rand.Rand, count int, exponent float64) int {
	power := 1 - exponent
	rank := math.Pow(1+random.Float64()*(math.Pow(float64(count+1), power)-1), 1/power)
	return min(int(rank), count) - 1
}

// GetStormTitleNumber returns the number of the title that viewers jump to in a storm with the given seed.
func GetStormTitleNumber(seed uint64) int { return newCatalog(Config{Seed: seed}).stormTitle }

// GetStormTitleID returns the synthetic title that viewers jump to in a storm with the given seed.
func GetStormTitleID(seed uint64) string { return fake.FormatTitleID(GetStormTitleNumber(seed)) }

// IsPopular reports whether title has a popular stretch.
func IsPopular(title *trace.Title) bool {
	return title.HasKnownCost() && title.Number < PopularTitleCount
}

// ListPopularTitles returns the popular ones of titles, or the synthetic ones if titles is nil.
func ListPopularTitles(titles *calibration.Catalog) (popular []*trace.Title) {
	for number := range PopularTitleCount {
		popular = append(popular, GetTitle(titles, number))
	}
	return popular
}

// ListPopularSegments returns the segments of the popular stretches among the titles of replayed.
func ListPopularSegments(replayed *trace.Trace) trace.SegmentSet {
	segments := trace.SegmentSet{}
	for _, title := range replayed.Titles {
		if !IsPopular(title) {
			continue
		}
		for _, rendition := range segment.Renditions {
			stream := trace.Stream{TitleIndex: title.Index, Track: rendition.Track}
			segments.AddRange(stream, segment.Range{End: segment.CountSegments(PopularDuration)})
		}
	}
	return segments
}
