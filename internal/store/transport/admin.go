package transport

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// failoverTimeout exceeds an election plus a timed-out read barrier on each node of a minority.
	failoverTimeout  = 10 * time.Second
	minFailoverDelay = 20 * time.Millisecond
	maxFailoverDelay = 500 * time.Millisecond
)

// CallNode passes the admin service of member to call.
func (p *Pool) CallNode(member Member, call func(storepb.AdminServiceClient) error) error {
	return p.callNodeUntil(context.Background(), member, call)
}

// callNodeUntil is CallNode, and closes the connection when ctx ends.
func (p *Pool) callNodeUntil(ctx context.Context, member Member, call func(storepb.AdminServiceClient) error) error {
	channel, err := p.Dial(member.Address)
	if err != nil {
		return err
	}
	defer channel.Close()
	defer context.AfterFunc(ctx, func() { _ = channel.Close() })()
	err = call(storepb.NewAdminServiceClient(channel))
	if failure, isRemote := status.FromError(err); err != nil && isRemote {
		return fmt.Errorf("store node %d: %s", member.ID, failure.Message())
	}
	return err
}

// CallWritableNode is CallNode for any member that can commit, preferably the leader. While no member can, or call
// fails with codes.Unavailable, it retries on the others until failoverTimeout after the first failure of each.
// So call must be idempotent.
// After the loss of a majority it calls a member with the newest remaining index, so that an operator can list the damage.
func (p *Pool) CallWritableNode(ctx context.Context, call func(storepb.AdminServiceClient) error) error {
	return p.callWithFailover(ctx, false, call)
}

// CallResponsiveNode is CallWritableNode for a short call that viewers wait for.
// It also leaves a node that misses its heartbeats.
func (p *Pool) CallResponsiveNode(ctx context.Context, call func(storepb.AdminServiceClient) error) error {
	return p.callWithFailover(ctx, true, call)
}

// waitForSilence returns when ctx ends, or when member is unreachable while another can commit.
func (p *Pool) waitForSilence(ctx context.Context, member Member) {
	for view := p.GetView(); view.Reachable.Contains(member.ID) || view.Writable == 0; view = p.GetView() {
		select {
		case <-view.Outdated:
		case <-ctx.Done():
			return
		}
	}
}

func (p *Pool) callWithFailover(ctx context.Context, leavesSilentNode bool, call func(storepb.AdminServiceClient) error) error {
	if _, err := p.WaitForMembers(ctx); err != nil {
		return err
	}
	var failureCounts [model.MaxNodeCount + 1]int
	var deadline time.Time
	for backoff := wait.NewBackoff(minFailoverDelay, maxFailoverDelay); ; {
		member, err := p.FindWritableNode()
		switch blocker := GetBlocker(err); {
		case blocker == storepb.Blocker_MAJORITY_LOST:
			return p.CallNode(member, call)
		case blocker == storepb.Blocker_NOT_CREATED || errors.Is(err, errNoNode):
			return err
		case err == nil:
			member = p.chooseAdminNode(member, failureCounts[:])
			var code codes.Code
			attempt, cancel := context.WithCancel(context.Background())
			if leavesSilentNode {
				go func() {
					defer cancel()
					p.waitForSilence(attempt, member)
				}()
			}
			err = p.callNodeUntil(attempt, member, func(admin storepb.AdminServiceClient) error {
				err := call(admin)
				code = status.Code(err)
				return err
			})
			isAbandoned := err != nil && attempt.Err() != nil
			if cancel(); code != codes.Unavailable && !isAbandoned {
				return err
			}
			// A long call can outlast the restarts of several nodes.
			if failureCounts[member.ID]++; failureCounts[member.ID] == 1 && !leavesSilentNode {
				deadline = time.Time{}
			}
		}
		if deadline = cmp.Or(deadline, time.Now().Add(failoverTimeout)); time.Now().After(deadline) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// chooseAdminNode returns the writable member with the lowest of failureCounts, which is indexed by node ID.
// The leader wins a tie.
func (p *Pool) chooseAdminNode(chosen Member, failureCounts []int) Member {
	for _, member := range p.GetMembers() {
		difference := failureCounts[member.ID] - failureCounts[chosen.ID]
		isLeader := member.GetState().GetLeaderId() == uint32(member.ID)
		if member.CheckPublish() == nil && (difference < 0 || (difference == 0 && isLeader)) {
			chosen = member
		}
	}
	return chosen
}

// ReceiveAll passes each message of stream to visit.
func ReceiveAll[Message any](stream grpc.ServerStreamingClient[Message], visit func(*Message) error) error {
	for {
		message, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := visit(message); err != nil {
			return err
		}
	}
}
