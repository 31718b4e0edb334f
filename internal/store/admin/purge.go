package admin

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// maxEntriesPerRetirement limits the time for which one request of a purge delays publishes.
const maxEntriesPerRetirement = 4096

// ListTitles returns the stored title versions that selector selects.
func (c *Client) ListTitles(ctx context.Context, selector *storepb.TitleSelector) ([]*storepb.TitleUsage, error) {
	// The nodes commit title IDs together with the watch times.
	if selector.MinUnwatchedUs > 0 || (len(selector.TitleIdPrefixes) > 0 && c.GetBlocker() != storepb.Blocker_MAJORITY_LOST) {
		cutoff, err := c.computeWatchCutoff(ctx, time.Duration(selector.MinUnwatchedUs)*time.Microsecond)
		if err != nil {
			return nil, err
		}
		selector = proto.CloneOf(selector)
		selector.WatchedBeforeUnixUs = cutoff.UnixMicro()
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

// computeWatchCutoff makes every node commit its watch times, and returns the time before which a committed
// one proves that the title was unwatched for minAge. A node that is down, or that restarted within
// minAge, may have held times that were up to model.MaxWatchTimeLag later. The slowest clock counts.
func (c *Client) computeWatchCutoff(ctx context.Context, minAge time.Duration) (time.Time, error) {
	members, err := c.pool.WaitForMembers(ctx)
	if err == nil {
		err = c.CheckReadiness()
	}
	if err != nil {
		return time.Time{}, err
	}
	var mutex sync.Mutex
	minTimeUs, minUptimeUs := int64(math.MaxInt64), int64(math.MaxInt64)
	unreachable, err := c.callNodes(ctx, members, func(ctx context.Context, admin storepb.AdminServiceClient) error {
		clock, err := admin.RecordWatchedTitles(ctx, &storepb.Empty{})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			minTimeUs, minUptimeUs = min(minTimeUs, clock.UnixTimeUs), min(minUptimeUs, clock.UptimeUs)
		}
		return err
	})
	if err == nil && unreachable.Len() > transport.GetFaultTolerance(members) {
		err = fmt.Errorf("store nodes %v did not record their watched titles", unreachable.ListIDs())
	}
	if unreachable != 0 || minUptimeUs < minAge.Microseconds() {
		minTimeUs -= model.MaxWatchTimeLag.Microseconds()
	}
	return time.UnixMicro(minTimeUs).Add(-minAge), err
}

// ListDestroyedTitles returns the selected title versions that are in Audit.DestroyedTitles. It reads all their shards.
func (c *Client) ListDestroyedTitles(ctx context.Context, selector *storepb.TitleSelector) ([]*storepb.TitleUsage, error) {
	audit, err := c.Verify(ctx, &storepb.TitleSelector{TitleIds: selector.TitleIds}, 1)
	if err != nil || len(audit.DestroyedTitles) == 0 {
		return nil, err
	}
	titles, err := c.ListTitles(ctx, selector)
	return slices.DeleteFunc(titles, func(usage *storepb.TitleUsage) bool {
		title, err := segment.DecodeTitleVersion(usage.Title)
		return err != nil || !audit.DestroyedTitles[title]
	}), err
}

// FindPurgedTitles returns those of the titles ids of which a version has been purged.
func (c *Client) FindPurgedTitles(ctx context.Context, ids []string) (purged []string, err error) {
	err = c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		response, err := admin.FindPurgedTitles(ctx, &storepb.TitleSelector{TitleIds: ids})
		purged = response.GetTitleIds()
		return err
	})
	return purged, err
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
			_, err := admin.WaitReclaimed(ctx, &storepb.WaitReclaimedRequest{})
			return err
		})
	case member.IsLost:
		return nil
	default:
		return errors.New(storeclient.DescribeUnreachableNode(member.ID))
	}
}
