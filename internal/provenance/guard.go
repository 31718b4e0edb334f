// Package provenance keeps two contents of a source file out of one title version.
//
// The revision of a plain file misses an edit that keeps its size, its modification
// time and both ends. So the index entry of each object holds a digest of the source
// blocks that it was made from. A file whose stamp may have changed is compared with
// those digests, and a difference supersedes the version. journal/source-changes.md
// has the alternatives.
package provenance

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const (
	recordFormat = 1
	// recordIndexCount is the number of indexes over which the records of later copies are spread.
	recordIndexCount = 1 << 28
	// clockMargin allows for coarse file times, and for the offset between the clocks of two machines.
	clockMargin = 2 * time.Second
	// checkTimeout allows a comparison to read 40 GB at 25 MB/s.
	checkTimeout             = 30 * time.Minute
	maxConcurrentComparisons = 4
	maxAcceptedCopies        = 50_000
)

// Store is the part of the store's client that a Guard uses.
type Store interface {
	Get(ctx context.Context, key segment.Key) (storeclient.Object, error)
	PublishContent(ctx context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error)
	// GetEpoch changes whenever the store can have been restored from a backup.
	GetEpoch() uint64
	ListEntries(ctx context.Context, titleID string) ([]model.Entry, error)
	ListCompleteEntries(ctx context.Context, titleID string, version segment.TitleVersion) ([]model.Entry, error)
}

// Config configures a Guard.
type Config struct {
	Catalog source.Catalog
	Store   Store
	// Profile is the encoding profile of the title versions.
	Profile string
	// TrustsOlderCopies compares only samples of a copy that was on another machine before the version's first record.
	// That saves each such machine a read of all that others have encoded of the title. It is off because copies that
	// differ elsewhere would mix in one version. Turn it on if they are verified by checksum: see journal/source-changes.md.
	TrustsOlderCopies bool
}

// copyRecord states that a copy of the source matches a version. The first is at
// index 0 of segment.TrackSourceCopies, and each later one at a hash of its stamp.
type copyRecord struct {
	Format       int          `json:"format"`
	Stamp        source.Stamp `json:"stamp"`
	HostName     string       `json:"host_name"`
	RecordedAt   time.Time    `json:"recorded_at"`
	SampleDigest uint64       `json:"sample_digest"`
	// epoch precedes the reads of the store on which a new record is based.
	epoch uint64
}

type copyKey struct {
	title segment.TitleVersion
	stamp source.Stamp
	// epoch is that of the store, because a restore can undo the copy's record.
	epoch uint64
}

// checkRole is the reason for a check.
type checkRole int

const (
	roleReader checkRole = iota
	// roleEncoder has started a task, whose version a restore can have undone.
	roleEncoder
	// rolePublisher may store the first record of a version that has no manifest.
	rolePublisher
)

// errNotProbed means that a check has stored no record, because that would bring back a version that a restore has undone.
var errNotProbed = errors.New("the version has no manifest")

// Guard checks source files against title versions. It is safe for concurrent use.
type Guard struct {
	config     Config
	hostName   string
	accepted   *otter.Cache[copyKey, struct{}]
	hashers    *otter.Cache[hasherKey, *blockHasher]
	logReaders *otter.Cache[copyKey, *logReader]
	checks     singleflight.Group
	// comparisons bounds the checks that read a changed file. No accepted file waits for it.
	comparisons *semaphore.Weighted
}

// NewGuard returns a guard that has accepted no file.
func NewGuard(config Config) *Guard {
	hostName, _ := os.Hostname() // Machines without a name count as one, and so compare more.
	return &Guard{
		config: config, hostName: hostName, comparisons: semaphore.NewWeighted(maxConcurrentComparisons),
		accepted: otter.Must(&otter.Options[copyKey, struct{}]{MaximumSize: maxAcceptedCopies}), hashers: newHasherCache(),
		logReaders: otter.Must(&otter.Options[copyKey, *logReader]{MaximumSize: maxLogReaders}),
	}
}

// CheckTitle supersedes title, and fails with problem.VersionGone, if its source differs from what is stored of it.
func (g *Guard) CheckTitle(ctx context.Context, title segment.TitleRef) error {
	file, err := g.openStamped(ctx, title)
	if file == nil {
		return err
	}
	if err := waitForCheck(ctx, title, g.startCheck(title, file, roleReader)); !errors.Is(err, errNotProbed) {
		return err
	}
	return nil
}

// SupersedeVersion makes gateways move on to the next generation of title. It returns
// problem.VersionGone on success. cause is stored unsealed. epoch is the storeclient.Content.Epoch of the stored evidence.
func (g *Guard) SupersedeVersion(ctx context.Context, title segment.TitleRef, cause []byte, epoch *uint64) error {
	key := title.Key(segment.TrackSuperseded, 0)
	if _, _, err := g.config.Store.PublishContent(ctx, key, storeclient.Content{Data: cause, Epoch: epoch}); err != nil {
		return fmt.Errorf("supersede version %s of title %s: %w", title.Version, title.ID, err)
	}
	return problem.Errorf(problem.VersionGone,
		"version %s of title %q was superseded: get the title again for its new URLs", title.Version, title.ID)
}

// openStamped returns nil if the revision of title changes with every edit.
func (g *Guard) openStamped(ctx context.Context, title segment.TitleRef) (source.StampedFile, error) {
	inspector, isInspector := g.config.Catalog.(source.Inspector)
	name, err := segment.DecodeTitleID(title.ID)
	if err != nil || !isInspector {
		return nil, err
	}
	return inspector.OpenStamped(ctx, name, title.GetSourceRevision())
}

func waitForCheck(ctx context.Context, title segment.TitleRef, results <-chan singleflight.Result) error {
	if results == nil {
		return nil
	}
	select {
	case result := <-results:
		return result.Err
	case <-ctx.Done():
		return fmt.Errorf("compare the source of title %s with its stored segments: %w", title.ID, ctx.Err())
	}
}

// startCheck returns nil if file is already accepted. A check outlives the task
// that started it, because a long comparison would otherwise never end.
func (g *Guard) startCheck(title segment.TitleRef, file source.StampedFile, role checkRole) <-chan singleflight.Result {
	key := copyKey{title.TitleVersion, file.GetStamp(), g.config.Store.GetEpoch()}
	if _, isAccepted := g.accepted.GetIfPresent(key); isAccepted {
		return nil
	}
	return g.checks.DoChan(fmt.Sprint(key), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), checkTimeout)
		defer cancel()
		for ; ; role = min(role, roleEncoder) {
			epoch := g.config.Store.GetEpoch()
			isMatch, err := g.checkCopy(ctx, title, file, role)
			if err == nil && isMatch {
				g.accepted.Set(key, struct{}{})
			} else if err == nil {
				err = g.rejectCopy(ctx, title, key.stamp, &epoch)
			}
			if !errors.Is(err, storeclient.ErrEpochEnded) {
				return nil, err
			}
		}
	})
}

func (g *Guard) checkCopy(
	ctx context.Context, title segment.TitleRef, file source.StampedFile, role checkRole,
) (isMatch bool, err error) {
	own := copyRecord{Format: recordFormat, Stamp: file.GetStamp(), HostName: g.hostName, RecordedAt: time.Now()}
	if own.SampleDigest, err = hashSamples(ctx, file); err != nil {
		return false, err
	}
	own.epoch = g.config.Store.GetEpoch()
	firstKey := title.Key(segment.TrackSourceCopies, 0)
	first, err := g.readRecord(ctx, firstKey)
	if errors.Is(err, model.ErrNotFound) && role != rolePublisher {
		if _, err := g.config.Store.Get(ctx, title.Key(segment.TrackManifest, 0)); errors.Is(err, model.ErrNotFound) {
			return false, errNotProbed
		} else if err != nil {
			return false, err
		}
	}
	if errors.Is(err, model.ErrNotFound) {
		if err = g.publishRecord(ctx, firstKey, own); err == nil {
			first, err = g.readRecord(ctx, firstKey)
		}
	}
	if err != nil || first.SampleDigest != own.SampleDigest {
		return false, err
	}
	isOlderCopy := own.HostName != first.HostName && time.Unix(0, own.Stamp.ChangeTime).Add(clockMargin).Before(first.RecordedAt)
	if own.Stamp == first.Stamp || isOlderCopy && g.config.TrustsOlderCopies {
		return true, nil
	}
	if role != roleReader && (own.HostName != first.HostName || own.Stamp.Inode != first.Stamp.Inode) {
		return true, g.recordSeveralCopies(ctx, title, own) // Each publish then compares.
	}
	ownKey := title.Key(segment.TrackSourceCopies, 1+uint32(xxhash.Sum64(formatStamp(own.Stamp))%recordIndexCount))
	if recorded, err := g.readRecord(ctx, ownKey); err == nil && recorded.Stamp == own.Stamp {
		return true, nil
	}
	if err := g.comparisons.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer g.comparisons.Release(1)
	if _, err := g.compareWithEntries(ctx, title, file); errors.Is(err, errMismatch) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	return true, g.publishRecord(ctx, ownKey, own)
}

// rejectCopy supersedes title, whose content differs from the copy with stamp. Each copy
// does so only once: copies that differ from each other would create generations without end.
func (g *Guard) rejectCopy(ctx context.Context, title segment.TitleRef, stamp source.Stamp, epoch *uint64) error {
	cause := formatStamp(stamp)
	if hasSuperseded, err := g.HasSupersessionCause(ctx, title, cause); err != nil {
		return err
	} else if hasSuperseded {
		return newDivergenceError(title)
	}
	return g.SupersedeVersion(ctx, title, cause, epoch)
}

// HasSupersessionCause reports whether an earlier generation of title was superseded with cause, and is not purged.
func (g *Guard) HasSupersessionCause(ctx context.Context, title segment.TitleRef, cause []byte) (bool, error) {
	for generation := title.Generation.GetSeries().GetFirstGeneration(); generation < title.Generation; generation++ {
		earlier := segment.NewTitleRef(title.ID, title.Revision, g.config.Profile, generation)
		marker, err := g.config.Store.Get(ctx, earlier.Key(segment.TrackSuperseded, 0))
		if err != nil && !errors.Is(err, model.ErrNotFound) && !errors.Is(err, model.ErrRetired) {
			return false, fmt.Errorf("read why version %s of title %s was superseded: %w", earlier.Version, title.ID, err)
		} else if bytes.Equal(marker.Data, cause) {
			return true, nil
		}
	}
	return false, nil
}

func newDivergenceError(title segment.TitleRef) error {
	return problem.Errorf(problem.SourceUnavailable, "the nodes have different copies of title %q", title.ID)
}

func formatStamp(stamp source.Stamp) []byte {
	return fmt.Appendf(nil, "inode %d, ctime %d", stamp.Inode, stamp.ChangeTime)
}

func (g *Guard) readRecord(ctx context.Context, key segment.Key) (record copyRecord, err error) {
	object, err := g.config.Store.Get(ctx, key)
	if err != nil {
		return record, err
	}
	if json.Unmarshal(object.Data, &record) != nil || record.Format != recordFormat {
		return record, fmt.Errorf("source record %s is not in format %d", key, recordFormat)
	}
	return record, nil
}

func (g *Guard) publishRecord(ctx context.Context, key segment.Key, record copyRecord) error {
	data, err := json.Marshal(record)
	if err == nil {
		_, _, err = g.config.Store.PublishContent(ctx, key, storeclient.Content{Data: data, Epoch: &record.epoch})
	}
	return err
}
