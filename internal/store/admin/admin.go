// Package admin is the operator's client of the store: membership changes, purges and audits.
package admin

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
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
			return c.pool.CallNode(member, func(admin storepb.AdminServiceClient) error {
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
