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

func TestOnlySessionsThatHavePlayedAreKnownToOtherGateways(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		sender, receiver := NewTable(demandSet{}), NewTable(demandSet{})
		sender.AnnounceSession = func(hash demand.ID) { receiver.AddRemoteSessions([]uint64{uint64(hash)}) }
		go sender.Run(ctx)
		playing, newcomer := ID{Name: "playing", IsPlayer: true}, ID{Name: "newcomer", IsPlayer: true}
		require.Zero(t, sender.AdmitToOriginal(newcomer, 0, time.Time{}))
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
