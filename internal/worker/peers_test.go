package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
)

func TestPeersAreTheUnionOfTheConnectedSchedulers(t *testing.T) {
	var latest []string
	list := peerList{byScheduler: map[int]*schedulerPeers{}, onChange: func(ownAddress string, addresses []string) {
		require.Equal(t, "a", ownAddress)
		latest = addresses
	}}
	list.applyChanges(0, &schedulerpb.Assignment{OwnAddress: "a", PeerChanges: map[string]bool{"a": true, "b": true, "c": true}})
	list.applyChanges(1, &schedulerpb.Assignment{OwnAddress: "a", PeerChanges: map[string]bool{"a": true, "b": true}})
	list.applyChanges(0, &schedulerpb.Assignment{PeerChanges: map[string]bool{"b": false}})
	require.Equal(t, []string{"a", "b", "c"}, latest)
	list.removeScheduler(0)
	list.applyChanges(1, &schedulerpb.Assignment{PeerChanges: map[string]bool{"b": false}})
	require.Equal(t, []string{"a"}, latest)
}

func TestPeersOfASilentSchedulerAreDroppedWithoutAnotherChange(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var latest []string
		list := peerList{byScheduler: map[int]*schedulerPeers{}, onChange: func(_ string, addresses []string) { latest = addresses }}
		list.applyChanges(0, &schedulerpb.Assignment{PeerChanges: map[string]bool{"a": true, "b": true}})
		list.applyChanges(1, &schedulerpb.Assignment{PeerChanges: map[string]bool{"a": true}})
		time.Sleep(maxSchedulerSilence + time.Millisecond)
		list.applyChanges(1, &schedulerpb.Assignment{})
		require.Equal(t, []string{"a"}, latest)
		list.applyChanges(0, &schedulerpb.Assignment{})
		require.Equal(t, []string{"a", "b"}, latest)
	})
}
