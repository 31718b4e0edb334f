package schedulerclient

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
)

func TestNewcomersOfASaturatedSchedulerQueueOnTheGateway(t *testing.T) {
	router, err := NewRouter(Config{Addresses: []string{"127.0.0.1:1"}})
	require.NoError(t, err)
	owner := router.schedulers[0]
	defer owner.connection.Close()
	owner.availability, owner.congestedAt = accepting, time.Now().Add(time.Hour)
	stateDemand := func(id demand.ID, stage demand.Stage) {
		router.SetDemand(id, demand.Demand{Session: demand.Session{ID: id, Stage: stage}})
	}
	takeStatedIDs := func() (ids []uint64) {
		router.forwardDeferredSessionsLocked()
		for _, stated := range owner.takeBatch().GetStated() {
			ids = append(ids, stated.GetId())
		}
		return ids
	}
	for id := range uint64(maxForwardedWaitCount) {
		stateDemand(demand.ID(100+id), demand.Newcomer)
		router.applySessionStates(map[uint64]uint32{100 + id: uint32(demand.Waiting)})
	}
	require.Len(t, takeStatedIDs(), maxForwardedWaitCount)
	for id := range demand.ID(5) {
		stateDemand(id, demand.Newcomer)
	}
	require.Equal(t, []uint64{0}, takeStatedIDs(), "only the demand outside any session")
	_, isWaiting := router.GetSessionWait(1)
	require.True(t, isWaiting)

	stateDemand(4, demand.Playing)
	require.Equal(t, []uint64{4}, takeStatedIDs())
	router.WithdrawDemand(1)
	router.applySessionStates(map[uint64]uint32{4: uint32(demand.Admitted), 100: uint32(demand.Admitted)})
	require.Equal(t, []uint64{2}, takeStatedIDs(), "one for each admission, the oldest first")
	owner.congestedAt = time.Time{}
	require.Equal(t, []uint64{3}, takeStatedIDs())
}
