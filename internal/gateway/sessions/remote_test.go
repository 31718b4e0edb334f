package sessions

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
	"github.com/dimora/playhead/internal/segment"
)

func TestOnlyAdmittedSessionsAreKnownToOtherGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		sender, receiver := NewTable(demandSet{}), NewTable(demandSet{})
		sender.AnnounceSession = func(hash demand.ID) { receiver.AddRemoteSessions([]uint64{uint64(hash)}) }
		go sender.Run(ctx)
		playing, newcomer := ID{Name: "playing", IsPlayer: true}, ID{Name: "newcomer", IsPlayer: true}
		admitted := ID{Name: "admitted"}
		require.Zero(t, sender.AdmitToOriginal(admitted, 0, time.Time{}))
		require.True(t, receiver.hasPlayedElsewhere(admitted), "its gateway can be cut off at once")
		fillRemuxWindow(sender)
		require.Positive(t, sender.AdmitToOriginal(newcomer, 0, time.Time{}))
		sender.UseViewer(playing, func(_ time.Duration, v *viewer.Viewer) {
			v.ObserveDelivery(segment.Key{Track: segment.TrackOriginal})
		})
		time.Sleep(2 * viewer.UpdateInterval)
		require.False(t, receiver.hasPlayedElsewhere(newcomer))
		require.True(t, receiver.hasPlayedElsewhere(playing))
		receiver.remote.mutex.Lock()
		receiver.remote.records = sessionRecords{}
		receiver.remote.mutex.Unlock()
		time.Sleep(announcementInterval)
		require.True(t, receiver.hasPlayedElsewhere(playing), "the announcement is repeated")
	})
}

func fillRemuxWindow(table *Table) {
	for range 100 {
		table.Remuxes.StartOperation()
	}
}

func TestAMovedSessionMayUseTheMarginOfTheLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, moved := NewTable(demandSet{}), ID{Name: "moved"}
		table.AddRemoteSessions([]uint64{uint64(moved.ComputeHash())})
		runOperations(&table.Egress, 3*time.Second, 50*time.Millisecond)
		runOperations(&table.Egress, 4*time.Second, time.Second)
		require.Positive(t, table.ScheduleRetry(moved.Name), "the link has a standing queue")
		time.Sleep(time.Second)
		runOperations(&table.Egress, 4*time.Second, 200*time.Millisecond)
		require.Positive(t, table.ScheduleRetry("newcomer"))
		require.Zero(t, table.ScheduleRetry(moved.Name))
	})
}

func TestAMovedSessionStartsWhileNewcomersWaitUnlessItIsSuspended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		table, moved := NewTable(demandSet{}), ID{Name: "moved"}
		startSessions(table, 1000)
		addSamples(table, 3*time.Second, suspensionDelay/2, 0)
		require.Positive(t, table.ScheduleRetry(moved.Name))

		table.AddRemoteSessions([]uint64{uint64(moved.ComputeHash())})
		require.Zero(t, table.ScheduleRetry(moved.Name))
		_, isStarted := table.StartSession(moved)
		require.True(t, isStarted)

		addSamples(table, 2*suspensionPeriod, time.Second, 0)
		_, isStarted = table.StartSession(moved)
		require.False(t, isStarted)
	})
}
