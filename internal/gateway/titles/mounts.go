package titles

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
	// maxMountListings leaves most of maxSourceCalls to titles that exist.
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
	recordedAs atomic.Pointer[manifestKey]
	// nextRecord is the key of the first record that is not older than mounts, or nil if that is unknown.
	nextRecord atomic.Pointer[manifestKey]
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
func (r *Resolver) loadMountedStatus(ctx context.Context, id string, previous sourceStatus) (sourceStatus, error) {
	status, err := r.loadStatus(ctx, id, previous)
	name, nameErr := decodeTitleID(id)
	if r.mounts == nil || err != nil || nameErr != nil {
		return status, err
	}
	if !status.hasTitle() {
		if status, err = r.confirmAbsence(ctx, id, name, previous, status); err != nil || !status.hasTitle() {
			return status, err
		}
	}
	r.observeMounts(ctx, name, status)
	return status, nil
}

// confirmAbsence repeats the look-up that gave status between two checks of the mounts, because they can change meanwhile.
func (r *Resolver) confirmAbsence(ctx context.Context, id, name string, previous, status sourceStatus) (sourceStatus, error) {
	knownMounts, knownVersion, isKnown := r.findKnownMounts(ctx, id)
	expected, err := r.checkLoggedMounts(ctx, name)
	if err != nil {
		expected, err = r.readExpectedMounts(ctx, id, knownVersion)
	}
	if isKnown {
		expected = append(expected, knownMounts...)
	} else if err != nil && previous.notFoundErr == nil {
		return status, problem.Errorf(problem.Busy, "title %q is missing, and %w: %w", id, errUnreadableMounts, err)
	}
	if len(expected) == 0 {
		return status, nil
	}
	if err := r.mounts.inspector.CheckMounts(ctx, name, expected); err != nil {
		return status, err
	}
	if status, err = r.loadStatus(ctx, id, previous); err != nil || status.hasTitle() {
		return status, err
	}
	return status, r.mounts.inspector.CheckMounts(ctx, name, expected)
}

// checkLoggedMounts is listLoggedMounts, but fails unless all are mounted. name is that of the missing title.
func (r *Resolver) checkLoggedMounts(ctx context.Context, name string) ([]source.Mount, error) {
	logged, err := r.listLoggedMounts(ctx)
	if err != nil || len(logged) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, loggedMountsTimeout)
	defer cancel()
	return logged, r.mounts.inspector.CheckMounts(ctx, name, logged)
}

// findKnownMounts returns the mounts on which a gateway of this host last found title id, if this one has.
// They replace all records of version, which is zero if their order is unknown.
func (r *Resolver) findKnownMounts(
	ctx context.Context, id string,
) (_ []source.Mount, version segment.TitleVersion, isKnown bool) {
	known, isKnown := r.mounts.byTitle.GetIfPresent(id)
	if !isKnown {
		return nil, version, false
	}
	next := known.nextRecord.Load()
	if next == nil || next.resetCount != r.config.View.GetResetCount() {
		return known.mounts, version, true
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	title := r.config.View.AcquireTitle(id, next.Title)
	defer title.Release()
	waitErr := title.WaitUntilSynchronized(ctx)
	later, err := r.readMountRecords(ctx, next.Key, countMarkers(title, segment.TrackMounts))
	if cmp.Or(waitErr, err) != nil {
		return known.mounts, version, true
	} else if len(later) == 1 && later[0].Host == r.mounts.host {
		return later[0].Mounts, next.Title, true
	}
	return append(joinMounts(later), known.mounts...), next.Title, true
}

// adoptRecordedMounts takes the recorded mounts of version for those of title id, unless a later version exists.
// Unlike a listing, that needs no permit and no majority of the store, and neither does the serving of version.
func (r *Resolver) adoptRecordedMounts(ctx context.Context, id string, version segment.TitleVersion) (isAdopted bool) {
	if _, isKnown := r.mounts.byTitle.GetIfPresent(id); isKnown {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	resetCount := r.config.View.GetResetCount()
	title := r.config.View.AcquireTitle(id, version)
	defer title.Release()
	if title.WaitUntilSynchronized(ctx) != nil || title.IsReady(segment.TrackSuperseded, 0) ||
		isMarked(title, segment.TrackReplacements) {
		return false
	}
	count := countMarkers(title, segment.TrackMounts)
	if count == 0 { // That shows a title on "/", unless version is unknown or only supplies subtitles.
		manifest, err := r.GetManifest(ctx, id, version, func() error { return model.ErrNotFound })
		if err != nil {
			return false
		}
		probed := segment.TitleRef{Revision: manifest.Origin.Revision}
		if _, isSubtitleVersion := probed.GetSidecarRevision(); isSubtitleVersion {
			return false
		}
	}
	records, err := r.readMountRecords(ctx, version.Key(segment.TrackMounts, 0), count)
	if err != nil {
		return false
	}
	adopted := &titleMounts{mounts: joinMounts(records)}
	adopted.nextRecord.Store(&manifestKey{version.Key(segment.TrackMounts, count), resetCount})
	_, isAdopted = r.mounts.byTitle.SetIfAbsent(strings.Clone(id), adopted)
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

// readExpectedMounts returns the recorded mounts of the versions of title id that are not replaced, deleted or excluded.
func (r *Resolver) readExpectedMounts(
	ctx context.Context, id string, excluded segment.TitleVersion,
) (expected []source.Mount, _ error) {
	if !r.mounts.listings.TryAcquire(1) {
		return nil, fmt.Errorf("%d other missing titles are being looked up", maxMountListings)
	}
	defer r.mounts.listings.Release(1)
	ctx, cancel := context.WithTimeout(ctx, sourceTimeout/2)
	defer cancel()
	entries, err := r.config.Store.ListEntries(ctx, id)
	if lister, isLister := r.config.Store.(appliedEntryLister); isLister && err != nil {
		if applied, appliedErr := lister.ListAppliedEntries(ctx, id); appliedErr == nil {
			entries, err = applied, nil
		}
	}
	counts := countEntries(entries)
	for first, count := range counts {
		version := first.Title
		if first.Track != segment.TrackMounts || version == excluded ||
			counts[version.Key(segment.TrackReplacements, 0)]%2 == 1 || counts[version.Key(segment.TrackDeletions, 0)]%2 == 1 {
			continue
		}
		records, readErr := r.readMountRecords(ctx, first, count)
		expected, err = append(expected, joinMounts(records)...), cmp.Or(err, readErr)
	}
	return expected, err
}

// readMountRecords returns this host's last record from first on, in a track of count. If it has none, it
// returns the last one for each set of mount points, because other hosts can have other layouts.
func (r *Resolver) readMountRecords(ctx context.Context, first segment.Key, count uint32) ([]mountRecord, error) {
	var others []mountRecord
	for ; count > first.Index; count-- {
		record, err := r.readMountRecord(ctx, first.Title.Key(segment.TrackMounts, count-1))
		switch {
		case err != nil:
			return nil, err
		case record.Scope != r.mounts.scope:
			continue
		case record.Host == r.mounts.host:
			return []mountRecord{record}, nil
		}
		replacesRecord := func(later mountRecord) bool {
			hasSamePoint := func(a, b source.Mount) bool { return a.Point == b.Point }
			return later.Host == record.Host || slices.EqualFunc(later.Mounts, record.Mounts, hasSamePoint)
		}
		if record.Mounts = r.mounts.selectMounts(record); !slices.ContainsFunc(others, replacesRecord) {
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
func (r *Resolver) observeMounts(ctx context.Context, name string, status sourceStatus) {
	id := status.title.ID
	// Without the names of the chunks, their disk could be unmounted already.
	isPartial := sealed.IsManifestName(name) && len(status.chunks.names) == 0
	known, isKnown := r.mounts.byTitle.GetIfPresent(id)
	mounts, err := r.mounts.inspector.FindMounts(ctx, name, status.chunks.names)
	if err != nil {
		return
	} else if !isKnown || !isPartial && !slices.Equal(known.mounts, mounts) {
		known = &titleMounts{mounts: mounts}
		r.mounts.byTitle.Set(strings.Clone(id), known)
	}
	r.audits.DoChan(fmt.Sprintf("%s %s mounts %p", id, status.title.Revision, known), func() (any, error) {
		return nil, r.recordMounts(status.title, known, isPartial)
	})
}

// recordMounts adds a record to the current generation of ref once that is probed, unless the records agree with known.
func (r *Resolver) recordMounts(ref segment.TitleRef, known *titleMounts, isPartial bool) error {
	ctx, cancel := context.WithTimeout(r.lifetime, probeWaitTimeout)
	defer cancel()
	ref, err := r.skipEndedGenerations(ctx, ref)
	first := manifestKey{ref.Key(segment.TrackMounts, 0), r.config.View.GetResetCount()}
	if err != nil {
		return err
	}
	title := r.config.View.AcquireTitle(ref.ID, ref.TitleVersion)
	defer title.Release()
	count := countMarkers(title, segment.TrackMounts)
	if !isPartial {
		known.nextRecord.Store(&manifestKey{ref.Key(segment.TrackMounts, count), first.resetCount})
	}
	if recordedAs := known.recordedAs.Load(); recordedAs != nil && *recordedAs == first ||
		count == 0 && len(known.mounts) == 0 || count > 0 && isPartial || count >= maxMarkerCount {
		return nil
	}
	records, err := r.readMountRecords(ctx, first.Key, count)
	if err != nil {
		return err
	}
	differs := func(record mountRecord) bool {
		if record.Host != r.mounts.host {
			return !slices.Equal(record.Mounts, clearFileSystemIDs(known.mounts))
		}
		return !slices.Equal(record.Mounts, known.mounts)
	}
	if len(records) > 0 && !slices.ContainsFunc(records, differs) {
		known.recordedAs.Store(&first)
		return nil
	}
	if _, err := r.GetManifest(ctx, ref.ID, ref.TitleVersion, func() error { return nil }); err != nil {
		return err
	}
	if err := r.logMounts(ctx, known.mounts); err != nil {
		return err
	}
	return r.publishMountRecord(ctx, ref.Key(segment.TrackMounts, count), known.mounts)
}
