package main

import (
	"cmp"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/encoder/ffmpeg"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
	"github.com/dimora/playhead/internal/media/remux"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/sizing"
	"github.com/dimora/playhead/internal/source/objectstore"
)

type sizeOptions struct {
	config                   sizing.Config
	scenario                 sizing.Scenario
	rendition                string
	originalMaxBitsPerSecond uint32
	titleCount, slotCount    uint32
	isJSON                   bool
}

type sizeResult struct {
	Sample      *sizing.Sample     `json:"sample"`
	Scenario    sizing.Scenario    `json:"scenario"`
	Stored      sizing.Prediction  `json:"stored"`
	DigestOnly  sizing.Prediction  `json:"digest_only"`
	Preparation sizing.Preparation `json:"preparation"`
	// LargeWorkerCount workers of sizing.LargeWorkerCoreCount cores are needed in addition to either prediction.
	LargeWorkerCount int `json:"large_worker_count"`
}

func newSizeCommand() *cobra.Command {
	var options sizeOptions
	command := &cobra.Command{
		Use:   "size SOURCE --viewers COUNT",
		Short: "Predict the workers, source bandwidth and disk that an audience needs, and the time to index",
		Long: `List SOURCE, probe a sample of its titles, and time index passes, remuxes and encodes.
Run it on a machine like the workers. It needs no cluster, and writes nothing.
Viewers are assumed to seek every minute and to change titles every two.`,
		Example: "  playhead size s3://archive --identity archive.key --viewers 50000",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := options.completeConfig(arguments[0]); err != nil {
				return err
			}
			return options.printPrediction(command)
		},
	}
	flags, config, scenario := command.Flags(), &options.config, &options.scenario
	flags.IntVar(&scenario.ViewerCount, "viewers", 0, "number of concurrent viewers")
	flags.Float64Var(&scenario.HitRatio, "hit-ratio", 0, "share of the played segments that are already in the store")
	flags.Float64Var(&scenario.OriginalShare, "original-share", 0,
		"share of the viewers who watch an original (default: that of the sampled titles)")
	flags.StringVar(&options.rendition, "rendition", "720p", "rendition that the other viewers watch")
	flags.IntVar(&scenario.StoreNodeCount, "store-count", 3, "number of store nodes")
	flags.IntVar(&config.SampleSize, "sample-titles", 100, "number of titles to probe")
	flags.StringVar(&config.Archive.ManifestLocation, "manifests", "", "directory or s3:// URL of chunk manifests outside SOURCE")
	flags.StringArrayVar(&config.Archive.IdentityFiles, "identity", nil, "age key file that decrypts titles; repeat for several")
	flags.Uint32Var(&options.originalMaxBitsPerSecond, "original-max-bitrate", remux.DefaultMaxBitsPerSecond,
		"the workers' value of this flag")
	flags.Uint32Var(&options.titleCount, "title-count", 0, "titles to prepare, if SOURCE has only some yet (default: those listed)")
	flags.Uint32Var(&options.slotCount, "idle-slots", 0, "worker slots that index and warm (default: the predicted worker cores)")
	flags.BoolVar(&options.isJSON, "json", false, "print the result as JSON")
	cobra.CheckErr(command.MarkFlagRequired("viewers"))
	cobra.CheckErr(cobra.MarkFlagFilename(flags, "identity"))
	cobra.CheckErr(cobra.MarkFlagDirname(flags, "manifests"))
	return command
}

func (o *sizeOptions) completeConfig(location string) error {
	for flag, count := range map[string]int{
		"viewers": o.scenario.ViewerCount, "store-count": o.scenario.StoreNodeCount, "sample-titles": o.config.SampleSize,
	} {
		if count < 1 {
			return fmt.Errorf("--%s is %d, expected at least 1", flag, count)
		}
	}
	for flag, ratio := range map[string]float64{"hit-ratio": o.scenario.HitRatio, "original-share": o.scenario.OriginalShare} {
		if !(ratio >= 0 && ratio <= 1) {
			return fmt.Errorf("--%s is %v, expected 0 to 1", flag, ratio)
		}
	}
	index := slices.IndexFunc(segment.Renditions[:], func(rendition segment.Rendition) bool { return rendition.Name == o.rendition })
	if index < 0 {
		return fmt.Errorf("--rendition is %q, expected 360p, 720p or 1080p", o.rendition)
	}
	o.config.Archive.Location, o.config.Rendition = location, segment.Renditions[index].Track
	o.config.Encoder = ffmpeg.Config{
		Logger: slog.New(slog.DiscardHandler), ResidentEncoderPath: resident.FindProgram(),
		CopyLimits: remux.Limits{
			VideoBitsPerSecond: int(o.originalMaxBitsPerSecond), AudioBitsPerSecond: remux.DefaultMaxAudioBitsPerSecond,
		},
	}
	if err := objectstore.CheckLocation(location); err != nil {
		return fmt.Errorf("SOURCE: %w", err)
	}
	return nil
}

func (o *sizeOptions) printPrediction(command *cobra.Command) error {
	progress, scenario := newTally[bool](command, "measuring", "titles"), o.scenario
	hasShare := command.Flags().Changed("original-share")
	o.config.OnTitle, o.config.NeedsEncodeCost = progress.record, hasShare && scenario.OriginalShare < 1
	sample, err := sizing.MeasureSample(command.Context(), o.config)
	if closeProgressBar(progress.bar, err) != nil {
		return err
	}
	if !hasShare {
		scenario.OriginalShare = float64(sample.OriginalCount) / float64(sample.PlayableCount)
	} else if scenario.OriginalShare > 0 && sample.OriginalCount == 0 {
		return fmt.Errorf("--original-share is %v, but no sampled title has an original", scenario.OriginalShare)
	}
	result := sizeResult{
		Sample: sample, Scenario: scenario, LargeWorkerCount: sample.CountLargeWorkers(scenario),
		Stored: sample.PredictResources(scenario, false), DigestOnly: sample.PredictResources(scenario, true),
	}
	result.Preparation = sample.PredictPreparation(
		cmp.Or(int(o.titleCount), sample.TitleCount), cmp.Or(int(o.slotCount), result.DigestOnly.WorkerCores))
	return printDocument(command.OutOrStdout(), result, o.isJSON, describeSize)
}

func describeSize(text *report, result sizeResult) {
	sample, scenario, counts := result.Sample, result.Scenario, result.Sample.CountsByRefusal
	formatCount := func(count int) string {
		return fmt.Sprintf("%d (%s)", count, formatShare(float64(count), float64(sample.PlayableCount)))
	}
	text.addRow("Sampled", fmt.Sprintf("%d of %s titles, of which %d failed",
		sample.PlayableCount+sample.FailedCount, humanize.Comma(int64(sample.TitleCount)), sample.FailedCount))
	text.addRow("With an original", formatCount(sample.OriginalCount))
	text.addRow("Slow", formatCount(len(sample.SlowTitles)))
	text.addRow("Audience", fmt.Sprintf("%s viewers, %.4g%% on originals, %.4g%% hits",
		humanize.Comma(int64(scenario.ViewerCount)), 100*scenario.OriginalShare, 100*scenario.HitRatio))
	if len(sample.SlowTitles) > 0 {
		describeSlowTitles(text, result)
	}
	if len(counts) > 0 {
		text.startTable("TITLES", "REASON FOR NO ORIGINAL")
	}
	for _, reason := range slices.SortedFunc(maps.Keys(counts), func(left, right string) int {
		return cmp.Or(counts[right]-counts[left], cmp.Compare(left, right))
	}) {
		text.addRow(formatCount(counts[reason]), reason)
	}
	text.startTable("ORIGINALS", "WORKER CORES", "ENCODING", "REMUXING", "SOURCE READS", "REQUESTS",
		fmt.Sprintf("DISK A DAY, %d NODES", scenario.StoreNodeCount))
	addMode := func(name string, needs sizing.Prediction) {
		text.addRow(name, needs.WorkerCores, fmt.Sprintf("%.1f", needs.EncodeCores), fmt.Sprintf("%.1f", needs.OriginalCores),
			humanize.Bytes(uint64(needs.SourceBytesPerSecond))+"/s", formatEstimate(needs.SourceRequestsPerSecond)+"/s",
			humanize.Bytes(uint64(needs.DiskBytesPerDay)))
	}
	addMode("stored", result.Stored)
	addMode("digest-only", result.DigestOnly)
	steps := result.Preparation
	text.startTable("STEP", "TITLES", fmt.Sprintf("HOURS, %d SLOTS", steps.SlotCount), "SOURCE REQUESTS")
	addStep := func(name string, step sizing.Step) {
		text.addRow(name, formatEstimate(step.TitleCount), fmt.Sprintf("%.2f", step.Seconds/time.Hour.Seconds()),
			formatEstimate(step.SourceRequestCount))
	}
	addStep("onboard", steps.Onboard)
	addStep("index", steps.Index)
	addStep("warm --slow", steps.WarmSlow)
}

func describeSlowTitles(text *report, result sizeResult) {
	text.addRow("Large workers", fmt.Sprintf("%d more, with %d cores each, for the seeks in slow titles that are not warm",
		result.LargeWorkerCount, sizing.LargeWorkerCoreCount))
	text.startTable("SLOW TITLE", "SEEK ON ONE CORE", "ON A LARGE WORKER", "REMEDY")
	for _, title := range result.Sample.SlowTitles {
		remedy := "large workers, or warm it"
		if title.NeedsWarming {
			remedy = "warm it"
		}
		text.addRow(title.Name, fmt.Sprintf("%.1f s", title.SeekSeconds), fmt.Sprintf("%.1f s", title.LargeWorkerSeconds), remedy)
	}
}

func formatEstimate(count float64) string { return humanize.Comma(int64(math.Round(count))) }
