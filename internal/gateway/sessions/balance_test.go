package sessions

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/capacity"
)

func runOperations(meter *capacity.Meter, period, latency time.Duration) {
	for endTime := time.Now().Add(period); time.Now().Before(endTime); time.Sleep(10 * time.Millisecond) {
		operation := meter.StartOperation()
		time.AfterFunc(latency, func() { meter.EndOperation(operation, true) })
	}
}

func TestOnlyALastingDelayThatPeersLackMovesViewers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		countMoves := func() (count int) {
			for range 1000 {
				if table.ShouldMove(true) {
					count++
				}
			}
			return count
		}
		table.PeerDelay.Store(0)
		runOperations(&table.Remuxes.Meter, 15*time.Second, 70*time.Millisecond)
		runOperations(&table.Remuxes.Meter, 4*time.Second, 400*time.Millisecond)
		require.False(t, table.ShouldMove(false), "every gateway would wait for the same workers")
		runOperations(&table.Egress, 5*time.Second, 70*time.Millisecond)
		require.True(t, table.HasSpareCapacity())
		require.False(t, table.ShouldMove(false))
		runOperations(&table.Egress, 4*time.Second, time.Second)
		require.False(t, table.HasSpareCapacity())
		require.True(t, table.ShouldMove(false))
		require.InDelta(t, 1000*maxMoveShare, countMoves(), 100)
		table.PeerDelay.Store(int64(time.Second))
		require.Zero(t, countMoves())
		table.PeerDelay.Store(0)
		time.Sleep(10 * time.Second)
		require.False(t, table.ShouldMove(false), "an idle gateway has no delay")
	})
}

func TestAFullLinkMovesViewersToPeersWithLessDelayAndDefersNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		ctx, cancel := context.WithCancel(t.Context())
		var calls sync.WaitGroup
		defer calls.Wait()
		defer cancel()
		// Each transfer takes 0.4 s, so the least window carries 20 of these 50 calls a second.
		for range 150 {
			calls.Go(func() {
				if permit, err := table.Remuxes.Ingress.AcquirePermit(ctx, time.Now()); err == nil {
					operation := table.Remuxes.StartOperation()
					time.Sleep(400 * time.Millisecond)
					table.Remuxes.EndOperation(operation, true)
					table.Remuxes.Ingress.ReleasePermit(permit, 400*time.Millisecond)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		table.AddDelaySample(0, 0)
		require.False(t, table.HasSpareCapacity())
		require.False(t, table.ShouldMove(false), "no peer is known")
		table.PeerDelay.Store(int64(3 * time.Second))
		require.False(t, table.ShouldMove(false), "the peers are as slow")
		table.PeerDelay.Store(int64(120 * time.Millisecond))
		require.True(t, table.ShouldMove(false))
		require.Positive(t, table.AdmitToOriginal(ID{Name: "newcomer"}, 0, time.Time{}))
		require.EqualValues(t, 1, table.CountDeferredStarts(limitIngress))
	})
}
