// Package consensus replicates the store's index in one Raft group. It drives
// the protocol of package replica with goroutines, a clock and gRPC.
package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/consensus/storage"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const defaultCheckpointBytes = 64 << 20

// ErrStopped means that the node has shut down. A proposal may still have been applied.
var ErrStopped = errors.New("store consensus has stopped")

// Status is one node's view of the consensus.
type Status = replica.Status

// Config configures a Node.
type Config struct {
	ID model.NodeID
	// Peers holds the gRPC addresses of this node and others. For CreateCluster it is
	// the initial membership. Later members and changed addresses are learned.
	Peers     map[model.NodeID]string
	Directory string
	Transport rpc.Transport
	Logger    *slog.Logger
	// Metrics is optional.
	Metrics prometheus.Registerer
	// OnChanges is optional. It is called after each change of the index, in order,
	// and before the proposer gets its results. It delays all commits while it runs.
	OnChanges func(index.Changes)
	// OnReceive is optional. It is called with the size of each batch of messages from a peer.
	OnReceive func(byteCount int)
	// CacheBytes is the size of the index's block cache. 0 selects index.DefaultCacheBytes.
	CacheBytes int64
	// CheckpointBytes is the log growth between compactions. 0 selects 64 MiB.
	CheckpointBytes uint64
	// IsRestored is storage.Config.IsRestored.
	IsRestored bool
	// CloseTimeout, if positive, bounds Close while the disk is stalled or full. The databases then
	// keep running, and panic if their files vanish, so only a caller that exits afterwards may set it.
	CloseTimeout time.Duration
	// FS is the file system of Directory. nil selects that of the operating system.
	FS vfs.FS
}

func (c Config) validate() error {
	if _, isFound := c.Peers[c.ID]; !isFound {
		return fmt.Errorf("--peers has no address for --id %d", c.ID)
	}
	for id, address := range c.Peers {
		if err := validatePeer(id, address); err != nil {
			return fmt.Errorf("--peers: %w", err)
		}
	}
	return nil
}

func validatePeer(id model.NodeID, address string) error {
	if id < 1 || id > model.MaxNodeCount {
		return fmt.Errorf("store node ID is %d, expected 1 to %d", id, model.MaxNodeCount)
	}
	if _, _, err := net.SplitHostPort(address); err != nil {
		return fmt.Errorf("address %q of store node %d is not HOST:PORT", address, id)
	}
	return nil
}

// Node is one member of the Raft group. Its methods are safe for concurrent use.
type Node struct {
	config  Config
	storage *storage.Storage
	metrics metrics
	status  atomic.Pointer[Status]
	// driver is replaced when a damaged database forces a new recovery.
	driver        atomic.Pointer[driver]
	proposalBytes *semaphore.Weighted
	transport     *transport
	// downNodes is a model.NodeSet.
	downNodes atomic.Uint32
}

// Open opens the directory. The caller then calls Register, Run and Close.
func Open(config Config) (*Node, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	config.CheckpointBytes = cmp.Or(config.CheckpointBytes,
		failpoint.ChooseValue(failpoint.SmallBuffers, uint64(defaultCheckpointBytes), 4<<10))
	opened, err := storage.Open(storage.Config{
		ID: config.ID, Directory: config.Directory, Logger: config.Logger, CacheBytes: config.CacheBytes,
		FS:            storage.BlockOnFullDisk(cmp.Or(config.FS, vfs.Default), config.Logger),
		CanDiscardLog: len(config.Peers) >= 3, IsOnlyNode: len(config.Peers) == 1,
		IsRestored: config.IsRestored, GetFileID: storage.GetFileID,
	})
	if err != nil {
		return nil, err
	}
	node := &Node{
		config: config, storage: opened, transport: newTransport(config),
		proposalBytes: semaphore.NewWeighted(maxPendingProposalBytes),
	}
	node.status.Store(&Status{IsRecovering: true, Reason: "starting"})
	node.metrics = newMetrics(node)
	node.driver.Store(newDriver(node))
	return node, nil
}

// Run takes part in the consensus until ctx is done, and then hands over
// leadership. The gRPC server must keep running until Run returns. After replica.ErrSuperseded the
// process should stay, because its supervisor would restart it, and it could then displace the other one.
func (n *Node) Run(ctx context.Context) error {
	defer n.transport.Close()
	err := n.runDrivers(ctx)
	n.status.Store(&Status{Reason: cmp.Or(err, ErrStopped).Error()})
	close(n.driver.Load().stopped)
	return err
}

// runDrivers starts a new recovery each time that a database turns out to be damaged, or the replica is expelled.
func (n *Node) runDrivers(ctx context.Context) error {
	for {
		current := n.driver.Load()
		err := current.run(ctx)
		damage := n.storage.CheckDamage()
		if ctx.Err() != nil || (damage == nil && !errors.Is(err, replica.ErrExpelled)) {
			return err
		}
		n.status.Store(&Status{IsRecovering: true, Reason: fmt.Sprint("restarting: ", cmp.Or(damage, err))})
		if damage != nil {
			n.metrics.rebuilds.Inc()
		}
		if err := errors.Join(current.close(), n.storage.Repair()); err != nil {
			return err
		}
		n.driver.Store(newDriver(n))
		close(current.stopped)
	}
}

// Close flushes the index, so that the next start replays nothing, and closes
// the directory. Run must have returned or never have been called.
func (n *Node) Close() error {
	result := make(chan error, 1)
	go func() {
		result <- errors.Join(n.driver.Load().close(), n.storage.Index.Flush(), n.storage.RenewOriginMarker(), n.storage.Close())
	}()
	if n.config.CloseTimeout <= 0 {
		return <-result
	}
	select {
	case err := <-result:
		return err
	case <-time.After(n.config.CloseTimeout):
		return fmt.Errorf("close %s: disk writes did not finish within %s", n.config.Directory, n.config.CloseTimeout)
	}
}

// GetIndex returns the local index, which may lag behind the leader's.
func (n *Node) GetIndex() *index.Index { return n.storage.Index }

// GetStatus returns a status that is at most one tick old, without blocking.
func (n *Node) GetStatus() Status { return *n.status.Load() }

func (n *Node) publishChanges(changes index.Changes) {
	if changes.IsReset {
		n.metrics.snapshots.Inc()
	}
	if n.config.OnChanges != nil {
		n.config.OnChanges(changes)
	}
}
