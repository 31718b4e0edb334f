package experiment

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
)

// Peak loads. The mean load of a steady trace is about 5% below its peak.
const (
	highLoad       = 0.9
	moderateLoad   = 0.84
	saturatingLoad = 1.05
	overloadLoad   = 1.5
)

// comparison produces one table.
type comparison struct {
	name, heading string
	listScenarios func() []scenario
	// buildTable receives one result for each scenario, in order.
	buildTable func([]*result) table
}

var comparisons = []comparison{
	{"steady", "Steady load", listSteadyScenarios, buildSteadyTable},
	{"pools", "Highest load with no late segment", listPoolScenarios, buildPoolTable},
	{"rivals", "Baselines on browse", listBaselineScenarios, buildBaselineTable},
	{"worker-loss", "Baselines when 30% of the workers vanish for 30 s", listWorkerLossScenarios, buildWorkerLossTable},
	{"overload-stalls", "Baselines under overload", listOverloadStallScenarios, buildOverloadStallTable},
	{"waste", "Played share of encode time at saturation", listWasteScenarios, buildWasteTable},
	{"slow-titles", "Slow titles and paused workers", listStragglerScenarios, buildStragglerTable},
	{"arrivals", "More arrivals than the workers can carry", listArrivalScenarios, buildArrivalTable},
	{"storm", "Seek storm", listStormScenarios, buildStormTable},
	{"overload", "Far demand under overload", listOverloadScenarios, buildOverloadTable},
	{"flood", "One session that floods", listFloodScenarios, buildFloodTable},
	{"background", "Background work", listBackgroundScenarios, buildBackgroundTable},
	{"stock", "Stock players", listStockScenarios, buildStockTable},
}

// ListComparisonNames returns the names that WriteComparisons accepts.
func ListComparisonNames() (names []string) {
	for _, candidate := range comparisons {
		names = append(names, candidate.name)
	}
	return names
}

// WriteComparisons runs the named comparisons, and writes a Markdown section for each.
func (r Runner) WriteComparisons(ctx context.Context, output io.Writer, names []string) error {
	for _, name := range names {
		index := slices.Index(ListComparisonNames(), name)
		if index < 0 {
			return fmt.Errorf("comparison is %q, expected one of %s", name, strings.Join(ListComparisonNames(), ", "))
		}
		selected := comparisons[index]
		results, err := r.runScenarios(ctx, selected.listScenarios())
		if err != nil {
			return fmt.Errorf("comparison %s: %w", name, err)
		}
		if _, err := fmt.Fprintf(output, "### %s\n\n%s\n", selected.heading, selected.buildTable(results)); err != nil {
			return err
		}
	}
	return nil
}

// table is the rows of a Markdown table. Cells are separated by " | ".
type table []string

func newTable(header string) table {
	return table{header, strings.Repeat("--- | ", strings.Count(header, "|")) + "---"}
}

func (t *table) addRow(format string, arguments ...any) {
	*t = append(*t, fmt.Sprintf(format, arguments...))
}

func (t table) String() string { return "| " + strings.Join(t, " |\n| ") + " |\n" }

// formatChecked formats a figure that has a target, and marks it if it misses.
func formatChecked(isMet bool, format string, arguments ...any) string {
	if isMet {
		return fmt.Sprintf(format, arguments...)
	}
	return fmt.Sprintf("**"+format+" (miss)**", arguments...)
}
