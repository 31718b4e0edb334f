// Command playhead-bench generates traces, replays them against a cluster or a simulation, and reports the waits.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/cli"
)

func main() { os.Exit(cli.Execute(newRootCommand())) }

func newRootCommand() *cobra.Command {
	root := &cobra.Command{Use: "playhead-bench", Short: "Load tests and simulations of a playhead cluster"}
	root.AddCommand(newCalibrateCommand(), newServeObjectsCommand(), newWriteChunksCommand())
	root.AddCommand(newTraceCommand(), newInspectCommand(), newWarmCommand(), newLoadCommand(), newMergeCommand())
	root.AddCommand(newOriginalsCommand(), newEncodesCommand(), newSeeksCommand(), newPeakCommand())
	root.AddCommand(newSimulateCommand(), newCompareCommand(), newSweepCommand())
	root.AddCommand(newAuditCommand(), newCheckCommand(), newChaosCommand(), newChaosSandboxCommand())
	return root
}
