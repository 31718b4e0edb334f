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
		for range cap(table.turns.permits) {
			table.turns.permits <- struct{}{}
		}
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
	table := NewTable(demandSet{})
	for number := range ramp.MinSessionCount {
		table.StartSession(ID{Name: string(rune(number))})
	}
	table.turns.waitingCount.Store(1)
	table.turns.latestWait.Store(int64(2 * ramp.MaxDelay))
	for range 3 {
		table.AddDelaySample(0, 0)
	}
	require.Zero(t, table.GetStartRate())
}
