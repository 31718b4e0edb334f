package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

var errColdTierUnavailable = errors.New("the cold tier is unavailable")

// ColdTierNodes holds the members by the storepb.ColdTierState that they last reported.
type ColdTierNodes struct {
	// Both sets are empty unless a majority reaches the tier, which otherwise may be the local disk of a minority.
	Reachable, Writable model.NodeSet
}

// GetColdTierNodes does not block.
func (p *Pool) GetColdTierNodes() ColdTierNodes { return findColdTierNodes(p.GetMembers()) }

func findColdTierNodes(members []Member) (nodes ColdTierNodes) {
	for _, member := range members {
		if cmp.Or(member.GetState(), member.GetLastState()).GetColdTier().GetIsReachable() {
			nodes.Reachable |= model.NewNodeSet(member.ID)
		}
		if member.GetState().GetColdTier().GetIsWritable() {
			nodes.Writable |= model.NewNodeSet(member.ID)
		}
	}
	if 2*nodes.Reachable.Len() <= len(members) {
		return ColdTierNodes{}
	}
	return nodes
}

// ReadPackedObject has a node read packed from the cold tier. It returns the complete entry and the verified bytes.
// The error is problem.Busy, and wraps model.ErrDestroyed if the pack is damaged.
func (p *Pool) ReadPackedObject(
	ctx context.Context, packed model.Entry, priority storepb.Priority,
) (complete model.Entry, data []byte, err error) {
	encoded, cause := packed.AppendTo(nil), errColdTierUnavailable
	fanout := Fanout{
		// The reads of one pack go to one node, which caches its table.
		Members:       placement.RotateByKey(p.GetMembers(), packed.Key.Title.Key(0, uint32(packed.Pack.ID>>32))),
		RequiredCount: 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{
				Operation: storepb.Operation_READ_PACKED, Key: encoded[:segment.KeySize], PackedEntry: encoded, Priority: priority,
			}
		},
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			if response.Code == storepb.Code_NOT_FOUND {
				cause = fmt.Errorf("%w: its pack in the cold tier is damaged", model.ErrDestroyed)
			}
			complete, err = model.DecodeEntry(response.Entry)
			data = response.Data
			return err == nil && complete.Key == packed.Key && segment.ComputeDigest(data) == complete.Digest
		},
	}
	if !fanout.SendHedged(ctx, p.packedHedging, 0) {
		// Viewers see this text, so it leaves out the nodes' messages, which name locations. The status has those.
		return model.Entry{}, nil, problem.Errorf(problem.Busy, "read %s: %w", packed.Key, cause)
	}
	return complete, data, nil
}
