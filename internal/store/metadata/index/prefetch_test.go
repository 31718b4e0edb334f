package index_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// Nodes divide the log into different batches, so a stale prefetched value would make them diverge.
func TestResultsAndKeysDoNotDependOnBatchesOrCaches(t *testing.T) {
	titles := []segment.TitleVersion{{TitleHash: 1, Version: 1}, {TitleHash: 1, Version: 2}, {TitleHash: 2, Version: 1}}
	rapid.Check(t, func(t *rapid.T) {
		single, batched := openIndex(t, vfs.NewMem(), 3), openIndex(t, vfs.NewMem(), 3)
		single.applyOne(index.SetColdTier{ID: testTierID})
		batched.applyOne(index.SetColdTier{ID: testTierID})
		var proposed []index.Command
		for range 12 {
			var batch []index.LogEntry
			var expected [][]index.Result
			for range rapid.IntRange(1, 12).Draw(t, "batch length") {
				commands := single.drawCommands(t, titles)
				// Commands that are only proposed become stale, and conflict with later ones.
				if proposed = append(proposed, commands...); rapid.IntRange(0, 2).Draw(t, "is delayed") == 0 {
					commands = []index.Command{rapid.SampledFrom(proposed[max(len(proposed)-12, 0):]).Draw(t, "earlier command")}
				}
				for _, command := range commands {
					expected = append(expected, []index.Result{single.applyOne(command)})
					batch = append(batch, index.LogEntry{Index: single.GetState().AppliedIndex, Term: 1, Commands: []index.Command{command}})
				}
			}
			results, _, err := batched.Apply(batch)
			require.NoError(t, err)
			require.Equal(t, expected, results)
			if rapid.Bool().Draw(t, "rotates the totals") {
				batched.RotateTotals()
			}
			if rapid.IntRange(0, 5).Draw(t, "flushes") == 0 {
				require.NoError(t, batched.Flush())
			}
		}
		expectedKeys, err := single.DumpKeys()
		require.NoError(t, err)
		actualKeys, err := batched.DumpKeys()
		require.NoError(t, err)
		require.Equal(t, expectedKeys, actualKeys)
	})
}
