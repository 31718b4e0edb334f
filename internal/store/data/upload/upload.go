package upload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	// unreachableTimeout exceeds the time in which a client reconnects, and that in which the nodes agree that one has failed.
	unreachableTimeout = 500 * time.Millisecond
	// optionalWriteTimeout lets a node that was left out as slow show its speed, even if its latency is higher than the others'.
	optionalWriteTimeout = 250 * time.Millisecond
)

var (
	// ErrUnreachable means that this process cannot reach a node that the store considers available.
	ErrUnreachable = errors.New("an available store node is unreachable")
	// ErrKeyTaken means that the key already has an entry, or that its title version is retired.
	ErrKeyTaken = errors.New("the key cannot be committed any more")
)

// Upload is the state of the shards of one object. It is not safe for concurrent use.
type Upload struct {
	writer     *Writer
	object     Object
	encodedKey [segment.KeySize]byte

	dataShardCount int
	// shards is nil for whole copies.
	shards [][]byte
	// targets is indexed by node ID, and is valid for the assigned nodes.
	targets                             [model.MaxNodeCount + 1]target
	assigned, required, stored, refused model.NodeSet
	// postponed holds the nodes whose stream has failed, or that were full, since the last check of the plan.
	postponed model.NodeSet
	// awaitedForSpace holds full nodes that stay in the plan, and retriedIfFull the nodes whose code FULL is no refusal.
	awaitedForSpace, retriedIfFull model.NodeSet
	// completed is nil while no call is in flight.
	completed   chan *transport.Call
	lastFailure string
	// unconfirmedCount is the number of calls without a receipt, abandoned ones included.
	unconfirmedCount int
}

type target struct {
	model.Receipt
	call *transport.Call
}

// WriteShards returns the receipts of a durable upload. It waits for as long as the available nodes take, and sends
// a shard again only after a node has failed or the store has left it out. A further call writes only what is missing.
func (u *Upload) WriteShards(ctx context.Context) (model.Upload, error) {
	u.refused = 0
	return u.runCalls(ctx, u.updatePlan)
}

// DiscardReceipts makes the next WriteShards write to nodes again.
func (u *Upload) DiscardReceipts(nodes model.NodeSet) { u.stored &^= nodes }

// MayBeSending reports whether a queue or a stream may still refer to the data of the object.
func (u *Upload) MayBeSending() bool { return u.unconfirmedCount > 0 }

func (u *Upload) runCalls(ctx context.Context, updatePlan func(*transport.View) error) (model.Upload, error) {
	defer u.cancelCalls()
	for {
		view := u.writer.Pool.GetView()
		if err := updatePlan(view); err != nil {
			return model.Upload{}, err
		}
		unreachable := u.required &^ u.stored &^ view.Reachable
		// Without a writable node there is no other path, and the first to return would get the objects of all clients.
		if unreachable != 0 && view.Writable != 0 && time.Since(view.ReachableSince) > unreachableTimeout {
			return model.Upload{}, fmt.Errorf("%w: nodes %d", ErrUnreachable, unreachable.ListIDs())
		}
		full := u.required &^ u.stored & u.awaitedForSpace
		if u.postponed = unreachable | full; full == 0 {
			u.startCalls((u.required | u.assigned&view.Slow) & view.Reachable &^ u.stored &^ u.refused)
		}
		if err := u.collectResponses(ctx, view); err != nil && ctx.Err() != nil && full != 0 {
			return model.Upload{}, fmt.Errorf("%w: %w", err, model.ErrFull)
		} else if err != nil {
			return model.Upload{}, err
		}
		if u.required&^u.stored == 0 {
			return u.collectReceipts(), nil
		}
	}
}

// collectResponses returns when all required nodes have stored their shards, or the plan needs a check.
func (u *Upload) collectResponses(ctx context.Context, view *transport.View) error {
	var retryTimeout <-chan time.Time
	for u.required&^u.stored != 0 && u.required&u.refused == 0 {
		if u.postponed != 0 && retryTimeout == nil {
			retryTimeout = time.After(transport.TickInterval)
		}
		select {
		case call := <-u.completed:
			if err := u.recordResponse(call); err != nil {
				return err
			}
		case <-view.Outdated:
			return nil
		case <-retryTimeout:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("wait for store nodes %d: %w", (u.required &^ u.stored).ListIDs(), ctx.Err())
		}
	}
	return nil
}

func (u *Upload) startCalls(nodes model.NodeSet) {
	if u.completed == nil {
		u.completed = make(chan *transport.Call, model.MaxNodeCount)
	}
	for _, member := range u.writer.Pool.GetMembers() {
		if target := &u.targets[member.ID]; nodes.Contains(member.ID) && target.call == nil {
			target.call = member.StartCall(u.newRequest(member.ID), int(member.ID), u.completed)
			u.unconfirmedCount++
		}
	}
}

func (u *Upload) cancelCalls() {
	for node := range u.targets {
		if call := u.targets[node].call; call != nil && u.required.Contains(model.NodeID(node)) {
			call.Cancel()
		} else if call != nil {
			time.AfterFunc(optionalWriteTimeout, call.Cancel)
		}
		u.targets[node].call = nil
	}
	u.completed = nil
}

func (u *Upload) newRequest(node model.NodeID) *storepb.Request {
	shard, data, previous := u.targets[node].Shard, u.object.Data, u.object.Previous
	if u.shards != nil {
		data = u.shards[shard]
	}
	return u.object.AddSeries(&storepb.Request{
		Operation: storepb.Operation_WRITE_SHARD, Key: u.encodedKey[:], Upload: uint64(u.object.Upload),
		Shard: uint32(shard), Data: data, Checksum: storepb.ComputeChecksum(data),
		Priority: u.object.Priority, AgeMilliseconds: storepb.ComputeAge(u.object.DueTime),
		IsReplacement: u.dataShardCount >= int(previous.DataShardCount) && previous.GetNodes().Contains(node),
	})
}

func (u *Upload) recordResponse(call *transport.Call) error {
	node, response := model.NodeID(call.Offset), call.Response
	target := &u.targets[node]
	target.call = nil
	switch {
	case call.IsDisconnected, response.Code == storepb.Code_FULL && u.retriedIfFull.Contains(node):
		u.postponed |= model.NewNodeSet(node)
	case response.Code == storepb.Code_KEY_TAKEN:
		return ErrKeyTaken
	case response.Code == storepb.Code_SERIES_ENDED:
		return model.ErrSeriesEnded
	// The ID differs if another node has taken over the member's address.
	case response.Code != storepb.Code_OK || response.NodeId != uint32(node):
		u.refused, u.lastFailure = u.refused|model.NewNodeSet(node), response.Message
	default:
		target.Node, target.Address, target.WriteIndex, target.Nonce = node, response.Address, response.WriteIndex, response.Nonce
		u.stored |= model.NewNodeSet(node)
		u.unconfirmedCount--
	}
	return nil
}

func (u *Upload) collectReceipts() model.Upload {
	receipts := make([]model.Receipt, 0, u.stored.Len())
	for node, target := range u.targets {
		if u.stored.Contains(model.NodeID(node)) {
			receipts = append(receipts, target.Receipt)
		}
	}
	slices.SortFunc(receipts, func(left, right model.Receipt) int { return int(left.Shard) - int(right.Shard) })
	return model.Upload{ID: u.object.Upload, DataShardCount: uint8(u.dataShardCount), Receipts: receipts}
}
