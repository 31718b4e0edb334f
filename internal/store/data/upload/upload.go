// Package upload writes the shards of an object so that it survives the loss of
// any minority: w nodes each sync one shard, any k = w-f of which determine the object.
package upload

import (
	"cmp"
	"context"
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

// maxSpaciousRatio is far below the first watermark, so that copies do not move back and forth.
const maxSpaciousRatio = 0.6

// Writer writes uploads. It is safe for concurrent use.
type Writer struct {
	Pool  *transport.Pool
	Index *index.Index
	// MaxCopyBytes is placement.Policy.MaxCopyBytes.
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
	// Previous is the placement that the upload replaces, if any.
	Previous model.Placement
}

// GetPolicy returns the placement policy for state and the nodes' last reported disk use.
func (w *Writer) GetPolicy(state *model.State) placement.Policy {
	policy := placement.Policy{
		Active: state.GetActiveNodes(), FaultTolerance: state.GetFaultTolerance(), MaxCopyBytes: w.MaxCopyBytes,
		IsChangingMembership: !state.IsRepaired(),
	}
	for _, member := range w.Pool.GetMembers() {
		switch reported, node := member.GetState(), model.NewNodeSet(member.ID); {
		case reported.GetDiskLevel() == storepb.DiskLevel_DISK_FULL:
			policy.Full, policy.NearlyFull = policy.Full|node, policy.NearlyFull|node
		case reported.GetDiskLevel() != storepb.DiskLevel_DISK_NORMAL:
			policy.NearlyFull |= node
		case float64(reported.GetShardBytes()) < maxSpaciousRatio*float64(reported.GetCapacityBytes()):
			policy.Spacious |= node
		}
	}
	policy.FaultTolerance -= failpoint.ChooseValue(failpoint.OneShardTooFew, 0, 1)
	return policy
}

// findMembers returns those of ids that the pool knows, in the same order.
func (w *Writer) findMembers(ids []model.NodeID) []transport.Member {
	members := make([]transport.Member, 0, len(ids))
	for _, id := range ids {
		if member, ok := w.Pool.FindMember(id); ok {
			members = append(members, member)
		}
	}
	return members
}

// WriteShards returns the receipts of a durable upload. Shards of failed attempts
// are left for their nodes to reclaim.
func (w *Writer) WriteShards(ctx context.Context, object Object) (model.Upload, error) {
	defer failpoint.PauseIfArmed(failpoint.CommitHook)
	policy := w.GetPolicy(w.Index.GetState())
	if dataShardCount, _ := policy.PlanCode(len(object.Data), policy.Active, object.Previous); dataShardCount > 1 {
		if upload, ok := w.writeCoded(ctx, object, policy); ok {
			return upload, nil
		}
	}
	candidates := policy.ListCopyCandidates(object.Key, object.Previous)
	if len(candidates) <= policy.FaultTolerance && policy.Full != 0 {
		return model.Upload{}, model.ErrFull
	}
	attempt := w.newAttempt(object, 1, w.findMembers(candidates), policy.FaultTolerance)
	if !attempt.SendHedged(ctx, &w.copyLatency, len(object.Data)) {
		return model.Upload{}, fmt.Errorf("fewer than %d nodes stored a copy: %s", attempt.RequiredCount, attempt.lastFailure)
	}
	return attempt.upload, nil
}

// writeCoded encodes object again with a smaller k after each attempt in which
// a node fails or straggles. It gives up when k would be 1.
func (w *Writer) writeCoded(ctx context.Context, object Object, policy placement.Policy) (upload model.Upload, ok bool) {
	var available model.NodeSet
	for _, member := range w.Pool.GetMembers() {
		if w.IsAvailable(member) {
			available |= model.NewNodeSet(member.ID)
		}
	}
	for {
		dataShardCount, holders := policy.PlanCode(len(object.Data), available, object.Previous)
		members := w.findMembers(placement.RotateByKey(holders.ListIDs(), object.Key))
		if dataShardCount == 1 || len(members) < holders.Len() || ctx.Err() != nil {
			return model.Upload{}, false
		}
		attempt := w.newAttempt(object, dataShardCount, members, policy.FaultTolerance)
		// Up to f of the members may be silent, so the straggler timeout starts after k receipts.
		attempt.RequiredCount = min(attempt.RequiredCount, dataShardCount)
		attempt.SendToAll(ctx)
		if len(attempt.upload.Receipts) == len(members) {
			return attempt.upload, true
		}
		available = 0
		for _, receipt := range attempt.upload.Receipts {
			available |= model.NewNodeSet(receipt.Node)
		}
	}
}

// IsAvailable reports whether member is expected to store a shard without delay, if it has the space.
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
		IsReplacement: a.upload.DataShardCount >= a.object.Previous.DataShardCount &&
			a.object.Previous.GetNodes().Contains(a.Members[offset].ID),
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
