package main

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
)

// titleSelection is what the arguments and flags of a purge select.
type titleSelection struct {
	titles []*storepb.TitleUsage
	// unknownIDs holds the arguments that name neither a stored or purged title nor a directory of stored ones.
	unknownIDs []string
	// unnamedCount is the number of title versions that were skipped because they have no recorded ID.
	unnamedCount int
	pinnedCount  int
}

func (s titleSelection) checkArguments() error {
	var names []string
	for _, id := range s.unknownIDs {
		name, _ := segment.DecodeTitleID(id) // parseTitle has validated it.
		names = append(names, fmt.Sprintf("%q", name))
	}
	if len(names) > 0 {
		return fmt.Errorf("the store has no segment of a title or directory %s", strings.Join(names, ", "))
	}
	return nil
}

func (o *purgeOptions) selectTitles(
	ctx context.Context, store *admin.Client, ids []string,
) (selection titleSelection, err error) {
	selector := &storepb.TitleSelector{MinUnwatchedUs: o.unwatchedFor.Microseconds()}
	if len(ids) > 0 {
		if selector.TitleIds, err = selection.expandIDs(ctx, store, ids); err != nil || len(selector.TitleIds) == 0 {
			return selection, err
		}
	}
	selector.TitleIds = failpoint.ChooseValue(failpoint.PurgeOfAllTitles, selector.TitleIds, nil)
	if o.selectsUnreadable {
		selection.titles, err = store.ListDestroyedTitles(ctx, selector)
	} else {
		selection.titles, err = store.ListTitles(ctx, selector)
	}
	selection.titles = slices.DeleteFunc(selection.titles, isKeyCheckLog)
	if err == nil && o.unwatchedFor > 0 {
		err = selection.excludePinnedTitles(ctx, store)
	}
	if err != nil || o.segmentKeyID == "" {
		return selection, err
	}
	audit, err := store.Verify(ctx, selector, 1)
	selection.titles = slices.DeleteFunc(selection.titles, func(title *storepb.TitleUsage) bool {
		return countSealedSegments(audit, strings.ToLower(o.segmentKeyID), title) == 0
	})
	return selection, err
}

// excludePinnedTitles also excludes the versions without an ID, if they may be pinned.
func (s *titleSelection) excludePinnedTitles(ctx context.Context, store *admin.Client) error {
	policy, err := store.GetRetentionPolicy(ctx)
	if err != nil || len(policy.PinnedIds) == 0 {
		return err
	}
	pins := admin.NewPinSet(policy)
	s.titles = slices.DeleteFunc(s.titles, func(title *storepb.TitleUsage) bool {
		switch {
		case title.TitleId == "":
			s.unnamedCount++
		case pins.Contains(title.TitleId):
			s.pinnedCount++
		default:
			return false
		}
		return true
	})
	return nil
}

// expandIDs returns those of ids that are stored or purged titles, and the stored titles below the others.
func (s *titleSelection) expandIDs(ctx context.Context, store *admin.Client, ids []string) ([]string, error) {
	titles, err := store.ListTitles(ctx, &storepb.TitleSelector{TitleIds: ids})
	if err != nil {
		return nil, err
	}
	known, err := store.FindPurgedTitles(ctx, ids)
	if err != nil {
		return nil, err
	}
	for _, title := range titles {
		known = append(known, title.TitleId)
	}
	s.unknownIDs = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return slices.Contains(known, id) })
	contained, err := s.expandDirectories(ctx, store)
	return slices.Compact(slices.Sorted(slices.Values(append(known, contained...)))), err
}

// expandDirectories returns the IDs of the titles below unknownIDs, and removes the directories from unknownIDs.
func (s *titleSelection) expandDirectories(ctx context.Context, store *admin.Client) (ids []string, err error) {
	if len(s.unknownIDs) == 0 {
		return nil, nil
	}
	selector, separator := &storepb.TitleSelector{}, segment.EncodeTitleID("/")
	for _, id := range s.unknownIDs {
		selector.TitleIdPrefixes = append(selector.TitleIdPrefixes, id+separator)
	}
	titles, err := store.ListTitles(ctx, selector)
	for _, title := range slices.DeleteFunc(titles, isKeyCheckLog) {
		if title.TitleId == "" {
			s.unnamedCount++
			continue
		}
		ids = append(ids, title.TitleId)
		s.unknownIDs = slices.DeleteFunc(s.unknownIDs, func(id string) bool { return strings.HasPrefix(title.TitleId, id+separator) })
	}
	return ids, err
}
