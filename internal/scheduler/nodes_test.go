package scheduler

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
)

func TestAKilledWorkerIsReportedUntilItIsReplaced(t *testing.T) {
	for restartedName, isDraining := range map[string]bool{"worker-b-3": false, "worker-b-4": true, "worker-c-1": true} {
		workers := nodeTable{}
		workers.addStream("worker-a-1")
		workers.addStream("worker-b-2")
		workers.removeStream(time.Second, "worker-a-1")
		workers.setState("worker-b-2", &schedulerpb.NodeState{IsDraining: isDraining})
		workers.removeStream(2*time.Second, "worker-b-2")
		workers.addStream(restartedName)
		departures := workers.listDepartures(time.Minute, "worker")
		require.Len(t, departures, 1)
		require.Equal(t, "worker-a-1", departures[0].Name)
		workers.addStream("worker-d-1")
		require.Empty(t, workers.listDepartures(time.Minute, "worker"))
	}
}

func TestARestoredDepartureIsReplacedOnlyByALaterNode(t *testing.T) {
	workers, listed := nodeTable{}, []schedulerpb.Departure{{Name: "worker-a-1", Age: time.Minute}}
	workers.exchangeDepartures(time.Second, listed, 5*time.Second)
	workers.addStream("worker-a-2")
	require.Equal(t, []schedulerpb.Departure{{Name: "worker-a-1", Age: 74 * time.Second}},
		workers.exchangeDepartures(restorePeriod, listed, time.Second))
	workers.addStream("worker-b-1")
	require.Empty(t, workers.exchangeDepartures(restorePeriod, listed, time.Second))
}
