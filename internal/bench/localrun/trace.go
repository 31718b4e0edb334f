package localrun

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/calibration"
	"github.com/dimora/playhead/internal/bench/report"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/bench/workload"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/source/archive"
)

// calibrationSample is the length of a generated clip.
const calibrationSample = 24 * time.Second

// generateTrace sets the trace, for contents of sizes.
func (b *benchmark) generateTrace(ctx context.Context, sizes []int64) (err error) {
	if b.SeekCount > 0 {
		b.trace = &trace.Trace{Titles: b.listSeekTitles()}
		return nil
	}
	costs, totalWeight, names := &calibration.File{}, 0, []string(nil)
	for index, size := range sizes {
		names, totalWeight = append(names, b.formatPlainName(index)+Formats[b.Format]), totalWeight+b.clips[index].weight
		// Originals need no encode, so the video has no encode costs.
		costs.Videos = append(costs.Videos, calibration.Video{
			DurationSeconds: b.TitleDuration.Seconds(), SizeBytes: uint64(size), EncodeCPUSeconds: []float64{0, 0, 0},
			Names: names[index:],
		})
	}
	if b.PeakLoad > 0 {
		if costs, err = b.loadCosts(ctx); err != nil {
			return fmt.Errorf("--calibration: %w", err)
		}
	}
	for offset, video := range costs.Videos {
		index := slices.Index(names, video.Names[0])
		if costs.Videos[offset].Names = nil; index < 0 {
			return fmt.Errorf("--calibration has the title %q, expected one of %q", video.Names[0], names)
		}
		for number := range titleCount * b.clips[index].weight / totalWeight {
			costs.Videos[offset].Names = append(costs.Videos[offset].Names, fmt.Sprint(number+1, "/", names[index]))
		}
	}
	if b.Workload.Titles, err = calibration.NewCatalog([]*calibration.File{costs}); err == nil && b.PeakLoad > 0 {
		cluster := report.Cluster{WorkerSlots: b.CoreCounts[launcher.RoleWorker]}
		b.Workload.ViewerCount, err = workload.FindViewerCount(b.Workload, cluster, b.PeakLoad)
	}
	if err == nil {
		b.trace, err = workload.BuildTrace(b.Workload)
	}
	return err
}

// loadCosts reads Config.CalibrationPath, after writing it if it is missing.
func (b *benchmark) loadCosts(ctx context.Context) (*calibration.File, error) {
	file, err := os.Open(b.CalibrationPath)
	if errors.Is(err, fs.ErrNotExist) {
		return b.measureCosts(ctx)
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	return calibration.Read(file)
}

// measureCosts runs at least as many encodes at once as there are workers, since cores that share a machine slow each other.
func (b *benchmark) measureCosts(ctx context.Context) (*calibration.File, error) {
	source, err := archive.Open(archive.Config{
		Location: b.getPath(contentDirectory), IdentityFiles: []string{b.getPath("source.key")},
	})
	if err != nil {
		return nil, err
	}
	files := make([]*calibration.File, max(len(b.clips), b.CoreCounts[launcher.RoleWorker]))
	var group errgroup.Group
	group.SetLimit(b.CoreCounts[launcher.RoleWorker])
	for index := range files {
		group.Go(func() (err error) {
			files[index], err = calibration.Measure(ctx, calibration.Config{
				Source: source, SampleDuration: calibrationSample, Logger: b.Logger,
				Subset: trace.Subset{Index: index % len(b.clips), Count: len(b.clips)},
			})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	for _, file := range files[1:] {
		files[0].Videos = append(files[0].Videos, file.Videos...)
	}
	encoded, err := json.Marshal(files[0])
	if err == nil && b.CalibrationPath != "" {
		err = os.WriteFile(b.CalibrationPath, encoded, 0o600)
	}
	return files[0], err
}
