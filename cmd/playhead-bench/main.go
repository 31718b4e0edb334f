// Command playhead-bench generates traces, replays them against a cluster or a simulation, and reports the waits.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/schedulerbench"
	"github.com/dimora/playhead/internal/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "playhead-bench", Short: "Load tests and simulations of a playhead cluster"}
	root.AddCommand(schedulerbench.NewCommand())
	root.AddCommand(newCalibrateCommand(), newServeObjectsCommand(), newWriteChunksCommand())
	root.AddCommand(newTraceCommand())
	root.AddCommand(newInspectCommand())
	root.AddCommand(newWarmCommand())
	root.AddCommand(newLoadCommand(), newOriginalsCommand(), newEncodesCommand(), newSeeksCommand(), newPeakCommand())
	root.AddCommand(newMergeCommand())
	root.AddCommand(newSimulateCommand())
	root.AddCommand(newCompareCommand())
	root.AddCommand(newSweepCommand())
	root.AddCommand(newAuditCommand(), newAuditLoadCommand())
	root.AddCommand(newCheckCommand())
	root.AddCommand(newChaosCommand(), newChaosSandboxCommand())
	return root
}
