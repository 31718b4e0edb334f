package simulation

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/failpoint"
)

// maxDetectionSeedCount is the number of random schedules within which a planted bug must show.
const maxDetectionSeedCount = 200

var plantedBugs = []failpoint.Name{
	failpoint.LastWriteWins, failpoint.OneShardTooFew, failpoint.CommitAfterAbort, failpoint.ReceiptOfOldIncarnation,
	failpoint.NoTombstone, failpoint.UnsyncedLog, failpoint.CompactionBeforeFlush, failpoint.RestartWithoutRecovery,
	failpoint.PollOfMajority, failpoint.PollWithoutLogCopy, failpoint.PollInOneRound, failpoint.PollReplyBeforeSync,
	failpoint.UnilateralLostDeclaration, failpoint.BarrierOfEarlierStart,
	failpoint.RestoreKeepsEpoch, failpoint.UncommittedEntryKeepsEpoch, failpoint.LogWithoutHistory,
	failpoint.MessageWithoutEpochs, failpoint.StartedNodeTrustsAnySender, failpoint.StartingNodeTrustsAnySender,
	failpoint.VoterIgnoresRefusals, failpoint.ErasureBeforeFlush,
	failpoint.RemovalOfAnyIndex, failpoint.AdditionBeforeRelease, failpoint.DiskOfEarlierGeneration,
	failpoint.ResumeByName, failpoint.UnsyncedSnapshotFile, failpoint.RetentionIgnoresProgress, failpoint.VoteWhileLagging,
	failpoint.LeaderIgnoresApplyStall, failpoint.ErasureWaitsForAnyPoll, failpoint.SnapshotWaitsForAnySource,
	failpoint.SilenceEndsTransfer, failpoint.PartitionEndsSnapshot, failpoint.ResumeAssumesFastLink,
	failpoint.ResumeOpensCheckpoint, failpoint.RemovedNodeCopiesLog, failpoint.BlankHalfContinues,
	failpoint.UnconfirmedNodeFillsDisk, failpoint.RestoreReusesTerms, failpoint.AddedQuorumIgnoresRestore,
	failpoint.GenerationNeedsStartedNode,
	failpoint.MergeForgetsCommits, failpoint.TouchKeepsOldOrder, failpoint.ReplacedProcessCounts, failpoint.LagIgnoresIndex,
}

func TestPlantedBugsAreDetected(t *testing.T) {
	program := filepath.Join(t.TempDir(), "simulation.test")
	output, err := exec.CommandContext(t.Context(), "go", "test", "-c", "-tags", failpoint.BuildTag, "-o", program).CombinedOutput()
	require.NoError(t, err, "%s", output)
	violationPattern := regexp.MustCompile(`seed \d+, \d+ nodes, at .*`)
	for _, bug := range plantedBugs {
		t.Run(string(bug), func(t *testing.T) {
			t.Parallel()
			// The scripted schedules are cheaper, so they go first.
			for _, tests := range []string{"Scenario", "RandomFaults"} {
				command := exec.CommandContext(t.Context(), program,
					"-test.failfast", "-test.run", tests, fmt.Sprint("-seed-count=", maxDetectionSeedCount))
				command.Env = append(command.Environ(), fmt.Sprint(failpoint.EnvironmentVariable, "=", bug), "GOMAXPROCS=4")
				output, _ := command.CombinedOutput()
				if violation := violationPattern.Find(output); violation != nil {
					t.Logf("%s", violation)
					return
				}
			}
			t.Errorf("no scripted schedule and none of %d random ones reported a violation", maxDetectionSeedCount)
		})
	}
}
