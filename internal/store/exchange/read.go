package exchange

import (
	"context"
	"fmt"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/erasure"
	"github.com/dimora/playhead/internal/store/index"
)

// ReadObject returns the stored bytes of entry, verified against its digest.
func (p *Pool) ReadObject(ctx context.Context, entry index.Entry) ([]byte, error) {
	holders := entry.Placement.Holders
	// A shard that was corrupted before its checksum was computed shows only in
	// the digest. One of the rotations leaves that shard out.
	for first := range holders {
		data, err := p.readShards(ctx, entry, slices.Concat(holders[first:], holders[:first]))
		if err != nil || segment.ComputeDigest(data) == entry.Digest {
			return data, err
		}
	}
	return nil, fmt.Errorf("the shards of %s do not match digest %s", entry.Key, entry.Digest)
}

// readShards decodes entry from the first of holders that answer.
func (p *Pool) readShards(ctx context.Context, entry index.Entry, holders []index.Holder) ([]byte, error) {
	dataShardCount := int(entry.Placement.DataShardCount)
	shardSize := erasure.GetShardSize(entry.Size, dataShardCount)
	fanout := Fanout{RequiredCount: dataShardCount}
	var knownHolders []index.Holder
	shardCount := 0
	for _, holder := range holders {
		shardCount = max(shardCount, int(holder.Shard)+1)
		if member, ok := p.FindMember(holder.Node); ok {
			fanout.Members, knownHolders = append(fanout.Members, member), append(knownHolders, holder)
		}
	}
	shards := make([][]byte, shardCount)
	encodedKey := entry.Key.AppendTo(make([]byte, 0, segment.KeySize))
	cause := "no response"
	fanout.NewRequest = func(offset int) *storepb.Request {
		return &storepb.Request{
			Operation: storepb.Operation_READ_SHARD, Key: encodedKey, Upload: uint64(entry.Placement.Upload),
			Shard: uint32(knownHolders[offset].Shard), Address: knownHolders[offset].Address, Size: uint32(shardSize),
		}
	}
	fanout.AcceptResponse = func(offset int, response *storepb.Response) bool {
		if response.Code != storepb.Code_OK || len(response.Data) != shardSize {
			cause = response.Message
			return false
		}
		shards[knownHolders[offset].Shard] = response.Data
		return true
	}
	if !fanout.SendHedged(ctx, &p.readLatency, shardSize) {
		return nil, fmt.Errorf("fewer than %d of the %d shards of %s are readable: %s",
			dataShardCount, len(holders), entry.Key, cause)
	}
	return erasure.Decode(shards, dataShardCount, entry.Size)
}
