// Package purge selects the title versions that a purge deletes, and reports what it cannot be certain of.
package purge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/api/storepb"
	"github.com/dimora/playhead/internal/credential/keycheck"
	"github.com/dimora/playhead/internal/failpoint"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
)

// Conditions holds the flags that narrow a purge. Its zero value excludes no title.
type Conditions struct {
	UnwatchedFor      time.Duration
	SelectsUnreadable bool
	SegmentKeyID      string
}

// Selection is what the arguments and flags of a purge select.
type Selection struct {
	Titles []*storepb.TitleUsage
	// ColdVersions holds those of titles that the index lacks, or holds as retired.
	ColdVersions []*storepb.TitleUsage
	// UnknownIDs holds the arguments that name neither a stored or purged title nor a directory of stored ones.
	UnknownIDs []string
	// namedIDs holds the stored, purged and unknown titles that the arguments name, and the titles below their directories.
	namedIDs []string
	// unnamedTitles have no recorded ID, and may be below a directory among the arguments.
	unnamedTitles []*storepb.TitleUsage
	// directoryPrefixes has an ID prefix for each argument that is no stored title.
	directoryPrefixes []string
	// unnamedColdVersions are in the cold tier but not in the index, have no known ID, and may be below such a directory.
	unnamedColdVersions []*storepb.TitleUsage
	// uninspectedTitles may meet the conditions of the flags, but have segments that could not be read.
	uninspectedTitles []*storepb.TitleUsage
	// PinnedCount title versions were skipped because they are pinned, and PossiblyPinnedCount because they have no recorded ID.
	PinnedCount, PossiblyPinnedCount int
}

// CheckComplete fails unless the selection is certain to hold all that the arguments and flags select.
func (s Selection) CheckComplete() error {
	var names []string
	for _, id := range s.UnknownIDs {
		name, _ := segment.DecodeTitleID(id) // parseTitle has validated it.
		names = append(names, fmt.Sprintf("%q", name))
	}
	var errs []error
	if len(names) > 0 {
		errs = append(errs, fmt.Errorf("the store has no segment of a title or directory %s", strings.Join(names, ", ")))
	}
	if len(s.unnamedTitles) > 0 {
		errs = append(errs, fmt.Errorf("skipped title versions that may be in the directory, but whose names the store has not "+
			"recorded: %s; purge each title of the directory by its name", FormatTitleList(s.unnamedTitles)))
	}
	if len(s.unnamedColdVersions) > 0 {
		errs = append(errs, fmt.Errorf("the cold tier has packs that may be of the directory, but that the index lacks, as after a "+
			"restore, and that record no name: %s; purge or play their titles by name, or add --unnamed-packs to delete all of them",
			FormatTitleList(s.unnamedColdVersions)))
	}
	if len(s.uninspectedTitles) > 0 {
		errs = append(errs, fmt.Errorf("skipped titles with segments that could not be read: %s; "+
			"repeat the command once `playhead verify` can read them, or purge them by name", FormatTitleList(s.uninspectedTitles)))
	}
	return errors.Join(errs...)
}

// HasConditions reports whether c narrows the selection.
func (c Conditions) HasConditions() bool {
	return c.UnwatchedFor >= time.Microsecond || c.SelectsUnreadable || c.SegmentKeyID != ""
}

// SelectTitles returns those versions of the titles or directories ids, or of all titles, that meet c.
func (c Conditions) SelectTitles(
	ctx context.Context, store *admin.Client, ids []string,
) (selection Selection, err error) {
	selector := &storepb.TitleSelector{MinUnwatchedUs: c.UnwatchedFor.Microseconds()}
	if len(ids) > 0 {
		selector.TitleIds, err = selection.ExpandIDs(ctx, store, ids)
		if selection.namedIDs = slices.Concat(selector.TitleIds, selection.UnknownIDs); err != nil || len(selector.TitleIds) == 0 {
			return selection, err
		}
	}
	selector.TitleIds = failpoint.ChooseValue(failpoint.PurgeOfAllTitles, selector.TitleIds, nil)
	if c.SelectsUnreadable {
		selection.Titles, selection.uninspectedTitles, err = store.ListDestroyedTitles(ctx, selector)
	} else {
		selection.Titles, err = store.ListTitles(ctx, selector)
	}
	selection.Titles = slices.DeleteFunc(selection.Titles, func(usage *storepb.TitleUsage) bool {
		title, _ := segment.DecodeTitleVersion(usage.Title) // The zero version holds no jobs.
		return isKeyCheckLog(usage) && (!c.SelectsUnreadable || !title.HoldsJobs())
	})
	selection.uninspectedTitles = slices.DeleteFunc(selection.uninspectedTitles, isKeyCheckLog)
	if err == nil && c.SegmentKeyID != "" && len(selection.Titles) > 0 {
		err = selection.keepTitlesOfKey(ctx, store, selector.TitleIds, strings.ToLower(c.SegmentKeyID))
	}
	if err == nil && c.SegmentKeyID != "" && c.UnwatchedFor > 0 {
		err = selection.keepListedTitles(ctx, store, selector) // The audit can take hours, in which a title may be watched.
	}
	if err == nil && c.UnwatchedFor > 0 {
		err = selection.excludePinnedTitles(ctx, store)
	}
	return selection, err
}

// keepTitlesOfKey audits the titles ids, or all titles, and keeps those with a segment under the key keyID.
func (s *Selection) keepTitlesOfKey(ctx context.Context, store *admin.Client, ids []string, keyID string) error {
	audit, err := store.Verify(ctx, &storepb.TitleSelector{TitleIds: ids}, 1)
	s.Titles = slices.DeleteFunc(s.Titles, func(title *storepb.TitleUsage) bool {
		hasKey := audit.CountSealedSegments(keyID, title) > 0
		if !hasKey && audit.UnknownKeyTitles.Contains(title) {
			s.uninspectedTitles = append(s.uninspectedTitles, title)
		}
		return !hasKey
	})
	return err
}

// keepListedTitles keeps the titles that selector still selects.
func (s *Selection) keepListedTitles(ctx context.Context, store *admin.Client, selector *storepb.TitleSelector) error {
	listed, err := store.ListTitles(ctx, selector)
	isListed := newVersionSet(listed)
	s.Titles = slices.DeleteFunc(s.Titles, func(title *storepb.TitleUsage) bool { return !isListed[string(title.Title)] })
	return err
}

// AddColdVersions adds the versions of namedIDs, and those below directoryPrefixes, that only the cold tier has.
// With includesUnnamed, it adds unnamedColdVersions too. After a failure, it can be called again.
func (s *Selection) AddColdVersions(ctx context.Context, store *admin.Client, includesUnnamed bool) error {
	versions, err := store.ListColdVersions(ctx, s.namedIDs)
	if s.addVersions(versions); err != nil || len(s.directoryPrefixes) == 0 {
		return err
	}
	if versions, err = store.ListColdDirectories(ctx, s.directoryPrefixes); err != nil {
		return err
	}
	ids := map[uint64]string{}
	for _, id := range s.namedIDs {
		ids[segment.HashTitle(id)] = id
	}
	for _, usage := range versions {
		if usage.TitleId != "" {
			ids[segment.HashTitle(usage.TitleId)] = usage.TitleId
		}
	}
	var named, unnamed []*storepb.TitleUsage
	for _, usage := range versions {
		title, _ := segment.DecodeTitleVersion(usage.Title) // No ID has the hash of the zero version.
		if usage.TitleId = ids[title.TitleHash]; usage.TitleId == "" {
			unnamed = append(unnamed, usage)
		} else {
			named = append(named, usage)
		}
	}
	s.addVersions(named)
	isBelowDirectory := func(id string) bool {
		return slices.ContainsFunc(s.directoryPrefixes, func(prefix string) bool { return strings.HasPrefix(id, prefix) })
	}
	switch {
	case len(s.UnknownIDs) == 0 && !slices.ContainsFunc(slices.Collect(maps.Values(ids)), isBelowDirectory):
		// Every argument is a title.
	case includesUnnamed:
		s.addVersions(unnamed)
	default:
		s.unnamedColdVersions = unnamed
	}
	return nil
}

// addVersions adds those of versions that titles lacks to titles and ColdVersions.
func (s *Selection) addVersions(versions []*storepb.TitleUsage) {
	isSelected := newVersionSet(s.Titles)
	for _, title := range versions {
		s.UnknownIDs = slices.DeleteFunc(s.UnknownIDs, func(id string) bool {
			return id == title.TitleId || strings.HasPrefix(title.TitleId, formatDirectoryPrefix(id))
		})
		if !isSelected[string(title.Title)] {
			s.Titles, s.ColdVersions = append(s.Titles, title), append(s.ColdVersions, title)
		}
	}
}

// newVersionSet returns the set of the encoded versions of titles.
func newVersionSet(titles []*storepb.TitleUsage) map[string]bool {
	versions := map[string]bool{}
	for _, title := range titles {
		versions[string(title.Title)] = true
	}
	return versions
}

// excludePinnedTitles also excludes the versions without an ID, if they may be pinned.
func (s *Selection) excludePinnedTitles(ctx context.Context, store *admin.Client) error {
	policy, err := store.GetRetentionPolicy(ctx)
	if err != nil || len(policy.PinnedIds) == 0 {
		return err
	}
	pins := admin.NewPinSet(policy)
	s.Titles = slices.DeleteFunc(s.Titles, func(title *storepb.TitleUsage) bool {
		switch {
		case title.TitleId == "":
			s.PossiblyPinnedCount++
		case pins.Contains(title.TitleId):
			s.PinnedCount++
		default:
			return false
		}
		return true
	})
	return nil
}

// ExpandIDs returns the stored or purged titles that are among ids, or below those of ids that are no stored title.
func (s *Selection) ExpandIDs(ctx context.Context, store *admin.Client, ids []string) ([]string, error) {
	titles, err := store.ListTitles(ctx, &storepb.TitleSelector{TitleIds: ids})
	if err != nil {
		return nil, err
	}
	isKnown := map[string]bool{}
	for _, title := range titles {
		isKnown[title.TitleId] = true
	}
	// The name of a purged title can be that of a directory now.
	selector := &storepb.TitleSelector{TitleIds: ids}
	for _, id := range ids {
		if !isKnown[id] {
			selector.TitleIdPrefixes = append(selector.TitleIdPrefixes, formatDirectoryPrefix(id))
		}
	}
	if s.directoryPrefixes = selector.TitleIdPrefixes; len(s.directoryPrefixes) > 0 {
		if err := s.expandDirectories(ctx, store, selector, isKnown); err != nil {
			return nil, err
		}
	}
	return slices.Sorted(maps.Keys(isKnown)), nil
}

func formatDirectoryPrefix(id string) string { return id + segment.EncodeTitleID("/") }

// expandDirectories adds to isKnown the purged titles of selector, and the stored titles below its prefixes.
func (s *Selection) expandDirectories(
	ctx context.Context, store *admin.Client, selector *storepb.TitleSelector, isKnown map[string]bool,
) error {
	purgedIDs, err := store.FindPurgedTitles(ctx, selector)
	if err != nil {
		return err
	}
	for _, id := range purgedIDs {
		isKnown[id] = true
	}
	titles, err := store.ListDirectoryTitles(ctx, selector.TitleIdPrefixes)
	var unnamed []*storepb.TitleUsage
	for _, title := range slices.DeleteFunc(titles, isKeyCheckLog) {
		if title.TitleId == "" {
			unnamed = append(unnamed, title)
		} else {
			isKnown[title.TitleId] = true
		}
	}
	knownIDs := slices.Sorted(maps.Keys(isKnown))
	for _, id := range selector.TitleIds {
		offset, _ := slices.BinarySearch(knownIDs, formatDirectoryPrefix(id))
		isDirectory := offset < len(knownIDs) && strings.HasPrefix(knownIDs[offset], formatDirectoryPrefix(id))
		if isDirectory || !isKnown[id] {
			s.unnamedTitles = unnamed
		}
		if !isDirectory && !isKnown[id] {
			s.UnknownIDs = append(s.UnknownIDs, id)
		}
	}
	// A version without an ID is no longer unnamed if its hash is that of a known title.
	isKnownHash := map[uint64]bool{}
	for _, id := range knownIDs {
		isKnownHash[segment.HashTitle(id)] = true
	}
	s.unnamedTitles = slices.DeleteFunc(s.unnamedTitles, func(usage *storepb.TitleUsage) bool {
		title, _ := segment.DecodeTitleVersion(usage.Title) // No ID has the hash of the zero version.
		return isKnownHash[title.TitleHash]
	})
	return err
}

// isKeyCheckLog reports whether usage is that of a log of the cluster, which no selection includes, except for unreadable jobs.
func isKeyCheckLog(usage *storepb.TitleUsage) bool {
	title, err := segment.DecodeTitleVersion(usage.Title)
	return err == nil && (keycheck.IsLogTitle(title) || title.HoldsJobs())
}
