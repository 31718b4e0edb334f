package experiment

import (
	"cmp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/bench/policy"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
)

var smallRunner = Runner{Seeds: []uint{1}, WorkerCount: 5, SchedulerCount: 1}

func TestComparisonsMarkMissesWhenBaselineReplacesDeadline(t *testing.T) {
	for name, baselineName := range map[string]string{
		"steady": "fifo", "rivals": "fifo", "worker-loss": "fifo", "overload-stalls": "fifo", "waste": "fifo",
		"slow-titles": "fifo", "overload": "fifo", "background": "fifo", "flood": "edf",
	} {
		current := comparisons[slices.Index(ListComparisonNames(), name)]
		scenarios := current.listScenarios()
		for index := range scenarios {
			scenarios[index].policy = cmp.Or(scenarios[index].policy, baselineName)
		}
		results, err := smallRunner.runScenarios(t.Context(), scenarios)
		require.NoError(t, err)
		require.Contains(t, current.buildTable(results).String(), "(miss)", current.name)
	}
}

func TestWriteComparisonsWritesMarkdown(t *testing.T) {
	var output strings.Builder
	require.NoError(t, smallRunner.WriteComparisons(t.Context(), &output, []string{"stock", "storm"}))
	require.Regexp(t, `(?s)^### Stock players\n\n\| Workload .*\| stock with CMCD \|.*### Seek storm.*\| scatter \| [12] \|`,
		output.String())
	require.NotContains(t, output.String(), "%!")
}

func TestSweepPlotsEveryPolicy(t *testing.T) {
	var output strings.Builder
	require.NoError(t, smallRunner.WriteSweep(t.Context(), &output, "browse"))
	for _, name := range policy.ListNames() {
		require.Contains(t, output.String(), ">"+name+"</text>")
	}
}

func TestBackgroundGapEndsWithProgressOrRefusal(t *testing.T) {
	current := &run{trace: &trace.Trace{Titles: make([]*trace.Title, 1)}, encodes: []encodeRecord{
		{tier: demand.Background, isComplete: true, endedAt: 15 * time.Second},
		{tier: demand.Background, endedAt: 20 * time.Second},
		{tier: demand.Soon, isComplete: true, endedAt: 25 * time.Second},
	}}
	for index, status := range strings.Fields("accepted accepted accepted accepted busy accepted") {
		current.statements = append(current.statements,
			statementRecord{at: time.Duration(index) * 10 * time.Second, backgroundStatus: status})
	}
	require.InDelta(t, 15, computeLongestBackgroundGap(current, "accepted"), 0)
	require.InDelta(t, 35, computeLongestBackgroundGap(current, "accepted", "busy"), 0)
}
