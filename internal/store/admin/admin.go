// Package admin is the operator's client of the store: membership changes, purges and audits.
package admin

import (
	"cmp"
	"context"
	"sync"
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
	nodeCallTimeout       = time.Minute
	silentNodeCallTimeout = 5 * time.Second
	// readinessPollInterval is for the conditions that delay the start of a cluster.
	readinessPollInterval = 20 * time.Millisecond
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

// callNodes ignores the last heartbeats, which can miss a node that has just
// started. It makes the calls concurrently, and returns the nodes that did not answer.
func (c *Client) callNodes(
	ctx context.Context, nodes []transport.Member, call func(context.Context, storepb.AdminServiceClient) error,
) (unreachable model.NodeSet, err error) {
	var mutex sync.Mutex
	var calls errgroup.Group
	recordUnreachable := func(id model.NodeID) {
		mutex.Lock()
		defer mutex.Unlock()
		unreachable |= model.NewNodeSet(id)
	}
	for _, node := range nodes {
		if node.Address == "" { // No running node has it in --peers, or has heard from it since its own start.
			recordUnreachable(node.ID)
			continue
		}
		timeout := nodeCallTimeout
		if node.GetReachableState() == nil {
			timeout = silentNodeCallTimeout
		}
		calls.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return c.pool.CallNode(node, func(admin storepb.AdminServiceClient) error {
				err := call(ctx, admin)
				if code := status.Code(err); code != codes.Unavailable && code != codes.DeadlineExceeded {
					return err
				}
				recordUnreachable(node.ID)
				return nil
			})
		})
	}
	err = calls.Wait()
	return unreachable, cmp.Or(err, ctx.Err())
}
