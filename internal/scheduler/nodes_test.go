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
	require.Equal(t, []schedulerpb.Departure{{Name: "worker-a-1", Age: 74 * time.Second, NodeCount: 2}},
		workers.exchangeDepartures(restorePeriod, listed, time.Second))
	workers.addStream("worker-b-1")
	require.Empty(t, workers.exchangeDepartures(restorePeriod, listed, time.Second))
}

func TestANodeThatStartsDuringASchedulerOutageReplacesADeparture(t *testing.T) {
	previous, workers := nodeTable{}, nodeTable{}
	previous.addStream("worker-a-1")
	previous.addStream("worker-b-1")
	previous.removeStream(time.Minute, "worker-a-1")
	listed := previous.findDepartures(2 * time.Minute)
	workers.addStream("worker-b-2")
	require.Len(t, workers.exchangeDepartures(time.Second, listed, 5*time.Second), 1, "only the other worker has restarted")
	workers.addStream("worker-a-2")
	require.Empty(t, workers.exchangeDepartures(2*time.Second, listed, 6*time.Second))
}
