package admin

import (
	"context"
	"errors"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/text/unicode/norm"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/transport"
)

// maxRetentionCandidates is the number of title versions that one round of the retention policy can purge.
const maxRetentionCandidates = 4096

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
	// An operator may have pinned a title during the selection.
	if current, err := c.GetRetentionPolicy(ctx); err != nil || current.Revision != policy.Revision {
		return nil, err
	}
	if err := c.RetireTitles(ctx, titles); err != nil {
		return nil, err
	}
	return titles, nil
}

// measureReclaimedUsage returns the used bytes of each node that has freed all unreferenced shards.
// Space that an earlier purge or a failed upload has yet to free must not count.
func (c *Client) measureReclaimedUsage(ctx context.Context) (map[model.NodeID]int64, error) {
	var mutex sync.Mutex
	usedBytes := map[model.NodeID]int64{}
	var calls errgroup.Group
	for _, member := range c.pool.GetMembers() {
		calls.Go(func() error {
			_, err := c.callNodes(ctx, []transport.Member{member}, func(ctx context.Context, admin storepb.AdminServiceClient) error {
				response, err := admin.WaitReclaimed(ctx, &storepb.WaitReclaimedRequest{})
				if err == nil {
					mutex.Lock()
					defer mutex.Unlock()
					usedBytes[member.ID] = c.limitToSettledUsage(member, response)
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
	selector := &storepb.TitleSelector{MinUnwatchedUs: max(policy.MinUnwatchedUs, 1), ListsReplacedFirst: true}
	pins := NewPinSet(policy)
	titles, err := c.listFirstTitles(ctx, selector, maxRetentionCandidates, func(title *storepb.TitleUsage) bool {
		return title.TitleId != "" && !pins.Contains(title.TitleId) // A version without an ID is a key record, or may be pinned.
	})
	if err != nil {
		return nil, err
	}
	// The listing comes first. A concurrent purge then lowers the selection, and cannot raise it.
	usedBytes, err := c.measureReclaimedUsage(ctx)
	excess := computeExcess(policy, c.pool.GetMembers(), usedBytes)
	if err != nil || !excess.needsPurge() {
		return nil, err
	} else if len(titles) == 0 {
		return nil, errors.New("too little space is free, and all titles are pinned or recently watched")
	}
	selector, isSelected := &storepb.TitleSelector{MinUnwatchedUs: policy.MinUnwatchedUs}, map[string]bool{}
	for _, title := range titles {
		if excess.needsPurge() {
			selector.TitleIds, isSelected[string(title.Title)] = append(selector.TitleIds, title.TitleId), true
			excess.subtractTitle(title)
		}
	}
	// This second listing drops the titles that were watched since the first.
	slices.Sort(selector.TitleIds)
	selector.TitleIds = slices.Compact(selector.TitleIds)
	selected, err = c.ListTitles(ctx, selector)
	return slices.DeleteFunc(selected, func(title *storepb.TitleUsage) bool { return !isSelected[string(title.Title)] }), err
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
