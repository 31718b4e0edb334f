package transport

import (
	"bytes"
	"context"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
)

// ShardAudit holds the answers of all holders of an object.
type ShardAudit struct {
	// Shards is indexed by shard. A shard that its holder did not return is nil.
	Shards [][]byte
	// BusyCount holders are reachable, but have neither returned their shard nor reported it missing.
	BusyCount int
	// Unanswered holds those holders and the unreachable ones, unless they are lost.
	Unanswered model.NodeSet
	// IsDestroyed has the meaning of model.ErrDestroyed. A shard behind an I/O error does not count as gone.
	IsDestroyed bool
}

// ReadAllShards requests the shards of entry from all holders.
func (p *Pool) ReadAllShards(ctx context.Context, entry model.Entry) ShardAudit {
	read := p.newShardRead(entry, entry.Placement.Holders, storepb.Priority_REPAIR)
	hasAnswered := make([]bool, len(read.Members))
	read.AcceptResponse = func(offset int, response *storepb.Response) bool {
		hasAnswered[offset] = response.Code == storepb.Code_OK || response.Code == storepb.Code_NOT_FOUND
		return !response.MayBeTransient && read.acceptResponse(offset, response)
	}
	read.SendToAll(ctx)
	audit := ShardAudit{Shards: read.shards, IsDestroyed: read.possibleCount < int(entry.Placement.DataShardCount)}
	for offset, member := range read.Members {
		if !hasAnswered[offset] && member.GetReachableState() != nil {
			audit.BusyCount++
		}
		if !hasAnswered[offset] && !member.IsLost {
			audit.Unanswered |= model.NewNodeSet(member.ID)
		}
	}
	return audit
}

// FindValueHolders returns the members whose index has entry.Value, and those that are reachable but could not look it up.
func (p *Pool) FindValueHolders(ctx context.Context, entry model.Entry) (holders, busy model.NodeSet) {
	members := slices.DeleteFunc(slices.Clone(p.GetMembers()), func(member Member) bool { return member.GetReachableState() == nil })
	for _, member := range members {
		busy |= model.NewNodeSet(member.ID)
	}
	fanout := Fanout{
		Members: members, RequiredCount: GetFaultTolerance(p.GetMembers()) + 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{Operation: storepb.Operation_GET, Key: entry.Key.AppendTo(nil)}
		},
		AcceptResponse: func(offset int, response *storepb.Response) bool {
			node := model.NewNodeSet(members[offset].ID)
			if response.Code != storepb.Code_UNAVAILABLE {
				busy &^= node
			}
			if stored, err := model.DecodeEntry(response.Entry); err == nil && bytes.Equal(stored.Value, entry.Value) {
				holders |= node
			}
			return holders&node != 0
		},
	}
	fanout.SendHedged(ctx, NewHedgePolicy(), 0)
	return holders, busy
}
