package sourcestate

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
)

// A missing title counts as deleted only while the mounts on which it was last found are mounted. A gateway
// keeps them in memory and, for its next start and for other gateways, in segment.TrackMounts.

const (
	mountRecordFormat = 1
	// probeWaitTimeout bounds the wait for the probe of a title whose mounts are to be recorded.
	probeWaitTimeout = time.Minute
	// maxMountListings leaves most of MaxSourceCalls to titles that exist.
	maxMountListings = 64
	// loggedMountsTimeout bounds the time for which another title's hung disk delays the answer for a missing title.
	loggedMountsTimeout = 250 * time.Millisecond
	// mountCacheBytes holds about 100,000 titles. mountBytes is the memory of an entry, and of each of its mounts.
	mountCacheBytes, mountBytes = 32 << 20, 128
)

var errUnreadableMounts = errors.New("its recorded mounts are unreadable")

// mountRecord is an object in segment.TrackMounts.
type mountRecord struct {
	Format int    `json:"format"`
	Host   string `json:"host"`
	// Scope is the result of source.MountInspector.GetMountScope.
	Scope  string         `json:"scope"`
	Mounts []source.Mount `json:"mounts"`
}

// titleMounts are the mounts on which this gateway last found a title.
type titleMounts struct {
	mounts []source.Mount
	// recordedAs is the key of index 0 of the track that is known to agree, or nil.
	recordedAs atomic.Pointer[ObjectKey]
	// nextRecord is the key of the first record that is not older than mounts, or nil if that is unknown.
	nextRecord atomic.Pointer[ObjectKey]
}

// mountMemory is nil for a catalog without directories.
type mountMemory struct {
	inspector   source.MountInspector
	host, scope string
	byTitle     *otter.Cache[string, *titleMounts]
	log         atomic.Pointer[mountLog]
	listings    *semaphore.Weighted
}

// selectMounts returns the mounts of record as this host can check them. Another host can have its own copy of a disk.
func (m *mountMemory) selectMounts(record mountRecord) []source.Mount {
	if record.Host == m.host {
		return record.Mounts
	}
	return clearFileSystemIDs(record.Mounts)
}

func newMountMemory(catalog source.Catalog) *mountMemory {
	inspector, isInspector := catalog.(source.MountInspector)
	if !isInspector || inspector.GetMountScope() == "" {
		return nil
	}
	host, _ := os.Hostname()
	return &mountMemory{
		inspector: inspector, host: host, scope: inspector.GetMountScope(), listings: semaphore.NewWeighted(maxMountListings),
		byTitle: otter.Must(&otter.Options[string, *titleMounts]{
			MaximumWeight: mountCacheBytes,
			Weigher:       func(id string, known *titleMounts) uint32 { return uint32(len(id) + mountBytes*(1+len(known.mounts))) },
		}),
	}
}

// loadMountedStatus is loadStatus, but fails for a missing title whose disk is not mounted.
func (t *Tracker) loadMountedStatus(ctx context.Context, id string, previous Status) (Status, error) {
	status, err := t.loadStatus(ctx, id, previous)
	name, nameErr := DecodeTitleID(id)
	if t.mounts == nil || err != nil || nameErr != nil {
		return status, err
	}
	if !status.HasTitle() {
		if status, err = t.confirmAbsence(ctx, id, name, previous, status); err != nil || !status.HasTitle() {
			return status, err
		}
	}
	t.observeMounts(ctx, name, status)
	return status, nil
}

// confirmAbsence repeats the look-up that gave status between two checks of the mounts, because they can change meanwhile.
func (t *Tracker) confirmAbsence(ctx context.Context, id, name string, previous, status Status) (Status, error) {
	resume := suspendSilence(ctx)
	knownMounts, knownVersion, isKnown := t.findKnownMounts(ctx, id)
	expected, err := t.checkLoggedMounts(ctx, name)
	if err != nil {
		expected, err = t.readExpectedMounts(ctx, id, knownVersion)
	}
	if resume(); isKnown {
		expected = append(expected, knownMounts...)
	} else if err != nil && previous.NotFoundErr == nil {
		return status, problem.Errorf(problem.Busy, "title %q is missing, and %w: %w", id, errUnreadableMounts, err)
	}
	if len(expected) == 0 {
		return status, nil
	}
	if err := t.mounts.inspector.CheckMounts(ctx, name, expected); err != nil {
		return status, err
	}
	if status, err = t.loadStatus(ctx, id, previous); err != nil || status.HasTitle() {
		return status, err
	}
	return status, t.mounts.inspector.CheckMounts(ctx, name, expected)
}

// checkLoggedMounts is listLoggedMounts, but fails unless all are mounted. name is that of the missing title.
func (t *Tracker) checkLoggedMounts(ctx context.Context, name string) ([]source.Mount, error) {
	logged, err := t.listLoggedMounts(ctx)
	if err != nil || len(logged) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, loggedMountsTimeout)
	defer cancel()
	return logged, t.mounts.inspector.CheckMounts(ctx, name, logged)
}

// findKnownMounts returns the mounts on which a gateway of this host last found title id, if this one has.
// They replace all records of version, which is zero if their order is unknown.
func (t *Tracker) findKnownMounts(
	ctx context.Context, id string,
) (_ []source.Mount, version segment.TitleVersion, isKnown bool) {
	known, isKnown := t.mounts.byTitle.GetIfPresent(id)
	if !isKnown {
		return nil, version, false
	}
	next := known.nextRecord.Load()
	if next == nil || next.ResetCount != t.config.View.GetResetCount() {
		return known.mounts, version, true
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := t.config.View.AcquireTitle(id, next.Title)
	defer title.Release()
	waitErr := title.WaitUntilSynchronized(ctx)
	later, err := t.readMountRecords(ctx, next.Key, countMarkers(title, segment.TrackMounts))
	if cmp.Or(waitErr, err) != nil {
		return known.mounts, version, true
	} else if len(later) == 1 && later[0].Host == t.mounts.host {
		return later[0].Mounts, next.Title, true
	}
	return append(joinMounts(later), known.mounts...), next.Title, true
}

// adoptRecordedMounts takes the recorded mounts of version for those of title id, unless a later version exists.
// Unlike a listing, that needs no permit and no majority of the store, and neither does the serving of version.
func (t *Tracker) adoptRecordedMounts(ctx context.Context, id string, version segment.TitleVersion) (isAdopted bool) {
	if _, isKnown := t.mounts.byTitle.GetIfPresent(id); isKnown {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	resetCount := t.config.View.GetResetCount()
	title := t.config.View.AcquireTitle(id, version)
	defer title.Release()
	if title.WaitUntilSynchronized(ctx) != nil || title.IsReady(segment.TrackSuperseded, 0) ||
		isMarked(title, segment.TrackReplacements) {
		return false
	}
	count := countMarkers(title, segment.TrackMounts)
	if count == 0 { // That shows a title on "/", unless version is unknown or only supplies subtitles.
		origin, err := t.versions.GetOrigin(ctx, id, version, func() error { return model.ErrNotFound })
		if err != nil {
			return false
		}
		probed := segment.TitleRef{Revision: origin.Revision}
		if _, isSubtitleVersion := probed.GetSidecarRevision(); isSubtitleVersion {
			return false
		}
	}
	records, err := t.readMountRecords(ctx, version.Key(segment.TrackMounts, 0), count)
	if err != nil {
		return false
	}
	adopted := &titleMounts{mounts: joinMounts(records)}
	adopted.nextRecord.Store(&ObjectKey{version.Key(segment.TrackMounts, count), resetCount})
	_, isAdopted = t.mounts.byTitle.SetIfAbsent(strings.Clone(id), adopted)
	return isAdopted
}

func joinMounts(records []mountRecord) (mounts []source.Mount) {
	for _, record := range records {
		mounts = append(mounts, record.Mounts...)
	}
	return mounts
}

// appliedEntryLister is a store that lists a title while it cannot commit, as storeclient.Client does.
type appliedEntryLister interface {
	ListAppliedEntries(ctx context.Context, titleID string) ([]model.Entry, error)
}

// listAvailableEntries returns the entries of title id. They can lack the latest commits while the store cannot commit.
func (t *Tracker) listAvailableEntries(ctx context.Context, id string) ([]model.Entry, error) {
	entries, err := t.config.Store.ListEntries(ctx, id)
	if lister, isLister := t.config.Store.(appliedEntryLister); isLister && err != nil {
		if applied, appliedErr := lister.ListAppliedEntries(ctx, id); appliedErr == nil {
			return applied, nil
		}
	}
	return entries, err
}

// readExpectedMounts returns the recorded mounts of the versions of title id that are not replaced, deleted or excluded.
func (t *Tracker) readExpectedMounts(
	ctx context.Context, id string, excluded segment.TitleVersion,
) (expected []source.Mount, _ error) {
	if !t.mounts.listings.TryAcquire(1) {
		return nil, fmt.Errorf("%d other missing titles are being looked up", maxMountListings)
	}
	defer t.mounts.listings.Release(1)
	ctx, cancel := context.WithTimeout(ctx, SourceTimeout/2)
	defer cancel()
	entries, err := t.listAvailableEntries(ctx, id)
	counts := CountEntries(entries)
	for first, count := range counts {
		version := first.Title
		if first.Track != segment.TrackMounts || version == excluded ||
			counts[version.Key(segment.TrackReplacements, 0)]%2 == 1 || counts[version.Key(segment.TrackDeletions, 0)]%2 == 1 {
			continue
		}
		records, readErr := t.readMountRecords(ctx, first, count)
		expected, err = append(expected, joinMounts(records)...), cmp.Or(err, readErr)
	}
	return expected, err
}

// readMountRecords returns this host's last record from first on, in a track of count. If it has none, it
// returns the last one for each set of mount points, because other hosts can have other layouts.
func (t *Tracker) readMountRecords(ctx context.Context, first segment.Key, count uint32) ([]mountRecord, error) {
	var others []mountRecord
	for ; count > first.Index; count-- {
		record, err := t.readMountRecord(ctx, first.Title.Key(segment.TrackMounts, count-1))
		switch {
		case err != nil:
			return nil, err
		case record.Scope != t.mounts.scope:
			continue
		case record.Host == t.mounts.host:
			return []mountRecord{record}, nil
		}
		replacesRecord := func(later mountRecord) bool {
			hasSamePoint := func(a, b source.Mount) bool { return a.Point == b.Point }
			return later.Host == record.Host || slices.EqualFunc(later.Mounts, record.Mounts, hasSamePoint)
		}
		if record.Mounts = t.mounts.selectMounts(record); !slices.ContainsFunc(others, replacesRecord) {
			others = append(others, record)
		}
	}
	return others, nil
}

func clearFileSystemIDs(mounts []source.Mount) []source.Mount {
	mounts = slices.Clone(mounts)
	for index := range mounts {
		mounts[index].FileSystemID = ""
	}
	return mounts
}

// observeMounts keeps the earlier mounts after a failure. The next refresh of the status tries again.
func (t *Tracker) observeMounts(ctx context.Context, name string, status Status) {
	id := status.Title.ID
	// Without the names of the chunks, their disk could be unmounted already.
	isPartial := sealed.IsManifestName(name) && len(status.chunks.names) == 0
	known, isKnown := t.mounts.byTitle.GetIfPresent(id)
	mounts, err := t.mounts.inspector.FindMounts(ctx, name, status.chunks.names)
	if err != nil {
		return
	} else if !isKnown || !isPartial && !slices.Equal(known.mounts, mounts) {
		known = &titleMounts{mounts: mounts}
		t.mounts.byTitle.Set(strings.Clone(id), known)
	}
	t.audits.DoChan(fmt.Sprintf("%s %s mounts %p", id, status.Title.Revision, known), func() (any, error) {
		return nil, t.recordMounts(status.Title, known, isPartial)
	})
}

// recordMounts adds a record to the current generation of ref once that is probed, unless the records agree with known.
func (t *Tracker) recordMounts(ref segment.TitleRef, known *titleMounts, isPartial bool) error {
	ctx, cancel := context.WithTimeout(t.lifetime, probeWaitTimeout)
	defer cancel()
	ref, err := t.versions.SkipEndedGenerations(ctx, ref)
	first := ObjectKey{ref.Key(segment.TrackMounts, 0), t.config.View.GetResetCount()}
	if err != nil {
		return err
	}
	title := t.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	count := countMarkers(title, segment.TrackMounts)
	if !isPartial {
		known.nextRecord.Store(&ObjectKey{ref.Key(segment.TrackMounts, count), first.ResetCount})
	}
	if recordedAs := known.recordedAs.Load(); recordedAs != nil && *recordedAs == first ||
		count == 0 && len(known.mounts) == 0 || count > 0 && isPartial || count >= maxMarkerCount {
		return nil
	}
	records, err := t.readMountRecords(ctx, first.Key, count)
	if err != nil {
		return err
	}
	differs := func(record mountRecord) bool {
		if record.Host != t.mounts.host {
			return !slices.Equal(record.Mounts, clearFileSystemIDs(known.mounts))
		}
		return !slices.Equal(record.Mounts, known.mounts)
	}
	if len(records) > 0 && !slices.ContainsFunc(records, differs) {
		known.recordedAs.Store(&first)
		return nil
	}
	if _, err := t.versions.GetOrigin(ctx, ref.ID, ref.TitleVersion, func() error { return nil }); err != nil {
		return err
	}
	if err := t.logMounts(ctx, known.mounts); err != nil {
		return err
	}
	return t.publishMountRecord(ctx, ref.Key(segment.TrackMounts, count), known.mounts)
}
