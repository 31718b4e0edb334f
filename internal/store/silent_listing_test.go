package store_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// discardingConnection discards what it sends while isDiscarding is set.
type discardingConnection struct {
	net.Conn
	isDiscarding *atomic.Bool
}

func (c discardingConnection) Write(data []byte) (int, error) {
	if c.isDiscarding.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestListingOfATitleLeavesASilentLeader(t *testing.T) {
	c := startCluster(t, 3)
	entries := c.publishTitle("a", 2)
	leaderAddress := c.listLeaderFirst()[0].getAddress()
	var isDiscarding atomic.Bool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err == nil && address == leaderAddress {
			connection = discardingConnection{connection, &isDiscarding}
		}
		return connection, err
	}
	client := c.newConfiguredClient(storeclient.Config{Transport: rpc.Transport{DialContext: dial}})
	c.waitUntil(func() bool { return client.GetPool().GetView().Writable.Len() == len(c.nodes) }, "the client reaches all nodes")
	isDiscarding.Store(true)
	ctx, cancel := context.WithTimeout(c.ctx, 4*time.Second)
	defer cancel()
	listed, err := client.ListCompleteEntries(ctx, "a", entries[0].Key.Title)
	require.NoError(t, err)
	require.Len(t, listed, len(entries))
}
