package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
)

func newPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge [TITLE...]",
		Short: "Delete the stored segments of titles, and free their disk space",
		Long: "Delete the stored segments of the titles with the given names or IDs, or of those that nobody has watched\n" +
			"for --unwatched-for. Their old URLs are retired for good, and they are encoded again when next played.",
	}
	unwatchedFor := command.Flags().Duration("unwatched-for", 0, "select titles unwatched for at least this long, such as 720h")
	isDryRun := command.Flags().Bool("dry-run", false, "list the titles without deleting them")
	return withStoreClient(command, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		ids, err := resolveTitleIDs(arguments)
		if err != nil {
			return err
		}
		selector := &storepb.TitleSelector{TitleIds: ids, MinUnwatchedUs: unwatchedFor.Microseconds()}
		if *unwatchedFor < 0 || (len(ids) == 0 && selector.MinUnwatchedUs == 0) {
			return errors.New("name at least one title, or give a positive --unwatched-for")
		}
		titles, err := store.ListTitles(command.Context(), selector)
		if err != nil {
			return err
		}
		titles = slices.DeleteFunc(titles, isKeyCheckLog)
		if missing := listMissingTitles(ids, titles); missing != "" {
			command.PrintErrln("Nothing to purge for", missing)
		}
		summary, err := printTitleUsage(command.OutOrStdout(), titles)
		if err != nil {
			return err
		}
		if *isDryRun {
			fmt.Fprintf(command.OutOrStdout(), "Dry run: would purge %s.\n", summary)
			return nil
		}
		if err := store.RetireTitles(command.Context(), titles); err != nil {
			return err
		}
		// The wait also runs when no title matched, so that repeating the command completes an interrupted purge.
		progress := rate.Sometimes{Interval: storeProgressInterval}
		err = store.WaitReclaimed(command.Context(), func(cause error) {
			progress.Do(func() { command.PrintErrln("Waiting:", cause) })
		})
		if err != nil {
			return fmt.Errorf("the purge is committed, but not every node has applied it: %w", err)
		}
		fmt.Fprintf(command.OutOrStdout(), "Purged %s.\n", summary)
		return nil
	})
}

// resolveTitleIDs returns the distinct IDs of titles, each of which is an ID or a name.
func resolveTitleIDs(titles []string) ([]string, error) {
	var ids []string
	for _, title := range titles {
		id := parseTitleArgument(title)
		if _, err := segment.DecodeTitleID(id); err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return slices.Compact(ids), nil
}

// listMissingTitles returns, as text, those of ids that titles does not include.
func listMissingTitles(ids []string, titles []*storepb.TitleUsage) string {
	return strings.Join(slices.DeleteFunc(slices.Clone(ids), func(id string) bool {
		return slices.ContainsFunc(titles, func(title *storepb.TitleUsage) bool { return title.TitleId == id })
	}), ", ")
}

// printTitleUsage writes a table of titles, and returns their totals as text.
func printTitleUsage(output io.Writer, titles []*storepb.TitleUsage) (summary string, err error) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(titles) > 0 {
		fmt.Fprintln(table, "TITLE\tVERSION\tSEGMENTS\tDISK")
	}
	var entryCount, shardBytes int64
	for _, usage := range titles {
		title, err := segment.DecodeTitleVersion(usage.Title)
		if err != nil {
			return "", err
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", cmp.Or(usage.TitleId, fmt.Sprintf("(hash %016x)", title.TitleHash)),
			title.Version, usage.EntryCount, humanize.Bytes(uint64(usage.ShardBytes)))
		entryCount, shardBytes = entryCount+usage.EntryCount, shardBytes+usage.ShardBytes
	}
	return fmt.Sprintf("%s: %s, %s on disk", english.Plural(len(titles), "title version", ""),
		english.Plural(int(entryCount), "segment", ""), humanize.Bytes(uint64(shardBytes))), table.Flush()
}
