package sessions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/ramp"
)

func TestOnlyRecentSessionsWaitForATurnAndOnlyInACongestion(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, earlier, recent := NewTable(demandSet{}), ID{Name: "earlier"}, ID{Name: "recent"}
		table.StartSession(earlier)
		time.Sleep(time.Minute)
		table.StartSession(recent)
		table.turns.freeCount = 0
		waitForTurn := func(id ID) error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			return table.WaitForTurn(id, func() context.Context { return ctx })
		}
		require.NoError(t, waitForTurn(recent))
		table.AddDelaySample(2*pacingDelay, 0)
		require.NoError(t, waitForTurn(earlier))
		require.ErrorIs(t, waitForTurn(recent), context.DeadlineExceeded)
		time.Sleep(congestionHoldTime)
		table.AddDelaySample(0, 0)
		require.NoError(t, waitForTurn(recent))
	})
}

func TestWaitForATurnLimitsTheStartOfSessions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		startSessions(table, ramp.MinSessionCount)
		table.turns.freeCount = 0
		go func() { _ = table.turns.acquireTurn(t.Context, 0) }()
		time.Sleep(2 * ramp.MaxDelay)
		for range 3 {
			table.AddDelaySample(0, 0)
		}
		require.Zero(t, table.GetStartRate())
	})
}

func TestTheOldestSessionGetsTheNextTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var queue turnQueue
		granted := make(chan time.Duration)
		for _, startedAt := range []time.Duration{3, 1, 2} {
			go func() {
				_ = queue.acquireTurn(t.Context, startedAt)
				granted <- startedAt
			}()
			synctest.Wait()
		}
		for expected := range time.Duration(3) {
			queue.releaseTurn()
			require.Equal(t, expected+1, <-granted)
		}
	})
}
