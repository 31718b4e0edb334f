package e2e

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

type failoverViewer struct {
	isStock       bool
	receivedCount atomic.Int64
}

// playTitle requests a segment every 2 s until ctx is done, and tries the next gateway if one does not answer.
func (v *failoverViewer) playTitle(ctx context.Context, gatewayURLs []string, title *client.Title) {
	sessionID, track := title.ID, title.Renditions[1]
	if v.isStock {
		sessionID = sessions.MintedPrefix + title.ID
	}
	for attempt := 0; ctx.Err() == nil; {
		gateway, index := &client.Client{BaseURL: gatewayURLs[attempt%len(gatewayURLs)]}, int(v.receivedCount.Load())
		nextAt := time.Now().Add(segment.Duration)
		if !v.isStock {
			_, _ = gateway.WaitForAdmission(ctx, sessionID,
				client.Demand{Title: title.ID, Rendition: track.Name, PositionSeconds: float64(2 * index), Rate: 1})
		}
		_, err := gateway.GetSegment(ctx, client.SegmentRequest{URL: track.FormatSegmentURL(index), SessionID: sessionID})
		if err == nil {
			v.receivedCount.Add(1)
		} else if _, isResponse := errors.AsType[*client.Problem](err); !isResponse {
			attempt, nextAt = attempt+1, time.Now().Add(serverPollInterval)
		}
		_ = wait.Sleep(ctx, time.Until(nextAt))
	}
}

func TestPlayingSessionsKeepTheirAdmissionThroughFailovers(t *testing.T) {
	t.Parallel()
	t.Run("stock", func(t *testing.T) { checkAdmissionThroughFailovers(t, true) })
	t.Run("api", func(t *testing.T) { checkAdmissionThroughFailovers(t, false) })
}

func checkAdmissionThroughFailovers(t *testing.T, isStock bool) {
	t.Parallel()
	// A viewer needs 0.7 slots, or more on a busy machine. At any speed the first is admitted, and no second one fits.
	cluster := startCluster(t, "--restart=false", "--encoder", "fake", "--fake-cost", "1400ms", "--fake-segment-bytes", "4096",
		"--gateways", "2", "--schedulers", "2", "--workers", "1", "--worker-slots", "1")
	const playingCount, waitingCount = 1, 12
	var viewers [playingCount + waitingCount]failoverViewer
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	requireProgress := func(phase string) {
		expectedCount := viewers[0].receivedCount.Load() + 3
		require.Eventually(t, func() bool { return viewers[0].receivedCount.Load() >= expectedCount },
			time.Minute, serverPollInterval, "playback after %s", phase)
		for number := playingCount; number < len(viewers); number++ {
			require.Zero(t, viewers[number].receivedCount.Load(), "viewer %d was admitted to a full cluster after %s", number, phase)
		}
	}
	for number := range viewers {
		started := &viewers[number]
		started.isStock = isStock == (number%2 == 0)
		title, err := (&client.Client{BaseURL: cluster.Gateways[0]}).GetTitle(t.Context(), fake.FormatTitleID(number))
		require.NoError(t, err)
		group.Go(func() { started.playTitle(t.Context(), cluster.Gateways, title) })
		if number == playingCount-1 {
			requireProgress("the start")
		}
	}
	requireProgress("the arrivals")
	heldCount, err := cluster.SumMetric(t.Context(), "gateway", "playhead_gateway_held_requests")
	require.NoError(t, err)
	require.LessOrEqual(t, int(heldCount), playingCount+waitingCount/2, "only stock players hold a request while they wait")

	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGSTOP))
	time.Sleep(4 * time.Second)
	require.NoError(t, cluster.SignalNode("worker-0", syscall.SIGCONT))
	requireProgress("a pause of all workers")
	for _, name := range []string{"gateway-0", "scheduler-0", "scheduler-1"} {
		require.NoError(t, cluster.StopNode(t.Context(), name, syscall.SIGKILL))
		requireProgress("the loss of " + name)
		_, err := cluster.StartNode(name)
		require.NoError(t, err)
	}
}
