package store_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keyring"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

func TestRacingPublishesAgreeOnOneVersion(t *testing.T) {
	c := startCluster(t, 3)
	for segmentIndex := range 20 {
		winners := make([]model.Entry, 6)
		var winnerCount atomic.Int32
		var publishes sync.WaitGroup
		for offset := range winners {
			publishes.Go(func() {
				data := newRandomBytes(1 + 10_000*segmentIndex)
				winner, isWinner, err := c.client.Publish(c.ctx, newKey("a", segmentIndex), data, false)
				assert.NoError(t, err)
				if winners[offset] = winner; isWinner {
					winnerCount.Add(1)
					assert.Equal(t, segment.ComputeDigest(data), winner.Digest)
				}
			})
		}
		publishes.Wait()
		require.EqualValues(t, 1, winnerCount.Load())
		c.requireReadable(winners)
	}
}

func TestObjectSizeLimits(t *testing.T) {
	c := startCluster(t, 3)
	for _, size := range []int{0, storepb.MaxObjectBytes + 1} {
		_, _, err := c.client.Publish(c.ctx, newKey("a", 0), make([]byte, size), false)
		require.ErrorContains(t, err, "expected 1 to")
	}
	_, err := c.client.Get(c.ctx, newKey("a", 0))
	require.ErrorIs(t, err, model.ErrNotFound)
	entry, _, err := c.client.Publish(c.ctx, newKey("a", 0), newRandomBytes(storepb.MaxObjectBytes), false)
	require.NoError(t, err)
	c.requireReadable([]model.Entry{entry})
}

func TestSealedPlaintextReachesNoDisk(t *testing.T) {
	c := startCluster(t, 1)
	keyPath := filepath.Join(t.TempDir(), "segment.keys")
	require.NoError(t, keyring.Create(keyPath))
	keys, err := keyring.Load(keyPath)
	require.NoError(t, err)
	client, plaintext := c.newClient(keys), newRandomBytes(1000)
	_, _, err = client.Publish(c.ctx, newKey("a", 0), plaintext, true)
	require.NoError(t, err)

	object, err := client.Get(c.ctx, newKey("a", 0))
	require.NoError(t, err)
	require.Equal(t, storeclient.Object{Data: plaintext, Digest: segment.ComputeDigest(plaintext), IsSealed: true}, object)
	_, err = c.client.Get(c.ctx, newKey("a", 0))
	require.Equal(t, problem.WrongKey, problem.GetCode(err))
	stored, err := os.ReadFile(c.nodes[0].listShardFiles()[0])
	require.NoError(t, err)
	require.False(t, bytes.Contains(stored, plaintext[:16]))
}

func TestSilentMinorityIsAvoidedAndItsShardsAreRecodedLater(t *testing.T) {
	c := startCluster(t, 5)
	entries := c.publishTitle("before", 10)
	silent := c.listLeaderFirst()[1:3]
	for _, n := range silent {
		n.port.isSilent.Store(true)
	}
	degraded := c.publishTitle("during", 10)
	// k is 2 if a silent node, which still reaches itself, coordinated the publish.
	require.Less(t, degraded[0].Placement.DataShardCount, uint8(3))
	for _, entry := range degraded {
		require.GreaterOrEqual(t, len(entry.Placement.Holders)-len(silent), int(entry.Placement.DataShardCount))
	}
	entries = append(entries, degraded...)
	c.requireReadable(entries)

	for _, n := range silent {
		n.port.isSilent.Store(false)
	}
	for _, entry := range entries {
		c.waitUntil(func() bool {
			current, err := c.client.Lookup(c.ctx, entry.Key)
			return entry.Size <= c.config.MaxCopyBytes || (err == nil && current.Placement.DataShardCount == 3)
		}, "the entry is recoded")
	}
	c.waitUntil(func() bool { return c.measureShardBytes() < sumSizes(entries)*19/10 }, "the replaced shards are freed")
	c.requireReadable(entries)
}

func TestNodeWhoseWritesFailCausesNoRecodeLoop(t *testing.T) {
	c := startCluster(t, 3)
	require.NoError(t, os.Remove(filepath.Join(c.nodes[0].config.DataDirectory, store.ShardDirectoryName)))
	entries := c.publishTitle("a", 1)
	time.Sleep(2 * time.Second)
	for _, n := range c.nodes {
		require.Less(t, n.getCounter("playhead_store_repairs_total"), 8.0)
	}
	c.requireDurable(len(entries))
}

func TestProvenanceIsCommittedWithTheEntryAndSurvivesARecode(t *testing.T) {
	c := startCluster(t, 3)
	content := storeclient.Content{Data: newRandomBytes(200_000), Provenance: newRandomBytes(storepb.MaxProvenanceBytes)}
	_, _, err := c.client.PublishContent(c.ctx, newKey("a", 0), content)
	require.NoError(t, err)
	c.publishTitle("other", 1)
	destroyNodes(c.nodes[2])
	c.declareLost(c.nodes[2])
	c.waitHealthy()
	entries, err := c.client.ListEntries(c.ctx, "a")
	require.NoError(t, err)
	require.Len(t, entries, 1)
	require.Equal(t, content.Provenance, entries[0].Provenance)
}

// The second node can commit and stays available, but reaches too few nodes for f+1 copies.
func TestSmallPublishLeavesACoordinatorThatReachesTooFewNodes(t *testing.T) {
	c := startCluster(t, 5)
	links, nodes := c.controlPeerLinks(), c.listLeaderFirst()
	stopNodes(nodes[4])
	for _, peer := range nodes[2:4] {
		links.cutLinks(nodes[1], peer)
		links.cutLinks(peer, nodes[1])
	}
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for index := range 2 * len(nodes) {
		_, _, err := c.client.Publish(ctx, newKey("a", index), newRandomBytes(100), false)
		require.NoError(t, err)
	}
}
