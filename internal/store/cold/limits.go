package cold

import (
	"cmp"
	"context"
	"iter"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/metadata/index"
)

// maxAgeCheckInterval is the longest delay between two searches for titles that exceed Config.MaxUnwatchedAge.
const maxAgeCheckInterval = 10 * time.Second

// bufferLimiter is the state of the goroutine that enforces Config.MaxEntryCount and Config.MaxUnwatchedAge.
type bufferLimiter struct {
	*mover
	segments, metadata entryLimit
	ageCheckTime       time.Time
}

// entryLimit is the state of the moves that lower one count of entries.
type entryLimit struct {
	isMetadata bool
	// isExceeded is set above Config.MaxEntryCount, and until the count is marginPercent lower.
	isExceeded bool
	// cursor is the last title that was visited. A title that is being watched returns to the order at its
	// old position with each commit, so starting at the first one would move the same few titles in tiny packs.
	cursor index.Title
	// pinnedCounts holds the entries of the pinned titles before cursor. A watch puts a title ahead of cursor again.
	pinnedCounts map[segment.TitleVersion]int64
	// movesPinned is set if the previous pass has found that pinned titles take half of the limit.
	movesPinned bool
}

func newBufferLimiter(tier *Tier) *bufferLimiter {
	return &bufferLimiter{
		mover:    newMover(tier),
		segments: entryLimit{pinnedCounts: map[segment.TitleVersion]int64{}},
		metadata: entryLimit{pinnedCounts: map[segment.TitleVersion]int64{}, isMetadata: true},
	}
}

func (l *bufferLimiter) enforceLimits(ctx context.Context) (err error) {
	policy, err := l.LoadRetentionPolicy()
	if err != nil || !l.canMove() {
		return err
	}
	defer func() { l.hasFailedLimitMove.Store(err != nil) }()
	// The rounds are short, so that no limit waits for another, and a new pin applies soon.
	runRound := func(candidates iter.Seq2[candidate, error], isNeeded func() bool) error {
		startTime := time.Now()
		return l.moveTitles(ctx, candidates, func() bool { return isNeeded() && time.Since(startTime) < maxAgeCheckInterval })
	}
	pins := admin.NewPinSet(policy)
	for _, limit := range []*entryLimit{&l.segments, &l.metadata} {
		if l.updateExcess(limit) {
			err = cmp.Or(err, runRound(l.scanFromCursor(limit, pins), func() bool { return l.updateExcess(limit) }))
		}
	}
	if l.MaxUnwatchedAge > 0 && time.Since(l.ageCheckTime) > min(l.MaxUnwatchedAge/4, maxAgeCheckInterval) {
		l.ageCheckTime = time.Now()
		err = cmp.Or(err, runRound(l.scanOldTitles(pins), func() bool { return true }))
	}
	return err
}

func (e *entryLimit) selectCount(segmentCount, metadataCount int64) int64 {
	if e.isMetadata {
		return metadataCount
	}
	return segmentCount
}

// updateExcess returns the new value of limit.isExceeded.
func (l *bufferLimiter) updateExcess(limit *entryLimit) bool {
	threshold := l.MaxEntryCount
	if limit.isExceeded {
		threshold -= l.MaxEntryCount * marginPercent / 100
	}
	limit.isExceeded = l.MaxEntryCount > 0 && limit.selectCount(l.index.GetUsage().CountEntries()) > threshold
	return limit.isExceeded
}

// scanFromCursor yields the titles from limit.cursor to the most recently watched one, and then resets the cursor.
func (l *bufferLimiter) scanFromCursor(limit *entryLimit, pins admin.PinSet) iter.Seq2[candidate, error] {
	return func(yield func(candidate, error) bool) {
		for title, err := range l.index.ScanOrder(selectOrder(limit.isMetadata), limit.cursor) {
			limit.cursor = title
			found := newCandidate(title, pins, limit.isMetadata)
			if err == nil && found.isPinned {
				var totals index.Totals
				totals, err = l.index.GetTotals(title.TitleVersion)
				limit.pinnedCounts[title.TitleVersion] = limit.selectCount(totals.Usage.CountEntries())
			}
			if (err != nil || !found.isPinned || limit.movesPinned) && !yield(found, err) {
				return
			}
		}
		var pinnedCount int64
		for _, count := range limit.pinnedCounts {
			pinnedCount += count
		}
		limit.cursor, limit.movesPinned = index.Title{}, 2*pinnedCount > l.MaxEntryCount
		clear(limit.pinnedCounts)
	}
}

// scanOldTitles yields the titles that are not pinned, and have been unwatched for Config.MaxUnwatchedAge.
func (l *bufferLimiter) scanOldTitles(pins admin.PinSet) iter.Seq2[candidate, error] {
	return func(yield func(candidate, error) bool) {
		for title, err := range l.index.ScanOrder(index.OrderUnpackedSegments, index.Title{}) {
			found := newCandidate(title, pins, false)
			switch {
			case err == nil && title.WatchedAt.IsZero():
				if l.ownsTitle(title.TitleVersion, l.Pool.GetColdTierNodes().Writable) {
					l.MarkWatched(title.TitleVersion) // Its age counts from now.
				}
			case err == nil && time.Since(title.WatchedAt) < l.MaxUnwatchedAge:
				return
			case !found.isPinned && !yield(found, err):
				return
			}
		}
	}
}
