package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/purge"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify [TITLE...]",
		Short: "Check that every stored segment survives the loss of any minority of the store nodes",
	}
	var parser titleParser
	parser.addFlags(command.Flags())
	sampleRatio := command.Flags().Float64("sample", 1, "share of the segments to check, chosen at random")
	isJSON := command.Flags().Bool("json", false, "print the result as JSON")
	return withStoreClient(command, func(command *cobra.Command, store *admin.Client, arguments []string) error {
		if !(*sampleRatio > 0 && *sampleRatio <= 1) {
			return fmt.Errorf("--sample is %v, expected more than 0 and at most 1", *sampleRatio)
		}
		ids, err := parser.parseTitles(arguments, newClusterLookup(command, store))
		if err != nil {
			return err
		}
		selector := &storepb.TitleSelector{TitleIds: ids}
		if len(ids) > 0 {
			titles, err := store.ListTitles(command.Context(), selector)
			if missing := listMissingTitles(ids, titles); err != nil || missing != "" {
				return cmp.Or(err, fmt.Errorf("the store has no segment of %s", missing))
			}
		}
		audit, err := store.Verify(command.Context(), selector, *sampleRatio)
		if err != nil {
			return err
		}
		result, keyErr := auditKeys(command.Context(), store, selector, audit)
		err = printDocument(command.OutOrStdout(), result, *isJSON, describeAudit)
		if failedCount := audit.AtRiskCount + audit.UnreadableCount; failedCount > 0 {
			err = fmt.Errorf("%d of %d segments failed the audit", failedCount, audit.CheckedCount)
		} else if result.LostKeyCount > 0 {
			err = fmt.Errorf("%d of %d segments are sealed with a lost key", result.LostKeyCount, audit.CheckedCount)
		}
		return errors.Join(cmp.Or(err, keyErr), checkAuditComplete(command.Context(), store, selector, audit))
	})
}

// checkAuditComplete names the titles with unchecked segments.
func checkAuditComplete(ctx context.Context, store *admin.Client, selector *storepb.TitleSelector, audit admin.Audit) error {
	if audit.UncheckedCount == 0 {
		return nil
	}
	titles, err := store.ListTitles(ctx, selector)
	titles = slices.DeleteFunc(titles, func(title *storepb.TitleUsage) bool { return !audit.UncheckedTitles.Contains(title) })
	return errors.Join(fmt.Errorf("%d of %d segments could not be checked, because a store node or the cold tier is busy, "+
		"unreachable or failing; repeat the command for %s",
		audit.UncheckedCount, audit.CheckedCount, purge.FormatTitleList(titles)), err)
}

func describeAudit(text *report, audit verifyResult) {
	text.addRow("Checked", fmt.Sprintf("%d segments, %s", audit.CheckedCount, humanize.Bytes(uint64(audit.CheckedBytes))))
	text.addRow("Durable", fmt.Sprintf("%d survive the loss of any %d of %d nodes",
		audit.CheckedCount-audit.AtRiskCount-audit.UnreadableCount-audit.UncheckedCount, audit.FaultTolerance, audit.NodeCount))
	if audit.ColdCount > 0 {
		text.addRow("Cold tier", fmt.Sprintf("%d of those are intact in the cold tier", audit.ColdCount))
	}
	text.addRow("At risk", audit.AtRiskCount)
	text.addRow("Unreadable", audit.UnreadableCount)
	if audit.UncheckedCount > 0 {
		text.addRow("Unchecked", audit.UncheckedCount)
	}
	describeKeys(text, audit.SegmentKeys)
	if len(audit.Findings) > 0 {
		text.startTable("SEGMENT", "READABLE", "INTACT ON NODES", "NODES REQUIRED")
	}
	for _, finding := range audit.Findings {
		switch {
		case finding.IsUnchecked:
			text.addRow(finding.Key, "(unchecked)", finding.IntactNodes, finding.RequiredCount)
		case finding.IsCold && finding.IsReadable:
			text.addRow(finding.Key, true, fmt.Sprint(finding.IntactNodes, " find its pack"), finding.RequiredCount)
		case finding.IsCold:
			text.addRow(finding.Key, false, "(in the cold tier)", "-")
		default:
			text.addRow(finding.Key, finding.IsReadable, finding.IntactNodes, finding.RequiredCount)
		}
	}
}
