package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

const purgeFixturePath = "testdata/release-97a6821-purged.tar.xz"

// writePurgeFixture writes a store in which program has purged the directory "course".
func writePurgeFixture(t *testing.T, program string) {
	w := newFixtureWriter(t, program)
	require.NoError(t, os.Mkdir(w.getPath("archive", "course"), 0o700))
	w.writeTitle("course/week1.mp4", 0)
	w.writeTitle("other.mp4", 1)
	cluster := w.startCluster()
	w.playTitle(cluster, "course~2Fweek1.mp4", map[string]string{})
	require.NoError(t, os.RemoveAll(w.getPath("archive", "course")))
	runProgram(t, program, "purge", "--data-dir", cluster.DataDirectory, "course")
	require.NoError(t, cluster.Stop())
	w.writeArchive(purgeFixturePath)
}

func TestRepeatedDirectoryPurgeSucceedsAfterAnUpgrade(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writePurgeFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, purgeFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments()...)
	runProgram(t, playheadPath, "store", "wait", "--data-dir", cluster.DataDirectory)
	command := exec.CommandContext(t.Context(), playheadPath, "purge", "--data-dir", cluster.DataDirectory, "course")
	output, err := command.CombinedOutput()
	if err != nil {
		require.Contains(t, string(output), "the store has no segment of a title or directory")
		err = fmt.Errorf("%w: %s", err, output)
	}
	knownbug.Expect(t, err)
}
