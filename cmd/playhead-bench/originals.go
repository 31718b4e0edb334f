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

	"github.com/dimora/playhead/internal/bench/originals"
	"github.com/dimora/playhead/internal/bench/workload"
)

func newOriginalsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "originals [flags] [-- FLAGS_OF_UP...]",
		Short: "Start a cluster, play cold originals on it, and print what each role has spent",
		Example: `  playhead-bench originals --viewers 5000 --cores worker=14,gateway=8,store=6,tools=4 -- --original-digest-only
  playhead-bench originals --program earlier/playhead --prepare probe`,
	}
	config := originals.Config{Workload: workload.Config{Name: "scatter", OriginalShare: 1}}
	flags := command.Flags()
	flags.StringVar(&config.Program, "program", "", "playhead to measure (default: the one beside this program)")
	flags.StringVar(&config.Directory, "directory", "",
		"new directory that keeps the archive, store and logs (default: a temporary one)")
	flags.StringVar(&config.ClipPath, "clip", "",
		"file that is looped to the title (default: 3 Mbit/s of H.264 and AAC in GOPs of 4 s)")
	flags.DurationVar(&config.TitleDuration, "title-duration", 30*time.Minute, "length of each title")
	flags.StringVar(&config.Format, "format", "chunks", "chunks (AES-256-GCM), age or plain")
	flags.IntVar(&config.ChunkBytes, "chunk-bytes", 16<<20, "plaintext size of a chunk")
	flags.BoolVar(&config.IsLocal, "local", false, "read a directory instead of S3")
	flags.Float64Var(&config.SourceBytesPerSecond, "source-bytes-per-second", 0, "bandwidth of S3 (default: 300e6 for each worker)")
	flags.BoolVar(&config.IsSecure, "secure", false, "use mutual TLS and tokens")
	flags.StringVar(&config.Preparation, "prepare", "copy", "copy (the index of one title to all), index, probe or none")
	coreCounts := flags.StringToInt("cores", nil,
		"core counts of worker, gateway, store and tools (default: 3, 2, 2 and 1 of every 8)")
	flags.IntVar(&config.GatewayCount, "gateways", 1, "number of gateways, which share their cores")
	flags.IntVar(&config.Workload.ViewerCount, "viewers", 150, "number of concurrent viewers")
	seconds := flags.Uint16("seconds", 75, "length of the trace")
	flags.DurationVar(&config.Workload.ArrivalDuration, "arrive-within", 15*time.Second, "time over which viewers arrive evenly")
	flags.Uint64Var(&config.Workload.Seed, "seed", 1, "random seed")
	reportPath := flags.String("report", os.DevNull, "file for the JSON report of the viewers")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		config.UpArguments, config.Logger, config.Workload.Duration = arguments, newLogger(command), time.Duration(*seconds)*time.Second
		config.CoreCounts = map[string]int{}
		for index, eighths := range []int{3, 2, 2, 1} {
			config.CoreCounts[originals.CoreUsers[index]] = max(eighths*runtime.NumCPU()/8, 1)
		}
		for role, count := range *coreCounts {
			err = cmp.Or(err, validateChoice("cores", role, originals.CoreUsers), validateCount("cores "+role, count, maxWorkerCount))
			config.CoreCounts[role] = count
		}
		if err := cmp.Or(err, validateChoice("format", config.Format, slices.Sorted(maps.Keys(originals.Formats))),
			validateChoice("prepare", config.Preparation, originals.Preparations), checkWritable(*reportPath),
			validateCount("chunk-bytes", config.ChunkBytes, maxChunkBytes)); err != nil {
			return err
		}
		if config.Directory == "" {
			config.Directory, err = os.MkdirTemp("", "playhead-originals-")
			defer os.RemoveAll(config.Directory)
		} else {
			err = os.Mkdir(config.Directory, 0o700)
		}
		executable, executableErr := os.Executable()
		config.Program = cmp.Or(config.Program, filepath.Join(filepath.Dir(executable), "playhead"))
		for _, path := range []*string{&config.Program, &config.Directory, &config.ClipPath} {
			if *path != "" && err == nil {
				*path, err = filepath.Abs(*path)
			}
		}
		if err := cmp.Or(err, executableErr); err != nil {
			return err
		}
		result, err := originals.Run(command.Context(), config)
		if err != nil {
			return err
		}
		result.Print(command.OutOrStdout())
		return writeFile(command, *reportPath, func(output io.Writer) error { return writeJSON(output, result.Report) })
	}
	return command
}

func validateChoice(flagName, value string, choices []string) error {
	if !slices.Contains(choices, value) {
		return fmt.Errorf("--%s has %q, expected one of %q", flagName, value, choices)
	}
	return nil
}
