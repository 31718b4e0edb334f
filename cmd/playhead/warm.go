package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func newWarmCommand() *cobra.Command {
	options := jobOptions{request: client.JobRequest{Kind: client.JobWarm}}
	request := &options.request
	var from, to string
	command := &cobra.Command{
		Use:   "warm {TITLE | DIRECTORY}...",
		Short: "Encode titles, or a range of each, in idle slots",
		Long: `Encode what is missing of titles in idle slots, and wait until every segment is ready.
Audio and subtitles are included.

` + jobHelp,
		Example: "  playhead warm premiere.mp4\n  playhead warm --to 2:00 --renditions 720p episode-1.mkv episode-2.mkv\n" +
			"  playhead warm . --slow --detach",
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.StartSeconds, request.EndSeconds, err = parseWarmRange(from, to); err != nil {
				return err
			}
			return options.runJob(command, arguments)
		},
	}
	flags := command.Flags()
	options.addSubmissionFlags(flags)
	flags.StringVar(&from, "from", "0", "start of the range, such as 612.4, 10:12 or 10m12s")
	flags.StringVar(&to, "to", "", "end of the range (default: the end of each title)")
	flags.StringSliceVar(&request.Renditions, "renditions", nil,
		"video renditions, such as 360p,720p, or all (default: those that the default playlist lists)")
	flags.BoolVar(&request.SelectsSlow, "slow", false, "only titles that cannot be encoded in time; it indexes titles to find them")
	flags.BoolVar(&request.SelectsWithoutOriginal, "without-original", false,
		"only titles without an original; with --slow, both sets")
	return command
}

// requireTitles fails for a mistyped argument before hours of encoding. It leaves all other errors to the job.
func requireTitles(ctx context.Context, gateway *client.Client, ids []string) error {
	lookUp := newSourceLookup(ctx, gateway)
	for _, id := range ids {
		name, nameErr := segment.DecodeTitleID(id)
		if nameErr != nil {
			continue // It is the root.
		} else if isFound, err := lookUp(id); err != nil {
			break
		} else if !isFound {
			return fmt.Errorf("%s: %q is no title, and no directory that holds one: it may be mistyped or not mounted",
				problem.TitleNotFound, name)
		}
	}
	return nil
}

// parseWarmRange returns an endSeconds of zero for the end of each title.
func parseWarmRange(from, to string) (startSeconds, endSeconds float64, err error) {
	if startSeconds, err = parsePosition(from); err != nil {
		return 0, 0, fmt.Errorf("--from: %w", err)
	}
	if to == "" {
		return startSeconds, 0, nil
	}
	if endSeconds, err = parsePosition(to); err != nil {
		return 0, 0, fmt.Errorf("--to: %w", err)
	}
	if endSeconds <= startSeconds {
		return 0, 0, fmt.Errorf("--to is %s, expected a position after --from %s", to, from)
	}
	return startSeconds, endSeconds, nil
}
