package store_test

import (
	"context"
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// singleLink fails the connections to all nodes but one.
type singleLink struct {
	credentials.TransportCredentials
	address string
}

func (l singleLink) ClientHandshake(ctx context.Context, name string, raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	if raw.RemoteAddr().String() != l.address {
		return nil, nil, errors.New("the link is down")
	}
	return l.TransportCredentials.ClientHandshake(ctx, name, raw)
}

func TestClientThatReachesOneNodeReadsCodedObjects(t *testing.T) {
	cluster := startCluster(t, 3)
	cluster.waitHealthy()
	link := singleLink{insecure.NewCredentials(), cluster.listLeaderFirst()[1].getAddress()}
	client, err := admin.New(
		storeclient.Config{Addresses: []string{link.address}, Transport: rpc.Transport{Credentials: link}})
	require.NoError(t, err)
	defer client.Close()
	key, data := newKey("title", 0), newRandomBytes(500_000)
	cluster.waitUntil(func() bool { return client.GetPool().GetView().GetAvailable().Len() == 3 }, "all nodes are available")
	entry, _, err := client.Publish(t.Context(), key, data, false)
	require.NoError(t, err)
	require.EqualValues(t, 2, entry.Placement.DataShardCount, "the client's links must not lower k")
	object, err := client.Get(t.Context(), key)
	require.NoError(t, err)
	require.Equal(t, data, object.Data)
}
