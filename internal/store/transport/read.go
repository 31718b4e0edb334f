package transport

import (
	"context"
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/data/erasure"
	"github.com/dimora/playhead/internal/store/model"
)

// ReadObject returns the stored bytes of entry, verified against its digest.
func (p *Pool) ReadObject(ctx context.Context, entry model.Entry) ([]byte, error) {
	return p.ReadWithPriority(ctx, entry, storepb.Priority_URGENT)
}

// ReadWithPriority is ReadObject with the priority of its grants.
func (p *Pool) ReadWithPriority(ctx context.Context, entry model.Entry, priority storepb.Priority) ([]byte, error) {
	if entry.Value != nil && segment.ComputeDigest(entry.Value) == entry.Digest {
		return slices.Clone(entry.Value), nil
	}
	holders := entry.Placement.Holders
	// A shard that was corrupted before its checksum was computed shows only in
	// the digest. One of the rotations leaves that shard out.
	for first := range holders {
		data, err := p.decodeObject(ctx, entry, slices.Concat(holders[first:], holders[:first]), priority)
		if err != nil || segment.ComputeDigest(data) == entry.Digest {
			return data, err
		}
	}
	return nil, fmt.Errorf("the shards of %s do not match digest %s", entry.Key, entry.Digest)
}

// decodeObject decodes entry from the first of holders that answer.
func (p *Pool) decodeObject(
	ctx context.Context, entry model.Entry, holders []model.Holder, priority storepb.Priority,
) ([]byte, error) {
	read := p.newShardRead(entry, holders, priority)
	if !read.SendHedged(ctx, p.readHedging, read.shardSize) {
		if read.possibleCount < read.RequiredCount {
			return nil, fmt.Errorf("read %s: %w: %s", entry.Key, model.ErrDestroyed, read.lastFailure)
		}
		return nil, fmt.Errorf("fewer than %d of the %d shards of %s are readable: %s",
			read.RequiredCount, len(holders), entry.Key, read.lastFailure)
	}
	return erasure.Decode(read.shards, read.RequiredCount, entry.Size)
}

// shardRead requests the shard of holders[i] from Members[i].
type shardRead struct {
	Fanout
	holders     []model.Holder
	encodedKey  [segment.KeySize]byte
	upload      model.UploadID
	shardSize   int
	priority    storepb.Priority
	shards      [][]byte
	lastFailure string
	// possibleCount is the number of holders that may still have their shard.
	possibleCount int
}

func (p *Pool) newShardRead(entry model.Entry, holders []model.Holder, priority storepb.Priority) *shardRead {
	dataShardCount := int(entry.Placement.DataShardCount)
	shardCount := dataShardCount
	for _, holder := range entry.Placement.Holders {
		shardCount = max(shardCount, int(holder.Shard)+1)
	}
	r := &shardRead{
		upload: entry.Placement.Upload, shardSize: erasure.GetShardSize(entry.Size, dataShardCount),
		shards: make([][]byte, shardCount), lastFailure: "no response", priority: priority,
	}
	entry.Key.AppendTo(r.encodedKey[:0])
	r.Fanout = Fanout{RequiredCount: dataShardCount, NewRequest: r.newRequest, AcceptResponse: r.acceptResponse}
	removed := model.NodeSet(p.GetNewestState().GetRemovedNodes())
	for _, holder := range holders {
		member, ok := p.FindMember(holder.Node)
		if ok {
			r.Members, r.holders = append(r.Members, member), append(r.holders, holder)
		}
		if !member.IsLost && !removed.Contains(holder.Node) {
			r.possibleCount++
		}
	}
	return r
}

func (r *shardRead) newRequest(offset int) *storepb.Request {
	return &storepb.Request{
		Operation: storepb.Operation_READ_SHARD, Key: r.encodedKey[:], Upload: uint64(r.upload), Priority: r.priority,
		Shard: uint32(r.holders[offset].Shard), Address: r.holders[offset].Address, Size: uint32(r.shardSize),
	}
}

func (r *shardRead) acceptResponse(offset int, response *storepb.Response) bool {
	if response.Code != storepb.Code_OK || len(response.Data) != r.shardSize {
		r.lastFailure = response.Message
		if response.Code == storepb.Code_NOT_FOUND && !r.Members[offset].IsLost {
			r.possibleCount--
		}
		return false
	}
	r.shards[r.holders[offset].Shard] = response.Data
	return true
}
