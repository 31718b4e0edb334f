package main

import (
	"fmt"
	"math"

	"github.com/schollz/progressbar/v3"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/warm"
)

func newWarmCommand() *cobra.Command {
	var options gatewayClientOptions
	var request warm.Request
	var parser titleParser
	var from, to string
	command := &cobra.Command{
		Use:   "warm {TITLE | DIRECTORY}...",
		Short: "Encode titles, or a range of each, at background priority",
		Long: `Encode titles at background priority, and wait until every segment is ready.

TITLE is an ID or a path within the source. Audio and subtitles are included.
DIRECTORY selects every media file below it.
An interrupt withdraws the demand, and a second run encodes only what is missing.`,
		Example: "  playhead warm premiere.mp4\n  playhead warm --to 2:00 --renditions 720p episode-1.mkv episode-2.mkv",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if request.StartSeconds, request.EndSeconds, err = parseWarmRange(from, to); err != nil {
				return err
			}
			gateway, err := options.newClient()
			if err != nil {
				return err
			}
			if request.TitleIDs, err = parser.parseTitles(arguments, newSourceLookup(command.Context(), gateway)); err != nil {
				return err
			}
			notices := rate.Sometimes{Interval: logProgressInterval}
			request.OnRetry = func(err error) { notices.Do(func() { command.PrintErrln("retrying:", err) }) }
			plan, err := warm.NewPlan(command.Context(), gateway, request)
			if err != nil {
				return err
			}
			bar := newProgressBar(int64(plan.SegmentCount), "warming", progressbar.OptionSetItsString("segments"))
			return closeProgressBar(bar, plan.Run(command.Context(), func(progress warm.Progress) {
				if bar.GetMax() != plan.SegmentCount {
					bar.ChangeMax(plan.SegmentCount)
				}
				bar.Describe(progress.State)
				_ = bar.Add(progress.NewlyReadyCount)
			}))
		},
	}
	flags := command.Flags()
	options.addFlags(flags)
	parser.addFlags(flags)
	flags.StringVar(&from, "from", "0", "start of the range, such as 612.4, 10:12 or 10m12s")
	flags.StringVar(&to, "to", "", "end of the range (default: the end of each title)")
	flags.StringSliceVar(&request.Renditions, "renditions", nil, "video renditions, such as 360p,720p (default: all)")
	return command
}

func parseWarmRange(from, to string) (startSeconds, endSeconds float64, err error) {
	if startSeconds, err = parsePosition(from); err != nil {
		return 0, 0, fmt.Errorf("--from: %w", err)
	}
	if to == "" {
		return startSeconds, math.Inf(1), nil
	}
	if endSeconds, err = parsePosition(to); err != nil {
		return 0, 0, fmt.Errorf("--to: %w", err)
	}
	if endSeconds <= startSeconds {
		return 0, 0, fmt.Errorf("--to is %s, expected a position after --from %s", to, from)
	}
	return startSeconds, endSeconds, nil
}
