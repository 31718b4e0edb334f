package calibration

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/source"
)

const listPageSize = 1000

// Config configures Measure.
type Config struct {
	Source source.Catalog
	// SampleDuration, if positive, limits each encode to the start of its title, from which the rest is extrapolated.
	SampleDuration time.Duration
	// CopyCount, if positive, replaces each name by 1/NAME to CopyCount/NAME.
	CopyCount uint
	// Subset selects a part of the distinct contents.
	Subset trace.Subset
	Logger *slog.Logger
}

// Measure runs the reference encodes, one at a time. Titles with equal revisions, such as hard links, are measured once.
func Measure(ctx context.Context, config Config) (*File, error) {
	revisions, namesByRevision, err := groupTitlesByRevision(ctx, config.Source)
	if err != nil {
		return nil, fmt.Errorf("list the source: %w", err)
	}
	result := &File{Format: fileFormat}
	for index, revision := range revisions {
		if !config.Subset.Contains(index) {
			continue
		}
		names := namesByRevision[revision]
		config.Logger.Info("calibrating", "title", names[0], "copy_count", len(names))
		video, err := config.measureTitle(ctx, names[0], revision)
		switch {
		case errors.Is(err, errNotVideo):
			config.Logger.Warn("title skipped", "title", names[0], "error", err)
		case err != nil:
			return nil, fmt.Errorf("calibrate %q: %w", names[0], err)
		default:
			video.Names = config.listCopyNames(names)
			result.Videos = append(result.Videos, video)
		}
	}
	if len(result.Videos) == 0 {
		return nil, fmt.Errorf("found no video in subset %s of %d distinct files", config.Subset, len(revisions))
	}
	return result, nil
}

func (c Config) listCopyNames(names []string) (copyNames []string) {
	if c.CopyCount == 0 {
		return names
	}
	for index := range c.CopyCount {
		for _, name := range names {
			copyNames = append(copyNames, fmt.Sprintf("%d/%s", index+1, name))
		}
	}
	return copyNames
}

func groupTitlesByRevision(ctx context.Context, catalog source.Catalog) ([]string, map[string][]string, error) {
	var revisions []string
	namesByRevision := map[string][]string{}
	for cursor := ""; ; {
		names, nextCursor, err := catalog.List(ctx, cursor, listPageSize)
		if err != nil {
			return nil, nil, err
		}
		for _, name := range names {
			revision, err := catalog.GetRevision(ctx, name)
			if err != nil {
				return nil, nil, err
			}
			if namesByRevision[revision] == nil {
				revisions = append(revisions, revision)
			}
			namesByRevision[revision] = append(namesByRevision[revision], name)
		}
		if cursor = nextCursor; cursor == "" {
			return revisions, namesByRevision, nil
		}
	}
}

func (c Config) measureTitle(ctx context.Context, name, revision string) (Video, error) {
	file, err := c.Source.Open(ctx, name, revision)
	if err != nil {
		return Video{}, err
	}
	defer file.Close()
	described, err := probeVideo(ctx, file, c.SampleDuration)
	if err != nil {
		return Video{}, err
	}
	video := Video{
		DurationSeconds: described.Format.DurationSeconds, LongestGOPSeconds: described.computeLongestGOPSeconds(),
		SizeBytes: uint64(file.Size()),
	}
	var cpuSeconds []float64
	for _, arguments := range append([]string{decodeArguments}, described.listEncodeArguments()...) {
		seconds, err := c.measureCPUSeconds(ctx, file, video.DurationSeconds, arguments)
		if err != nil {
			return Video{}, err
		}
		cpuSeconds = append(cpuSeconds, seconds)
	}
	video.DecodeCPUSeconds, video.EncodeCPUSeconds = cpuSeconds[0], cpuSeconds[1:]
	return video, nil
}

// measureCPUSeconds returns the CPU time of ffmpeg for the whole file. When it extrapolates, it
// counts the start of the process and the parsing of the index once, as a whole-file encode would.
func (c Config) measureCPUSeconds(
	ctx context.Context, file source.File, titleSeconds float64, arguments string,
) (float64, error) {
	sampleSeconds := c.SampleDuration.Seconds()
	if sampleSeconds == 0 || sampleSeconds >= titleSeconds {
		return runFFmpeg(ctx, file, arguments)
	}
	startupCost, err := runFFmpeg(ctx, file, arguments+" -t 0.001")
	if err != nil {
		return 0, err
	}
	sampleCost, err := runFFmpeg(ctx, file, fmt.Sprintf("%s -t %f", arguments, sampleSeconds))
	return startupCost + max(sampleCost-startupCost, 0)*titleSeconds/sampleSeconds, err
}
