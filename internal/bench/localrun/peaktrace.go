package localrun

import (
	"context"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/segment"
)

// The values of trace.Title.Group.
const groupOriginals, groupUnopened, groupEncodes, groupStorm = "originals", "unopened", "encodes", "storm"

// unopenedInterval is the number of titles of which one is not indexed. It is coprime to the sums of the clips' weights.
const unopenedInterval = 49

// listPeakOriginals returns clips of 1.5 Mbit/s, with GOPs of 4 s and of 8 s.
func listPeakOriginals() []clip {
	return []clip{newOriginalClip(1500, 100), newOriginalClip(1500, 200)}
}

// PreparePeak creates the keys, the contents and the calibration in Config.Directory, unless it has them.
func PreparePeak(ctx context.Context, config Config, peak PeakConfig) (err error) {
	r := newPeakRun(config, peak)
	if !r.hasFile(contentDirectory) {
		_, err = r.createContents(ctx)
	}
	if err == nil {
		_, err = r.loadCosts(ctx)
	}
	return err
}

func (r *peakRun) formatPeakID(number, clipIndex int) string {
	return segment.EncodeTitleID(fmt.Sprint(number, "/", r.formatPlainName(clipIndex), Formats[r.Format]))
}

func (r *peakRun) isIndexed(number int) bool {
	return r.Preparation == "copy" && (r.PeakLoad > 0 || number%unopenedInterval != 0)
}

// generatePeakTrace sets the same trace on every machine.
func (r *peakRun) generatePeakTrace(ctx context.Context) error {
	costs, err := r.loadCosts(ctx)
	if err != nil {
		return fmt.Errorf("--calibration: %w", err)
	}
	config := r.Workload
	if config.Titles, err = calibration.NewCatalog([]*calibration.File{costs}); err != nil {
		return err
	} else if len(config.Titles.Titles) != len(r.clips) {
		return fmt.Errorf("--calibration has %d titles, expected %d", len(config.Titles.Titles), len(r.clips))
	}
	clipIndexes := map[bool][]int{}
	for index, clip := range r.clips {
		isOriginal := index < len(listPeakOriginals())
		clipIndexes[isOriginal] = append(clipIndexes[isOriginal], slices.Repeat([]int{index}, clip.weight)...)
	}
	stormNumber := workload.GetStormTitleNumber(config.Seed)
	config.ChooseTitle = func(number int, playsOriginal bool) *trace.Title {
		index := clipIndexes[playsOriginal][number%len(clipIndexes[playsOriginal])]
		title := config.Titles.Titles[index]
		switch title.ID, title.Number, title.Group = r.formatPeakID(number, index), number, groupEncodes; {
		case number == stormNumber:
			title.Group = groupStorm
		case playsOriginal && r.isIndexed(number):
			title.Group = groupOriginals
		case playsOriginal:
			title.Group = groupUnopened
		}
		return &title
	}
	_, config.Duration = findPhase(r.Phases, r.Phases[len(r.Phases)-1].Name)
	_, config.ArrivalDuration = findPhase(r.Phases, phaseArrivals)
	config.StormAt, _ = findPhase(r.Phases, phaseStorm)
	if r.PeakLoad > 0 {
		cluster := report.Cluster{WorkerSlots: len(r.Layout.listNodes(launcher.RoleWorker))}
		config.ViewerCount, err = workload.FindViewerCount(config, cluster, r.PeakLoad)
	} else {
		config.OriginalShare = 1 - float64(r.EncodeViewerCount)/float64(config.ViewerCount)
	}
	if err == nil {
		r.trace, err = workload.BuildTrace(config)
	}
	return err
}
