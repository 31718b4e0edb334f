// Command playhead runs the nodes of a cluster and the operator commands.
package main

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/cli"
)

func main() {
	root := &cobra.Command{Use: "playhead", Short: "Encode video segments on demand, in deadline order"}
	cli.AddSettingSources(root)
	root.AddCommand(newKeygenCommand(), newSealCommand(), newManifestCommand(), newTokenCommand(), newCertsCommand())
	root.AddCommand(newSchedulerCommand())
	root.AddCommand(newGatewayCommand())
	root.AddCommand(newWorkerCommand())
	root.AddCommand(newStatusCommand(), newExplainCommand(), newWarmCommand())
	root.AddCommand(newStoreCommand(), newPurgeCommand(), newVerifyCommand())
	root.AddCommand(newUpCommand(root))
	os.Exit(cli.Execute(root))
}
