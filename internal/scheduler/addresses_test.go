package scheduler

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func TestAGatewayGetsOnlyTheChangedWorkerAddresses(t *testing.T) {
	s := &server{workerAddresses: map[string]int{}}
	workers := make([]workerStream, 800)
	for index := range workers {
		workers[index].address = fmt.Sprint("worker-", index)
		s.setWorkerListedLocked(&workers[index], true)
	}
	receiver := &gateway{workerChanges: map[string]bool{}}
	s.gateways = map[dispatch.GatewayID]*gateway{1: receiver}
	s.setWorkerListedLocked(&workers[7], false)
	s.setWorkerListedLocked(&workerStream{address: "added"}, true)
	require.Equal(t, map[string]bool{"worker-7": false, "added": true}, receiver.workerChanges)
	require.Len(t, s.listWorkerAddressesLocked(), len(workers))
}
