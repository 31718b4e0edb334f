package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/store/exchange"
	"github.com/dimora/playhead/internal/store/index"
)

const nodeCallTimeout = time.Minute

// AddMember makes the node that runs at address a member. Existing segments
// tolerate the larger minority only once WaitHealthy returns.
func (c *Client) AddMember(ctx context.Context, id index.NodeID, address string) error {
	err := c.callWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.AddMember(ctx, &storepb.AddMemberRequest{Id: uint32(id), Address: address})
		return err
	})
	// A status from before the next heartbeat would show the smaller cluster as healthy.
	for err == nil {
		if _, isMember := c.pool.FindMember(id); isMember {
			break
		}
		err = exchange.Sleep(ctx, minRetryDelay)
	}
	return err
}

// DeclareLost tells every reachable node that the disk of node id is gone. They
// stop waiting for it, and move its share of each segment to the other nodes.
// It returns the other nodes that it could not tell.
func (c *Client) DeclareLost(ctx context.Context, id index.NodeID) (unreachable []index.NodeID, err error) {
	if _, err := c.waitForMembers(ctx); err != nil {
		return nil, err
	}
	if lost, isMember := c.pool.FindMember(id); !isMember {
		return nil, fmt.Errorf("store node %d is not a member", id)
	} else if lost.GetReachableState() != nil {
		return nil, fmt.Errorf("store node %d is running at %s, so it is not lost", id, lost.Address)
	}
	unreachable, err = c.callAllNodes(ctx, func(ctx context.Context, admin storepb.AdminServiceClient) error {
		_, err := admin.DeclareLost(ctx, &storepb.DeclareLostRequest{Id: uint32(id)})
		return err
	})
	return slices.DeleteFunc(unreachable, func(other index.NodeID) bool {
		member, _ := c.pool.FindMember(other)
		return other == id || member.IsLost
	}), err
}

// WaitHealthy returns once every member is healthy or declared lost. It passes
// each status before that to onProgress.
func (c *Client) WaitHealthy(ctx context.Context, onProgress func(Status)) error {
	c.pool.EnableFrequentHeartbeats()
	for {
		// The delay comes first, so that the states are newer than the call.
		if err := exchange.Sleep(ctx, statusPollInterval); err != nil {
			return err
		}
		current, err := c.GetStatus(ctx)
		if err != nil {
			return err
		}
		if current.IsWritable && !slices.ContainsFunc(current.Members, IsPending) {
			return nil
		}
		onProgress(current)
	}
}

// IsPending reports whether WaitHealthy waits for member.
func IsPending(member client.StoreMember) bool {
	return member.State != StateHealthy && member.State != StateLost
}

func (c *Client) callNode(member exchange.Member, call func(storepb.AdminServiceClient) error) error {
	channel, err := c.config.Transport.Dial(member.Address)
	if err != nil {
		return err
	}
	defer channel.Close()
	err = call(storepb.NewAdminServiceClient(channel))
	if failure, isRemote := status.FromError(err); err != nil && isRemote {
		return fmt.Errorf("store node %d: %s", member.ID, failure.Message())
	}
	return err
}

func (c *Client) callWritableNode(ctx context.Context, call func(storepb.AdminServiceClient) error) error {
	if _, err := c.waitForMembers(ctx); err != nil {
		return err
	}
	member, err := c.findWritableNode()
	if err != nil {
		return err
	}
	return c.callNode(member, call)
}

// callAllNodes ignores the last heartbeats, which can miss a node that has just
// started. It returns the nodes that did not answer.
func (c *Client) callAllNodes(
	ctx context.Context, call func(context.Context, storepb.AdminServiceClient) error,
) (unreachable []index.NodeID, err error) {
	ctx, cancel := context.WithTimeout(ctx, nodeCallTimeout)
	defer cancel()
	members := c.pool.GetMembers()
	isUnreachable := make([]bool, len(members))
	var calls errgroup.Group
	for offset, member := range members {
		calls.Go(func() error {
			return c.callNode(member, func(admin storepb.AdminServiceClient) error {
				err := call(ctx, admin)
				if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
					isUnreachable[offset] = true
					return nil
				}
				return err
			})
		})
	}
	err = calls.Wait()
	for offset, member := range members {
		if isUnreachable[offset] {
			unreachable = append(unreachable, member.ID)
		}
	}
	return unreachable, err
}

// receiveAll passes each message of stream to visit.
func receiveAll[Message any](stream grpc.ServerStreamingClient[Message], visit func(*Message) error) error {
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
