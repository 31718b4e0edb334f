package main

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/backup"
)

// newStepReporter returns a function that prints at most one message in each storeProgressInterval, and none in the first.
func newStepReporter(command *cobra.Command) func(string) {
	progress := rate.Sometimes{Interval: storeProgressInterval}
	progress.Do(func() {})
	return func(message string) { progress.Do(func() { command.PrintErrln("Progress:", message) }) }
}

func printBackupSummary(command *cobra.Command, result string, manifest *backup.Manifest) {
	fmt.Fprintf(command.OutOrStdout(), "The backup of %s is %s: %d segments of store nodes %v, in %s.\n",
		manifest.Time.Format(time.RFC3339), result, manifest.EntryCount, manifest.Members.ListIDs(),
		humanize.Bytes(uint64(manifest.SumBytes())))
	if manifest.PackedCount > 0 {
		fmt.Fprintf(command.OutOrStdout(), "%d of them are only in the cold tier, which the backup needs.\n", manifest.PackedCount)
	}
}

func newStoreBackupCommand() *cobra.Command {
	return withStoreClient(&cobra.Command{
		Use:   "backup LOCATION",
		Short: "Copy the running store to a new directory or s3://BUCKET/PREFIX",
		Long: "Copy the index, and every segment that is not in the cold tier, to a new directory or s3://BUCKET/PREFIX.\n" +
			"The store keeps running. TMPDIR needs space for the index. Keep the segment keys and the cold tier too.",
		Args: cobra.ExactArgs(1),
	}, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		manifest, err := backup.Create(command.Context(), store, arguments[0], newStepReporter(command))
		if err != nil {
			return fmt.Errorf("back up to %s: %w", arguments[0], err)
		}
		printBackupSummary(command, "complete", manifest)
		return nil
	})
}

func printTitleNames(command *cobra.Command, heading string, names []string) {
	if len(names) > 0 {
		fmt.Fprintf(command.OutOrStdout(), "%s:\n  %s\n", heading, strings.Join(names, "\n  "))
	}
}

// reportIncompleteTitles prints names, and returns nil only if there are none.
func reportIncompleteTitles(command *cobra.Command, names []string) error {
	if len(names) == 0 {
		return nil
	}
	printTitleNames(command, "These titles lack packs in the cold tier", names)
	return fmt.Errorf("the cold tier lacks packs of %d of the backup's titles, so a restored store cannot read those segments: "+
		"if a title was purged since the backup, repeat its purge after the restore; otherwise restore the tier's bucket or directory",
		len(names))
}

func newStoreCheckBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check-backup LOCATION",
		Short: "Read a whole backup, and fail unless it is intact and the cold tier has its packs",
		Args:  cobra.ExactArgs(1),
	}
	coldTier := command.Flags().String("cold-tier", "", "the store's cold tier, which is required if the backup refers to packs")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var incompleteTitles []string
		opened, err := backup.Open(command.Context(), arguments[0])
		if err == nil {
			incompleteTitles, err = opened.Check(command.Context(), *coldTier, newStepReporter(command))
		}
		if err := cmp.Or(err, reportIncompleteTitles(command, incompleteTitles)); err != nil {
			return fmt.Errorf("check %s: %w", arguments[0], err)
		}
		printBackupSummary(command, "intact", &opened.Manifest)
		return nil
	}
	return command
}

func newStoreRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Fill running store nodes from a backup, and give all titles new URLs",
		Long: "Fill running store nodes from a backup. They need the IDs that the store had, and empty data directories\n" +
			"or --replace. All other nodes keep running. Afterwards, repeat the purges that followed the start of the backup.",
		Args: cobra.ExactArgs(1),
	}
	replacesStore := command.Flags().Bool("replace", false, "discard the data of the nodes, once they have the whole backup")
	return withStoreClient(command, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		restored, err := restoreBackup(command.Context(), command, store, arguments[0], *replacesStore)
		if err != nil {
			return err
		} else if err := checkRestoredPacks(command.Context(), command, store, restored); err != nil {
			return err
		}
		return waitForHealthyStore(command, store)
	})
}

func restoreBackup(
	ctx context.Context, command *cobra.Command, store *admin.Client, location string, replacesStore bool,
) (*backup.Backup, error) {
	var undonePurges []string
	opened, err := backup.Open(ctx, location)
	if err == nil {
		undonePurges, err = opened.Restore(ctx, store, replacesStore, newStepReporter(command))
	}
	printTitleNames(command, "Purged since the backup, and back until `playhead purge` is repeated", undonePurges)
	if err != nil {
		return nil, fmt.Errorf("restore from %s: %w", location, err)
	}
	printBackupSummary(command, "restored", &opened.Manifest)
	fmt.Fprintln(command.OutOrStdout(), "Titles get new URLs. Repeat the purges that followed that time.")
	return opened, nil
}

func checkRestoredPacks(ctx context.Context, command *cobra.Command, store *admin.Client, restored *backup.Backup) error {
	incompleteTitles, err := restored.CheckRestoredPacks(ctx, store, newStepReporter(command))
	if err != nil {
		return fmt.Errorf("the store is restored, but its packs are unchecked; run `playhead verify` once the cold tier works: %w", err)
	} else if err := reportIncompleteTitles(command, incompleteTitles); err != nil {
		return fmt.Errorf("everything else is restored, but %w", err)
	}
	return nil
}
