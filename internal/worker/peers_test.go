package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
)

func TestPeersAreTheUnionOfTheConnectedSchedulers(t *testing.T) {
	var latest []string
	list := peerList{byScheduler: map[int]map[string]bool{}, onChange: func(ownAddress string, addresses []string) {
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
