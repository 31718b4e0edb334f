// Package replica is the consensus protocol of one store node: Raft, and the
// recovery that precedes it on every start.
//
// A Replica has no goroutines, clock or sockets. Its owner calls its methods from
// one goroutine, calls Flush after each group of calls, and supplies an
// Environment. The same code runs under gRPC and in the deterministic simulation.
package replica

import (
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"time"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

// TickInterval is the time between calls of Tick. Timeouts count ticks, so a
// paused or starved process does not mistake its own delay for a peer's silence.
const TickInterval = 10 * time.Millisecond

const (
	ticksPerSecond = int(time.Second / TickInterval)
	// silenceTicks without a message make a peer count as unreachable.
	silenceTicks = ticksPerSecond
	// firstTick makes the zero lastMessageTick of every peer expired.
	firstTick = silenceTicks
	// historyTicks bounds the time for which the log of an idle node lacks the history of its index.
	historyTicks = ticksPerSecond / 4
	// reconnectTicks lets a running cluster contact this node before it creates a cluster or completes a poll.
	// All nodes in an outdated configuration, or in a backup, may be a minority or former members.
	reconnectTicks = 2 * ticksPerSecond / 5
)

// Errors that end a replica.
var (
	ErrForeignDisk = errors.New("data directory belongs to another cluster")
	// ErrExpelled means that the node was declared lost or removed while it ran. The owner starts a new replica.
	ErrExpelled   = errors.New("this incarnation was declared lost or removed")
	ErrSuperseded = errors.New("another process has started with this node ID")
)

// Environment performs a replica's I/O. No method blocks or calls the replica.
type Environment interface {
	// Send may lose, repeat or reorder messages.
	Send(address string, message *consensuspb.Message)
	// StartJob runs work concurrently with the replica and with other jobs. If work
	// succeeds, the owner calls onDone like a method of the replica. Otherwise it
	// abandons the replica.
	StartJob(work func() error, onDone func())
	// GetDownNodes returns the members that neither this node nor a peer that it reaches is in contact with. It is only a hint.
	GetDownNodes() model.NodeSet
}

// Config configures a Replica. All fields are required.
type Config struct {
	ID model.NodeID
	// Peers holds the addresses of this node and others. For CreateCluster it is the
	// initial membership, and must have the same IDs on every node.
	Peers       map[model.NodeID]string
	Storage     *storage.Storage
	Environment Environment
	// Random must be seeded differently for every replica, because it generates the nonce.
	Random *rand.Rand
	Logger *slog.Logger
	// OnChanges is called from a job after each change of the index, in order.
	OnChanges func(index.Changes)
	// CheckpointBytes is the log growth between index flushes. The log keeps one to
	// two times this much, and more for a large index.
	CheckpointBytes uint64
	// ChunkBytes is the size of the log slices and snapshot chunks sent to peers.
	ChunkBytes int
}

type peer struct {
	address         string
	lastMessageTick int
	// isDisconnected means that the peer's connection has closed since its latest message.
	isDisconnected bool
	// appliedIndex is that of the latest message.
	appliedIndex uint64
	// recordedAddressTick is the time of the latest message from recordedAddress, which the index then held for the peer.
	recordedAddress     string
	recordedAddressTick int
	// poll is the latest poll, received at pollTick.
	poll     *consensuspb.Message
	pollTick int
	// progressTick is the time of the latest poll that showed the peer advancing or caught up.
	progressTick int
	// pollerTick is the time of the latest message from the process that sent poll.
	pollerTick int
	snapshot   *outgoingSnapshot
}

// Replica is one start of one node.
type Replica struct {
	Config
	nonce     uint64
	clusterID uint64
	// incarnation is 0 until the index holds nonce.
	incarnation uint64
	// state is the index state after the last job whose onDone has run.
	state *model.State
	tick  int
	peers [model.MaxNodeCount + 1]peer
	err   error
	// origin is that of Storage, and becomes storage.Original with the end of a recovery.
	origin storage.Origin
	// initialCommit is the commit index that the disk had at this start.
	initialCommit uint64
	// divergenceTick is the time of the latest message from a removed node with another history.
	divergenceTick int
	// unpolledNodes did not answer the poll that ended the recovery, and have not been verified since.
	unpolledNodes model.NodeSet

	// Exactly one of recovery and voter is set.
	recovery *recovery
	voter    *voter

	// hasReplayed is set once the index reflects the local log. Only then does its position show the disk's history.
	hasReplayed bool
	canRead     bool
	isDraining  bool
	writer      logWriter
	applier     applier
	stability   stability
	checkpoints checkpoints
	proposals   proposalQueue
}

// New returns a recovering replica.
func New(config Config) *Replica {
	r := &Replica{
		Config:    config,
		nonce:     generateID(config.Random),
		clusterID: config.Storage.GetClusterID(),
		state:     config.Storage.Index.GetState(),
		tick:      firstTick,
		origin:    config.Storage.GetOrigin(),
	}
	for id, address := range config.Peers {
		r.peers[id].address = address
	}
	r.writer.next.HardState = config.Storage.Log.GetMetadata().HardState
	r.initialCommit = r.writer.next.HardState.Commit
	r.checkpoints = r.loadCheckpoints()
	r.recovery = newRecovery(r, 0)
	r.recovery.partialSource, r.recovery.copiedBytes = config.Storage.Index.FindPartialSnapshot()
	return r
}

// generateID returns a random number other than 0.
func generateID(random *rand.Rand) uint64 { return 1 + random.Uint64N(math.MaxUint64) }

// Err returns the error that has ended the replica, or nil. After an error the
// owner calls only Close.
func (r *Replica) Err() error { return r.err }

// Close releases open snapshots. No job may be running.
func (r *Replica) Close() (err error) {
	for _, peer := range r.peers {
		err = errors.Join(err, peer.snapshot.close())
	}
	if r.recovery != nil && r.recovery.snapshot != nil {
		err = errors.Join(err, r.recovery.snapshot.close())
	}
	return err
}

// Tick advances time by TickInterval.
func (r *Replica) Tick() {
	r.tick++
	r.writer.isCommitDue = true
	if r.tick%historyTicks == 0 && r.state.AppliedIndex > r.Storage.Log.GetMetadata().HistoryIndex {
		r.writer.next.History = r.state.GetHistory()
	}
	if r.recovery != nil {
		r.recovery.handleTick()
	} else {
		r.voter.handleTick()
	}
	r.notifyRemovedNodes()
	r.expireSnapshots()
	r.startCheckpoint()
	r.proposals.removeAbandoned(r.tick)
}

// Flush sends the messages and starts the jobs that earlier calls have made due.
// Calls between two flushes share log entries, messages and disk syncs.
func (r *Replica) Flush() {
	for hasProgress := true; hasProgress && r.err == nil; {
		if r.recovery != nil {
			r.recovery.advance()
		}
		if r.voter != nil {
			r.voter.submitProposals()
			r.voter.processReady()
			r.voter.advanceStableIndex()
		}
		r.startApply()
		hasProgress = r.startWrite()
	}
}

// Step handles a message from a peer.
func (r *Replica) Step(message *consensuspb.Message) {
	if !r.acceptMessage(message) {
		return
	}
	r.stability.observeMessage(message)
	r.mergeRestore(getRestore(message))
	switch body := message.GetBody().(type) {
	case *consensuspb.Message_Poll:
		if r.hasReplayed {
			r.handlePoll(message)
		}
	case *consensuspb.Message_RemovalNotice:
		if r.hasReplayed && !body.RemovalNotice.GetIsReply() {
			r.sendReply(message, newRemovalNotice(true))
		}
	case *consensuspb.Message_SnapshotRequest:
		if !r.withholdsDataFrom(message) {
			r.handleSnapshotRequest(message)
		}
	case *consensuspb.Message_Raft:
		if r.voter != nil {
			r.voter.handleMessage(body.Raft, int(message.GetOverdueTicks()))
		}
	case *consensuspb.Message_PollReply:
		if r.recovery != nil {
			r.recovery.handleReply(message)
		}
	case *consensuspb.Message_SnapshotChunk:
		if r.recovery != nil {
			r.recovery.handleChunk(getSender(message), body.SnapshotChunk)
		}
	}
}
