package workerclient

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestContactIsLostOnlyWhileListedWorkersAreSilent(t *testing.T) {
	pool := startPool(t, 0)
	for range 2 * maxSilentCheckCount {
		require.True(t, pool.CheckContact())
	}
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer silent.Close()
	addresses := []string{silent.Addr().String()}
	pool.SetWorkers(addresses)
	for range maxSilentCheckCount {
		pool.CheckContact()
	}
	require.False(t, pool.CheckContact())
	for address := range startPool(t, 1).workers {
		pool.SetWorkers(append(addresses, address))
	}
	require.Eventually(t, pool.CheckContact, time.Minute, 5*time.Millisecond)
}
