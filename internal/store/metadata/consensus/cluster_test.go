package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const testTimeout = 60 * time.Second

// cluster runs real nodes on loopback. Each node keeps its port across restarts.
type cluster struct {
	t            testing.TB
	directory    string
	listeners    map[model.NodeID]*net.TCPListener
	nodes        map[model.NodeID]*runningNode
	configure    func(*consensus.Config)
	receiveDelay time.Duration
}

type runningNode struct {
	*consensus.Node
	// runErr receives the result of Run.
	runErr chan error
	stop   func()
}

// newCluster reserves ports for nodes 1 to nodeCount, and starts none.
func newCluster(t testing.TB, nodeCount int) *cluster {
	c := &cluster{
		t: t, directory: t.TempDir(), configure: func(*consensus.Config) {},
		listeners: map[model.NodeID]*net.TCPListener{}, nodes: map[model.NodeID]*runningNode{},
	}
	for id := range model.NodeID(nodeCount) {
		c.assignAddress(id + 1)
	}
	return c
}

func (c *cluster) assignAddress(id model.NodeID) string {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { listener.Close() })
	c.listeners[id] = listener
	return listener.Addr().String()
}

func (c *cluster) getDirectory(id model.NodeID) string {
	return filepath.Join(c.directory, fmt.Sprint(id))
}

func (c *cluster) getConfig(id model.NodeID) consensus.Config {
	config := consensus.Config{
		ID: id, Peers: map[model.NodeID]string{}, Directory: c.getDirectory(id),
		Logger: slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("id", id),
	}
	for peer, listener := range c.listeners {
		config.Peers[peer] = listener.Addr().String()
	}
	c.configure(&config)
	return config
}

func (c *cluster) serve(id model.NodeID, server *grpc.Server) {
	file, err := c.listeners[id].File()
	require.NoError(c.t, err)
	defer file.Close()
	duplicate, err := net.FileListener(file)
	require.NoError(c.t, err)
	go func() { _ = server.Serve(delayingListener{Listener: duplicate, delay: c.receiveDelay}) }()
}

func (c *cluster) startNodes(ids ...model.NodeID) {
	for _, id := range ids {
		config := c.getConfig(id)
		node, err := consensus.Open(config)
		require.NoError(c.t, err)
		server := config.Transport.NewServer()
		node.Register(server)
		c.serve(id, server)
		ctx, cancel := context.WithCancel(context.Background())
		running := &runningNode{Node: node, runErr: make(chan error, 1)}
		var group sync.WaitGroup
		group.Go(func() { running.runErr <- node.Run(ctx) })
		running.stop = sync.OnceFunc(func() {
			cancel()
			group.Wait()
			server.Stop()
			if len(running.runErr) > 0 {
				assert.NoError(c.t, <-running.runErr)
			}
			assert.NoError(c.t, node.Close())
		})
		c.t.Cleanup(running.stop)
		c.nodes[id] = running
	}
}

func (c *cluster) stopNodes(ids ...model.NodeID) {
	for _, id := range ids {
		c.nodes[id].stop()
		delete(c.nodes, id)
	}
}

func (c *cluster) newContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
	c.t.Cleanup(cancel)
	return ctx
}

func (c *cluster) waitForStatus(id model.NodeID, isExpected func(consensus.Status) bool) (status consensus.Status) {
	c.t.Helper()
	node := c.nodes[id]
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		status = node.GetStatus()
		assert.True(t, isExpected(status), "node %d has status %+v", id, status)
	}, testTimeout, 5*time.Millisecond)
	return status
}

// waitUntilWritable waits until every running node can commit, and returns the leader.
func (c *cluster) waitUntilWritable() (leader model.NodeID) {
	c.t.Helper()
	for id := range c.nodes {
		leader = c.waitForStatus(id, func(status consensus.Status) bool { return status.Reason == "" }).Leader
	}
	return leader
}

// newCommit returns a commit with a random digest, and receipts from all active members that stay current.
func newCommit(state *model.State, key segment.Key) index.Commit {
	active := state.GetActiveNodes().ListIDs()
	upload := model.Upload{ID: model.UploadID(rand.Uint64()), DataShardCount: uint8(len(active) - state.GetFaultTolerance())}
	for shard, id := range active {
		holder := model.Holder{Node: id, Shard: uint8(shard), Address: rand.Uint64N(1 << 40)}
		upload.Receipts = append(upload.Receipts, model.Receipt{Holder: holder, WriteIndex: 1 << 32})
	}
	return index.Commit{Key: key, Digest: segment.ComputeDigest(fmt.Append(nil, upload.ID)), Size: 4096, Upload: upload}
}

// commitTitle commits segmentCount entries of a new title through node id.
func (c *cluster) commitTitle(id model.NodeID, segmentCount uint32) (entries []model.Entry) {
	c.t.Helper()
	c.waitUntilWritable()
	node, title, ctx := c.nodes[id], segment.TitleVersion{TitleHash: rand.Uint64()}, c.newContext()
	_, err := node.Propose(ctx)
	require.NoError(c.t, err)
	var commands []index.Command
	for segmentIndex := range segmentCount {
		commands = append(commands, newCommit(node.GetIndex().GetState(), title.Key(segment.Track720p, segmentIndex)))
	}
	results, err := node.Propose(ctx, commands...)
	require.NoError(c.t, err)
	for _, result := range results {
		require.Equal(c.t, index.Applied, result.Outcome)
		entries = append(entries, result.Entry)
	}
	require.Len(c.t, entries, int(segmentCount))
	return entries
}

// requireEntries checks every running node after a read barrier.
func (c *cluster) requireEntries(expected []model.Entry) {
	c.t.Helper()
	for id, node := range c.nodes {
		_, err := node.Propose(c.newContext())
		require.NoError(c.t, err)
		c.requireLocalEntries(id, expected)
	}
}

func (c *cluster) requireLocalEntries(id model.NodeID, expected []model.Entry) {
	c.t.Helper()
	for _, entry := range expected {
		actual, err := c.nodes[id].GetIndex().Lookup(entry.Key)
		require.NoError(c.t, err, "node %d", id)
		require.Equal(c.t, entry, actual)
	}
}

// createCluster starts ids, which are all nodes, and makes them a cluster.
func (c *cluster) createCluster(ids ...model.NodeID) {
	c.startNodes(ids...)
	require.NoError(c.t, c.nodes[ids[0]].CreateCluster(c.newContext()))
}
