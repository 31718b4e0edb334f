package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/chaos"
	"github.com/dimora/playhead/internal/bench/chaos/patch"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

const maxRunCount, maxParallelRuns = 1_000_000, 1000

type chaosOptions struct {
	config                  chaos.Config
	runCount, parallelCount int
	outputDirectory         string
	isSafetyOnly            *bool
}

func newChaosCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Inject seeded faults into a new local cluster under load, and check its history",
		Args:  cobra.NoArgs,
	}
	options := &chaosOptions{isSafetyOnly: addSafetyOnlyFlag(command)}
	config, flags := &options.config, command.Flags()
	flags.StringVar(&config.Scenario, "scenario", "random", strings.Join(chaos.ListScenarios(), ", "))
	flags.Uint64Var(&config.Seed, "seed", 1, "seed of the first run")
	flags.IntVar(&options.runCount, "runs", 1, "number of runs, with consecutive seeds")
	flags.IntVar(&options.parallelCount, "parallel", 1, "number of concurrent runs; each takes a core more than it has workers")
	flags.StringSliceVar(&config.FaultKinds, "faults", nil, "faults of the random scenarios and each-fault (default: all)")
	flags.IntVar(&config.StoreCount, "stores", 0, "number of store nodes (default: 3, 5 or 9, by seed)")
	flags.IntVar(&config.WorkerCount, "workers", 0, "number of workers (default: by scenario)")
	flags.Float64Var(&config.Load, "load", 0.8, "must load on all workers but one")
	flags.DurationVar(&config.Duration, "duration", 0, "length of the load (default: by scenario)")
	flags.DurationVar(&config.Encoder.FakeCost, "fake-cost", 0, "CPU time of one fake 720p segment (default: by scenario)")
	flags.IntVar(&config.Encoder.FakeSegmentBytes, "fake-segment-bytes", 0, "size of a fake segment (default: by scenario and seed)")
	flags.StringVar(&config.Encoder.Name, "encoder", "", "fake, or ffmpeg on generated sealed titles (default: by seed)")
	flags.StringVar(&config.Originals, "originals", "", "viewers of originals: none, stored or digest-only (default: by seed)")
	flags.StringVar(&config.ColdTier, "cold-tier", "", "cold tier behind small store nodes: none, directory or seaweedfs")
	flags.StringVar(&config.Program, "playhead", "", "program under test (default: playhead beside this program)")
	flags.StringSliceVar(&config.Patches, "patch", nil,
		"hooks or bugs to activate; builds playhead from the source tree unless --playhead is given: "+strings.Join(patch.Names, ", "))
	flags.StringVar(&options.outputDirectory, "output-dir", "", "directory for histories and logs (default: a new temporary one)")
	addStartBufferFlag(command, &config.StartBuffer)
	command.RunE = func(command *cobra.Command, _ []string) error {
		err := cmp.Or(validateCount("runs", options.runCount, maxRunCount),
			validateCount("parallel", options.parallelCount, maxParallelRuns))
		if err != nil {
			return err
		}
		if err := options.createOutputDirectory(); err != nil {
			return fmt.Errorf("--output-dir: %w", err)
		}
		if config.Program, err = options.provideProgram(command.Context()); err != nil {
			return err
		}
		if config.Patches, err = patch.ListActive(config.Program, config.Patches); err != nil {
			return err
		}
		return options.executeRuns(command)
	}
	return command
}

func (o *chaosOptions) createOutputDirectory() (err error) {
	if o.outputDirectory == "" {
		if o.outputDirectory, err = os.MkdirTemp("", "playhead-chaos-"); err != nil {
			return err
		}
	}
	if o.outputDirectory, err = filepath.Abs(o.outputDirectory); err != nil {
		return err
	}
	return os.MkdirAll(o.outputDirectory, 0o700)
}

func (o *chaosOptions) provideProgram(ctx context.Context) (string, error) {
	executable, err := os.Executable()
	if err != nil {
		return "", err
	}
	if len(o.config.Patches) > 0 && o.config.Program == "" {
		// Without playhead-encoder beside the patched program, its workers would launch ffmpeg for each encode.
		err := os.Symlink(resident.FindProgram(), filepath.Join(o.outputDirectory, resident.ProgramName))
		if err != nil && !os.IsExist(err) {
			return "", err
		}
		return patch.BuildProgram(ctx, o.outputDirectory, o.config.Patches)
	}
	path, err := exec.LookPath(cmp.Or(o.config.Program, filepath.Join(filepath.Dir(executable), "playhead")))
	if err != nil {
		return "", fmt.Errorf("--playhead: %w", err)
	}
	return filepath.Abs(path)
}

func (o *chaosOptions) executeRuns(command *cobra.Command) error {
	var mutex sync.Mutex
	var failedSeeds []uint64
	var group errgroup.Group
	group.SetLimit(o.parallelCount)
	for offset := 0; offset < o.runCount && command.Context().Err() == nil; offset++ {
		config := o.config
		config.Seed += uint64(offset)
		config.Directory = filepath.Join(o.outputDirectory, fmt.Sprint(config.Scenario, "-", config.Seed))
		group.Go(func() error {
			result, err := chaos.Run(command.Context(), config)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				fmt.Fprintf(command.OutOrStdout(), "seed %d: %v\n", config.Seed, err)
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "seed %d, in %s: %s\n", config.Seed, config.Directory, formatResult(result))
			if len(result.ListViolatedPromises(*o.isSafetyOnly)) > 0 {
				failedSeeds = append(failedSeeds, config.Seed)
			}
			resultPath := filepath.Join(config.Directory, "result.json")
			return writeFile(command, resultPath, func(output io.Writer) error { return writeJSON(output, result) })
		})
	}
	if err := cmp.Or(group.Wait(), command.Context().Err()); err != nil || len(failedSeeds) == 0 {
		return err
	}
	slices.Sort(failedSeeds)
	return fmt.Errorf("%d of %d runs have violations: seeds %v", len(failedSeeds), o.runCount, failedSeeds)
}

func newChaosSandboxCommand() *cobra.Command {
	return &cobra.Command{Use: chaos.SandboxCommand, Hidden: true, RunE: func(command *cobra.Command, _ []string) error {
		return chaos.ServeSandbox(command.Context(), command.InOrStdin())
	}}
}
