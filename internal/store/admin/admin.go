// Package admin is the operator's client of the store: membership changes, purges and audits.
package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
)

const (
	nodeCallTimeout = time.Minute
	// statusPollInterval is longer than the age of a state with frequent heartbeats.
	statusPollInterval = 250 * time.Millisecond
)

// Client adds the operator's requests to a store client.
type Client struct {
	*storeclient.Client
	pool *transport.Pool
}

// New returns a client that connects in the background.
func New(config storeclient.Config) (*Client, error) {
	store, err := storeclient.New(config)
	if err != nil {
		return nil, err
	}
	return &Client{Client: store, pool: store.GetPool()}, nil
}

func (c *Client) callNode(member transport.Member, call func(storepb.AdminServiceClient) error) error {
	channel, err := c.pool.Dial(member.Address)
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
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return err
	}
	member, err := c.pool.FindWritableNode()
	if err != nil {
		return err
	}
	return c.callNode(member, call)
}

// callAllNodes ignores the last heartbeats, which can miss a node that has just
// started. It returns the nodes that did not answer.
func (c *Client) callAllNodes(
	ctx context.Context, call func(context.Context, storepb.AdminServiceClient) error,
) (unreachable []model.NodeID, err error) {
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
