package simulation

import (
	"fmt"
	"hash"
	"hash/fnv"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

type event struct {
	time time.Duration
	run  func()
}

// cluster is one simulated cluster. A violated property panics, as Raft's own assertions do.
type cluster struct {
	random *rand.Rand
	logger *slog.Logger
	now    time.Duration
	// events is sorted by descending time.
	events []event
	// trace hashes every message and its time.
	trace hash.Hash64

	nodes []*node
	// blockedLinks holds, by sender, the nodes that its messages do not reach.
	blockedLinks [model.MaxNodeCount + 1]model.NodeSet
	// Probabilities per message or disk operation.
	lossRate, duplicationRate, longDelayRate float64
	checkpointBytes                          uint64
	// chunkSizes holds the values from which each start draws its replica.Config.ChunkBytes.
	chunkSizes []int

	// restoreCount identifies the history. No message or receipt outlives a restore, which stops all nodes.
	restoreCount int

	// urlDigests holds what each URL has served. Unlike checker, it outlives a restore.
	urlDigests map[url]segment.Digest
	checker    *checker
	coverage   map[string]int
}

// simulate runs scenario on nodeCount new nodes, and returns the first violation.
func simulate(seed uint64, nodeCount int, logger *slog.Logger, scenario func(*cluster)) (sim *cluster, violation error) {
	sim = &cluster{
		random: rand.New(rand.NewPCG(seed, 0)), logger: logger, trace: fnv.New64a(),
		checker: newChecker(), coverage: map[string]int{}, urlDigests: map[url]segment.Digest{}, chunkSizes: []int{1 << 10, 16 << 10},
	}
	sim.checkpointBytes = pickOne[uint64](sim, 2<<10, 8<<10, 1<<20)
	defer func() {
		if cause := recover(); cause != nil {
			violation = fmt.Errorf("seed %d, %d nodes, at %s: %v", seed, nodeCount, sim.now, cause)
		}
		for _, node := range sim.nodes {
			node.crash()
		}
	}()
	for range nodeCount {
		sim.addNode(nodeCount)
	}
	sim.createCluster()
	scenario(sim)
	return sim, nil
}

// createCluster repeats the operator's request until the cluster has had a leader.
func (sim *cluster) createCluster() {
	if len(sim.checker.leaders) > 0 {
		return
	}
	if p := pickOne(sim, sim.nodes...).process; p != nil {
		_ = p.replica.CreateCluster()
	}
	sim.schedule(20*time.Millisecond, sim.createCluster)
}

func pickOne[T any](sim *cluster, choices ...T) T { return choices[sim.random.IntN(len(choices))] }

func (sim *cluster) drawBool(probability float64) bool { return sim.random.Float64() < probability }

func (sim *cluster) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(min(sim.random.ExpFloat64(), 4) * float64(mean))
}

// drawLatency returns the duration of a message or a disk operation.
func (sim *cluster) drawLatency() time.Duration {
	if sim.drawBool(sim.longDelayRate) {
		return sim.drawDuration(400 * time.Millisecond)
	}
	return time.Millisecond + sim.drawDuration(500*time.Microsecond)
}

func (sim *cluster) schedule(delay time.Duration, run func()) {
	offset := sort.Search(len(sim.events), func(offset int) bool { return sim.events[offset].time <= sim.now+delay })
	sim.events = slices.Insert(sim.events, offset, event{time: sim.now + delay, run: run})
}

// scheduleRepeatedly calls run at random intervals until endTime.
func (sim *cluster) scheduleRepeatedly(meanInterval, endTime time.Duration, run func()) {
	sim.schedule(sim.drawDuration(meanInterval), func() {
		if sim.now < endTime {
			run()
			sim.scheduleRepeatedly(meanInterval, endTime, run)
		}
	})
}

// runUntil reports whether isDone became true within timeout.
func (sim *cluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	for endTime := sim.now + timeout; !isDone(); {
		last := len(sim.events) - 1
		if last < 0 || sim.events[last].time > endTime {
			sim.now = endTime
			return false
		}
		next := sim.events[last]
		sim.now, sim.events = next.time, sim.events[:last]
		next.run()
	}
	return true
}

func (sim *cluster) runFor(duration time.Duration) {
	sim.runUntil(duration, func() bool { return false })
}

func (sim *cluster) requireProgress(description string, isDone func() bool) {
	if sim.runUntil(20*time.Second, isDone) {
		return
	}
	for _, node := range sim.nodes {
		if node.process != nil {
			description += fmt.Sprintf("\nnode %d: %+v", node.id, node.process.replica.GetStatus())
		}
	}
	panic("liveness: timeout waiting for " + description)
}

func (sim *cluster) transmit(address string, message *consensuspb.Message) {
	encoded, err := proto.Marshal(message)
	requireNoError(err)
	if chunk := message.GetSnapshotChunk(); chunk != nil { // Files hold the wall-clock times of their creation.
		encoded = fmt.Append(nil, len(encoded), chunk.GetRequest().GetFile())
		sim.coverage["snapshot bytes"] += len(chunk.GetData())
	}
	fmt.Fprintf(sim.trace, "%d%s", sim.now, encoded)
	from, receiver := model.NodeID(message.GetFrom()), sim.nodes[message.GetTo()-1]
	if receiver.predecessor != nil && receiver.predecessor.getAddress() == address {
		receiver = receiver.predecessor
	}
	if sim.blockedLinks[from].Contains(receiver.id) || sim.drawBool(sim.lossRate) ||
		(message.GetPollReply() != nil && receiver.ignoredRepliers.Contains(from)) ||
		(message.GetSnapshotChunk() != nil && sim.now < sim.nodes[from-1].snapshotStallEndTime) {
		return
	}
	if byteCount := len(message.GetSnapshotChunk().GetData()) + proto.Size(message.GetPollReply().GetSlice()); byteCount > 0 {
		receiver.queueEndTime = sim.now + receiver.getQueueDelay() + time.Duration(byteCount)*receiver.byteDuration
	}
	restoreCount, isAbandoned := sim.restoreCount, sim.nodes[from-1].hasAbandonedDisk
	deliver := func() {
		if process := receiver.process; process != nil && process.getAddress() == address && sim.restoreCount == restoreCount {
			isCopy := message.GetPollReply().GetSlice() != nil || message.GetSnapshotChunk() != nil
			process.hasAbandonedDisk = process.hasAbandonedDisk || (isCopy && isAbandoned)
			process.execute(func() { process.replica.Step(message) })
		}
	}
	latency := sim.drawLatency()
	if receiver.byteDuration > 0 {
		latency = time.Millisecond // The queue of a slow link keeps the order.
	}
	sim.schedule(receiver.getQueueDelay()+latency, deliver)
	if sim.drawBool(sim.duplicationRate) {
		sim.schedule(sim.drawLatency(), deliver)
	}
}

// blockLinks drops all messages from senders to receivers.
func (sim *cluster) blockLinks(senders, receivers model.NodeSet) {
	for _, id := range senders.ListIDs() {
		sim.blockedLinks[id] |= receivers
	}
}

func (sim *cluster) isolateNodes(nodes model.NodeSet) {
	sim.blockLinks(nodes, ^nodes)
	sim.blockLinks(^nodes, nodes)
}

func (sim *cluster) healNetwork() { clear(sim.blockedLinks[:]) }

// findLeader returns the leader with the highest term, or nil.
func (sim *cluster) findLeader() (leader *node) {
	for _, node := range sim.nodes {
		if status := node.getStatus(); status.Leader == node.id && (leader == nil || status.Term > leader.getStatus().Term) {
			leader = node
		}
	}
	return leader
}

// listNodesFromLeader waits until the cluster is idle, and returns its nodes rotated to begin with the leader.
func (sim *cluster) listNodesFromLeader() []*node {
	sim.waitUntilWritable(sim.nodes)
	sim.runFor(100 * time.Millisecond)
	offset := sim.findLeader().id - 1
	return slices.Concat(sim.nodes[offset:], sim.nodes[:offset])
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
