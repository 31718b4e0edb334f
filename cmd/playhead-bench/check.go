package main

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dimora/playhead/internal/bench/audit"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
)

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check HISTORY...",
		Short: "Test the history files of one run against each promise",
		Args:  cobra.MinimumNArgs(1),
	}
	reportPath := command.Flags().String("report", "", "file for the result as JSON")
	isSafetyOnly := addSafetyOnlyFlag(command)
	command.RunE = func(command *cobra.Command, paths []string) error {
		result, err := checker.Check(history.OpenFiles(paths...))
		if err != nil {
			return err
		}
		_, err = io.WriteString(command.OutOrStdout(), formatResult(result))
		if *reportPath != "" {
			err = writeFile(command, *reportPath, func(output io.Writer) error { return writeJSON(output, result) })
		}
		if violated := result.ListViolatedPromises(*isSafetyOnly); len(violated) > 0 {
			return errors.Join(err, fmt.Errorf("the history violates %s", strings.Join(violated, ", ")))
		}
		return err
	}
	return command
}

func addSafetyOnlyFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("safety-only", false, "report violations of P4 and P6, but leave them out of the exit status")
}

func formatResult(result *checker.Result) string {
	var text strings.Builder
	fmt.Fprintf(&text, "%d segments reported ready, %d audited, load %.2f (peak %.2f), %d viewers stalled, run queue %.2f\n",
		result.ReadyCount, result.AuditedCount, result.MeanLoad, result.PeakLoad, result.StalledViewerCount, result.RunQueueRatio)
	for _, fault := range result.Faults {
		var waits []string
		for _, clientName := range slices.Sorted(maps.Keys(fault.MaxWaitSeconds)) {
			waits = append(waits, fmt.Sprintf("%s %.2f s", clientName, fault.MaxWaitSeconds[clientName]))
		}
		fmt.Fprintf(&text, "  %6.2f to %6.2f s  %s %v: longest waits %s, errors %v\n",
			fault.Start, fault.End, fault.Kind, fault.Nodes, strings.Join(waits, ", "), fault.ErrorCounts)
	}
	for _, trend := range result.Trends {
		fmt.Fprintf(&text, "  %s %s by quarter: %.0f\n", trend.Node, trend.Gauge, trend.Medians)
	}
	for _, name := range slices.Sorted(maps.Keys(result.Counters)) {
		fmt.Fprintf(&text, "  %s: at least %.0f\n", name, result.Counters[name])
	}
	for _, promise := range checker.Promises {
		verdict := result.Verdicts[promise]
		fmt.Fprintf(&text, "%-9s  %d violations in %d checks\n", promise, verdict.ViolationCount, verdict.CheckedCount)
		for _, example := range verdict.Examples {
			fmt.Fprintf(&text, "  %s\n", example)
		}
	}
	return text.String()
}

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit --gateway URLS --output FILE HISTORY...",
		Short: "Fetch every segment that a history reports ready, from gateways that have just started",
		Args:  cobra.MinimumNArgs(1),
	}
	flags := addGatewayFlags(command)
	outputPath := command.Flags().String("output", "", "file for the audit's own history, which check reads with the others")
	requireFlags(command, "output")
	command.RunE = func(command *cobra.Command, paths []string) error {
		if slices.Contains(paths, *outputPath) {
			return fmt.Errorf("--output is %s, which is also a history to read", *outputPath)
		}
		gateways, err := flags.openGateways()
		if err != nil {
			return err
		}
		defer gateways.Close()
		output, err := history.Create(*outputPath)
		if err != nil {
			return err
		}
		return errors.Join(audit.Run(command.Context(), gateways.ListClients(), history.OpenFiles(paths...), output), output.Close())
	}
	return command
}
