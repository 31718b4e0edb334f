package transport

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

const (
	// connectTimeout is the time that a new pool allows for its first heartbeats.
	connectTimeout      = time.Second
	connectPollInterval = 2 * time.Millisecond
)

var errNoNode = errors.New("no store node is reachable")

// FindWritableNode returns a member that can commit, or else an error that says what the store waits for.
func (p *Pool) FindWritableNode() (Member, error) {
	var err error
	for _, member := range p.GetMembers() {
		state := member.GetReachableState()
		if state == nil {
			continue
		}
		if state.WaitingFor == "" {
			return member, nil
		}
		err = fmt.Errorf("store node %d: %s", member.ID, state.WaitingFor)
	}
	if err == nil {
		err = fmt.Errorf("%w: %s", errNoNode, p.DescribeLastFailure())
	}
	return Member{}, err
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
