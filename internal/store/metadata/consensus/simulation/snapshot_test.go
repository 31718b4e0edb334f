package simulation

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// startWithSmallChunks restarts all nodes with the smallest chunks and checkpoints, and returns them from the leader.
func (sim *cluster) startWithSmallChunks() []*node {
	sim.waitUntilWritable(sim.nodes)
	sim.checkpointBytes, sim.chunkSizes = 2<<10, []int{1 << 10}
	for _, n := range sim.nodes {
		n.crash()
		n.start()
	}
	return sim.listNodesFromLeader()
}

// fillIndex commits entryCount entries of 10 KB through leader, and then waits until no poll defers a compaction.
func (sim *cluster) fillIndex(leader *node, entryCount int) {
	sim.runFor(10 * time.Second)
	for range entryCount {
		key := segment.TitleVersion{TitleHash: sim.random.Uint64()}.Key(segment.Track720p, 0)
		upload, _ := sim.writeShards(key)
		leader.propose(func([]index.Result) {}, index.Commit{Key: key, Upload: upload, Provenance: make([]byte, 10_000)})
		sim.runFor(30 * time.Millisecond)
	}
	sim.runFor(time.Second)
}

func (n *node) getReceivedBytes() int64 {
	_, byteCount := n.process.storage.Index.FindPartialSnapshot()
	return byteCount
}

func TestScenarioInterruptedSnapshotResumes(t *testing.T) {
	for name, interrupt := range map[string]func(sim *cluster, receiver, source *node){
		"receiver loses power": func(sim *cluster, receiver, _ *node) {
			receiver.crash()
			sim.schedule(11*time.Second, receiver.start)
		},
		"source loses power": func(_ *cluster, _, source *node) { source.crash(); source.start() },
		"partition": func(sim *cluster, receiver, _ *node) {
			sim.isolateNodes(newNodeSet(receiver))
			sim.schedule(11*time.Second, sim.healNetwork)
		},
	} {
		t.Run(name, func(t *testing.T) {
			_, violation := simulate(1, 5, discardLogger, func(sim *cluster) {
				nodes := sim.startWithSmallChunks()
				receiver := nodes[1]
				sim.fillIndex(nodes[0], 20)
				receiver.restartWithDisk(vfs.NewCrashableMem())
				sim.requireProgress("a table", func() bool { return receiver.getReceivedBytes() > 20_000 })
				sourceID, receivedBytes := receiver.process.storage.Index.FindPartialSnapshot()
				source := sim.nodes[sourceID-1]
				checkProperty(source != nodes[0], "the leader is the source")
				interrupt(sim, receiver, source)
				sim.coverage["snapshot bytes"] = 0
				sim.checkFinalState(nodes)
				maxBytes := int64(source.process.storage.Index.MeasureBytes()) - receivedBytes + 15_000 // The manifest is new.
				checkProperty(int64(sim.coverage["snapshot bytes"]) < maxBytes,
					"%d bytes followed the interruption, expected less than %d", sim.coverage["snapshot bytes"], maxBytes)
				sim.runFor(11 * time.Second)
				checkProperty(countNodes(nodes, func(n *node) bool { return n.process.storage.Index.HasCheckpoint() }) == 0, "files are left")
			})
			require.NoError(t, violation)
		})
	}
}

var receivedManifestPattern = regexp.MustCompile(`^received-.*MANIFEST`)

// The manifest keeps its name while it grows.
func TestScenarioSnapshotResumesFromAChangedIndex(t *testing.T) {
	_, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.startWithSmallChunks()
		sim.fillIndex(nodes[0], 20)
		nodes[1].restartWithDisk(vfs.NewCrashableMem())
		sim.requireProgress("a manifest", func() bool {
			names, _ := nodes[1].disk.List(dataDirectory + "/index/incoming")
			return slices.ContainsFunc(names, receivedManifestPattern.MatchString)
		})
		nodes[1].crash()
		sim.fillIndex(nodes[0], 20)
		nodes[1].start()
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
}

func TestScenarioLogOutlastsASlowSnapshot(t *testing.T) {
	sim, violation := simulate(1, 3, discardLogger, func(sim *cluster) {
		nodes := sim.startWithSmallChunks()
		leader, receiver := nodes[0], nodes[1]
		sim.fillIndex(leader, 100)
		receiver.restartWithDisk(vfs.NewCrashableMem())
		startBytes := leader.process.storage.Log.GetMetadata().AppendedBytes
		sim.scheduleRepeatedly(25*time.Millisecond, sim.now+15*time.Second, func() {
			leader.propose(func([]index.Result) {}, slices.Repeat([]index.Command{index.AbortUploads{}}, 1000)...)
		})
		sim.requireProgress("a snapshot", func() bool { return sim.coverage["snapshot"] > 0 })
		grownBytes := leader.process.storage.Log.GetMetadata().AppendedBytes - startBytes
		checkProperty(grownBytes > 100*sim.checkpointBytes, "the log has grown by only %d bytes", grownBytes)
		sim.requireProgress("a recovery", func() bool { return !receiver.getStatus().IsRecovering })
		lag := leader.getAppliedIndex() - receiver.getAppliedIndex()
		checkProperty(lag < 20, "node %d votes %d entries behind the leader", receiver.id, lag)
		checkProperty(sim.coverage["snapshot"] == 1, "the first of %d snapshots was obsolete on arrival", sim.coverage["snapshot"])
		sim.checkFinalState(nodes)
	})
	require.NoError(t, violation)
	require.Equal(t, 1, sim.coverage["snapshot"])
}
