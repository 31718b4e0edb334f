package e2e

import (
	"net/http"
	"os"
	"path"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/localcluster"
)

const (
	// format7FixturePath holds a store of c36299b with the fake encoder. Its segment 0 is in a pack, and segment 100 on the nodes.
	format7FixturePath = "testdata/store-format-7.tar.xz"
	format7Title       = "synthetic-1"
)

func (f *releaseFixture) getFormat7Arguments(extra ...string) []string {
	return buildFakeArguments(append(extra, "--fake-segment-bytes=1000", "--cold-tier", f.getPath("tier"))...)
}

func writeFormat7Fixture(t *testing.T, program string) {
	w := newFixtureWriter(t, program)
	useCluster := func(use func(*localcluster.Cluster), extra ...string) {
		cluster, err := localcluster.Start(t.Context(), program, w.getPath("data"), w.getFormat7Arguments(extra...)...)
		require.NoError(t, err)
		defer func() { require.NoError(t, cluster.Stop()) }()
		use(cluster)
	}
	storeSegment := func(cluster *localcluster.Cluster) {
		url, body := fetchCurrentSegment(t, cluster, format7Title, 100*len(w.Digests))
		w.Digests[url] = formatDigest(body)
	}
	useCluster(storeSegment)
	useCluster(func(cluster *localcluster.Cluster) { waitUntilAllMoved(t, program, cluster.DataDirectory) }, "--capacity=1KB")
	useCluster(storeSegment)
	w.writeArchive(format7FixturePath)
}

func TestStoreOfFormat7KeepsItsURLsInAnUpgradeAndServesItsPacksAfterARestore(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeFormat7Fixture(t, *releasedProgram)
	}
	fixture, backup := extractFixture(t, format7FixturePath), t.TempDir()
	require.NoError(t, os.CopyFS(backup, os.DirFS(fixture.getPath("data"))))
	c := &restoredCluster{t: t, titleID: format7Title, bodyByPath: map[string][]byte{}}
	c.Cluster = startClusterIn(t, fixture.getPath("data"), fixture.getFormat7Arguments()...)
	original, saved, undone := c.waitForVersion(""), []string{formatFakeSegment(0), formatFakeSegment(1)}, formatFakeSegment(2)
	c.requireStatus(http.StatusOK, original, saved...)
	for _, file := range saved {
		url := path.Join("/v1/titles", format7Title, original, file)
		require.Equal(t, fixture.Digests[url], formatDigest(c.bodyByPath[url]), url)
	}
	c.requireStatus(http.StatusOK, original, undone)
	require.NoError(t, c.Stop())

	replaceStoreDirectories(t, c.DataDirectory, backup)
	c.Cluster = startClusterIn(t, c.DataDirectory, fixture.getFormat7Arguments("--restored")...)
	restored := c.waitForVersion(original)
	c.requireReuse(original, restored, saved...)
	requireNoEncodes(t, c.Cluster)
	c.requireStatus(http.StatusOK, restored, undone)
	c.requireStatus(http.StatusGone, original, undone)
}
