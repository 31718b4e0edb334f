package e2e

import (
	"context"
	"errors"
	"fmt"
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
	isStock        bool
	renditionIndex int
	rate           float64
	receivedCount  atomic.Int64
}

// playTitle requests a segment every 2 s until ctx is done, and tries the next gateway if one does not answer.
func (v *failoverViewer) playTitle(ctx context.Context, gatewayURLs []string, title *client.Title) {
	sessionID, track := title.ID, title.Renditions[v.renditionIndex]
	if v.isStock {
		sessionID = sessions.MintedPrefix + title.ID
	}
	for attempt := 0; ctx.Err() == nil; {
		gateway, index := &client.Client{BaseURL: gatewayURLs[attempt%len(gatewayURLs)]}, int(v.receivedCount.Load())
		nextAt := time.Now().Add(segment.Duration)
		if !v.isStock {
			_, _ = gateway.WaitForAdmission(ctx, sessionID,
				client.Demand{Title: title.ID, Rendition: track.Name, PositionSeconds: float64(2 * index), Rate: v.rate})
		}
		request := client.SegmentRequest{URL: track.FormatSegmentURL(index), SessionID: sessionID}
		if v.rate != 1 {
			request.CMCD = fmt.Sprint("pr=", v.rate)
		}
		_, err := gateway.GetSegment(ctx, request)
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
	for name, isStock := range map[string]bool{"stock": true, "api": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A viewer needs 0.7 slots, or more on a busy machine. At any speed the first is admitted, and no second one fits.
			checkAdmissionThroughFailovers(t, failoverCase{
				fakeCost: "1400ms", playingCount: 1, isFirstStock: isStock, playingRendition: 1, waitingRendition: 1, waitingRate: 1,
			})
		})
	}
}

// Both viewers fit on the slot only if its encodes have a core.
func checkTwoPlayingSessionsKeepTheirAdmission(t *testing.T) {
	// A waiting viewer needs 0.85 slots, which are free only if the playing viewers, with 0.15 each, are not counted.
	checkAdmissionThroughFailovers(t, failoverCase{
		fakeCost: "500ms", playingCount: 2, isFirstStock: true, waitingRendition: 2, waitingRate: 2,
	})
}

// failoverCase describes viewers that are alternately stock players and not.
type failoverCase struct {
	fakeCost                           string
	playingCount                       int
	isFirstStock                       bool
	playingRendition, waitingRendition int
	waitingRate                        float64
}

func checkAdmissionThroughFailovers(t *testing.T, test failoverCase) {
	cluster := startCluster(t, "--restart=false", "--encoder", "fake", "--fake-cost", test.fakeCost, "--fake-segment-bytes", "4096",
		"--gateways", "2", "--schedulers", "2", "--workers", "1", "--worker-slots", "1")
	const waitingCount = 12
	playingCount := test.playingCount
	viewers := make([]failoverViewer, playingCount+waitingCount)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	requireProgress := func(phase string) {
		expectedCounts := make([]int64, playingCount)
		for number := range expectedCounts {
			expectedCounts[number] = viewers[number].receivedCount.Load() + 3
		}
		require.Eventually(t, func() bool {
			for number, expectedCount := range expectedCounts {
				if viewers[number].receivedCount.Load() < expectedCount {
					return false
				}
			}
			return true
		}, time.Minute, serverPollInterval, "playback after %s", phase)
		for number := playingCount; number < len(viewers); number++ {
			require.Zero(t, viewers[number].receivedCount.Load(), "viewer %d was admitted to a full cluster after %s", number, phase)
		}
	}
	for number := range viewers {
		started := &viewers[number]
		started.isStock, started.renditionIndex, started.rate = test.isFirstStock == (number%2 == 0), test.playingRendition, 1
		if number >= playingCount {
			started.renditionIndex, started.rate = test.waitingRendition, test.waitingRate
		}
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
