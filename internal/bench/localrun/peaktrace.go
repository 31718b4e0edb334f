package localrun

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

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

// peakOriginalCount is the number of the first clips of listPeakClips, which are played as originals.
const peakOriginalCount = 3

// completeMarker is the file that shows that all contents are complete. A copy of the archive that lacks
// the contents' files can have it too.
const completeMarker = "complete"

// listPeakClips returns originals of 1.5 Mbit/s with GOPs of 4 s and of 8 s, and then the clips of the reference archive.
// Two fifths of the originals and half of the others have the whole Config.TitleDuration.
func listPeakClips() []clip {
	clips := append([]clip{newOriginalClip(1500, 100), newOriginalClip(1500, 200), newOriginalClip(1500, 200)},
		listReferenceClips()...)
	clips[0].weight, clips[2].weight = 2, 2
	for index, divisor := range []time.Duration{1, 2, 6, 6, 1, 1, 6} {
		clips[index].durationDivisor = divisor
	}
	return clips
}

// PreparePeak creates the keys, the contents and the calibration in Config.Directory, unless it has them.
func PreparePeak(ctx context.Context, config Config, peak PeakConfig) (err error) {
	r := newPeakRun(config, peak)
	if r.hasFile(contentDirectory) {
		err = r.restoreContents(ctx)
	} else if _, err = r.createContents(ctx); err == nil {
		err = r.markComplete()
	}
	if err == nil {
		_, err = r.loadCosts(ctx)
	}
	return err
}

// restoreContents rebuilds the chunks of an archive that was copied without them, from its clips.
func (r *peakRun) restoreContents(ctx context.Context) error {
	if r.hasFile(completeMarker) && r.hasFile(filepath.Join(contentDirectory, r.formatPlainName(0))) {
		return nil
	} else if err := os.RemoveAll(r.getPath(completeMarker)); err != nil {
		return err
	} else if _, err := r.writeContents(ctx); err != nil {
		return err
	}
	return r.markComplete()
}

// markComplete first syncs the contents, so that the run does not wait for their writes.
func (r *peakRun) markComplete() error {
	marker, err := os.Create(r.getPath(completeMarker))
	if err != nil {
		return err
	}
	return cmp.Or(unix.Syncfs(int(marker.Fd())), marker.Close())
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
	} else if longest := config.Titles.Titles[0].Duration; (longest - r.TitleDuration).Abs() > calibrationSample {
		return fmt.Errorf("the archive's longest titles last %s, but --title-duration is %s", longest, r.TitleDuration)
	}
	clipIndexes := map[bool][]int{}
	for index, clip := range r.clips {
		isOriginal := index < peakOriginalCount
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
		if r.EncodeViewerCount < 0 { // The peak has 50,000 viewers and 800 workers, and 250 of the viewers play encodes.
			r.EncodeViewerCount = min(config.ViewerCount*250/50_000, len(r.Layout.listNodes(launcher.RoleWorker))*250/800)
		}
		config.OriginalShare = 1 - float64(r.EncodeViewerCount)/float64(config.ViewerCount)
	}
	if r.Workload.ViewerCount = config.ViewerCount; err == nil {
		r.trace, err = workload.BuildTrace(config)
	}
	return err
}
