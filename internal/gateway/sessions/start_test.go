package sessions

import (
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/ramp"
)

// startSessions returns the retry delays of those among the first count sessions that are refused.
func startSessions(table *Table, count int) (retryDelays []time.Duration) {
	for number := range count {
		if retryDelay, isStarted := table.StartSession(ID{Name: strconv.Itoa(number)}); !isStarted {
			retryDelays = append(retryDelays, retryDelay)
		}
	}
	return retryDelays
}

func addSamples(table *Table, period, cpuDelay, readDelay time.Duration) {
	for range period / ramp.UpdateInterval {
		time.Sleep(ramp.UpdateInterval)
		table.AddDelaySample(cpuDelay, readDelay)
	}
}

func TestAPauseOfTheGatewayRefusesNobody(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		require.Empty(t, startSessions(table, 1000))
		addSamples(table, 2*ramp.UpdateInterval, time.Minute, 0)
		go addSamples(table, 10*time.Second, 0, 0)
		require.Empty(t, startSessions(table, 5000))
		time.Sleep(time.Minute)
		require.Equal(t, 5000, table.starts.grants.Len())
	})
}

func TestLastingCPUDelaySuspendsTheLatestSessionsAndSpacesTheirRetries(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		require.Empty(t, startSessions(table, 1000))
		addSamples(table, time.Minute, suspensionDelay, time.Minute)
		require.Empty(t, startSessions(table, 1000))

		addSamples(table, 2*suspensionPeriod, time.Second, 0)
		require.Empty(t, startSessions(table, 900))
		firstDelays, secondDelays := startSessions(table, 1900), startSessions(table, 1900)
		require.Len(t, firstDelays, 1000)
		require.Less(t, firstDelays[0], retryPeriod/2)
		require.Greater(t, slices.Min(secondDelays[100:]), retryPeriod/2)
		require.LessOrEqual(t, slices.Max(secondDelays[:100]), resumptionDelay, "the suspended sessions retry soon")
		startSessions(table, 1900)
		require.Less(t, slices.Min(startSessions(table, 1900)[100:]), maxRetryDelay/2, "the retries of a long queue are spread")
		require.Zero(t, table.CountSessions()-1000, "a refusal creates no session")

		for number := range 900 {
			table.EndSession(ID{Name: strconv.Itoa(number)})
		}
		require.Len(t, startSessions(table, 1000), 900-ramp.MinSessionCount, "the suspended sessions go first")
		require.Len(t, startSessions(table, 1000), 190, "ended sessions are replaced while the queue drains")
	})
}

func TestPeriodicDelaysStopTheGrowthWhileSessionsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		startSessions(table, 1000)
		for range 5 {
			addSamples(table, 500*time.Millisecond, suspensionDelay, 0)
			for range 20 {
				addSamples(table, ramp.UpdateInterval, 0, 0)
				startSessions(table, 2000)
			}
		}
		require.Less(t, table.starts.grants.Len(), 1050)
	})
}

func TestRefusedSessionsCountAsWaitingUntilTheirRetryIsOverdue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(nil)
		startSessions(table, 1000)
		require.Zero(t, table.EstimateWaitingCount())
		addSamples(table, 3*time.Second, 0, time.Second)
		require.InEpsilon(t, len(startSessions(table, 30_000)), table.EstimateWaitingCount(), 0.05)
		time.Sleep(time.Minute)
		require.Zero(t, table.EstimateWaitingCount())
	})
}

func TestAWaitForRemuxesSlowsNoOtherStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table := NewTable(demandSet{})
		fillRemuxWindow(table)
		for number := range 1000 {
			require.Positive(t, table.AdmitToOriginal(ID{Name: "original" + strconv.Itoa(number)}, 0, time.Time{}))
		}
		addSamples(table, time.Second, 0, 0)
		require.False(t, table.HasWaitingSessions(), "no connection needs a filter")
		require.False(t, table.HasSpareCapacity())
		require.Empty(t, startSessions(table, 2000))
	})
}

func TestAllStepsOfAnAdmissionShareOnePacingTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, id := NewTable(demandSet{}), ID{Name: "newcomer"}
		addSamples(table, ramp.UpdateInterval, 2*pacingDelay, 0)
		fillRemuxWindow(table)
		startTime := time.Now()
		_, isStarted := table.StartSession(id)
		require.True(t, isStarted)
		require.Positive(t, table.AdmitToOriginal(id, 0, startTime))
		require.LessOrEqual(t, time.Since(startTime), 300*time.Millisecond)
	})
}
