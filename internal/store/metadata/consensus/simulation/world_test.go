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
	"github.com/dimora/playhead/internal/store/model"
)

type event struct {
	time time.Duration
	run  func()
}

// world is one simulated cluster. A violated property panics, as Raft's own assertions do.
type world struct {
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

	checker  *checker
	coverage map[string]int
}

// simulate runs scenario on nodeCount new nodes, and returns the first violation.
func simulate(seed uint64, nodeCount int, logger *slog.Logger, scenario func(*world)) (w *world, violation error) {
	w = &world{
		random: rand.New(rand.NewPCG(seed, 0)), logger: logger, trace: fnv.New64a(),
		checker: newChecker(), coverage: map[string]int{},
	}
	w.checkpointBytes = pickOne[uint64](w, 2<<10, 8<<10, 1<<20)
	defer func() {
		if cause := recover(); cause != nil {
			violation = fmt.Errorf("seed %d, %d nodes, at %s: %v", seed, nodeCount, w.now, cause)
		}
		for _, node := range w.nodes {
			node.crash()
		}
	}()
	for range nodeCount {
		w.addNode(nodeCount)
	}
	scenario(w)
	return w, nil
}

func pickOne[T any](w *world, choices ...T) T { return choices[w.random.IntN(len(choices))] }

func (w *world) drawBool(probability float64) bool { return w.random.Float64() < probability }

func (w *world) drawDuration(mean time.Duration) time.Duration {
	return time.Duration(min(w.random.ExpFloat64(), 4) * float64(mean))
}

// drawLatency returns the duration of a message or a disk operation.
func (w *world) drawLatency() time.Duration {
	if w.drawBool(w.longDelayRate) {
		return w.drawDuration(400 * time.Millisecond)
	}
	return time.Millisecond + w.drawDuration(500*time.Microsecond)
}

func (w *world) schedule(delay time.Duration, run func()) {
	offset := sort.Search(len(w.events), func(offset int) bool { return w.events[offset].time <= w.now+delay })
	w.events = slices.Insert(w.events, offset, event{time: w.now + delay, run: run})
}

// scheduleRepeatedly calls run at random intervals until endTime.
func (w *world) scheduleRepeatedly(meanInterval, endTime time.Duration, run func()) {
	w.schedule(w.drawDuration(meanInterval), func() {
		if w.now < endTime {
			run()
			w.scheduleRepeatedly(meanInterval, endTime, run)
		}
	})
}

// runUntil reports whether isDone became true within timeout.
func (w *world) runUntil(timeout time.Duration, isDone func() bool) bool {
	for endTime := w.now + timeout; !isDone(); {
		last := len(w.events) - 1
		if last < 0 || w.events[last].time > endTime {
			w.now = endTime
			return false
		}
		next := w.events[last]
		w.now, w.events = next.time, w.events[:last]
		next.run()
	}
	return true
}

func (w *world) runFor(duration time.Duration) { w.runUntil(duration, func() bool { return false }) }

func (w *world) requireProgress(description string, isDone func() bool) {
	if w.runUntil(20*time.Second, isDone) {
		return
	}
	for _, node := range w.nodes {
		if node.process != nil {
			description += fmt.Sprintf("\nnode %d: %+v", node.id, node.process.replica.GetStatus())
		}
	}
	panic("liveness: timeout waiting for " + description)
}

func (w *world) transmit(address string, message *consensuspb.Message) {
	encoded, err := proto.Marshal(message)
	requireNoError(err)
	fmt.Fprintf(w.trace, "%d%s", w.now, encoded)
	from, receiver := model.NodeID(message.GetFrom()), w.nodes[message.GetTo()-1]
	if w.blockedLinks[from].Contains(receiver.id) || w.drawBool(w.lossRate) ||
		(message.GetPollReply() != nil && receiver.ignoredRepliers.Contains(from)) {
		return
	}
	deliver := func() {
		if process := receiver.process; process != nil && process.getAddress() == address {
			process.execute(func() { process.replica.Step(message) })
		}
	}
	w.schedule(w.drawLatency(), deliver)
	if w.drawBool(w.duplicationRate) {
		w.schedule(w.drawLatency(), deliver)
	}
}

// blockLinks drops all messages from senders to receivers.
func (w *world) blockLinks(senders, receivers model.NodeSet) {
	for _, id := range senders.ListIDs() {
		w.blockedLinks[id] |= receivers
	}
}

func (w *world) isolateNodes(nodes model.NodeSet) {
	w.blockLinks(nodes, ^nodes)
	w.blockLinks(^nodes, nodes)
}

func (w *world) healNetwork() { clear(w.blockedLinks[:]) }

// findLeader returns the leader with the highest term, or nil.
func (w *world) findLeader() (leader *node) {
	for _, node := range w.nodes {
		if status := node.getStatus(); status.Leader == node.id && (leader == nil || status.Term > leader.getStatus().Term) {
			leader = node
		}
	}
	return leader
}

// listNodesFromLeader waits until the cluster is idle, and returns its nodes rotated to begin with the leader.
func (w *world) listNodesFromLeader() []*node {
	w.waitUntilWritable(w.nodes)
	w.runFor(100 * time.Millisecond)
	offset := w.findLeader().id - 1
	return slices.Concat(w.nodes[offset:], w.nodes[:offset])
}

func requireNoError(err error) {
	if err != nil {
		panic(err)
	}
}
