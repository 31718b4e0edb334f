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

var smallRunner = Runner{Seeds: []uint{1}, WorkerCount: 5, ShardCount: 1}

func TestComparisonsMarkMissesWhenRivalReplacesDeadline(t *testing.T) {
	for name, rivalName := range map[string]string{
		"steady": "fifo", "rivals": "fifo", "worker-loss": "fifo", "overload-stalls": "fifo", "waste": "fifo",
		"slow-titles": "fifo", "overload": "fifo", "background": "fifo", "flood": "edf",
	} {
		current := comparisons[slices.Index(ListComparisonNames(), name)]
		scenarios := current.listScenarios()
		for index := range scenarios {
			scenarios[index].policy = cmp.Or(scenarios[index].policy, rivalName)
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

func TestBackgroundGapCountsOnlyWatchedTime(t *testing.T) {
	replayed, err := trace.Read(strings.NewReader(`{"at_s": 100, "viewer": 1, "title": "synthetic-0"}
		{"at_s": 150, "viewer": 1, "end": "close"}
		{"at_s": 900, "viewer": 2, "title": "synthetic-0"}`))
	require.NoError(t, err)
	require.InDelta(t, 40, computeLongestBackgroundGap(&run{trace: replayed, encodes: []encodeRecord{
		{tier: demand.Background, isComplete: true, endedAt: 110 * time.Second},
		{tier: demand.Background, endedAt: 120 * time.Second},
		{tier: demand.Soon, isComplete: true, endedAt: 130 * time.Second},
	}}), 0)
}
