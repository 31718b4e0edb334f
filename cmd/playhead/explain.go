package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

func newExplainCommand() *cobra.Command {
	var options gatewayClientOptions
	var parser titleParser
	var isJSON bool
	command := &cobra.Command{
		Use:   "explain TITLE POSITION",
		Short: "Show why the segments at one position of a title are not ready yet",
		Long: `Show the deadline, rank and claims of each track's segment at one position.

TITLE is an ID or a path within the source. POSITION is a time such as 612.4,
10:12 or 10m12s. The rank is the number of queued segments that go first.`,
		Example: "  playhead explain lectures/intro.mp4 10:12",
		Args:    cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, arguments []string) error {
			positionSeconds, err := parsePosition(arguments[1])
			if err != nil {
				return err
			}
			gateway, err := options.newClient()
			if err != nil {
				return err
			}
			id, err := parser.parseTitle(arguments[0], newSourceLookup(command.Context(), gateway))
			if err != nil {
				return err
			}
			explanation, err := gateway.ExplainPosition(command.Context(), id, positionSeconds)
			if err != nil {
				return err
			}
			return printDocument(command.OutOrStdout(), explanation, isJSON, describeExplanation)
		},
	}
	options.addFlags(command.Flags())
	parser.addFlags(command.Flags())
	command.Flags().BoolVar(&isJSON, "json", false, "print the document of GET /v1/explain")
	return command
}

func describeExplanation(text *report, explanation *client.Explanation) {
	text.addRow(fmt.Sprintf("Segment %d (from %s) of %s, version %s",
		explanation.Index, segment.GetStart(explanation.Index), explanation.Title, explanation.Version))
	text.startTable("TRACK", "STATE", "DETAIL")
	for _, explained := range explanation.Segments {
		text.addRow(explained.Track, explained.State, strings.Join(listSegmentDetails(explained), "; "))
	}
	for _, copied := range explanation.Original {
		text.addRow(copied.Track, copied.State, cmp.Or(copied.Reason, fmt.Sprintf("segment %d, copied on request", copied.Index)))
	}
}

func listSegmentDetails(explained client.SegmentExplanation) []string {
	var details []string
	switch explained.State {
	case client.StateReady:
		details = append(details, "committed in the store")
	case client.StateUndemanded:
		details = append(details, "no admitted window covers it")
	case client.StateQueued, client.StateEncoding, client.StateScanning:
		deadline := fmt.Sprintf("deadline in %.2fs", explained.DeadlineSeconds)
		if explained.DeadlineSeconds < 0 {
			deadline = fmt.Sprintf("deadline passed %.2fs ago", -explained.DeadlineSeconds)
		}
		details = append(details, fmt.Sprintf("tier %s, viewers: %d", explained.Tier, explained.ViewerCount), deadline)
	}
	if explained.State == client.StateQueued {
		details = append(details, fmt.Sprintf("rank %d on %s", explained.Rank, explained.Scheduler))
	}
	for _, claim := range explained.Claims {
		details = append(details, fmt.Sprintf("claimed by %s %.2fs ago", claim.Worker, claim.AgeSeconds))
	}
	if explained.Failure != "" {
		details = append(details, "last failure: "+explained.Failure)
	}
	if explained.Advice != "" {
		details = append(details, explained.Advice)
	}
	return details
}
