package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// connectTimeout is the time that a new pool allows for its first heartbeats.
	connectTimeout      = time.Second
	connectPollInterval = 2 * time.Millisecond
)

var errNoNode = errors.New("no store node is reachable")

// FindWritableNode returns a member that can commit. Otherwise it returns the member
// with the most specific cause, if any, and that cause as an error.
func (p *Pool) FindWritableNode() (Member, error) {
	var blocked Member
	hasStream := false
	var blockedState *storepb.NodeState
	for _, member := range p.GetMembers() {
		switch state := member.GetReachableState(); {
		case state == nil:
			hasStream = hasStream || member.GetState() != nil
		case state.WaitingFor == "":
			return member, nil
		case blockedState == nil || state.Blocker >= blockedState.Blocker:
			blocked, blockedState = member, state
		}
	}
	if blockedState == nil && hasStream {
		return Member{}, fmt.Errorf("%w: their heartbeats are overdue", errNoNode)
	} else if blockedState == nil {
		return Member{}, fmt.Errorf("%w: %s", errNoNode, p.DescribeLastFailure())
	}
	return blocked, &BlockedError{Node: blocked.ID, Blocker: blockedState.Blocker, Reason: blockedState.WaitingFor}
}

// BlockedError means that store nodes are reachable, but none can commit.
type BlockedError struct {
	Node    model.NodeID
	Blocker storepb.Blocker
	Reason  string
}

func (e *BlockedError) Error() string { return fmt.Sprintf("store node %d: %s", e.Node, e.Reason) }

// GetBlocker returns the Blocker of the BlockedError in err, or NO_BLOCKER.
func GetBlocker(err error) storepb.Blocker {
	if blocked, ok := errors.AsType[*BlockedError](err); ok {
		return blocked.Blocker
	}
	return storepb.Blocker_NO_BLOCKER
}

// WaitForMembers blocks only while a new pool waits for its first heartbeats.
func (p *Pool) WaitForMembers(ctx context.Context) ([]Member, error) {
	p.EnableFrequentHeartbeats()
	members := p.GetMembers()
	isUnreachable := func(member Member) bool { return member.GetReachableState() == nil }
	for time.Since(p.creationTime) < connectTimeout && (len(members) == 0 || slices.ContainsFunc(members, isUnreachable)) {
		if err := wait.Sleep(ctx, connectPollInterval); err != nil {
			return nil, err
		}
		members = p.GetMembers()
	}
	if len(members) == 0 {
		return nil, fmt.Errorf("%w at %s: %s", errNoNode, strings.Join(p.config.Addresses, ", "), p.DescribeLastFailure())
	}
	return members, nil
}
