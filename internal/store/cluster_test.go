package store_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	testTimeout  = 2 * time.Minute
	pollInterval = 20 * time.Millisecond
)

// clusterPermits limits the clusters that run at once, and so the memory of the test process.
var clusterPermits = make(chan struct{}, 6)

// testCluster runs store nodes in this process, with real files.
type testCluster struct {
	t       *testing.T
	ctx     context.Context
	logger  *slog.Logger
	config  store.Config
	network *simulatedNetwork
	nodes   []*testNode
	client  *admin.Client
}

// startCluster returns a healthy cluster. The configure functions adjust the configuration of all nodes.
func startCluster(t *testing.T, nodeCount int, configure ...func(*store.Config)) *testCluster {
	t.Parallel()
	clusterPermits <- struct{}{}
	t.Cleanup(func() { <-clusterPermits })
	return newCluster(t, nil, nodeCount, configure...)
}

func newCluster(t *testing.T, network *simulatedNetwork, nodeCount int, configure ...func(*store.Config)) *testCluster {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	c := &testCluster{t: t, ctx: ctx, logger: slog.New(slog.NewTextHandler(t.Output(), nil)), config: store.DefaultConfig}
	c.network, c.config.UploadTimeout = network, 500*time.Millisecond
	for _, adjust := range configure {
		adjust(&c.config)
	}
	c.startNewNodes(nodeCount)
	c.client = c.newClient(nil)
	require.NoError(t, c.client.CreateStore(ctx, func(error) {}))
	c.waitHealthy()
	return c
}

func (c *testCluster) startNewNodes(count int) []*testNode {
	for range count {
		n := &testNode{cluster: c, config: c.config, port: openPort(c.t, c.network.addHost())}
		n.config.ID, n.config.DataDirectory = model.NodeID(len(c.nodes)+1), c.t.TempDir()
		c.nodes = append(c.nodes, n)
	}
	added := c.nodes[len(c.nodes)-count:]
	c.t.Cleanup(func() { stopNodes(added...) })
	startNodes(added...)
	return added
}

func (c *testCluster) newClient(sealer storeclient.Sealer) *admin.Client {
	return c.newConfiguredClient(storeclient.Config{Sealer: sealer, Transport: c.network.addHost().getTransport(c.ctx)})
}

func (c *testCluster) newConfiguredClient(config storeclient.Config) *admin.Client {
	config.Logger = c.logger
	for _, n := range c.nodes {
		config.Addresses = append(config.Addresses, n.getAddress())
	}
	client, err := admin.New(config)
	require.NoError(c.t, err)
	c.t.Cleanup(client.Close)
	return client
}

func (c *testCluster) waitHealthy() {
	c.t.Helper()
	var last storeclient.Status
	err := c.client.WaitHealthy(c.ctx, func(status storeclient.Status) { last = status })
	require.NoError(c.t, err, "%+v", last)
}

func (c *testCluster) waitUntil(condition func() bool, description string) {
	c.t.Helper()
	for !condition() {
		require.NoError(c.t, c.ctx.Err(), "timeout before %s", description)
		time.Sleep(pollInterval)
	}
}

// listLeaderFirst returns the nodes with the Raft leader first.
func (c *testCluster) listLeaderFirst() []*testNode {
	status, err := c.client.GetStatus(c.ctx)
	require.NoError(c.t, err)
	for offset, member := range status.Members {
		if member.IsLeader {
			return slices.Concat(c.nodes[offset:], c.nodes[:offset])
		}
	}
	return c.nodes
}

type testNode struct {
	cluster     *testCluster
	config      store.Config
	port        *testPort
	cancel      context.CancelFunc
	running     sync.WaitGroup
	environment *node.Node
	// dialContext, if set before the start, opens the connections of the node.
	dialContext func(context.Context, string) (net.Conn, error)
}

// getCounter returns the sum of a counter or a gauge over its labels.
func (n *testNode) getCounter(name string) (sum float64) {
	families, err := n.environment.Metrics.Gather()
	require.NoError(n.cluster.t, err)
	for _, family := range families {
		for _, metric := range family.Metric {
			if family.GetName() == name {
				sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
			}
		}
	}
	return sum
}

func (n *testNode) getAddress() string { return n.port.listener.Addr().String() }

func startNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.config.Peers = map[model.NodeID]string{}
		for _, peer := range n.cluster.nodes {
			n.config.Peers[peer.config.ID] = peer.getAddress()
		}
		ctx, cancel := context.WithCancel(context.Background())
		n.cancel = cancel
		n.environment = node.New(fmt.Sprint("store-", n.config.ID), n.cluster.logger)
		n.environment.Transport = n.port.host.getTransport(ctx)
		if n.dialContext != nil {
			n.environment.Transport.DialContext = n.dialContext
		}
		listener := n.port.newListener()
		n.running.Go(func() { assert.NoError(n.cluster.t, store.Serve(ctx, n.environment, n.config, listener)) })
	}
}

// killNodes cuts the inbound connections first, so that the nodes cannot drain. It does not wait for their exit.
func killNodes(nodes ...*testNode) {
	for _, n := range nodes {
		n.port.disconnect()
		n.cancel()
	}
}

func stopNodes(nodes ...*testNode) {
	killNodes(nodes...)
	for _, n := range nodes {
		n.running.Wait()
	}
}

func destroyNodes(nodes ...*testNode) {
	stopNodes(nodes...)
	for _, n := range nodes {
		require.NoError(n.cluster.t, os.RemoveAll(n.config.DataDirectory))
	}
}
