package cold

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"path"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/wait"
)

const (
	maxConcurrentListings = 32
	// scanTimeout bounds a listing of all title versions.
	scanTimeout = time.Hour
	// minThrottledDelay is the first delay after a server has refused a listing for its rate.
	minThrottledDelay = 250 * time.Millisecond
)

// These match the two elements of model.FormatPackDirectory.
var (
	hashPrefixPattern     = regexp.MustCompile(`^[0-9a-f]{3}/?$`)
	titleDirectoryPattern = regexp.MustCompile(`^([0-9a-f]{16})-([0-9a-f]{16})/?$`)
)

// StoredVersion describes a title version that has objects in the tier.
type StoredVersion struct {
	segment.TitleVersion
	// TitleID is empty if neither the index nor a pack records it.
	TitleID   string
	PackBytes int64
}

// ListVersions returns the versions of the title id.
func (t *Tier) ListVersions(ctx context.Context, id string) (versions []StoredVersion, err error) {
	titleHash := segment.HashTitle(id)
	parent := path.Dir(t.formatTitleDirectory(segment.TitleVersion{TitleHash: titleHash}))
	err = t.callIfUsed(ctx, deletionTimeout, func(ctx context.Context) error {
		versions, err = t.listParentDirectory(ctx, parent, func(title segment.TitleVersion) (string, bool, error) {
			return id, title.TitleHash == titleHash, nil
		})
		return err
	})
	return versions, err
}

// ScanVersions lists the whole tier. It returns the versions whose title ID matches, and those without a known
// ID that the index lacks. After a restore, only the packs name the titles that were first stored after the backup.
func (t *Tier) ScanVersions(ctx context.Context, matchesID func(string) bool) (versions []StoredVersion, err error) {
	selectVersion := func(title segment.TitleVersion) (id string, isSelected bool, err error) {
		id, isStored, err := t.index.FindTitleID(title)
		return id, (id == "" && !isStored) || matchesID(id), err
	}
	var mutex sync.Mutex
	err = t.callIfUsed(ctx, scanTimeout, func(ctx context.Context) error {
		listings, ctx := errgroup.WithContext(ctx)
		listings.SetLimit(maxConcurrentListings)
		for parent, err := range t.listDirectory(ctx, path.Clean(t.formatObjectName(""))) {
			if err != nil {
				return cmp.Or(listings.Wait(), err)
			} else if !hashPrefixPattern.MatchString(parent.Name) {
				continue
			}
			listings.Go(func() error {
				listed, err := t.listParentDirectory(ctx, path.Clean(t.formatObjectName(parent.Name)), selectVersion)
				mutex.Lock()
				defer mutex.Unlock()
				for _, version := range listed {
					if version.TitleID == "" || matchesID(version.TitleID) {
						versions = append(versions, version)
					}
				}
				return err
			})
		}
		return listings.Wait()
	})
	return versions, err
}

// callIfUsed is callWhileMounted at the location of the majority. It skips call if no move can have completed.
func (t *Tier) callIfUsed(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	if !t.IsInUse() || (t.isNeverShared() && t.isConfiguredOnMinority()) {
		return nil
	}
	return t.callWhileMounted(ctx, timeout, func(ctx context.Context) error {
		if err := t.checkSharedLocation(); err != nil {
			return err
		}
		return call(ctx)
	})
}

// repeatWhileThrottled returns the first result of request that is not a refusal for its rate, or the last one when ctx ends.
func repeatWhileThrottled(ctx context.Context, request func() error) error {
	for backoff := wait.NewBackoff(minThrottledDelay, maxRetryDelay); ; {
		if err := request(); !errors.Is(err, source.ErrThrottled) || backoff.Sleep(ctx) != nil {
			return err
		}
	}
}

// listDirectory yields no entry for a missing directory, and an error for one that cannot be read.
// It slows down for a server that limits the rate, because one failure discards a whole scan.
func (t *Tier) listDirectory(ctx context.Context, directory string) iter.Seq2[objectstore.Entry, error] {
	return func(yield func(objectstore.Entry, error) bool) {
		var last objectstore.Entry
		err := repeatWhileThrottled(ctx, func() error {
			for entry, err := range t.objects.ListDirectory(ctx, directory, last) {
				if err != nil || !yield(entry, nil) {
					return err
				}
				last = entry
			}
			return nil
		})
		if err != nil && problem.GetCode(err) != problem.TitleNotFound {
			yield(objectstore.Entry{}, err)
		}
	}
}

// listParentDirectory returns the selected versions below parent. If selectVersion returns no ID, it reads that of a pack.
func (t *Tier) listParentDirectory(
	ctx context.Context, parent string, selectVersion func(segment.TitleVersion) (id string, isSelected bool, err error),
) (versions []StoredVersion, _ error) {
	for directory, err := range t.listDirectory(ctx, parent) {
		fields := titleDirectoryPattern.FindStringSubmatch(directory.Name)
		if err != nil {
			return nil, err
		} else if fields == nil {
			continue
		}
		var title segment.TitleVersion
		title.TitleHash, _ = strconv.ParseUint(fields[1], 16, 64) // titleDirectoryPattern has validated both.
		title.Version, _ = segment.ParseVersion(fields[2])
		id, isSelected, err := selectVersion(title)
		version := StoredVersion{TitleVersion: title, TitleID: id}
		if err == nil && isSelected {
			isSelected, err = t.inspectVersion(ctx, &version)
		}
		if err != nil {
			return nil, err
		} else if isSelected {
			versions = append(versions, version)
		}
	}
	return versions, nil
}

// inspectVersion sets version.PackBytes, and version.TitleID if that is empty.
func (t *Tier) inspectVersion(ctx context.Context, version *StoredVersion) (hasObjects bool, _ error) {
	directory := t.formatTitleDirectory(version.TitleVersion)
	for entry, err := range t.listDirectory(ctx, directory) {
		if err == nil && version.TitleID == "" && strings.HasSuffix(entry.Name, ".pack") {
			var prefix []byte
			pack := objectstore.Object{Name: path.Join(directory, entry.Name)}
			err = repeatWhileThrottled(ctx, func() (err error) {
				prefix, err = objectstore.ReadBytes(ctx, t.objects, pack, 0, min(entry.Size, maxTitleRowEnd))
				return err
			})
			if version.TitleID = decodeTitleID(prefix, version.TitleHash); problem.GetCode(err) == problem.TitleNotFound {
				continue // It was deleted after the listing.
			}
		}
		if err != nil {
			return false, fmt.Errorf("inspect %s: %w", directory, err)
		}
		hasObjects, version.PackBytes = true, version.PackBytes+entry.Size
	}
	return hasObjects, nil
}
