package peercache

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPeerDelayIsTheMedianAndUnavailablePeersCountAsInfinite(t *testing.T) {
	group := &Group{}
	addPeer := func(milliseconds *uint32) time.Duration {
		added := &peer{}
		added.isAnswering.Store(true)
		added.ownDelayMilliseconds.Store(milliseconds)
		group.peers = append(group.peers, added)
		return group.ExchangeDelay(time.Second, false)
	}
	require.EqualValues(t, math.MaxInt64, addPeer(nil))
	require.Equal(t, 30*time.Millisecond, addPeer(new(uint32(30))))
	require.EqualValues(t, math.MaxInt64, addPeer(nil))
	require.Equal(t, 30*time.Millisecond, addPeer(new(uint32(5))))
	require.Nil(t, group.ownDelayMilliseconds.Load())
}
