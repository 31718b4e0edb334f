// Package upload writes the shards of an object so that it survives the loss of
// any minority: w nodes each sync one shard, any k = w-f of which determine the object.
// Workers and store nodes both use it.
package upload

import (
	"cmp"
	"context"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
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
	Pool *transport.Pool
	// GetState returns the replicated state. Only its members and their states are read.
	GetState func() *model.State
}

// Object is the input of an upload.
type Object struct {
	Key      segment.Key
	Upload   model.UploadID
	Data     []byte
	Priority storepb.Priority
	// DueTime orders the uploads of one priority. It defaults to the present.
	DueTime time.Time
	// Previous is the placement that the upload replaces, if any.
	Previous model.Placement
	// Series, unless nil, makes the upload fail with model.ErrSeriesEnded once that series has ended.
	Series *segment.Series
}

// AddSeries sets the fields of request that hold Series, and returns request.
func (o *Object) AddSeries(request *storepb.Request) *storepb.Request {
	if o.Series != nil {
		request.Series, request.HasSeries = uint32(*o.Series), true
	}
	return request
}

// GetPolicy returns the placement policy for state and the nodes' last reported disk use.
func (w *Writer) GetPolicy(state *model.State) placement.Policy {
	policy := placement.Policy{
		Active: state.GetActiveNodes(), FaultTolerance: state.GetFaultTolerance(),
		MaxCopyBytes: int(w.Pool.GetNewestState().GetMaxCopyBytes()), IsChangingMembership: !state.IsRepaired(),
	}
	// A node that is restoring its shards needs its free space for them, and will be as full as the others.
	var restoring model.NodeSet
	for _, member := range w.Pool.GetMembers() {
		switch reported, node := member.GetState(), model.NewNodeSet(member.ID); {
		case reported.GetDiskLevel() == storepb.DiskLevel_DISK_FULL:
			policy.Full, policy.NearlyFull = policy.Full|node, policy.NearlyFull|node
		case reported.GetDiskLevel() != storepb.DiskLevel_DISK_NORMAL:
			policy.NearlyFull |= node
		case reported != nil && !reported.Repair.GetIsComplete() && !policy.IsChangingMembership:
			restoring |= node
		case float64(reported.GetShardBytes()) < maxSpaciousRatio*float64(reported.GetCapacityBytes()):
			policy.Spacious |= node
		}
	}
	if policy.NearlyFull != 0 {
		policy.NearlyFull |= restoring
	}
	policy.FaultTolerance -= failpoint.ChooseValue(failpoint.OneShardTooFew, 0, 1)
	return policy
}

// NewUpload returns an upload that has sent nothing yet.
func (w *Writer) NewUpload(object Object) *Upload {
	object.DueTime = cmp.Or(object.DueTime, time.Now())
	u := &Upload{writer: w, object: object, lastFailure: "too few nodes are available"}
	object.Key.AppendTo(u.encodedKey[:0])
	return u
}

// RewriteShard stores again on node the shard with index shard of an existing upload.
func (w *Writer) RewriteShard(
	ctx context.Context, object Object, dataShardCount int, shard uint8, node model.NodeID,
) (model.Upload, error) {
	u := w.NewUpload(object)
	u.setCode(dataShardCount, erasure.Encode(object.Data, dataShardCount, max(int(shard)+1, dataShardCount)))
	u.required, u.assigned, u.targets[node].Shard = model.NewNodeSet(node), model.NewNodeSet(node), shard
	return u.runCalls(ctx, func(*transport.View) error {
		if u.refused != 0 {
			return u.newShortageError(1)
		}
		return nil
	})
}
