package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxEntriesPerRetirement limits the time for which one request of a purge delays publishes.
	maxEntriesPerRetirement = 4096
	// maxRecordAttempts allows for elections that begin while the nodes commit their watch times.
	maxRecordAttempts = 3
)

// ListTitles returns the stored title versions that selector selects.
func (c *Client) ListTitles(ctx context.Context, selector *storepb.TitleSelector) ([]*storepb.TitleUsage, error) {
	return c.listFirstTitles(ctx, selector, math.MaxInt, func(*storepb.TitleUsage) bool { return true })
}

// listFirstTitles is ListTitles for the first maxCount title versions for which isIncluded returns true.
func (c *Client) listFirstTitles(
	ctx context.Context, selector *storepb.TitleSelector, maxCount int, isIncluded func(*storepb.TitleUsage) bool,
) (titles []*storepb.TitleUsage, err error) {
	// The nodes commit title IDs together with the watch times.
	if selector.MinUnwatchedUs > 0 || (len(selector.TitleIdPrefixes) > 0 && c.GetBlocker() != storepb.Blocker_MAJORITY_LOST) {
		cutoff, err := c.computeWatchCutoff(ctx, time.Duration(selector.MinUnwatchedUs)*time.Microsecond)
		if err != nil {
			return nil, err
		}
		selector = proto.CloneOf(selector)
		selector.WatchedBeforeUnixUs = cutoff.UnixMicro()
	}
	err = c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := admin.ListTitles(ctx, selector)
		for titles = nil; err == nil && len(titles) < maxCount; {
			var title *storepb.TitleUsage
			if title, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil && isIncluded(title) {
				titles = append(titles, title)
			}
		}
		return err
	})
	return titles, err
}

type titleStream = grpc.ServerStreamingClient[storepb.TitleUsage]

func (c *Client) receiveTitles(
	ctx context.Context, openStream func(storepb.AdminServiceClient) (titleStream, error),
) (titles []*storepb.TitleUsage, err error) {
	err = c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		stream, err := openStream(admin)
		if titles = nil; err != nil {
			return err
		}
		return transport.ReceiveAll(stream, func(title *storepb.TitleUsage) error {
			titles = append(titles, title)
			return nil
		})
	})
	return titles, err
}

// ListDirectoryTitles returns the stored title versions whose IDs start with one of prefixes, and those without a recorded ID.
func (c *Client) ListDirectoryTitles(ctx context.Context, prefixes []string) (titles []*storepb.TitleUsage, err error) {
	listed, err := c.ListTitles(ctx, &storepb.TitleSelector{TitleIdPrefixes: prefixes})
	isUnnamed := func(title *storepb.TitleUsage) bool { return title.TitleId == "" }
	if err != nil || !slices.ContainsFunc(listed, isUnnamed) || c.GetBlocker() == storepb.Blocker_MAJORITY_LOST {
		return listed, err
	}
	// A version whose first object was committed during the listing gets its ID only now.
	if _, err := c.computeWatchCutoff(ctx, 0); err != nil {
		return nil, err
	}
	for _, title := range listed {
		current := []*storepb.TitleUsage{title}
		if isUnnamed(title) {
			current, err = c.receiveTitles(ctx, func(admin storepb.AdminServiceClient) (titleStream, error) {
				return admin.ListTitles(ctx, &storepb.TitleSelector{TitleIdPrefixes: prefixes, Title: title.Title})
			})
		}
		if titles = append(titles, current...); err != nil {
			return nil, err
		}
	}
	return titles, nil
}

// computeWatchCutoff makes every node commit its watch times, and returns the time before which a committed
// one proves that the title was unwatched for minAge. A node that cannot commit, or that restarted or was removed
// within minAge, may have held times that were up to model.MaxWatchTimeLag later. The slowest clock counts.
// After a restore within minAge, no time proves it.
func (c *Client) computeWatchCutoff(ctx context.Context, minAge time.Duration) (time.Time, error) {
	var cutoff time.Time
	var err error
	for range maxRecordAttempts {
		// This waits for the end of an election.
		if _, err = c.GetRetentionPolicy(ctx); err != nil {
			break
		}
		if cutoff, err = c.recordWatchTimes(ctx, minAge); err == nil {
			break
		}
	}
	return cutoff, err
}

func (c *Client) recordWatchTimes(ctx context.Context, minAge time.Duration) (time.Time, error) {
	members := c.pool.GetMembers()
	var mutex sync.Mutex
	minTimeUs, minUptimeUs := int64(math.MaxInt64), int64(math.MaxInt64)
	hasRecentEpoch := true // All nodes must agree, since one that was absent or replaced has seen the epoch begin late.
	unreachable, err := c.callNodes(ctx, members, func(ctx context.Context, admin storepb.AdminServiceClient) error {
		clock, err := admin.RecordWatchedTitles(ctx, &storepb.WatchPeriod{LengthUs: minAge.Microseconds()})
		if err == nil {
			mutex.Lock()
			defer mutex.Unlock()
			minTimeUs, minUptimeUs = min(minTimeUs, clock.PeriodStartUnixUs), min(minUptimeUs, clock.UptimeUs)
			hasRecentEpoch = hasRecentEpoch && clock.HasRecentEpoch
		}
		return err
	})
	if err == nil && unreachable.Len() > transport.GetFaultTolerance(members) {
		err = fmt.Errorf("store nodes %v did not record their watched titles", unreachable.ListIDs())
	}
	if hasRecentEpoch {
		return time.Time{}, err
	}
	if unreachable != 0 || minUptimeUs < minAge.Microseconds() {
		minTimeUs -= model.MaxWatchTimeLag.Microseconds()
	}
	return time.UnixMicro(minTimeUs), err
}

// ListDestroyedTitles returns the selected title versions that are in Audit.DestroyedTitles, and as unread
// the others that are in Audit.UnreadTitles. It reads all their shards.
func (c *Client) ListDestroyedTitles(
	ctx context.Context, selector *storepb.TitleSelector,
) (destroyed, unread []*storepb.TitleUsage, err error) {
	audit, err := c.Verify(ctx, &storepb.TitleSelector{TitleIds: selector.TitleIds}, 1)
	if err != nil || len(audit.DestroyedTitles)+len(audit.UnreadTitles) == 0 {
		return nil, nil, err
	}
	titles, err := c.ListTitles(ctx, selector)
	for _, title := range titles {
		if audit.DestroyedTitles.Contains(title) {
			destroyed = append(destroyed, title)
		} else if audit.UnreadTitles.Contains(title) {
			unread = append(unread, title)
		}
	}
	return destroyed, unread, err
}

// FindPurgedTitles returns the IDs of the titles of which a version has been purged,
// among selector.TitleIds and below selector.TitleIdPrefixes.
func (c *Client) FindPurgedTitles(ctx context.Context, selector *storepb.TitleSelector) (purged []string, err error) {
	err = c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		response, err := admin.FindPurgedTitles(ctx, selector)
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
			for _, title := range titles[:min(len(titles), storepb.MaxRetiredTitles)] {
				if request.Titles = append(request.Titles, title.Title); entryCount+title.EntryCount >= maxEntriesPerRetirement {
					break
				}
				entryCount += title.EntryCount
			}
			if _, err := admin.RetireTitles(ctx, request); err != nil {
				return err
			}
			titles = titles[len(request.Titles):] // After a failover, the next node gets the failed request.
		}
		return nil
	})
}

// ListColdVersions returns the versions of the titles ids that have objects in the cold tier. After a
// restore, or the loss of a node during a move, the index can lack them, or hold them as retired.
func (c *Client) ListColdVersions(ctx context.Context, ids []string) ([]*storepb.TitleUsage, error) {
	return c.receiveTitles(ctx, func(admin storepb.AdminServiceClient) (titleStream, error) {
		return admin.ListColdVersions(ctx, &storepb.TitleSelector{TitleIds: ids})
	})
}

// ListColdDirectories is ListColdVersions for the title IDs that start with one of prefixes. It lists the whole tier,
// and also returns the versions that the index lacks and whose ID is unknown.
func (c *Client) ListColdDirectories(ctx context.Context, prefixes []string) ([]*storepb.TitleUsage, error) {
	return c.receiveTitles(ctx, func(admin storepb.AdminServiceClient) (titleStream, error) {
		return admin.ListColdVersions(ctx, &storepb.TitleSelector{TitleIdPrefixes: prefixes})
	})
}

// PurgeColdVersions retires titles, and deletes all their objects from the cold tier.
func (c *Client) PurgeColdVersions(ctx context.Context, titles []*storepb.TitleUsage) error {
	for _, title := range titles {
		err := c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
			request := &storepb.RetireTitlesRequest{Titles: [][]byte{title.Title}}
			_, err := admin.RetireTitles(ctx, request)
			if err == nil {
				_, err = admin.DeleteColdVersions(ctx, request)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// maxPeerStateAge bounds the time until a client has received the states in which a node's peers report its stop.
const maxPeerStateAge = 3 * time.Second

// WaitReclaimed returns once every member that is not declared lost has applied all earlier deletions, and has erased
// their shards and those of failed uploads. It passes the cause of each failed attempt to onRetry, one at a time.
func (c *Client) WaitReclaimed(ctx context.Context, onRetry func(error)) error {
	return c.waitForErasure(ctx, &storepb.WaitReclaimedRequest{ErasesValues: true}, onRetry)
}

// EraseLogs is WaitReclaimed, and erases the Raft logs also if no title was retired. A small object
// whose publish never committed can remain in them, although the store has no record of its title.
func (c *Client) EraseLogs(ctx context.Context, onRetry func(error)) error {
	return c.waitForErasure(ctx, &storepb.WaitReclaimedRequest{ErasesValues: true, ErasesLog: true}, onRetry)
}

func (c *Client) waitForErasure(ctx context.Context, request *storepb.WaitReclaimedRequest, onRetry func(error)) error {
	members, err := c.pool.WaitForMembers(ctx)
	var mutex sync.Mutex
	var waits errgroup.Group
	startTime := time.Now()
	for _, member := range members {
		waits.Go(func() error {
			return wait.NewBackoff(statusPollInterval, statusPollInterval).Retry(ctx, func() bool {
				current, isMember := c.pool.FindMember(member.ID)
				if !isMember {
					return true // It was removed meanwhile.
				}
				if current.GetReachableState() == nil && !current.IsLost && time.Since(startTime) < maxPeerStateAge &&
					storeclient.IsReachableFromPeers(c.pool.GetMembers(), member.ID) {
					return false // The cause is not known yet: the peers' states may predate a stop of the node.
				}
				failure := c.waitNodeReclaimed(ctx, current, request)
				if failure != nil {
					mutex.Lock()
					defer mutex.Unlock()
					onRetry(failure)
				}
				return failure == nil
			})
		})
	}
	return cmp.Or(err, waits.Wait())
}

func (c *Client) waitNodeReclaimed(ctx context.Context, member transport.Member, request *storepb.WaitReclaimedRequest) error {
	switch {
	case member.GetReachableState() != nil:
		return c.pool.CallNode(member, func(admin storepb.AdminServiceClient) error {
			_, err := admin.WaitReclaimed(ctx, request)
			return err
		})
	case member.IsLost:
		return nil
	default:
		return errors.New(storeclient.DescribeUnreachableNode(c.pool.GetMembers(), member.ID))
	}
}
