package schedulerclient

import (
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
)

func TestStatusCountsTheSessionsThatWaitForAGatewayOnce(t *testing.T) {
	part := schedulerpb.SchedulerStatus{
		Status:    client.Status{WaitingSessionCount: 1},
		Audiences: map[string]schedulerpb.Audience{"gateway-0": {}, "gateway-1": {DeferredCount: 70}},
	}
	status := mergeStatus([]schedulerpb.SchedulerStatus{part, part})
	require.EqualValues(t, 72, status.WaitingSessionCount)
	require.Equal(t, []client.Fault{
		{Health: client.HealthOverloaded, Detail: "gateway-1 is saturated, and 70 sessions wait: add gateways"},
	}, status.Faults)
}

func TestStatusNamesDigestsWhenViewersOfOriginalsWaitForTheStore(t *testing.T) {
	waiting := schedulerpb.Audience{DeferredCount: 35, RemuxLimit: client.LimitStore}
	status := mergeStatus([]schedulerpb.SchedulerStatus{{
		Audiences: map[string]schedulerpb.Audience{"gateway-0": waiting, "gateway-1": waiting},
	}})
	require.Equal(t, client.LimitStore, status.AdmissionLimit)
	require.Len(t, status.Faults, 1)
	require.Regexp(t, "^70 sessions .*--original-digest-only", status.Faults[0].Detail)
}

// BenchmarkStatusOfALargeCluster measures a gateway's work for 3 schedulers, 800 workers and 50 gateways of 1,000 viewers.
func BenchmarkStatusOfALargeCluster(b *testing.B) {
	part, random := schedulerpb.SchedulerStatus{Audiences: map[string]schedulerpb.Audience{}}, rand.New(rand.NewPCG(1, 2))
	for index := range 800 {
		worker := client.Node{Name: fmt.Sprint("worker-", index), Role: "worker", Version: "15d1f199", IsHealthy: true, Slots: 1}
		part.Status.Nodes = append(part.Status.Nodes, worker)
	}
	for index := range 50 {
		audience := schedulerpb.Audience{ViewerCounts: map[string]int{}}
		for title := range schedulerpb.ReportedTitleCount {
			audience.ViewerCounts[fmt.Sprintf("Lectures~2Fcourse-%d~2Fweek-%d.mp4", index, title)] = 2
		}
		for range 7500 {
			audience.Waits.AddRounded(time.Duration(random.ExpFloat64() * float64(300*time.Millisecond)))
		}
		part.Audiences[fmt.Sprint("gateway-", index)] = audience
	}
	part.SumAudiences()
	encoded, err := json.Marshal(part)
	require.NoError(b, err)
	for b.Loop() {
		parts := make([]schedulerpb.SchedulerStatus, 3)
		for offset := range parts {
			require.NoError(b, json.Unmarshal(encoded, &parts[offset]))
		}
		require.NoError(b, json.NewEncoder(io.Discard).Encode(mergeStatus(parts)))
	}
	b.ReportMetric(float64(len(encoded)), "bytes/scheduler")
}
