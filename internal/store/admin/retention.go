package admin

import (
	"cmp"
	"context"
	"errors"
	"path"
	"slices"
	"time"

	"golang.org/x/text/unicode/norm"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
	"github.com/dimora/playhead/internal/wait"
)

// retentionMarginPercent is freed beyond the target, so that a steady ingest causes few rounds.
const retentionMarginPercent = 1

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

// ComputeExcessBytes returns the shard bytes, on all nodes together, whose purge gives f+1 of members
// the free space of policy. So a minority with small or full disks causes no purge. It ignores the nodes in excluded.
func ComputeExcessBytes(policy *storepb.RetentionPolicy, members []transport.Member, excluded model.NodeSet) int64 {
	var excesses []int64
	for _, member := range members {
		state := member.GetReachableState()
		if state.GetCapacityBytes() == 0 || member.IsDraining || excluded.Contains(member.ID) {
			continue
		}
		excess := max(state.ShardBytes-state.CapacityBytes/100*(100-int64(policy.MinFreePercent)), 0)
		if excess > 0 {
			excess += state.CapacityBytes / 100 * retentionMarginPercent
		}
		excesses = append(excesses, excess)
	}
	faultTolerance := transport.GetFaultTolerance(members)
	if policy.MinFreePercent == 0 || len(excesses) <= faultTolerance {
		return 0
	}
	slices.Sort(excesses)
	return excesses[faultTolerance] * int64(len(excesses))
}

// ApplyRetention purges what the retention policy requires now, and returns that.
func (c *Client) ApplyRetention(ctx context.Context) ([]*storepb.TitleUsage, error) {
	policy, err := c.GetRetentionPolicy(ctx)
	if err != nil {
		return nil, err
	}
	// Space that an earlier purge has yet to free must not count a second time.
	unreachable, err := c.callNodes(ctx, c.pool.GetMembers(), func(ctx context.Context, admin storepb.AdminServiceClient) error {
		if _, err := admin.WaitReclaimed(ctx, &storepb.WaitReclaimedRequest{}); err != nil {
			return status.Error(codes.Unavailable, err.Error())
		}
		return nil
	})
	if err := cmp.Or(err, wait.Sleep(ctx, statusPollInterval)); err != nil {
		return nil, err
	}
	excessBytes := ComputeExcessBytes(policy, c.pool.GetMembers(), unreachable)
	if excessBytes <= 0 {
		return nil, nil
	}
	titles, err := c.selectForRetention(ctx, policy, excessBytes)
	if err != nil {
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

func (c *Client) selectForRetention(
	ctx context.Context, policy *storepb.RetentionPolicy, excessBytes int64,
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
	sortForRetention(titles, minAge)
	pins := NewPinSet(policy)
	selector, isSelected := &storepb.TitleSelector{MinUnwatchedUs: policy.MinUnwatchedUs}, map[string]bool{}
	for _, title := range titles {
		// A version without an ID has no known watch time, or is a key record, or may be pinned.
		if excessBytes > 0 && title.TitleId != "" && title.WatchedAtUnixS < cutoff.Unix() && !pins.Contains(title.TitleId) {
			selector.TitleIds, isSelected[string(title.Title)] = append(selector.TitleIds, title.TitleId), true
			excessBytes -= title.ShardBytes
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
// is superseded if another version of its title was watched over minAge later.
func sortForRetention(titles []*storepb.TitleUsage, minAge time.Duration) {
	latestTimes := map[string]int64{}
	for _, title := range titles {
		latestTimes[title.TitleId] = max(latestTimes[title.TitleId], title.WatchedAtUnixS)
	}
	getRank := func(title *storepb.TitleUsage) int {
		if latestTimes[title.TitleId]-title.WatchedAtUnixS > int64(minAge.Seconds()) {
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
