package provenance

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// File is the source of one task. It records the blocks that the task reads, unless
// the file's revision changes with every edit. It is safe for concurrent use.
type File struct {
	source.File
	guard *Guard
	title segment.TitleRef
	// stamped is nil if nothing is recorded.
	stamped source.StampedFile
	hasher  blockHasher
	// announcedEpochs holds, by provenance, the store's epoch in which preparePublish has announced it.
	announcedEpochs      sync.Map
	hasStartedComparison bool
}

// TrackFile wraps the source of title, and starts to check it while the task runs.
func (g *Guard) TrackFile(title segment.TitleRef, file source.File) *File {
	stamped, isStamped := file.(source.StampedFile)
	if !isStamped {
		return &File{File: file, guard: g}
	}
	g.startCheck(title, stamped, roleEncoder)
	return &File{
		File: file, guard: g, title: title, stamped: stamped, hasher: blockHasher{readAt: file.ReadAt, fileBytes: file.Size()},
	}
}

// ReadAt implements source.File.
func (f *File) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(ctx, buffer, offset)
	if f.stamped == nil || count == 0 {
		return count, err
	}
	for index := offset / blockBytes; index*blockBytes < offset+int64(count); index++ {
		if _, err := f.hasher.hashBlock(ctx, uint32(index)); err != nil {
			return 0, err
		}
	}
	return count, err
}

// GetProvenance returns the provenance of everything read so far, or nil if nothing is
// recorded. It fails unless the file matches the version.
func (f *File) GetProvenance(ctx context.Context) ([]byte, error) {
	provenance, err := f.GetPartProvenance(ctx)
	if err != nil || f.stamped == nil {
		return nil, err
	}
	_, err = f.guard.compareWithOtherCopies(ctx, f.title, f.stamped, time.Now(), nil)
	return provenance, err
}

// StartComparison starts those comparisons for Publish that can read the whole file or need the cold tier, and
// returns a function that waits for them. It must precede concurrent calls of other methods.
func (f *File) StartComparison(ctx context.Context) (waitForResult func() error) {
	if f.stamped == nil {
		return func() error { return nil }
	}
	f.hasStartedComparison = true
	waitForResult = sync.OnceValue(func() error {
		if err := waitForCheck(ctx, f.title, f.guard.startCheck(f.title, f.stamped, roleEncoder)); errors.Is(err, errNotProbed) {
			return nil
		} else if err != nil {
			return err
		}
		_, err := f.guard.compareWithOtherCopies(ctx, f.title, f.stamped, time.Now().Add(-maxListingAge), nil)
		return err
	})
	go func() { _ = waitForResult() }()
	return waitForResult
}

// Publish sets content.Provenance, and is storeclient.Client.PublishContent if the file matches the version. A publish
// without an announcement commits only before the record of several copies, so every other copy finds its entry.
func (f *File) Publish(
	ctx context.Context, key segment.Key, content *storeclient.Content,
) (winner model.Entry, isWinner bool, err error) {
	for {
		if content.Provenance, err = f.preparePublish(ctx); err != nil {
			return winner, false, err
		}
		conditional := *content
		if _, isAnnounced := f.announcedEpochs.Load(string(content.Provenance)); f.stamped != nil && !isAnnounced {
			conditional.AbsentKey = new(f.title.Key(segment.TrackSourceCopies, severalCopiesIndex))
		}
		if winner, isWinner, err = f.guard.config.Store.PublishContent(ctx, key, conditional); err == nil {
			return winner, isWinner, nil
		} else if !errors.Is(err, model.ErrConditionFailed) {
			return winner, false, fmt.Errorf("publish %s: %w", key, err)
		}
	}
}

// preparePublish is GetProvenance for a publish. If the version has several copies, it announces
// the reads in the store, so that of two concurrent publishers one sees the other's.
func (f *File) preparePublish(ctx context.Context) ([]byte, error) {
	provenance, err := f.GetPartProvenance(ctx)
	if err != nil || f.stamped == nil {
		return provenance, err
	}
	return provenance, f.ensureAnnounced(ctx, provenance)
}

// ensureAnnounced has no effect on a version with one copy.
func (f *File) ensureAnnounced(ctx context.Context, provenance []byte) error {
	epoch := f.guard.config.Store.GetEpoch()
	if announcedEpoch, _ := f.announcedEpochs.Load(string(provenance)); announcedEpoch == epoch {
		return nil
	}
	f.announcedEpochs.Delete(string(provenance))
	var minListingTime time.Time
	if !f.hasStartedComparison {
		minListingTime = time.Now().Add(-maxListingAge)
	}
	hasSeveralCopies, err := f.guard.compareWithOtherCopies(ctx, f.title, f.stamped, minListingTime, provenance)
	if hasSeveralCopies && err == nil {
		f.announcedEpochs.Store(string(provenance), epoch)
	}
	return err
}

// GetPartProvenance is GetProvenance for output that another task publishes, after AdoptProvenance.
func (f *File) GetPartProvenance(ctx context.Context) ([]byte, error) {
	if f.stamped == nil {
		return nil, nil
	}
	if err := f.waitForAcceptance(ctx); err != nil {
		return nil, err
	}
	return f.hasher.encodeHashed(), f.stamped.CheckStamp(ctx)
}

// AdoptProvenance adds the reads of another worker, whose output becomes part of
// this task's. It fails if that worker read other content than this file has.
func (f *File) AdoptProvenance(ctx context.Context, provenance []byte) error {
	if f.stamped == nil {
		return nil
	}
	isMatch, err := f.hasher.matchesProvenance(ctx, provenance)
	if err == nil && !isMatch {
		return newDivergenceError(f.title)
	}
	return err
}

// ConfirmPublish must follow each publish. If the file was replaced during it,
// a comparison may have missed the new entry, so it supersedes the version if the two differ.
func (f *File) ConfirmPublish(ctx context.Context, provenance []byte) error {
	if f.stamped == nil {
		return nil
	}
	// After a restore during the publish, this stores the copy's record again, unless the whole version is undone.
	if err := waitForCheck(ctx, f.title, f.guard.startCheck(f.title, f.stamped, roleEncoder)); errors.Is(err, errNotProbed) {
		return nil
	} else if err != nil {
		return err
	}
	current, _ := f.guard.openStamped(ctx, f.title) // Another revision has another version.
	if current == nil || current.GetStamp() == f.stamped.GetStamp() {
		return nil
	}
	hasher := blockHasher{readAt: current.ReadUncached, fileBytes: current.Size()}
	if isMatch, err := hasher.matchesProvenance(ctx, provenance); err != nil || isMatch {
		return err
	}
	return f.guard.rejectCopy(ctx, f.title, current.GetStamp(), nil) // This evidence is not from the store.
}

// waitForAcceptance repeats a check that it has shared with a caller of another role.
func (f *File) waitForAcceptance(ctx context.Context) error {
	for {
		if err := waitForCheck(ctx, f.title, f.guard.startCheck(f.title, f.stamped, rolePublisher)); !errors.Is(err, errNotProbed) {
			return err
		}
	}
}
