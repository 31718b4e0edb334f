package storeclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/store/exchange"
	"github.com/dimora/playhead/internal/store/index"
)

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
func (c *Client) DeclareLost(ctx context.Context, id index.NodeID) error {
	members, err := c.waitForMembers(ctx)
	if err != nil {
		return err
	}
	if lost, isMember := c.pool.FindMember(id); !isMember {
		return fmt.Errorf("store node %d is not a member", id)
	} else if lost.GetReachableState() != nil {
		return fmt.Errorf("store node %d is running at %s, so it is not lost", id, lost.Address)
	}
	return c.callReachableNodes(members, func(admin storepb.AdminServiceClient) error {
		_, err := admin.DeclareLost(ctx, &storepb.DeclareLostRequest{Id: uint32(id)})
		return err
	})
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

func (c *Client) callReachableNodes(members []exchange.Member, call func(storepb.AdminServiceClient) error) error {
	var calls errgroup.Group
	for _, member := range members {
		if member.GetReachableState() != nil {
			calls.Go(func() error { return c.callNode(member, call) })
		}
	}
	return calls.Wait()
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
