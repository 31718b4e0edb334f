package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/purge"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// coldListingTimeout bounds the time by which an outage of the cold tier delays the withdrawal of titles.
	coldListingTimeout = 3 * time.Second
	coldRetryDelay     = time.Second
)

type purgeOptions struct {
	titleParser
	purge.Conditions
	isDryRun, includesUnnamedPacks bool
}

func newPurgeCommand() *cobra.Command {
	var options purgeOptions
	command := &cobra.Command{
		Use:   "purge [TITLE|DIRECTORY]...",
		Short: "Delete the stored segments of titles, and free their disk space",
		Long: "Delete the stored segments of the titles with the given names or IDs, and of those below the given directories.\n" +
			"The flags narrow that selection or, without arguments, select among all titles.\n" +
			"The old URLs are retired for good, and the titles are encoded again when next played.",
	}
	flags := command.Flags()
	options.addFlags(flags)
	flags.DurationVar(&options.UnwatchedFor, "unwatched-for", 0, "select unpinned titles unwatched for this long, such as 720h")
	flags.BoolVar(&options.SelectsUnreadable, "unreadable", false,
		"select titles with destroyed segments, and resume publishing after the loss of most disks")
	flags.StringVar(&options.SegmentKeyID, "segment-key", "", "select titles with segments under the key with this ID")
	flags.BoolVar(&options.includesUnnamedPacks, "unnamed-packs", false,
		"with a directory, also delete the cold tier's packs that the index lacks and that record no title name")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "list the titles without deleting them")
	return withStoreClient(command, options.runPurge)
}

func (o *purgeOptions) runPurge(command *cobra.Command, store *admin.Client, arguments []string) error {
	if command.Flags().Changed("unwatched-for") && o.UnwatchedFor < time.Microsecond {
		return fmt.Errorf("--unwatched-for is %s, expected a positive duration of at least 1us", o.UnwatchedFor)
	}
	if command.Flags().Changed("segment-key") && !keyring.IsKeyID(o.SegmentKeyID) {
		return errors.New("--segment-key is not a key ID of 16 hexadecimal digits")
	}
	if len(arguments) == 0 && !o.HasConditions() {
		return errors.New("name at least one title or directory, or give --unreadable, --segment-key or a positive --unwatched-for")
	}
	if o.includesUnnamedPacks && o.HasConditions() {
		return errors.New("--unnamed-packs cannot be combined with --unreadable, --segment-key or --unwatched-for")
	}
	ids, err := o.parseTitles(arguments, newClusterLookup(command, store))
	if err != nil {
		return err
	}
	if err := store.WaitForRecovery(command.Context()); err != nil {
		return err
	}
	if store.GetBlocker() == storepb.Blocker_MAJORITY_LOST && !o.isDryRun {
		if err := o.acceptLoss(command, store, ids); err != nil {
			return err
		}
	}
	selection, err := o.SelectTitles(command.Context(), store, ids)
	if err != nil {
		return err
	}
	if selection.PinnedCount > 0 {
		command.PrintErrf("Skipped %s.\n", english.Plural(selection.PinnedCount, "pinned title version", ""))
	}
	if selection.PossiblyPinnedCount > 0 {
		command.PrintErrf("Skipped %s whose name the store has not recorded.\n",
			english.Plural(selection.PossiblyPinnedCount, "title version", ""))
	}
	err = o.purgeSelection(command, store, &selection)
	if err != nil || o.SegmentKeyID == "" || o.isDryRun || len(ids) > 0 || o.UnwatchedFor > 0 || o.SelectsUnreadable {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), keyLogTimeout)
	defer cancel()
	if err := keycheck.RecordPurge(ctx, store, strings.ToLower(o.SegmentKeyID)); err != nil {
		command.PrintErrf("The purge is complete, but could not be recorded, so status can still report the key: %v\n", err)
	}
	return nil
}

func (o *purgeOptions) purgeSelection(command *cobra.Command, store *admin.Client, selection *purge.Selection) error {
	// The cold tier is listed before the purge, after which a viewer can publish into a version that a restore has undone.
	var coldError error
	if !o.HasConditions() && store.HasColdTier() {
		ctx, cancel := context.WithCancel(command.Context())
		if !o.isDryRun {
			defer time.AfterFunc(coldListingTimeout, cancel).Stop()
		}
		coldError = selection.AddColdVersions(ctx, store, o.includesUnnamedPacks)
		cancel()
	}
	summary, err := printTitleUsage(command.OutOrStdout(), selection.Titles)
	if err != nil {
		return err
	}
	if o.isDryRun {
		fmt.Fprintf(command.OutOrStdout(), "Dry run: would purge %s.\n", summary)
		return errors.Join(selection.CheckComplete(), coldError)
	}
	if err := o.purgeTitles(command, store, selection, coldError == nil); err != nil {
		return errors.Join(selection.CheckComplete(), err)
	}
	fmt.Fprintf(command.OutOrStdout(), "Purged %s.\n", summary)
	return selection.CheckComplete()
}

// acceptLoss cannot be undone, so it requires --unreadable, or stored titles that are selected by name alone.
// It commits the remaining log entries, which makes every earlier selection outdated.
func (o *purgeOptions) acceptLoss(command *cobra.Command, store *admin.Client, ids []string) error {
	if !o.SelectsUnreadable {
		selection, err := o.SelectTitles(command.Context(), store, ids)
		if err != nil || len(selection.Titles) == 0 || o.HasConditions() {
			return cmp.Or(err, store.CheckReadiness())
		}
	}
	command.PrintErrln("Most store nodes have lost their data. The store continues with what the others hold, " +
		"and every title gets new URLs.")
	return store.AcceptLoss(command.Context())
}

// purgeTitles also waits if the selection is empty, so that repeating the command completes an interrupted purge.
// Unless hasColdVersions is set, it calls AddColdVersions until that succeeds.
func (o *purgeOptions) purgeTitles(
	command *cobra.Command, store *admin.Client, selection *purge.Selection, hasColdVersions bool,
) error {
	ctx, reportWait := command.Context(), newWaitReporter(command)
	if err := store.RetireTitles(ctx, selection.Titles); err != nil {
		return err
	}
	// No worker starts while a key record is unreadable. After this purge they record their keys again.
	keyLogs, _, err := store.ListDestroyedTitles(ctx, &storepb.TitleSelector{TitleIds: []string{keycheck.LogTitleID}})
	if err != nil {
		return err
	}
	if err := store.RetireTitles(ctx, keyLogs); err != nil {
		return err
	}
	err = wait.NewBackoff(coldRetryDelay, coldRetryDelay).Retry(ctx, func() bool {
		var failure error
		if !hasColdVersions {
			failure = selection.AddColdVersions(ctx, store, o.includesUnnamedPacks)
			hasColdVersions = failure == nil
		}
		if failure = cmp.Or(failure, store.PurgeColdVersions(ctx, selection.ColdVersions)); failure != nil {
			reportWait(failure)
		}
		return failure == nil
	})
	waitForErasure := store.WaitReclaimed
	if len(selection.Titles) == 0 && !o.HasConditions() {
		waitForErasure = store.EraseLogs // The named titles may have only failed publishes.
	}
	if err := cmp.Or(err, waitForErasure(ctx, reportWait)); err != nil {
		return fmt.Errorf("the purge is committed, but not every node has applied it: %w", err)
	}
	return nil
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
		fmt.Fprintln(table, "ID\tVERSION\tSEGMENTS\tDISK\tTITLE")
	}
	var entryCount, shardBytes, packBytes int64
	for _, usage := range titles {
		title, err := segment.DecodeTitleVersion(usage.Title)
		if err != nil {
			return "", err
		}
		name, _ := segment.DecodeTitleID(usage.TitleId) // The store can lack the ID.
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n", purge.FormatTitleID(usage),
			title.Version, usage.EntryCount, humanize.Bytes(uint64(usage.ShardBytes)), formatCell(name))
		entryCount, shardBytes, packBytes = entryCount+usage.EntryCount, shardBytes+usage.ShardBytes, packBytes+usage.PackBytes
	}
	summary = fmt.Sprintf("%s: %s, %s on disk", english.Plural(len(titles), "title version", ""),
		english.Plural(int(entryCount), "segment", ""), humanize.Bytes(uint64(shardBytes)))
	if packBytes > 0 {
		summary += fmt.Sprintf(", %s in the cold tier", humanize.Bytes(uint64(packBytes)))
	}
	return summary, table.Flush()
}
