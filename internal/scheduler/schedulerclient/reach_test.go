package schedulerclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestASchedulerYieldsToOneThatReachesItsWorkersAndMore(t *testing.T) {
	for otherWorkers, expectedFault := range map[string]string{"abc": "reaches only 2 of 3 worker slots", "cde": "", "ab": ""} {
		synctest.Test(t, func(t *testing.T) {
			router := &Router{}
			for _, workers := range []string{"ab", otherWorkers} {
				added := &scheduler{router: router, availability: accepting, workerAddresses: map[string]bool{}}
				for _, name := range workers {
					added.workerAddresses[string(name)] = true
					added.slotCount++
				}
				router.schedulers = append(router.schedulers, added)
			}
			compared := router.schedulers[0]
			compared.compareSlotCountsLocked()
			require.Empty(t, compared.reachFault)
			time.Sleep(2 * reachGracePeriod)
			compared.compareSlotCountsLocked()
			require.Equal(t, expectedFault, compared.reachFault)
		})
	}
}

func TestWorkersOfASilentSchedulerAreDroppedWithoutAnotherChange(t *testing.T) {
	var listed []string
	router := &Router{config: Config{OnWorkers: func(addresses []string) { listed = addresses }}}
	for _, address := range []string{"a", "b"} {
		router.schedulers = append(router.schedulers,
			&scheduler{router: router, availability: accepting, workerAddresses: map[string]bool{address: true}})
	}
	router.publishWorkersLocked(true)
	require.Equal(t, []string{"a", "b"}, listed)
	for _, silent := range router.schedulers {
		silent.missedHeartbeats.Store(maxMissedHeartbeats + 1)
		router.publishWorkersLocked(false)
		require.Equal(t, []string{"b"}, listed, "the last list outlasts the schedulers")
	}
}
