// Package workload generates the benchmark traces.
//
// A workload is a closed population: each of ViewerCount members always holds one
// viewer, and a viewer who leaves is replaced at once. Every member has its own
// random stream, so adding a viewer leaves the others unchanged and load rises
// monotonically with ViewerCount.
//
// The parameters in this package are frozen, because results of different
// versions are compared on these traces. See journal/workloads.md.
package workload

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/trace"
)

// Limits of a Config. Their product bounds the memory of Generate.
const (
	MaxViewerCount   = 1_000_000
	maxViewerSeconds = 500_000_000
)

// Config selects one trace. Equal configurations give equal traces.
type Config struct {
	Name string
	// ViewerCount is the number of concurrent viewers; for overload, at the peak.
	ViewerCount int
	Duration    time.Duration
	Seed        uint64
	// StormAt adds a seek storm to any workload. If it is zero, only the storm
	// workload has one, at half of Duration.
	StormAt time.Duration
	// ArrivalDuration, if positive, spreads the arrivals evenly over that first part of the trace.
	ArrivalDuration time.Duration
	// OriginalShare is the share of viewers who play only originals.
	OriginalShare float64
	// PopularShare, if positive, replaces the share of viewers who stay within the popular stretches.
	PopularShare float64
	// Titles is nil for synthetic titles.
	Titles *calibration.Catalog
	// ChooseTitle, if set, replaces the look-up in Titles. Only viewers of originals then join a storm, in which they play encodes.
	ChooseTitle func(number int, playsOriginal bool) *trace.Title
}

// behavior holds what differs between workloads.
type behavior struct {
	name string
	// seekIntervalSeconds is the mean time between the seeks of a viewer.
	seekIntervalSeconds float64
	// zipfExponent is the skew of title popularity over the whole catalog.
	zipfExponent float64
	// openingShare is the share of plays that start at position 0. The others start anywhere.
	openingShare float64
	// popularShare is the share of viewers who stay within the popular stretches.
	popularShare float64
	// popularTitleCount is the number of popular titles that they play.
	popularTitleCount int
	// medianColdWatchSeconds applies to the other viewers, who leave their titles sooner.
	medianColdWatchSeconds float64
	// isolatesColdViewers keeps the other viewers out of the popular titles and out of a storm, so their load stays constant.
	isolatesColdViewers bool
	hasStorm            bool
	// hasSurge makes half of the viewers present only in the middle of the trace.
	hasSurge bool
	// hasArrivals makes five of six viewers arrive together while the others play, and stay.
	hasArrivals bool
	// isLinear makes each viewer play one title without a seek, pause or switch.
	isLinear bool
}

var behaviors = []behavior{
	{name: "browse", seekIntervalSeconds: 25, zipfExponent: 0.8, openingShare: 0.5},
	{name: "scatter", seekIntervalSeconds: 60, zipfExponent: 0.6},
	{
		name: "archive", seekIntervalSeconds: 60, zipfExponent: 0.6, openingShare: 0.5, popularShare: 0.9764,
		popularTitleCount: PopularTitleCount, medianColdWatchSeconds: 50,
	},
	{
		name: "real-archive", seekIntervalSeconds: 60, zipfExponent: 0.6, openingShare: 0.5, popularShare: 0.984,
		popularTitleCount: 10, medianColdWatchSeconds: 70, isolatesColdViewers: true,
	},
	{name: "storm", seekIntervalSeconds: 60, zipfExponent: 0.6, hasStorm: true},
	{name: "overload", seekIntervalSeconds: 60, zipfExponent: 0.8, openingShare: 0.5, hasSurge: true},
	{name: "arrivals", seekIntervalSeconds: 60, zipfExponent: 0.6, hasArrivals: true},
	{name: "linear-arrivals", zipfExponent: 0.6, openingShare: 1, hasArrivals: true, isLinear: true},
}

// ListNames returns the names of the workloads.
func ListNames() (names []string) {
	for _, behavior := range behaviors {
		names = append(names, behavior.name)
	}
	return names
}

// Generate returns the lines of a trace, sorted by time. Every viewer has ended by config.Duration.
func Generate(config Config) ([]trace.Line, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	behavior := config.getBehavior()
	if behavior.hasStorm && config.StormAt == 0 {
		config.StormAt = config.Duration / 2
	}
	var lines []trace.Line
	catalog := newCatalog(config)
	for memberIndex := range config.ViewerCount {
		lines = append(lines, newMember(config, behavior, catalog, memberIndex).generateLines()...)
	}
	trace.SortLines(lines)
	return lines, nil
}

// BuildTrace returns the result of Generate as a validated trace.
func BuildTrace(config Config) (*trace.Trace, error) {
	chosen := map[string]*trace.Title{}
	if chooseTitle := config.ChooseTitle; chooseTitle != nil {
		config.ChooseTitle = func(number int, playsOriginal bool) *trace.Title {
			title := chooseTitle(number, playsOriginal)
			chosen[title.ID] = title
			return title
		}
	}
	lines, err := Generate(config)
	if err != nil {
		return nil, err
	}
	generated, err := trace.Build(lines)
	if err != nil {
		return nil, err
	} else if config.ChooseTitle == nil {
		return generated, config.Titles.DescribeTitles(generated)
	}
	for _, title := range generated.Titles {
		chosen[title.ID].Index = title.Index
		*title = *chosen[title.ID]
	}
	return generated, nil
}

func (c Config) selectTitle(number int, playsOriginal bool) *trace.Title {
	if c.ChooseTitle != nil {
		return c.ChooseTitle(number, playsOriginal)
	}
	return GetTitle(c.Titles, number)
}

func (c Config) getBehavior() behavior {
	selected := behaviors[slices.Index(ListNames(), c.Name)]
	selected.popularShare = cmp.Or(c.PopularShare, selected.popularShare)
	return selected
}

func (c Config) validate() error {
	seconds := c.Duration.Seconds()
	switch {
	case !slices.Contains(ListNames(), c.Name):
		return fmt.Errorf("workload is %q, expected one of %s", c.Name, strings.Join(ListNames(), ", "))
	case c.ViewerCount < 1 || c.ViewerCount > MaxViewerCount:
		return fmt.Errorf("--viewers is %d, expected 1 to %d", c.ViewerCount, MaxViewerCount)
	case seconds < 1 || seconds > trace.MaxSeconds:
		return fmt.Errorf("--seconds is %g, expected 1 to %d", seconds, trace.MaxSeconds)
	case seconds*float64(c.ViewerCount) > maxViewerSeconds:
		return fmt.Errorf("--viewers times --seconds is %.0f, expected at most %d", seconds*float64(c.ViewerCount), maxViewerSeconds)
	case c.Titles != nil && !slices.ContainsFunc(c.Titles.Titles, isLongEnough):
		return fmt.Errorf("--calibration has no title of at least %s", minTitleDuration)
	case c.ArrivalDuration < 0 || c.ArrivalDuration >= c.Duration:
		return fmt.Errorf("--arrive-within is %s, expected a time within the trace of %s", c.ArrivalDuration, c.Duration)
	case !(c.OriginalShare >= 0 && c.OriginalShare <= 1):
		return fmt.Errorf("--original-share is %g, expected 0 to 1", c.OriginalShare)
	case c.PopularShare > 0 && c.getBehavior().popularTitleCount == 0:
		return fmt.Errorf("--viewers and --peak-load together need an archive workload, not %s", c.Name)
	case c.StormAt < 0 || c.StormAt >= c.Duration:
		return fmt.Errorf("--storm-at is %s, expected a time within the trace of %s", c.StormAt, c.Duration)
	}
	return nil
}
