package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/chaos"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/store/admin"
)

// moveAllSegments restarts the cluster in dataDirectory with almost no capacity,
// and stops it once "verify" finds its segments in the tier.
func moveAllSegments(t testing.TB, dataDirectory string, arguments ...string) {
	cluster := startClusterIn(t, dataDirectory, append(arguments, "--capacity", "1KB")...)
	waitUntilAllMoved(t, playheadPath, dataDirectory)
	require.NoError(t, cluster.Stop())
}

// waitUntilAllMoved checks only titles, if there are any. A job leaves more records the longer it runs, and those never move.
func waitUntilAllMoved(t testing.TB, program, dataDirectory string, titles ...string) {
	maxUnnamedCount := int64(8) // Key records never move.
	if len(titles) > 0 {
		maxUnnamedCount = 0
	}
	arguments := append([]string{"verify", "--json", "--data-dir", dataDirectory}, titles...)
	var audit admin.Audit
	require.Eventually(t, func() bool {
		err := json.Unmarshal([]byte(runProgram(t, program, arguments...)), &audit)
		return err == nil && audit.ColdCount > 0 && audit.CheckedCount-audit.ColdCount <= maxUnnamedCount
	}, startTimeout, 500*time.Millisecond)
}

func requirePurgeEmptiesColdTier(t *testing.T, dataDirectory, location string, titles ...string) {
	objects, err := objectstore.OpenExisting(location)
	require.NoError(t, err)
	countPacks := func() int64 {
		count, err := chaos.CountPackObjects(t.Context(), objects)
		require.NoError(t, err)
		return count
	}
	require.Positive(t, countPacks())
	output := runProgram(t, playheadPath, append([]string{"purge", "--data-dir", dataDirectory}, titles...)...)
	require.Contains(t, output, "in the cold tier")
	require.Zero(t, countPacks())
}

func requireNoEncodes(t *testing.T, cluster *localcluster.Cluster) {
	encodeCount, err := cluster.SumMetric(t.Context(), launcher.RoleWorker, encodesStartedMetric)
	require.NoError(t, err)
	require.Zero(t, encodeCount, "stored segments were encoded again")
}

func TestColdSegmentsStaySealedAreNeverEncodedAgainAndArePurged(t *testing.T) {
	t.Parallel()
	const id = "sealed.mp4.age"
	archive, tier := writeSampleArchive(t), filepath.Join(t.TempDir(), "tier")
	arguments := append(archive.getUpArguments(), "--cold-tier", tier)
	cluster := startCluster(t, arguments...)
	before, err := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, id)
	require.NoError(t, err)
	require.NoError(t, cluster.Stop())
	moveAllSegments(t, cluster.DataDirectory, arguments...)

	require.NoError(t, os.Rename(tier, tier+".unmounted"))
	cluster = startClusterIn(t, cluster.DataDirectory, arguments...)
	for url, body := range before {
		if strings.HasSuffix(url, "/3.m4s") {
			require.False(t, isStoredInClear(t, tier+".unmounted", body), url)
			require.Equal(t, http.StatusServiceUnavailable, sendRequest(t, http.MethodGet, cluster.Gateways[0]+url, nil).Status)
		}
	}
	require.Regexp(t, `cannot use the cold tier: the marker(?s:.*)Cold tier +\d+ segments in \d+ packs, .*writable: false`,
		runProgram(t, playheadPath, "status", "--gateway", cluster.Gateways[0]))

	require.NoError(t, os.Rename(tier+".unmounted", tier))
	require.Eventually(t, func() bool {
		after, _ := fetchTitle(t, &client.Client{BaseURL: cluster.Gateways[0]}, id)
		return fmt.Sprintf("%x", before) == fmt.Sprintf("%x", after)
	}, startTimeout, 200*time.Millisecond)
	requireNoEncodes(t, cluster)
	requirePurgeEmptiesColdTier(t, cluster.DataDirectory, tier, id)
}
