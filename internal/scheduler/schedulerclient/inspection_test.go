package schedulerclient

import (
	"testing"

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
