// Command playhead runs the nodes of a cluster and the operator commands.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/cli"
)

func main() {
	cobra.EnableCommandSorting = false
	root := &cobra.Command{
		Use: "playhead", Short: "Encode video segments on demand, in deadline order", Example: "  playhead up ~/Videos",
	}
	cli.AddSettingSources(root)
	refuseSecretArguments(root)
	roles := []*cobra.Command{newGatewayCommand(), newSchedulerCommand(), newWorkerCommand(), newStoreCommand()}
	cli.AddCommandGroup(root, "Run a cluster on one machine:", newUpCommand(roles))
	cli.AddCommandGroup(root, "Run one node:", roles...)
	cli.AddCommandGroup(root, "Operate a cluster:",
		newStatusCommand(), newExplainCommand(), newIndexCommand(), newWarmCommand(), newJobsCommand(),
		newPurgeCommand(), newVerifyCommand(), newSizeCommand())
	cli.AddCommandGroup(root, "Encrypt titles and control access:",
		newKeygenCommand(), newSealCommand(), newManifestCommand(), newOnboardCommand(), newRekeyCommand(),
		newTokenCommand(), newCertsCommand())
	// The main goroutine is locked to its thread, so an iter.Pull that it creates would crash in any other goroutine.
	go func() { os.Exit(cli.Execute(root)) }()
	select {}
}
