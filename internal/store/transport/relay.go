package transport

import (
	"context"
	"slices"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

// ReadThroughRelay returns the verified bytes of entry from a member that reaches a holder which this pool does not.
// It returns nil if there is no such member, or if none can read the object.
func (p *Pool) ReadThroughRelay(ctx context.Context, entry model.Entry, priority storepb.Priority) (data []byte) {
	members := p.GetMembers()
	var relays []model.NodeID
	for _, member := range members {
		if entry.Placement.GetNodes().Contains(member.ID) && member.GetReachableState() == nil {
			relays = append(relays, FindReporters(members, member.ID, (*storepb.NodeState).GetReachableNodes)...)
		}
	}
	if len(relays) == 0 {
		return nil
	}
	isExcluded := func(member Member) bool { return !slices.Contains(relays, member.ID) }
	fanout := Fanout{
		Members: slices.DeleteFunc(slices.Clone(members), isExcluded), RequiredCount: 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{Operation: storepb.Operation_RELAY, Key: entry.Key.AppendTo(nil), Priority: priority}
		},
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			if len(response.Data) > 0 && segment.ComputeDigest(response.Data) == entry.Digest {
				data = response.Data
			}
			return data != nil
		},
	}
	fanout.SendHedged(ctx, NewHedgePolicy(), entry.Size)
	return data
}
