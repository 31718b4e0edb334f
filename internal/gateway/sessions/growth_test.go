package sessions

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/ramp"
)

// newSurgedTable has 1,000 started sessions and 9,000 that a queue has refused.
func newSurgedTable(t *testing.T) *Table {
	table := NewTable(demandSet{})
	startSessions(table, 1000)
	addSamples(table, 500*time.Millisecond, 2*ramp.MaxDelay, 0)
	require.Len(t, startSessions(table, 10_000), 9000)
	return table
}

func TestSessionsGrowQuicklyAfterASurgeUntilTheCPUIsBusy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 4000
		table, number := newSurgedTable(t), 1000
		for range 12 * time.Second / ramp.UpdateInterval {
			var delay time.Duration
			if table.starts.grants.Len() >= capacity {
				delay = 2 * pacingDelay
			}
			addSamples(table, ramp.UpdateInterval, delay, 0)
			for range 200 {
				number++
				table.StartSession(ID{Name: strconv.Itoa(number)})
			}
		}
		require.GreaterOrEqual(t, table.starts.grants.Len(), capacity)
		require.Less(t, table.starts.grants.Len(), capacity*12/10)
	})
}

func TestOnlySessionsThatCanStartPassToAHandler(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newSurgedTable(t)
		addSamples(table, 5*time.Second, 0, 0)
		var passed []ID
		for number := 1000; number < 5000; number++ {
			if name := strconv.Itoa(number); table.ScheduleRetry(name) == 0 {
				passed = append(passed, ID{Name: name})
			}
		}
		require.NotEmpty(t, passed)
		for _, id := range passed {
			_, isStarted := table.StartSession(id)
			require.True(t, isStarted, id.Name)
		}
		_, isStarted := table.StartSession(ID{Name: "next"})
		require.False(t, isStarted, "the passed sessions have used all credit")
		require.Zero(t, table.ScheduleRetry("0"), "a started session always passes")
	})
}

func TestSessionsGrowSlowlyWhileReadsQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := newSurgedTable(t)
		for range 10 * time.Second / ramp.UpdateInterval {
			addSamples(table, ramp.UpdateInterval, 0, 2*idleDelay)
			startSessions(table, 2000)
		}
		require.Less(t, table.starts.grants.Len(), 1650)
	})
}
