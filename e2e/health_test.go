package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/localcluster"
)

const healthyOutput = "^Health +healthy\n$"

// waitForCheck waits until the output of "status --check" matches expected, and checks its exit status.
func waitForCheck(t *testing.T, cluster *localcluster.Cluster, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, err := exec.CommandContext(t.Context(), playheadPath, "status", "--check", "--gateway", cluster.Gateways[0]).Output()
		require.Regexp(collector, expected, string(output))
		require.Equal(collector, expected == healthyOutput, err == nil)
	}, 30*time.Second, serverPollInterval)
}

func TestStatusNamesOnlyNodesThatLeftWithoutDraining(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--workers", "3", "--gateways", "3", "--restart=false")
	waitForCheck(t, cluster, healthyOutput)
	for name, signal := range map[string]syscall.Signal{
		"worker-1": syscall.SIGTERM, "gateway-1": syscall.SIGTERM, "worker-2": syscall.SIGKILL, "gateway-2": syscall.SIGKILL,
	} {
		require.NoError(t, cluster.StopNode(t.Context(), name, signal))
	}
	waitForCheck(t, cluster, "^Health +degraded\nFault +gateway-2: left without draining .*\nFault +worker-2: left without .*\n$")
	for _, name := range []string{"worker-2", "gateway-2"} {
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
	waitForCheck(t, cluster, healthyOutput)
}

func TestStatusRemembersAKilledWorkerThroughASchedulerOutage(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--schedulers", "1", "--restart=false")
	require.NoError(t, cluster.StopNode(t.Context(), "worker-1", syscall.SIGKILL))
	waitForCheck(t, cluster, `worker-1: left without draining ([3-9]|\d\d)s ago`)
	require.NoError(t, cluster.StopNode(t.Context(), "scheduler-0", syscall.SIGKILL))
	waitForCheck(t, cluster, "^Health +failing\nFault +no scheduler answers")
	require.Regexp(t, `worker +unknown`, runProgram(t, playheadPath, "status", "--gateway", cluster.Gateways[0]))
	_, err := cluster.StartNode("scheduler-0")
	require.NoError(t, err)
	waitForCheck(t, cluster, "^Health +degraded\nFault +worker-1: left without draining .*\n$")
}

func TestStatusCountsRunningNodesWithoutAStoreQuorum(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--schedulers", "1", "--restart=false")
	for _, name := range []string{"store-0", "store-1"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	waitForCheck(t, cluster, `scheduler-0: `)
	output := runProgram(t, playheadPath, "status", "--gateway", cluster.Gateways[0])
	require.Regexp(t, `scheduler +0 of 1 +1\nworker +\d of 2 +2\nstore +0 of 3 +1\n`, output)
	require.NotRegexp(t, `\[1 2\]|store-\d|rpc error`, output)
}

func TestGatewayBecomesReadyWithoutWorkers(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--workers", "1", "--restart=false")
	for _, name := range []string{"worker-0", "gateway-0"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
	}
	_, err := cluster.StartNode("gateway-0")
	require.NoError(t, err)
	waitForCheck(t, cluster, "no worker takes claims")
	require.Eventually(t, func() bool {
		return sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/readyz", nil).Status == http.StatusOK
	}, startTimeout, serverPollInterval)
}

func TestStatusCountsViewersOfOriginalsOnAllGateways(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--fake-originals", "--gateways", "2", "--schedulers", "2")
	startedAt := time.Now()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		var status *client.Status
		for index, url := range cluster.Gateways {
			gateway := &client.Client{BaseURL: url}
			_, err := gateway.PutDemand(t.Context(), strconv.Itoa(index),
				client.Demand{Title: "synthetic-1", Rendition: "original", Rate: 1, PositionSeconds: time.Since(startedAt).Seconds()})
			require.NoError(collector, err)
			status, err = gateway.GetStatus(t.Context())
			require.NoError(collector, err)
		}
		require.Len(collector, status.HotTitles, 1)
		require.Equal(collector, 2, status.HotTitles[0].ViewerCount)
		require.Greater(collector, status.MustWait.Count, int64(1), "the probe accounts for one wait")
		require.Greater(collector, status.Gateway.WatchSecondsTotal, int64(2))
	}, startTimeout, serverPollInterval)
}

func TestStatusCountsViewersWhoAreNotServed(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--workers", "1")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
	_, err := gateway.PutDemand(t.Context(), "viewer", client.Demand{Title: "synthetic-1", Rendition: "720p", Rate: 1})
	require.NoError(t, err)
	waitForCheck(t, cluster, "failing\nFault +no worker takes claims(?s:.*)3 must segments are still missing")
	status, err := gateway.GetStatus(t.Context())
	require.NoError(t, err)
	require.Greater(t, status.MustWait.P50, 3.0)
	require.Zero(t, status.Gateway.WatchSecondsTotal, "the playhead has not moved")
	for _, node := range status.Nodes {
		require.NotEmpty(t, node.Version, node.Name)
	}
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGCONT))
	waitForCheck(t, cluster, healthyOutput)
}

func TestStatusReportsAFullStore(t *testing.T) {
	t.Parallel()
	cluster := startOperatorCluster(t, "--capacity", "20MB", "--fake-segment-bytes", "4000000")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	title, err := gateway.GetTitle(t.Context(), "synthetic-1")
	for index := 0; err == nil; index++ {
		_, err = gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.Renditions[0].FormatSegmentURL(index)})
	}
	requireProblemCode(t, "store_full", err)
	waitForCheck(t, cluster, `failing(?s:.*)store node \d \(\S+\) is full`)
	require.Contains(t, runProgram(t, playheadPath, "status", "--gateway", gateway.BaseURL), "until full")
	status, err := gateway.GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, status.Faults, 1)

	runProgram(t, playheadPath, "purge", "--data-dir", cluster.DataDirectory, "synthetic-1")
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		status, err = gateway.GetStatus(t.Context())
		require.NoError(collector, err)
		require.Empty(collector, status.BusyTiers)
	}, startTimeout, serverPollInterval)
	require.Eventually(t, func() bool {
		status, err := gateway.GetStatus(t.Context())
		return err == nil && status.Health != client.HealthFailing
	}, 10*time.Second, serverPollInterval, "the last failure must not outlast the purge")
}

func TestStatusAndAlertsReportFailedEncodesAndAMissingSource(t *testing.T) {
	t.Parallel()
	requirePrograms(t, "prometheus")
	source := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(source, "film.mp4"), []byte("not video"), 0o600))
	cluster := startCluster(t, source, "--worker-slots", "1")
	nodes, err := cluster.ListNodes("")
	require.NoError(t, err)
	prometheusURL := startPrometheus(t, nodes)
	waitForCheck(t, cluster, healthyOutput)
	sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles/film.mp4", nil)
	waitForCheck(t, cluster, "encodes fail with unsupported_media in title film.mp4")
	require.NoError(t, os.RemoveAll(source))
	waitForCheck(t, cluster, "gateway-0: cannot read the source")
	waitForSeries(t, prometheusURL, `ALERTS{alertname="SourceUnreadable"}`)
}

func TestAccessLogHasTheSubjectAndNotTheToken(t *testing.T) {
	t.Parallel()
	keyFile, logFile := filepath.Join(t.TempDir(), "token.keys"), filepath.Join(t.TempDir(), "access.log")
	runProgram(t, playheadPath, "keygen", "--kind", "token", keyFile)
	token := strings.TrimSpace(runProgram(t, playheadPath, "token", "--token-keys", keyFile, "--operator", "--subject", "ada"))
	cluster := startOperatorCluster(t, "--token-keys", keyFile, "--access-log", logFile)
	response := sendRequest(t, http.MethodGet, cluster.Gateways[0]+"/v1/titles/synthetic-1?token="+token, nil)
	status, err := (&client.Client{BaseURL: cluster.Gateways[0], Token: token}).GetStatus(t.Context())
	require.NoError(t, err)
	require.EqualValues(t, len(response.Body), status.Gateway.BytesServedTotal)
	require.NoError(t, cluster.Stop())

	log, err := os.ReadFile(logFile)
	require.NoError(t, err)
	require.NotContains(t, string(log), token)
	type entry struct {
		Subject, Path string
		Status, Bytes int
	}
	var first entry
	require.NoError(t, json.NewDecoder(strings.NewReader(string(log))).Decode(&first))
	require.Equal(t, entry{"ada", "/v1/titles/synthetic-1", http.StatusOK, len(response.Body)}, first)
}
