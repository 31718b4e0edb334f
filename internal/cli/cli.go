// Package cli runs the project's command-line programs.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/buildinfo"
)

// Execute runs root with a context that SIGINT and SIGTERM cancel, and returns the exit status.
func Execute(root *cobra.Command) int {
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()
	root.SilenceUsage, root.SilenceErrors = true, true
	root.Version = buildinfo.GetVersion()
	if command, err := root.ExecuteContextC(ctx); err != nil {
		fmt.Fprintf(os.Stderr, "%s: %v\n", command.CommandPath(), err)
		if command.ValidateArgs(command.Flags().Args()) != nil {
			fmt.Fprintln(os.Stderr, "Usage:", command.UseLine())
		}
		return 1
	}
	return 0
}

// AddCommandGroup adds commands to parent, whose help lists them under title.
func AddCommandGroup(parent *cobra.Command, title string, commands ...*cobra.Command) {
	parent.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		parent.AddCommand(command)
	}
}
