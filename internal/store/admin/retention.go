package admin

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// GetRetentionPolicy returns the current policy.
func (c *Client) GetRetentionPolicy(ctx context.Context) (policy *storepb.RetentionPolicy, err error) {
	err = c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) (err error) {
		policy, err = admin.GetRetentionPolicy(ctx, &storepb.Empty{})
		return err
	})
	return policy, err
}

// SetRetentionPolicy commits a changed result of GetRetentionPolicy.
func (c *Client) SetRetentionPolicy(ctx context.Context, policy *storepb.RetentionPolicy) error {
	return c.pool.CallWritableNode(ctx, func(admin storepb.AdminServiceClient) error {
		_, err := admin.SetRetentionPolicy(ctx, policy)
		return err
	})
}

// ApplyRetention purges what the retention policy requires now, and returns that.
func (c *Client) ApplyRetention(ctx context.Context) ([]*storepb.TitleUsage, error) {
	policy, err := c.GetRetentionPolicy(ctx)
	if err != nil {
		return nil, err
	}
	titles, err := c.selectForRetention(ctx, policy)
	if err != nil || len(titles) == 0 {
		return nil, err
	}
	// The listing can take minutes, and an operator may have pinned a title since.
	if current, err := c.GetRetentionPolicy(ctx); err != nil || current.Revision != policy.Revision {
		return nil, err
	}
	if err := c.RetireTitles(ctx, titles); err != nil {
		return nil, err
	}
	return titles, nil
}

// measureReclaimedUsage returns the shard bytes of each node that has freed all unreferenced shards.
// Space that an earlier purge or a failed upload has yet to free must not count.
func (c *Client) measureReclaimedUsage(ctx context.Context) (map[model.NodeID]int64, error) {
	var mutex sync.Mutex
	usedBytes := map[model.NodeID]int64{}
	var calls errgroup.Group
	for _, member := range c.pool.GetMembers() {
		calls.Go(func() error {
			_, err := c.callNodes(ctx, []transport.Member{member}, func(ctx context.Context, admin storepb.AdminServiceClient) error {
				response, err := admin.WaitReclaimed(ctx, &storepb.WaitReclaimedRequest{ErasesUncommittedShards: true})
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					usedBytes[member.ID] = response.ShardBytes
				}
				return nil
			})
			return err
		})
	}
	return usedBytes, calls.Wait()
}

func (c *Client) selectForRetention(
	ctx context.Context, policy *storepb.RetentionPolicy,
) (selected []*storepb.TitleUsage, err error) {
	minAge := time.Duration(policy.MinUnwatchedUs) * time.Microsecond
	cutoff, err := c.computeWatchCutoff(ctx, minAge)
	if err != nil {
		return nil, err
	}
	titles, err := c.ListTitles(ctx, &storepb.TitleSelector{})
	if err != nil {
		return nil, err
	}
	// The listing comes first. A concurrent purge then lowers the selection, and cannot raise it.
	usedBytes, err := c.measureReclaimedUsage(ctx)
	if err != nil {
		return nil, err
	}
	c.limitToSettledUsage(usedBytes, titles)
	excess := computeExcess(policy, c.pool.GetMembers(), usedBytes)
	if !excess.needsPurge() {
		return nil, nil
	}
	sortForRetention(titles, minAge)
	pins := NewPinSet(policy)
	selector, isSelected := &storepb.TitleSelector{MinUnwatchedUs: policy.MinUnwatchedUs}, map[string]bool{}
	for _, title := range titles {
		// A version without an ID has no known watch time, or is a key record, or may be pinned.
		if excess.needsPurge() && title.TitleId != "" && title.WatchedAtUnixS < cutoff.Unix() && !pins.Contains(title.TitleId) {
			selector.TitleIds, isSelected[string(title.Title)] = append(selector.TitleIds, title.TitleId), true
			excess.subtractTitle(title)
		}
	}
	if len(isSelected) == 0 {
		return nil, errors.New("too little space is free, and all titles are pinned or recently watched")
	}
	// This second, short listing drops the titles that were watched during the first.
	slices.Sort(selector.TitleIds)
	selector.TitleIds = slices.Compact(selector.TitleIds)
	selected, err = c.ListTitles(ctx, selector)
	return slices.DeleteFunc(selected, func(title *storepb.TitleUsage) bool { return !isSelected[string(title.Title)] }), err
}

// sortForRetention puts superseded versions first, and otherwise the longest unwatched. A version
// is superseded if it has that marker, or if another version of its title was watched over minAge later.
func sortForRetention(titles []*storepb.TitleUsage, minAge time.Duration) {
	latestTimes := map[string]int64{}
	for _, title := range titles {
		latestTimes[title.TitleId] = max(latestTimes[title.TitleId], title.WatchedAtUnixS)
	}
	getRank := func(title *storepb.TitleUsage) int {
		if title.IsSuperseded || latestTimes[title.TitleId]-title.WatchedAtUnixS > int64(minAge.Seconds()) {
			return 0
		}
		return 1
	}
	slices.SortFunc(titles, func(left, right *storepb.TitleUsage) int {
		return cmp.Or(getRank(left)-getRank(right), cmp.Compare(left.WatchedAtUnixS, right.WatchedAtUnixS))
	})
}

// PinSet holds the paths of pinned titles and directories in Unicode NFC, because an
// operator cannot see which normalization form a file name has.
type PinSet map[string]bool

// NewPinSet returns the pins of policy.
func NewPinSet(policy *storepb.RetentionPolicy) PinSet {
	pins := PinSet{}
	for _, id := range policy.PinnedIds {
		pins[decodeNormalizedPath(id)] = true
	}
	return pins
}

// Contains reports whether the title id, or a directory above it, is pinned.
func (p PinSet) Contains(id string) bool {
	name := decodeNormalizedPath(id)
	for name != "." && !p[name] {
		name = path.Dir(name)
	}
	return p[name]
}

func decodeNormalizedPath(id string) string {
	name, _ := segment.DecodeTitleID(id) // The store records only valid IDs.
	return norm.NFC.String(name)
}
