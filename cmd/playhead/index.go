package main

import (
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
)

func newIndexCommand() *cobra.Command {
	options := jobOptions{request: client.JobRequest{Kind: client.JobIndex}}
	command := &cobra.Command{
		Use:   "index {TITLE | DIRECTORY}...",
		Short: "Read titles once in idle slots, to check them and to speed up their plays",
		Long: `Read each title once in idle slots, record what playback needs, and report damage.
It exits with 0 if every title is ok. Titles that are indexed and intact are not read again.

` + jobHelp,
		Example: "  playhead index premiere.mp4\n  playhead index . --detach",
		Args:    cobra.MinimumNArgs(1),
		RunE:    options.runJob,
	}
	options.addSubmissionFlags(command.Flags())
	command.Flags().BoolVar(&options.request.ShouldReindex, "force", false, "read indexed titles again, to find later damage")
	return command
}
