package e2e

import (
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestAWorkerThatFailsOnlyRemuxesIsQuarantined(t *testing.T) {
	t.Parallel()
	const titleCount = 24
	source := createFilmSource(t, 2*time.Second)
	cluster := startCluster(t, source, "--workers", "2", "--schedulers", "1", "--restart=false")
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	for number := range titleCount {
		require.NoError(t, os.Link(source+"/film.mp4", fmt.Sprintf("%s/%d.mp4", source, number)))
		listPlaylistTracks(t, fmt.Sprintf("%s/v1/titles/%d.mp4/original.m3u8", gateway.BaseURL, number))
	}
	require.NoError(t, cluster.StopNode(t.Context(), "worker-1", syscall.SIGTERM))
	node, err := cluster.StartNode("worker-1", "--source", createDirectoryWithoutTitles(t))
	require.NoError(t, err)
	waitUntilNodeIsReady(t, node)

	var status *client.Status
	for number := range titleCount {
		time.Sleep(400 * time.Millisecond) // Faults within one second count once.
		fetchOriginal(t, gateway.BaseURL, fmt.Sprint(number, ".mp4"))
		status, err = gateway.GetStatus(t.Context())
		require.NoError(t, err)
		if strings.Contains(fmt.Sprint(status.Nodes), "fails where other workers succeed: remux") {
			return
		}
	}
	require.Failf(t, "no worker is listed as faulty", "%+v", status.Nodes)
}
