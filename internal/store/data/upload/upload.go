// Package upload writes the shards of an object so that it survives the loss of
// any minority: w nodes each sync one shard, any k = w-f of which determine the object.
package upload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/metadata/index"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
	"github.com/dimora/playhead/internal/store/transport"
)

// DefaultMaxCopyBytes is chosen in journal/store-copies.md.
const DefaultMaxCopyBytes = 64 << 10

// ErrFull means that fewer than f+1 nodes have disk space.
var ErrFull = errors.New("the store's disks are full: free space with `playhead purge`, or add disk capacity")

// Writer writes uploads. It is safe for concurrent use.
type Writer struct {
	Pool  *transport.Pool
	Index *index.Index
	// MaxCopyBytes is the size of the largest object that is stored as whole
	// copies on f+1 nodes. A larger one has a shard on every responsive node.
	MaxCopyBytes int

	copyLatency transport.LatencyEstimator
}

// Object is the input of an upload.
type Object struct {
	Key    segment.Key
	Upload model.UploadID
	Data   []byte
	// Checksum is the CRC-32C of Data.
	Checksum uint32
}

// ChooseDataShardCount returns k for an object of size bytes when nodeCount nodes accept shards.
func (w *Writer) ChooseDataShardCount(size, nodeCount, faultTolerance int) int {
	if size <= w.MaxCopyBytes {
		return 1
	}
	return max(nodeCount-faultTolerance, 1)
}

// WriteShards returns the receipts of a durable upload. Shards of failed attempts
// are left for their nodes to reclaim.
func (w *Writer) WriteShards(ctx context.Context, object Object) (model.Upload, error) {
	defer failpoint.PauseIfSignaled(failpoint.CommitHook)
	members := placement.RotateByKey(w.Pool.GetMembers(), object.Key)
	faultTolerance := transport.GetFaultTolerance(members) - failpoint.ChooseValue(failpoint.OneShardTooFew, 0, 1)
	members = slices.DeleteFunc(members, func(member transport.Member) bool {
		return member.GetState().GetDiskLevel() == storepb.DiskLevel_DISK_FULL
	})
	if len(members) <= faultTolerance {
		return model.Upload{}, ErrFull
	}
	if len(object.Data) > w.MaxCopyBytes {
		if upload, ok := w.writeCoded(ctx, object, members, faultTolerance); ok {
			return upload, nil
		}
	}
	attempt := w.newAttempt(object, 1, members, faultTolerance)
	if !attempt.SendHedged(ctx, &w.copyLatency, len(object.Data)) {
		return model.Upload{}, fmt.Errorf("fewer than %d nodes stored a copy: %s", faultTolerance+1, attempt.lastFailure)
	}
	return attempt.upload, nil
}

// writeCoded encodes object again with a smaller k after each attempt in which
// a node fails or straggles. It gives up when k would be 1.
func (w *Writer) writeCoded(
	ctx context.Context, object Object, members []transport.Member, faultTolerance int,
) (upload model.Upload, ok bool) {
	members = slices.DeleteFunc(slices.Clone(members), func(member transport.Member) bool { return !w.IsAvailable(member) })
	for len(members)-faultTolerance > 1 && ctx.Err() == nil {
		attempt := w.newAttempt(object, len(members)-faultTolerance, members, faultTolerance)
		// Up to f of the members may be silent, so the straggler timeout starts after k receipts.
		attempt.RequiredCount = min(attempt.RequiredCount, len(members)-faultTolerance)
		attempt.SendToAll(ctx)
		if len(attempt.upload.Receipts) == len(members) {
			return attempt.upload, true
		}
		members = slices.DeleteFunc(members, func(member transport.Member) bool {
			return !slices.ContainsFunc(attempt.upload.Receipts, func(receipt model.Receipt) bool { return receipt.Node == member.ID })
		})
	}
	return model.Upload{}, false
}

// IsAvailable reports whether member is expected to store a shard without delay.
func (w *Writer) IsAvailable(member transport.Member) bool {
	state := member.GetState()
	// The receipts of a node that lags behind an abort are stale. The abort itself may be newer than state.
	return state.GetAcceptsShards() && state.AppliedIndex+1 >= w.Index.GetState().AbortIndex && member.IsResponsive()
}

// RewriteShard stores again on node the shard with index shard of an existing upload.
func (w *Writer) RewriteShard(
	ctx context.Context, object Object, dataShardCount int, shard uint8, node model.NodeID,
) (model.Upload, error) {
	member, ok := w.Pool.FindMember(node)
	if !ok {
		return model.Upload{}, fmt.Errorf("node %d is not a member", node)
	}
	attempt := w.newAttempt(object, 1, []transport.Member{member}, 0)
	attempt.upload.DataShardCount, attempt.firstShard = uint8(dataShardCount), int(shard)
	attempt.shards = erasure.Encode(object.Data, dataShardCount, max(int(shard)+1, dataShardCount))
	if attempt.SendToAll(ctx); len(attempt.upload.Receipts) == 0 {
		return model.Upload{}, fmt.Errorf("store shard %d: %s", shard, attempt.lastFailure)
	}
	return attempt.upload, nil
}

// attempt sends shard firstShard+i to Members[i], and collects the receipts in shard order.
type attempt struct {
	transport.Fanout
	object      Object
	encodedKey  [segment.KeySize]byte
	shards      [][]byte
	firstShard  int
	abortIndex  uint64
	upload      model.Upload
	lastFailure string
}

func (w *Writer) newAttempt(object Object, dataShardCount int, members []transport.Member, faultTolerance int) *attempt {
	a := &attempt{
		object: object, shards: erasure.Encode(object.Data, dataShardCount, len(members)), lastFailure: "no response",
		abortIndex: w.Index.GetState().AbortIndex,
		upload: model.Upload{
			ID: object.Upload, DataShardCount: uint8(dataShardCount), Receipts: make([]model.Receipt, 0, len(members)),
		},
	}
	object.Key.AppendTo(a.encodedKey[:0])
	a.Fanout = transport.Fanout{
		Members: members, RequiredCount: faultTolerance + 1, NewRequest: a.newRequest, AcceptResponse: a.acceptResponse,
	}
	return a
}

func (a *attempt) newRequest(offset int) *storepb.Request {
	shard := a.firstShard + offset
	checksum := a.object.Checksum
	if a.upload.DataShardCount > 1 {
		checksum = storepb.ComputeChecksum(a.shards[shard])
	}
	return &storepb.Request{
		Operation: storepb.Operation_WRITE_SHARD, Key: a.encodedKey[:], Upload: uint64(a.object.Upload),
		Shard: uint32(shard), Data: a.shards[shard], Checksum: checksum,
	}
}

func (a *attempt) acceptResponse(offset int, response *storepb.Response) bool {
	node := a.Members[offset].ID
	// The ID differs if another node has taken over the member's address.
	if response.Code != storepb.Code_OK || response.NodeId != uint32(node) || response.WriteIndex < a.abortIndex {
		a.lastFailure = cmp.Or(response.Message, "a receipt is stale")
		return false
	}
	a.upload.Receipts = append(a.upload.Receipts, model.Receipt{
		Holder:     model.Holder{Node: node, Shard: uint8(a.firstShard + offset), Address: response.Address},
		WriteIndex: response.WriteIndex,
	})
	// Readers try holders in order, and data shards need no decoding.
	slices.SortFunc(a.upload.Receipts, func(left, right model.Receipt) int { return int(left.Shard) - int(right.Shard) })
	return true
}
