package admin

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// maxEntriesPerRetirement limits the time for which one request of a purge delays publishes.
const maxEntriesPerRetirement = 4096

// ListTitles returns the stored title versions that selector selects.
func (c *Client) ListTitles(ctx context.Context, selector *storepb.TitleSelector) ([]*storepb.TitleUsage, error) {
	if selector.MinUnwatchedUs > 0 {
		if err := c.recordWatchedTitles(ctx); err != nil {
			return nil, err
		}
	}
	var titles []*storepb.TitleUsage
	err := c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		stream, err := admin.ListTitles(ctx, selector)
		if err != nil {
			return err
		}
		return transport.ReceiveAll(stream, func(title *storepb.TitleUsage) error {
			titles = append(titles, title)
			return nil
		})
	})
	return titles, err
}

// recordWatchedTitles skips nodes that are down, because their watchers have moved to other nodes.
func (c *Client) recordWatchedTitles(ctx context.Context) error {
	if _, err := c.pool.WaitForMembers(ctx); err != nil {
		return err
	}
	unreachable, err := c.callAllNodes(ctx, func(ctx context.Context, admin storepb.AdminServiceClient) error {
		_, err := admin.RecordWatchedTitles(ctx, &storepb.Empty{})
		return err
	})
	for _, id := range unreachable {
		if member, _ := c.pool.FindMember(id); member.GetReachableState() != nil {
			return fmt.Errorf("store node %d did not record its watched titles within %v", id, nodeCallTimeout)
		}
	}
	return err
}

// RetireTitles deletes the entries of titles for good. WaitReclaimed completes the purge.
func (c *Client) RetireTitles(ctx context.Context, titles []*storepb.TitleUsage) error {
	return c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		for len(titles) > 0 {
			request := &storepb.RetireTitlesRequest{}
			var entryCount int64
			for len(titles) > 0 && len(request.Titles) < storepb.MaxRetiredTitles && entryCount < maxEntriesPerRetirement {
				entryCount += titles[0].EntryCount
				request.Titles, titles = append(request.Titles, titles[0].Title), titles[1:]
			}
			if _, err := admin.RetireTitles(ctx, request); err != nil {
				return err
			}
		}
		return nil
	})
}

// WaitReclaimed returns once every member that is not declared lost has applied
// all earlier deletions and freed their space. It passes the cause of each failed
// attempt to onRetry.
func (c *Client) WaitReclaimed(ctx context.Context, onRetry func(error)) error {
	members, err := c.pool.WaitForMembers(ctx)
	for err == nil && len(members) > 0 {
		member, _ := c.pool.FindMember(members[0].ID)
		if failure := c.waitNodeReclaimed(ctx, member); failure != nil {
			onRetry(failure)
			err = wait.Sleep(ctx, statusPollInterval)
		} else {
			members = members[1:]
		}
	}
	return err
}

func (c *Client) waitNodeReclaimed(ctx context.Context, member transport.Member) error {
	switch {
	case member.GetReachableState() != nil:
		return c.pool.CallNode(member, func(admin storepb.AdminServiceClient) error {
			_, err := admin.WaitReclaimed(ctx, &storepb.Empty{})
			return err
		})
	case member.IsLost:
		return nil
	default:
		return fmt.Errorf("store node %d is unreachable: start it, or run `playhead store declare-lost %[1]d`", member.ID)
	}
}
