package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/localrun"
	"github.com/dimora/playhead/internal/bench/workload"
)

func newOriginalsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "originals [flags] [-- FLAGS_OF_UP...]",
		Short: "Start a cluster, play cold originals on it, and print what each role has spent",
		Example: `  playhead-bench originals --viewers 5000 --cores worker=14,gateway=8,store=6,tools=4 -- --original-digest-only
  playhead-bench originals --program earlier/playhead --prepare probe`,
	}
	config := &localrun.Config{Workload: workload.Config{OriginalShare: 1}}
	command.Flags().IntVar(&config.Workload.ViewerCount, "viewers", 150, "number of concurrent viewers")
	return completeLocalCommand(command, config, localDefaults{[]int{12, 8, 8, 4}, 30 * time.Minute, 15 * time.Second, 75})
}

func newEncodesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "encodes [flags] [-- FLAGS_OF_UP...]",
		Short:   "Start a cluster, play cold encodes on it at a given load, and print the waits",
		Example: "  playhead-bench encodes --calibration costs.json --program earlier/playhead --prepare none",
	}
	config := &localrun.Config{}
	command.Flags().Float64Var(&config.PeakLoad, "peak-load", 0.89, "choose the number of viewers for a peak load just below this")
	command.Flags().StringVar(&config.CalibrationPath, "calibration", "", "file that keeps the encode costs for later runs")
	command.PreRunE = func(*cobra.Command, []string) error { return validatePeakLoad(config.PeakLoad) }
	return completeLocalCommand(command, config, localDefaults{[]int{26, 2, 3, 1}, 15 * time.Minute, 0, 150})
}

func newSeeksCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "seeks [flags] [-- FLAGS_OF_UP...]",
		Short:   "Start a cluster, play one cold title at a time, and print each clip's waits for a whole must window",
		Example: "  playhead-bench seeks $(printf -- '--clip %s ' films/*) --large-workers 2",
	}
	config := &localrun.Config{}
	command.Flags().IntVar(&config.SeekCount, "seeks", 5, "number of plays of each clip, from random positions")
	largeCount := command.Flags().Uint8("large-workers", 0,
		fmt.Sprintf("additional workers with %d cores each", localrun.LargeWorkerCoreCount))
	command.PreRunE = func(*cobra.Command, []string) error {
		config.LargeWorkerCount = int(*largeCount)
		return validateCount("seeks", config.SeekCount, maxWorkerCount)
	}
	completeLocalCommand(command, config, localDefaults{[]int{16, 2, 3, 3}, 40 * time.Second, 0, 0})
	for _, name := range []string{"workload", "seconds", "arrive-within", "report"} {
		_ = command.Flags().MarkHidden(name) // They describe a trace. It fails only for an unknown name.
	}
	return command
}

// localDefaults holds the defaults that differ between the commands of package localrun.
type localDefaults struct {
	// coreShares holds the cores of each of localrun.CoreUsers, on a machine with 32.
	coreShares                     []int
	titleDuration, arrivalDuration time.Duration
	seconds                        uint16
}

// addRunFlags adds the flags that all commands of package localrun have. The result validates them and completes config.
func addRunFlags(command *cobra.Command, config *localrun.Config, defaults localDefaults) (completeConfig func() error) {
	flags := command.Flags()
	flags.StringVar(&config.Workload.Name, "workload", "scatter", "name of the trace")
	flags.StringVar(&config.Program, "program", "", "playhead to measure (default: the one beside this program)")
	flags.DurationVar(&config.TitleDuration, "title-duration", defaults.titleDuration, "length of each title")
	flags.StringVar(&config.Format, "format", "chunks", "chunks (AES-256-GCM), age or plain")
	flags.IntVar(&config.ChunkBytes, "chunk-bytes", 16<<20, "plaintext size of a chunk")
	flags.Float64Var(&config.SourceBytesPerSecond, "source-bytes-per-second", 0, "bandwidth of S3 (default: 300e6 for each worker)")
	flags.BoolVar(&config.IsSecure, "secure", false, "use mutual TLS and tokens")
	flags.StringVar(&config.Preparation, "prepare", "copy", "copy (the index of one title to all), index, probe or none")
	coreCounts := flags.StringToInt("cores", nil,
		fmt.Sprintf("core counts of worker, gateway, store and tools (default: %v of every 32)", defaults.coreShares))
	flags.Uint64Var(&config.Workload.Seed, "seed", 1, "random seed")
	return func() error {
		executable, err := os.Executable()
		config.Program = cmp.Or(config.Program, filepath.Join(filepath.Dir(executable), "playhead"))
		config.Logger, config.CoreCounts = newLogger(command), map[string]int{}
		for index, share := range defaults.coreShares {
			config.CoreCounts[localrun.CoreUsers[index]] = max(share*runtime.NumCPU()/32, 1)
		}
		for role, count := range *coreCounts {
			err = cmp.Or(err, validateChoice("cores", role, localrun.CoreUsers), validateCount("cores "+role, count, maxWorkerCount))
			config.CoreCounts[role] = count
		}
		paths := []*string{&config.Program, &config.Directory}
		for index := range config.ClipPaths {
			paths = append(paths, &config.ClipPaths[index])
		}
		for _, path := range paths {
			if err == nil && *path != "" {
				*path, err = filepath.Abs(*path)
			}
		}
		return cmp.Or(err, validateChoice("format", config.Format, slices.Sorted(maps.Keys(localrun.Formats))),
			validateChoice("prepare", config.Preparation, localrun.Preparations),
			validateCount("chunk-bytes", config.ChunkBytes, maxChunkBytes))
	}
}

func completeLocalCommand(command *cobra.Command, config *localrun.Config, defaults localDefaults) *cobra.Command {
	flags, completeConfig := command.Flags(), addRunFlags(command, config, defaults)
	flags.StringVar(&config.Directory, "directory", "",
		"new directory that keeps the archive, store and logs (default: a temporary one)")
	flags.StringArrayVar(&config.ClipPaths, "clip", nil, "file that is looped to a title; can be repeated (default: generated ones)")
	flags.BoolVar(&config.IsLocal, "local", false, "read a directory instead of S3")
	flags.IntVar(&config.GatewayCount, "gateways", 1, "number of gateways, which share their cores")
	seconds := flags.Uint16("seconds", defaults.seconds, "length of the trace")
	flags.DurationVar(&config.Workload.ArrivalDuration, "arrive-within", defaults.arrivalDuration,
		"time over which viewers arrive evenly; with 0, most arrive in 10s")
	reportPath := flags.String("report", os.DevNull, "file for the JSON report of the viewers")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		config.UpArguments, config.Workload.Duration = arguments, time.Duration(*seconds)*time.Second
		if err := cmp.Or(completeConfig(), checkWritable(*reportPath)); err != nil {
			return err
		}
		if config.Directory == "" {
			config.Directory, err = os.MkdirTemp("", "playhead-bench-")
			defer os.RemoveAll(config.Directory)
		} else {
			err = os.Mkdir(config.Directory, 0o700)
		}
		if err != nil {
			return err
		}
		result, err := localrun.Run(command.Context(), *config, command.OutOrStdout())
		if result == nil || err != nil {
			return err
		}
		return writeFile(command, *reportPath, func(output io.Writer) error { return writeJSON(output, result) })
	}
	return command
}

func validateChoice(flagName, value string, choices []string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("--%s has %q, expected one of %q", flagName, value, choices)
	}
	return nil
}
