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
		require.Zero(t, sender.AdmitToOriginal(newcomer, 0, false))
		sender.UseViewer(playing, func(_ time.Duration, v *viewer.Viewer) {
			v.ObserveDelivery(segment.Key{Track: segment.TrackOriginal})
		})
		time.Sleep(2 * viewer.UpdateInterval)
		require.False(t, receiver.takeRemoteSession(newcomer))
		require.True(t, receiver.takeRemoteSession(playing))
		time.Sleep(announcementInterval)
		require.True(t, receiver.takeRemoteSession(playing), "the announcement is repeated")
	})
}
