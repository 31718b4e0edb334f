package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/metadata/consensus/raftlog"
	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// MaxProposalBytes bounds the encoded commands of one call of Propose.
	MaxProposalBytes = 4 << 20
	// maxPendingProposalBytes makes further calls of Propose wait.
	maxPendingProposalBytes = 16 << 20
	proposalOverheadBytes   = 512

	retryInterval = 100 * time.Millisecond
	// silenceTimeout is how long a node that was just stopped has to count as unreachable.
	silenceTimeout = 2 * time.Second
	// addMemberContactTimeout is how long a node that was just started, also on a busy machine, has to contact this one.
	addMemberContactTimeout = 10 * time.Second
)

// callReplica runs request on the replica's goroutine and waits until it calls
// respond. It repeats request if the replica is replaced.
func callReplica[T any](ctx context.Context, n *Node, request func(r *replica.Replica, respond func(T))) (T, error) {
	var zero T
	responses := make(chan T, 1)
	for {
		current := n.driver.Load()
		current.postEvent(ctx, func() { request(current.replica, func(response T) { responses <- response }) })
		select {
		case response := <-responses:
			return response, nil
		case <-ctx.Done():
			return zero, ctx.Err()
		case <-current.stopped:
			if len(responses) > 0 {
				return <-responses, nil
			} else if n.driver.Load() == current {
				return zero, ErrStopped
			}
		}
	}
}

// Propose commits commands in one log entry, and returns their results once the
// local index has applied them. It retries over elections until ctx is done;
// after an error the commands may still be applied. Without commands it is a
// read barrier: the local index then holds everything committed before the call.
func (n *Node) Propose(ctx context.Context, commands ...index.Command) ([]index.Result, error) {
	startTime := time.Now()
	encoded := index.AppendCommands(make([]byte, 0, 192*len(commands)), commands...)
	if len(encoded) > MaxProposalBytes {
		return nil, fmt.Errorf("%d commands have %d bytes, more than the limit of %d", len(commands), len(encoded), MaxProposalBytes)
	}
	weight := int64(len(encoded) + proposalOverheadBytes)
	if err := n.proposalBytes.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	defer n.proposalBytes.Release(weight)
	results, err := callReplica(ctx, n, func(r *replica.Replica, respond func([]index.Result)) {
		r.Propose(replica.Proposal{
			Commands: encoded, CommandCount: len(commands), OnApplied: respond, IsAbandoned: func() bool { return ctx.Err() != nil },
		})
	})
	n.metrics.proposalSeconds.Observe(time.Since(startTime).Seconds())
	return results, err
}

// CreateCluster waits until all configured nodes are running and empty, and makes them a cluster.
// It returns replica.ErrClusterExists if this node knows of a cluster at the time of the call.
func (n *Node) CreateCluster(ctx context.Context) error {
	for isFirstAttempt := true; ; isFirstAttempt = false {
		refusal, err := callReplica(ctx, n, func(r *replica.Replica, respond func(error)) { respond(r.CreateCluster()) })
		if isFirstAttempt && refusal != nil {
			return refusal
		} else if refusal != nil || err != nil {
			return err
		}
		if err := wait.Sleep(ctx, replica.TickInterval); err != nil {
			return err
		}
	}
}

// AcceptLoss calls replica.Replica.AcceptLoss.
func (n *Node) AcceptLoss(ctx context.Context) error {
	_, err := callReplica(ctx, n, func(r *replica.Replica, respond func(struct{})) {
		r.AcceptLoss()
		respond(struct{}{})
	})
	return err
}

// ReportRollback calls replica.Replica.ReportRollback, and waits until epoch has ended.
func (n *Node) ReportRollback(ctx context.Context, epoch segment.Epoch) error {
	return wait.NewBackoff(replica.TickInterval, retryInterval).Retry(ctx, func() bool {
		current := n.driver.Load()
		current.postEvent(ctx, func() { current.replica.ReportRollback(epoch) })
		return n.GetIndex().GetState().Epochs.GetLatest() != epoch
	})
}

// ListUnappliedCommands calls replica.Replica.ListUnappliedCommands.
func (n *Node) ListUnappliedCommands(ctx context.Context) ([]index.Command, error) {
	type listing struct {
		commands []index.Command
		err      error
	}
	response, err := callReplica(ctx, n, func(r *replica.Replica, respond func(listing)) {
		commands, err := r.ListUnappliedCommands()
		respond(listing{commands, err})
	})
	return response.commands, errors.Join(response.err, err)
}

// ReplayCommands passes visit the commands that the index has applied after afterIndex. It fails unless the log
// holds those and reaches afterIndex. Run must not have been called.
func (n *Node) ReplayCommands(afterIndex uint64, visit func(index.Command)) error {
	if lastIndex := n.storage.Log.GetMetadata().Last.Index; lastIndex < afterIndex {
		return fmt.Errorf("the log ends at index %d, expected at least %d", lastIndex, afterIndex)
	}
	return replica.ReadCommands(n.storage.Log, afterIndex, n.GetIndex().GetState().AppliedIndex, visit)
}

// Scrub calls storage.Storage.Scrub. The node then replaces a damaged database from its peers.
func (n *Node) Scrub(ctx context.Context, throttle func(byteCount int) error) error {
	log, err := callReplica(ctx, n, func(r *replica.Replica, respond func(*raftlog.Log)) { respond(r.Storage.Log) })
	if err != nil {
		return err
	}
	result := make(chan error, 1)
	go func() { result <- n.storage.Scrub(log, throttle) }() // It blocks on a full or stalled disk.
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// ReplaceSlowLeader calls replica.Replica.ReplaceSlowLeader. It does not wait for the result.
func (n *Node) ReplaceSlowLeader(ctx context.Context, availability model.Availability) {
	current := n.driver.Load()
	current.postEvent(ctx, func() { current.replica.ReplaceSlowLeader(availability) })
}

// SetDownNodes sets the result of replica.Environment.GetDownNodes. It does not block.
func (n *Node) SetDownNodes(nodes model.NodeSet) { n.downNodes.Store(uint32(nodes)) }

// ListAddresses returns the address of each node that this node knows, member or not.
func (n *Node) ListAddresses(ctx context.Context) (map[model.NodeID]string, error) {
	return callReplica(ctx, n, func(r *replica.Replica, respond func(map[model.NodeID]string)) { respond(r.ListAddresses()) })
}

// DeclareLost durably records on this node that node id is not running. Once all
// other nodes have recorded it, a recovery no longer waits for that node.
func (n *Node) DeclareLost(ctx context.Context, id model.NodeID) error {
	for startTime := time.Now(); ; time.Sleep(retryInterval) {
		refusal, err := callReplica(ctx, n, func(r *replica.Replica, respond func(error)) {
			if err := r.DeclareLost(id, func() { respond(nil) }); err != nil {
				respond(err)
			}
		})
		if !errors.Is(refusal, replica.ErrRunning) || time.Since(startTime) > silenceTimeout {
			return errors.Join(refusal, err)
		}
	}
}

// AddMember waits until the running node id has copied the index, and makes it a
// member. It does nothing if the node is a member already.
func (n *Node) AddMember(ctx context.Context, id model.NodeID, address string) error {
	if err := validatePeer(id, address); err != nil {
		return err
	}
	ticker := time.NewTicker(retryInterval)
	defer ticker.Stop()
	requestTick := math.MaxInt
	for contactTime := time.Now(); !n.GetIndex().GetState().GetMemberSet().Contains(id); <-ticker.C {
		refusal, err := callReplica(ctx, n, func(r *replica.Replica, respond func(error)) {
			requestTick = min(requestTick, r.GetTick()) // The clock of a replaced replica starts again.
			respond(r.ProposeMember(id, address, requestTick))
		})
		switch {
		case err != nil:
			return err
		case refusal == nil:
			contactTime = time.Now()
		case !errors.Is(refusal, replica.ErrNotPolling) || time.Since(contactTime) > addMemberContactTimeout:
			return refusal
		}
	}
	return nil
}
