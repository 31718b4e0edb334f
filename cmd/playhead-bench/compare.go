package main

import (
	"cmp"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/experiment"
)

func newCompareCommand() *cobra.Command {
	command := &cobra.Command{
		Use:       "compare [NAME...]",
		Short:     "Simulate the scheduler against its targets and baselines, and write Markdown tables",
		Long:      "Runs the named comparisons, or all of them: " + strings.Join(experiment.ListComparisonNames(), ", ") + ".",
		ValidArgs: experiment.ListComparisonNames(),
	}
	runner := addRunnerFlags(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		if len(names) == 0 {
			names = experiment.ListComparisonNames()
		}
		return runner.WriteComparisons(command.Context(), command.OutOrStdout(), names)
	}
	return command
}

func newSweepCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "sweep WORKLOAD",
		Short:   "Simulate every policy at rising load, and write an SVG plot of the waits",
		Example: "  playhead-bench sweep browse > wait-against-load.svg",
		Args:    cobra.ExactArgs(1),
	}
	runner := addRunnerFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return runner.WriteSweep(command.Context(), command.OutOrStdout(), arguments[0])
	}
	return command
}

func addRunnerFlags(command *cobra.Command) *experiment.Runner {
	runner, flags := &experiment.Runner{}, command.Flags()
	flags.UintSliceVar(&runner.Seeds, "seeds", []uint{1, 2, 3}, "seeds of the traces, whose results are pooled")
	flags.IntVar(&runner.WorkerCount, "workers", 100, "number of workers, with one slot each")
	flags.IntVar(&runner.SchedulerCount, "schedulers", 2, "number of schedulers")
	addStartBufferFlag(command, &runner.StartBuffer)
	command.PreRunE = func(*cobra.Command, []string) error {
		if len(runner.Seeds) == 0 {
			return errors.New("--seeds lists no seed")
		}
		return cmp.Or(validateCount("workers", runner.WorkerCount, maxWorkerCount),
			validateCount("schedulers", runner.SchedulerCount, maxSchedulerCount))
	}
	return runner
}
