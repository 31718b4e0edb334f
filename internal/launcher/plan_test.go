package launcher

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/freeport"
)

func TestNoOtherNodeCanGetTheFixedPortOfAGateway(t *testing.T) {
	var finder, ports freeport.Allocator
	listen, err := finder.AllocateAddress(loopbackHost)
	require.NoError(t, err)
	finder.Close()
	defer ports.Close()
	cluster, err := planCluster(Config{Listen: listen, NodeCounts: map[string]int{RoleStore: 3, RoleGateway: 2}}, &ports)
	require.NoError(t, err)
	require.Equal(t, listen, cluster.ListAddresses(RoleGateway)[0])
	for _, address := range cluster.ListAddresses(RoleGateway) {
		require.Error(t, ports.ReserveAddress(address), "the allocator could return %s", address)
	}
}
