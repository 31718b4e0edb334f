package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/placement"
)

const coldPollTimeout = 8 * time.Second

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
// The error is problem.Busy, and wraps model.ErrDestroyed if a majority finds the pack damaged.
// A minority may have another location.
func (p *Pool) ReadPackedObject(
	ctx context.Context, packed model.Entry, priority storepb.Priority,
) (complete model.Entry, data []byte, err error) {
	encoded, cause, damageCount := packed.AppendTo(nil), errColdTierUnavailable, 0
	fanout := Fanout{
		// The reads of one pack go to one node, which caches its table.
		Members:       placement.OrderByKey(p.GetMembers(), packed.Key.Title.Key(0, uint32(packed.Pack.ID>>32))),
		RequiredCount: 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{
				Operation: storepb.Operation_READ_PACKED, Key: encoded[:segment.KeySize], PackedEntry: encoded, Priority: priority,
			}
		},
		AcceptResponse: func(_ int, response *storepb.Response) bool {
			if response.Code == storepb.Code_NOT_FOUND {
				damageCount++
			}
			complete, err = model.DecodeEntry(response.Entry)
			data = response.Data
			return err == nil && complete.Key == packed.Key && segment.ComputeDigest(data) == complete.Digest
		},
	}
	if !fanout.SendHedged(ctx, p.packedHedging, 0) {
		if 2*damageCount > len(fanout.Members) {
			cause = fmt.Errorf("%w: its pack in the cold tier is damaged", model.ErrDestroyed)
		}
		// Viewers see this text, so it leaves out the nodes' messages, which name locations. The status has those.
		return model.Entry{}, nil, problem.Errorf(problem.Busy, "read %s: %w", packed.Key, cause)
	}
	return complete, data, nil
}

// ColdObjectPoll holds the answers to storepb.Operation_FIND_COLD_OBJECT.
type ColdObjectPoll struct {
	// Confirming nodes gave the expected answer, and Denying ones the opposite. The others cannot tell.
	Confirming, Denying model.NodeSet
	// IsConfirmed means that Confirming is a majority of the members.
	IsConfirmed bool
}

// PollColdObject asks the members whether their location of the cold tier has name, until a majority has answered
// expected, which is OK or NOT_FOUND, or that is impossible.
func (p *Pool) PollColdObject(ctx context.Context, name string, expected storepb.Code) (poll ColdObjectPoll) {
	ctx, cancel := context.WithTimeout(ctx, coldPollTimeout)
	defer cancel()
	members := p.GetMembers()
	fanout := Fanout{
		Members: members, RequiredCount: len(members)/2 + 1,
		NewRequest: func(int) *storepb.Request {
			return &storepb.Request{Operation: storepb.Operation_FIND_COLD_OBJECT, Key: segment.Key{}.AppendTo(nil), ColdName: name}
		},
		AcceptResponse: func(offset int, response *storepb.Response) bool {
			if node := model.NewNodeSet(members[offset].ID); response.Code == expected {
				poll.Confirming |= node
			} else if response.Code == storepb.Code_OK || response.Code == storepb.Code_NOT_FOUND {
				poll.Denying |= node
			}
			return response.Code == expected
		},
	}
	poll.IsConfirmed = fanout.SendHedged(ctx, NewHedgePolicy(), 0)
	return poll
}
