package main

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/localrun"
	"github.com/dimora/playhead/internal/bench/report"
)

func newPeakCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "peak ARCHIVE_DIRECTORY RUN_DIRECTORY",
		Short: "Play the peak in three zones, through a storm, paused workers, a killed scheduler and the loss of a zone",
		Example: `  playhead-bench peak archive run                                    # In network namespaces.
  playhead-bench peak archive run --layout machines.txt              # Prepares the archive for many machines.
  playhead-bench peak archive run --layout machines.txt --host HOST  # On each of them.`,
		Args: cobra.ExactArgs(2),
	}
	config, peak, flags := localrun.Config{}, localrun.PeakConfig{}, command.Flags()
	completeConfig := addRunFlags(command, &config, localDefaults{coreShares: []int{18, 6, 3, 5}, titleDuration: 3 * time.Hour})
	flags.IntVar(&config.Workload.ViewerCount, "viewers", 5000, "number of concurrent viewers")
	flags.IntVar(&peak.EncodeViewerCount, "encode-viewers", -1,
		"number of those who play encodes; if negative, one in 200, but at most 5 for every 16 workers")
	flags.BoolVar(&peak.HasSlowNodes, "slow-nodes", true,
		"take half of the CPU time of one gateway in ten and of one store node")
	flags.DurationVar(&peak.WorkerTimeout, "worker-timeout", time.Minute,
		"time for which a prepared run waits for machines that have only workers")
	addFailoverFlag(flags, &peak.Failover)
	flags.Float64Var(&config.PeakLoad, "peak-load", 0,
		fmt.Sprintf("play only encodes, in the phases %v, with the number of viewers that gives this load", localrun.EncodePhases))
	flags.StringVar(&config.CalibrationPath, "calibration", "", "file of the encode costs (default: costs.json in the archive)")
	flags.IntVar(&peak.AuditCount, "audit-count", 100_000, "segments to fetch again without a minority of the store")
	flags.StringArrayVar(&peak.Settings, "set", nil, "NAME=VALUE for the nodes that have such a flag; can be repeated")
	flags.StringVar(&peak.Host, "host", "", "the machine of the layout that this is")
	layoutPath := flags.String("layout", "", "file with a line HOST ZONE ROLE[@CORES]... for each machine")
	phaseSeconds := flags.StringToInt("phases", nil,
		fmt.Sprintf("seconds of a phase; 0 omits it (default: %v)", localrun.PeakPhases))
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		config.Directory, peak.RunDirectory = arguments[0], arguments[1]
		peak.Phases, err = selectPhases(*phaseSeconds, config.PeakLoad != 0)
		if config.PeakLoad != 0 {
			err = cmp.Or(err, validatePeakLoad(config.PeakLoad))
		}
		if err := cmp.Or(err, completeConfig(), validateChoice("prepare", config.Preparation, []string{"copy", "none"}),
			os.MkdirAll(config.Directory, 0o700)); err != nil {
			return err
		}
		config.CalibrationPath = cmp.Or(config.CalibrationPath, filepath.Join(config.Directory, "costs.json"))
		if *layoutPath == "" {
			return runLocalPeak(command, config, peak)
		}
		layout, err := os.ReadFile(*layoutPath)
		if err == nil {
			peak.Layout, err = localrun.ParseLayout(string(layout))
		}
		if err != nil {
			return fmt.Errorf("--layout: %w", err)
		} else if peak.Host == "" {
			return localrun.PreparePeak(command.Context(), config, peak)
		} else if err := os.MkdirAll(peak.RunDirectory, 0o700); err != nil {
			return err
		}
		return localrun.RunMachine(command.Context(), config, peak, command.OutOrStdout())
	}
	return command
}

// runLocalPeak runs this command again for each zone, with a layout and a cold tier in the run directory.
func runLocalPeak(command *cobra.Command, config localrun.Config, peak localrun.PeakConfig) error {
	layout, toolCores, layoutErr := localrun.FormatLocalLayout(config)
	directory, err := filepath.Abs(peak.RunDirectory)
	layoutPath, coldPath := filepath.Join(directory, "layout.txt"), filepath.Join(directory, "cold")
	if err := cmp.Or(layoutErr, err, os.Mkdir(directory, 0o700)); err != nil {
		return err
	} else if err := cmp.Or(os.Mkdir(coldPath, 0o700), os.WriteFile(layoutPath, []byte(layout), 0o600)); err != nil {
		return err
	} else if err := localrun.PreparePeak(command.Context(), config, peak); err != nil {
		return err
	}
	arguments := slices.Concat(os.Args[1:], []string{"--layout", layoutPath, "--set", "cold-tier=" + coldPath})
	return localrun.RunZones(command.Context(), config, toolCores, arguments, command.OutOrStdout(), command.ErrOrStderr())
}

func selectPhases(secondsByName map[string]int, playsEncodes bool) ([]localrun.Phase, error) {
	phases, step := slices.Clone(localrun.PeakPhases), int(report.IntervalLength.Seconds())
	if playsEncodes {
		phases = slices.Clone(localrun.EncodePhases)
	}
	for name, seconds := range secondsByName {
		index := slices.IndexFunc(phases, func(phase localrun.Phase) bool { return phase.Name == name })
		if index < 0 || seconds < 0 || seconds%step != 0 {
			return nil, fmt.Errorf("--phases has %s=%d, expected a multiple of %d for one of %v", name, seconds, step, phases)
		}
		phases[index].Seconds = seconds
	}
	phases = slices.DeleteFunc(phases, func(phase localrun.Phase) bool { return phase.Seconds == 0 })
	return phases, validateCount("phases", len(phases), len(localrun.PeakPhases))
}
