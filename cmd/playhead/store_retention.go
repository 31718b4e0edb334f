package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/purge"
)

const (
	defaultMinUnwatched = time.Hour
	maxMinFreePercent   = 90
)

type retentionOptions struct {
	titleParser
	minFreePercent   uint32
	minUnwatched     time.Duration
	pinned, unpinned []string
}

func newStoreRetentionCommand() *cobra.Command {
	var options retentionOptions
	command := &cobra.Command{
		Use:   "retention",
		Short: "Show or change the policy by which the store purges titles to keep disk space free",
		Long: "With a --min-free-percent above 0, the store purges superseded versions and then the longest unwatched titles.\n" +
			"With a cold tier it purges nothing: it moves titles there to keep that share free, pinned ones last.\n" +
			"Each flag changes one part of the policy, which the store remembers. Without flags, the policy is shown.",
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.Uint32Var(&options.minFreePercent, "min-free-percent", 0,
		"share of the capacity to keep free; 0 never purges, and above 20 also keeps background work running")
	flags.DurationVar(&options.minUnwatched, "min-unwatched", defaultMinUnwatched, "never purge a title watched within this time")
	flags.StringArrayVar(&options.pinned, "pin", nil,
		"title or directory that the policy and \"purge --unwatched-for\" keep; can be repeated")
	flags.StringArrayVar(&options.unpinned, "unpin", nil, "title or directory to remove from the pinned ones; can be repeated")
	return withStoreClient(command, func(command *cobra.Command, store *admin.Client, _ []string) error {
		policy, err := store.GetRetentionPolicy(command.Context())
		if err != nil {
			return err
		}
		if slices.ContainsFunc([]string{"min-free-percent", "min-unwatched", "pin", "unpin"}, flags.Changed) {
			if err := options.updatePolicy(policy, flags, newClusterLookup(command, store)); err != nil {
				return err
			}
			if err := store.SetRetentionPolicy(command.Context(), policy); err != nil {
				return err
			}
		}
		printRetentionPolicy(command.OutOrStdout(), policy, store.HasColdTier())
		return reportUnmatchedPins(command, store, policy.PinnedIds)
	})
}

// reportUnmatchedPins prints the pins that may be mistyped. They are no error, because a pin can precede its title.
func reportUnmatchedPins(command *cobra.Command, store *admin.Client, pinnedIDs []string) error {
	if len(pinnedIDs) == 0 {
		return nil
	}
	var selection purge.Selection
	if _, err := selection.ExpandIDs(command.Context(), store, pinnedIDs); err != nil {
		return err
	}
	for _, id := range selection.UnknownIDs {
		name, _ := segment.DecodeTitleID(id) // parseTitle has validated it.
		if isInSource, err := newLocalSourceLookup(command)(id); err != nil {
			command.PrintErrf("Warning: the pin %q matches no stored title.\n", name)
		} else if !isInSource {
			command.PrintErrf("Warning: the pin %q is no path within the source, and matches no stored title.\n", name)
		}
	}
	return nil
}

func (o *retentionOptions) updatePolicy(policy *storepb.RetentionPolicy, flags *pflag.FlagSet, lookUp titleLookup) error {
	pinnedIDs, pinError := o.parseTitles(o.pinned, lookUp)
	unpinnedIDs, unpinError := o.parseTitles(o.unpinned, func(id string) (bool, error) {
		return slices.Contains(policy.PinnedIds, id), nil
	})
	switch {
	case pinError != nil || unpinError != nil:
		return cmp.Or(pinError, unpinError)
	case o.minFreePercent > maxMinFreePercent:
		return fmt.Errorf("--min-free-percent is %d, expected 0 to %d", o.minFreePercent, maxMinFreePercent)
	case o.minUnwatched < time.Second:
		return fmt.Errorf("--min-unwatched is %s, expected at least 1s", o.minUnwatched)
	}
	for _, id := range unpinnedIDs {
		offset := slices.Index(policy.PinnedIds, id)
		if offset < 0 {
			return fmt.Errorf("--unpin: %s is not pinned", id)
		}
		policy.PinnedIds = slices.Delete(policy.PinnedIds, offset, offset+1)
	}
	policy.PinnedIds = slices.Compact(slices.Sorted(slices.Values(append(policy.PinnedIds, pinnedIDs...))))
	if flags.Changed("min-free-percent") {
		policy.MinFreePercent = o.minFreePercent
	}
	if flags.Changed("min-unwatched") || policy.MinUnwatchedUs == 0 {
		policy.MinUnwatchedUs = o.minUnwatched.Microseconds()
	}
	return nil
}

func printRetentionPolicy(output io.Writer, policy *storepb.RetentionPolicy, hasColdTier bool) {
	switch {
	case policy.MinFreePercent == 0:
		fmt.Fprintln(output, "Retention is off: the store purges nothing by itself.")
	case hasColdTier:
		fmt.Fprintf(output, "The store keeps at least %d%% of its capacity free, by moving titles to the cold tier.\n",
			policy.MinFreePercent)
	default:
		fmt.Fprintf(output, "The store keeps %d%% of its capacity free, by purging titles unwatched for at least %s.\n",
			policy.MinFreePercent, time.Duration(policy.MinUnwatchedUs)*time.Microsecond)
	}
	for _, id := range policy.PinnedIds {
		name, _ := segment.DecodeTitleID(id) // parseTitle has validated it.
		fmt.Fprintf(output, "Pinned: %q\n", name)
	}
}
