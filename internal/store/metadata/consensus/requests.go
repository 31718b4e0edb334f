package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/internal/store/metadata/consensus/replica"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
)

const (
	// MaxProposalBytes bounds the encoded commands of one call of Propose.
	MaxProposalBytes = 4 << 20
	// maxPendingProposalBytes makes further calls of Propose wait.
	maxPendingProposalBytes = 16 << 20
	proposalOverheadBytes   = 512

	addMemberRetryInterval = 100 * time.Millisecond
	// addMemberContactTimeout is how long a node that was just started has to contact this one.
	addMemberContactTimeout = 3 * time.Second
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

// DeclareLost durably records on this node that node id is not running. Once all
// other nodes have recorded it, a recovery no longer waits for that node.
func (n *Node) DeclareLost(ctx context.Context, id model.NodeID) error {
	refusal, err := callReplica(ctx, n, func(r *replica.Replica, respond func(error)) {
		if err := r.DeclareLost(id, func() { respond(nil) }); err != nil {
			respond(err)
		}
	})
	return errors.Join(refusal, err)
}

// AddMember waits until the running node id has copied the index, and makes it a
// member. It does nothing if the node is a member already.
func (n *Node) AddMember(ctx context.Context, id model.NodeID, address string) error {
	if err := validatePeer(id, address); err != nil {
		return err
	}
	ticker := time.NewTicker(addMemberRetryInterval)
	defer ticker.Stop()
	for contactTime := time.Now(); !n.GetIndex().GetState().GetMemberSet().Contains(id); <-ticker.C {
		refusal, err := callReplica(ctx, n, func(r *replica.Replica, respond func(error)) { respond(r.ProposeMember(id, address)) })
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
