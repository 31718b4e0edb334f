package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/dimora/playhead/api/consensuspb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const dataDirectory = "/data"

// node is one machine.
type node struct {
	*cluster
	id    model.NodeID
	peers map[model.NodeID]string
	disk  *vfs.MemFS
	// backups holds earlier contents of disk.
	backups []*vfs.MemFS
	// shards maps each stored shard to its write index.
	shards  map[shardID]uint64
	process *process
	// isDamaged holds from a loss of durable data until the next recovery completes.
	isDamaged bool
	// hasVoted is set by the first recovery that completes.
	hasVoted bool
	// hasAbandonedDisk means that the other nodes were restored from a backup without this one.
	hasAbandonedDisk bool
	// copyCount is the ID of all files. isRestoreDeclared applies to the next start.
	copyCount         uint64
	isRestoreDeclared bool
	// reuseCount is the number of times that the operator has given id to a new node.
	reuseCount       int
	diskStallEndTime time.Duration
	// applyStallEndTime delays only the updates of the index, and snapshotStallEndTime only the chunks for peers.
	applyStallEndTime, snapshotStallEndTime time.Duration
	// byteDuration is the time that the inbound link takes for each byte of a snapshot chunk or a log slice.
	byteDuration time.Duration
	// queueEndTime is the time at which the inbound link has delivered its current queue.
	queueEndTime time.Duration
	// ignoredRepliers holds the nodes whose poll replies to this node are lost.
	ignoredRepliers model.NodeSet
	// predecessor is nil, or the machine that this one has replaced at another address. Its process may still run.
	predecessor *node
}

// process is one start of a node, and the replica.Environment of its replica.
type process struct {
	*node
	storage      *storage.Storage
	replica      *replica.Replica
	status       replica.Status
	checkedIndex uint64
	// startCommit is the commit index that the log had at the start.
	startCommit uint64
	// checkedEpoch is the latest one for which checkInheritedEntries has run, or nil.
	checkedEpoch *segment.Epoch
	pauseEndTime time.Duration
	// hasApplied means that the running job has updated the index.
	hasApplied bool
	// predatesRestore exempts the process from checks. It was cut off during a restore, and must end on the first contact.
	predatesRestore bool
}

func formatAddress(id model.NodeID) string { return fmt.Sprint("node-", id) }

// addNode starts the next node, with nodes 1 to peerCount as its peers.
func (sim *cluster) addNode(peerCount int) {
	n := &node{cluster: sim, id: model.NodeID(len(sim.nodes) + 1), peers: map[model.NodeID]string{}, shards: map[shardID]uint64{}}
	for id := range model.NodeID(peerCount) {
		n.peers[id+1] = formatAddress(id + 1)
	}
	n.disk, sim.nodes = vfs.NewCrashableMem(), append(sim.nodes, n)
	n.start()
}

func (n *node) getAddress() string { return n.peers[n.id] }

func (n *node) getQueueDelay() time.Duration { return max(n.queueEndTime-n.now, 0) }

func (n *node) getStatus() replica.Status {
	if n.process == nil {
		return replica.Status{IsRecovering: true, Reason: "not running"}
	}
	return n.process.status
}

func (n *node) start() {
	if n.process != nil {
		return
	}
	logger := n.logger.With("node", n.id)
	opened, err := storage.Open(storage.Config{
		ID: n.id, FS: n.disk, Directory: dataDirectory, Logger: logger, IsRestored: n.isRestoreDeclared, IsDeterministic: true,
		GetFileID: func(string) (uint64, error) { return n.copyCount, nil },
	})
	if errors.Is(err, storage.ErrAbandoned) && n.hasAbandonedDisk {
		return
	}
	requireNoError(err)
	n.isRestoreDeclared = false
	p := &process{node: n, storage: opened, startCommit: opened.Log.GetMetadata().Commit}
	p.replica = replica.New(replica.Config{
		ID: n.id, Peers: n.peers, Storage: opened, Environment: p, Logger: logger,
		Random:          rand.New(rand.NewPCG(n.random.Uint64(), 0)),
		OnChanges:       func(changes index.Changes) { p.hasApplied = true; p.checkChanges(changes) },
		CheckpointBytes: n.checkpointBytes, ChunkBytes: pickOne(n.cluster, n.chunkSizes...),
	})
	n.process, p.status = p, p.replica.GetStatus()
	p.scheduleTick(n.drawDuration(replica.TickInterval))
}

// crash stops the process and drops everything that it has not synced.
func (n *node) crash() {
	if p := n.process; p != nil {
		n.process, n.disk = nil, cloneDisk(n.disk)
		requireNoError(errors.Join(p.replica.Close(), p.storage.Close()))
	}
}

// kill is a crash that closes the node's connections, normally after their last messages.
func (n *node) kill() {
	n.crash()
	for _, peer := range n.nodes {
		if p := peer.process; p != nil {
			delay := peer.getQueueDelay() + 2*time.Millisecond + n.drawLatency()
			n.schedule(delay, func() { p.execute(func() { p.replica.ReportDisconnect(n.id) }) })
		}
	}
}

// replaceDisk crashes the node and loses all its shards.
func (n *node) replaceDisk(disk *vfs.MemFS) {
	n.crash()
	n.disk, n.isDamaged = disk, true
	clear(n.shards)
}

func (n *node) emptyAbandonedDisk() {
	n.coverage["refused abandoned disk"]++
	n.hasAbandonedDisk = false
	n.replaceDisk(vfs.NewCrashableMem())
	n.start()
}

func cloneDisk(disk *vfs.MemFS) *vfs.MemFS { return disk.CrashClone(vfs.CrashCloneCfg{}) }

func (p *process) scheduleTick(delay time.Duration) {
	p.schedule(delay, func() {
		p.execute(func() {
			p.replica.Tick()
			p.scheduleTick(replica.TickInterval)
		})
	})
}

// execute runs call as the replica's owner, once the process is not paused.
func (p *process) execute(call func()) {
	if p.process != p {
		return
	}
	if p.now < p.pauseEndTime {
		p.schedule(p.pauseEndTime-p.now, func() { p.execute(call) })
		return
	}
	call()
	p.replica.Flush()
	switch err := p.replica.Err(); {
	case errors.Is(err, replica.ErrExpelled):
		p.coverage["expelled"]++
		p.crash()
		p.start()
		return
	case errors.Is(err, replica.ErrSuperseded) && p.nodes[p.id-1] != p.node:
		p.crash()
		return
	case errors.Is(err, storage.ErrAbandoned) && p.predatesRestore:
		p.coverage["refused abandoned disk"]++
		p.crash()
		return
	case (errors.Is(err, replica.ErrForeignDisk) || errors.Is(err, storage.ErrAbandoned)) && p.hasAbandonedDisk:
		p.emptyAbandonedDisk()
		return
	case errors.Is(err, replica.ErrEarlierGeneration) && p.hasEarlierGeneration():
		p.coverage["refused earlier generation"]++
		p.restartWithDisk(vfs.NewCrashableMem())
		return
	default:
		requireNoError(err)
	}
	if p.predatesRestore {
		return
	}
	couldWrite := p.status.CanWrite
	p.status = p.replica.GetStatus()
	if p.hasAbandonedDisk && p.status.CanRead {
		p.hasAbandonedDisk = false
		p.checkChanges(index.Changes{Committed: p.listEntries()})
	}
	p.checkInheritedEntries()
	p.checkGeneration()
	p.isDamaged = p.isDamaged && p.status.IsRecovering
	p.hasVoted = p.hasVoted || !p.status.IsRecovering
	if p.status.Leader == p.id {
		p.checker.checkLeader(p)
	}
	if p.status.CanWrite && !couldWrite {
		p.repairShards()
	}
}

func (p *process) Send(address string, message *consensuspb.Message) {
	p.transmit(address, message)
}

func (p *process) GetDownNodes() (down model.NodeSet) {
	for _, n := range p.nodes {
		if n.process == nil {
			down |= model.NewNodeSet(n.id)
		}
	}
	return down
}

func (p *process) StartJob(work func() error, onDone func()) {
	p.schedule(max(p.diskStallEndTime-p.now, 0)+p.drawLatency(), func() {
		if p.process == p {
			p.hasApplied = false
			requireNoError(work())
			delay := p.drawLatency()
			if p.hasApplied {
				delay += max(p.applyStallEndTime-p.now, 0)
			}
			p.schedule(delay, func() { p.execute(onDone) })
		}
	})
}
