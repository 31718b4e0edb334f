package provenance

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// If a version has several copies, each publish first announces its reads in a log of write-once entries. A copy appends
// only after it has matched all earlier announcements, so the copy of the last one matches the whole version.
const (
	// severalCopiesIndex is the index of the record which states that workers publish from more than one copy.
	severalCopiesIndex = 1 + recordIndexCount
	// firstAnnouncementIndex is the start of the log. The data and the provenance of an announcement are the same readSet.
	firstAnnouncementIndex = 1 << 30
	// maxListingAge bounds the time for which a copy can miss an entry whose announcement a restore has undone.
	maxListingAge = 10 * time.Second
	// maxLogReaders bounds the copies whose positions a worker keeps.
	maxLogReaders = 4096
	// maxBatchRanges keeps an announcement for several publishes within the store's limit for a provenance.
	maxBatchRanges = 64
)

func (g *Guard) recordSeveralCopies(ctx context.Context, title segment.TitleRef, own copyRecord) error {
	key := title.Key(segment.TrackSourceCopies, severalCopiesIndex)
	if _, err := g.readRecord(ctx, key); !errors.Is(err, model.ErrNotFound) {
		return err
	}
	return g.publishRecord(ctx, key, own)
}

// hasSeveralCopies reports whether workers publish the version from more than one copy of its source.
func (g *Guard) hasSeveralCopies(ctx context.Context, title segment.TitleRef) (bool, error) {
	_, err := g.readRecord(ctx, title.Key(segment.TrackSourceCopies, severalCopiesIndex))
	if errors.Is(err, model.ErrNotFound) {
		return false, nil
	}
	return err == nil, err
}

// logReader is what one copy has matched of a version, in one epoch of the store.
type logReader struct {
	// listingLock admits one listing, and logLock one reader or writer of the log. No publish waits for a repeated listing.
	listingLock, logLock *semaphore.Weighted

	// logLock guards nextIndex and announced, which holds the blocks of the announcements before nextIndex.
	nextIndex uint32
	announced segment.IndexSet

	mutex sync.Mutex
	// listedAt is the end of the last comparison with all entries, and failedAt that of the last one with listingErr.
	listedAt, failedAt time.Time
	listingErr         error
	// queued holds the blocks of the publishes that wait for logLock.
	queued []*readSet
}

// copyComparison compares file with what other copies add to title.
type copyComparison struct {
	*logReader
	guard *Guard
	title segment.TitleRef
	file  source.StampedFile
}

// compareWithOtherCopies fails unless file matches all that other copies have added to the version, and then announces
// provenance unless that is nil. A copy that matched once can differ in a block that is encoded later, so each publish needs
// this. It lists the entries if no listing has ended since minListingTime, and reports whether there are several copies.
func (g *Guard) compareWithOtherCopies(
	ctx context.Context, title segment.TitleRef, file source.StampedFile, minListingTime time.Time, provenance []byte,
) (hasSeveralCopies bool, err error) {
	key := copyKey{title.TitleVersion, file.GetStamp(), g.config.Store.GetEpoch()}
	if hasSeveralCopies, err := g.hasSeveralCopies(ctx, title); !hasSeveralCopies {
		return false, err
	}
	reader, _ := g.logReaders.SetIfAbsent(key, &logReader{
		listingLock: semaphore.NewWeighted(1), logLock: semaphore.NewWeighted(1), nextIndex: firstAnnouncementIndex,
	})
	comparison := copyComparison{reader, g, title, file}
	if err = comparison.ensureListing(ctx, minListingTime); err == nil {
		err = comparison.announceReads(ctx, provenance)
	}
	if errors.Is(err, errMismatch) {
		err = g.rejectCopy(ctx, title, key.stamp, &key.epoch)
	}
	return true, err
}

// findListing returns the result of a successful listing after minListingTime, or of a failed one after minFailureTime.
func (r *logReader) findListing(minListingTime, minFailureTime time.Time) (isFound bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.listedAt.After(minListingTime) {
		return true, nil
	}
	return r.failedAt.After(minFailureTime), r.listingErr
}

// ensureListing shares one listing, and also its failure, among the calls that wait for it.
func (c copyComparison) ensureListing(ctx context.Context, minListingTime time.Time) error {
	startTime := time.Now()
	if isFound, err := c.findListing(minListingTime, startTime); isFound {
		return err
	} else if err := c.listingLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.listingLock.Release(1)
	if isFound, err := c.findListing(minListingTime, startTime); isFound {
		return err
	}
	entries, err := c.guard.compareWithEntries(ctx, c.title, c.file)
	if err == nil {
		err = c.skipListedAnnouncements(ctx, entries)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.listedAt = time.Now()
	} else if ctx.Err() == nil {
		c.failedAt, c.listingErr = time.Now(), err
	}
	if errors.Is(err, errMismatch) {
		c.listedAt = time.Time{}
	}
	return err
}

func (c copyComparison) skipListedAnnouncements(ctx context.Context, entries []model.Entry) error {
	if err := c.logLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.logLock.Release(1)
	for _, entry := range entries {
		if entry.Key.Track == segment.TrackSourceCopies && entry.Key.Index >= firstAnnouncementIndex {
			c.recordAnnouncement(entry.Key.Index, entry.Provenance)
		}
	}
	return nil
}

// recordAnnouncement follows a successful comparison with provenance.
func (c copyComparison) recordAnnouncement(index uint32, provenance []byte) {
	reads, _ := decodeReadSet(provenance, c.file.Size()) // The comparison has decoded it.
	for _, blocks := range reads.blocks {
		c.announced.AddRange(blocks)
	}
	c.nextIndex = max(c.nextIndex, index+1)
}

func (r *logReader) isAnnounced(reads *readSet) bool {
	return !slices.ContainsFunc(reads.blocks, func(blocks segment.Range) bool {
		return r.announced.FindMissing(blocks.Start) < blocks.End
	})
}

// announceReads compares the file with the log up to its end, and appends to it until it covers the blocks of provenance.
func (c copyComparison) announceReads(ctx context.Context, provenance []byte) error {
	own := &readSet{}
	if provenance != nil {
		if err := c.guard.compareWithProvenance(ctx, c.title, c.file, provenance); err != nil {
			return err
		}
		*own, _ = decodeReadSet(provenance, c.file.Size()) // The comparison has decoded it.
		defer c.enqueueReads(own)()
	}
	if err := c.logLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.logLock.Release(1)
	if provenance != nil && c.isAnnounced(own) {
		return nil // Every later announcer must match these blocks.
	}
	for {
		if err := c.readLog(ctx); err != nil || c.isAnnounced(own) {
			return err
		}
		batch, err := c.encodeBatch(ctx, own)
		if err != nil {
			return err
		}
		key, content := c.title.Key(segment.TrackSourceCopies, c.nextIndex), storeclient.Content{Data: batch, Provenance: batch}
		if _, isWinner, err := c.guard.config.Store.PublishContent(ctx, key, content); err != nil {
			return err
		} else if isWinner {
			c.recordAnnouncement(key.Index, batch)
			return nil
		}
	}
}

func (r *logReader) enqueueReads(reads *readSet) (dequeue func()) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.queued = append(r.queued, reads)
	return func() {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.queued = slices.DeleteFunc(r.queued, func(listed *readSet) bool { return listed == reads })
	}
}

func (c copyComparison) readLog(ctx context.Context) error {
	for {
		announcement, err := c.guard.config.Store.Get(ctx, c.title.Key(segment.TrackSourceCopies, c.nextIndex))
		if errors.Is(err, model.ErrNotFound) {
			return nil
		} else if err != nil {
			return err
		} else if err := c.guard.compareWithProvenance(ctx, c.title, c.file, announcement.Data); err != nil {
			return err
		}
		c.recordAnnouncement(c.nextIndex, announcement.Data)
	}
}

// encodeBatch returns the provenance of own and of queued publishes, so that those need no commit of their own.
func (c copyComparison) encodeBatch(ctx context.Context, own *readSet) ([]byte, error) {
	batch := readSet{blocks: slices.Clone(own.blocks)}
	c.mutex.Lock()
	for _, other := range c.queued {
		if len(batch.blocks)+len(other.blocks) <= maxBatchRanges {
			for _, blocks := range other.blocks {
				batch.blocks.AddRange(blocks)
			}
		}
	}
	c.mutex.Unlock()
	err := c.guard.useHasher(ctx, c.title, c.file, func(hasher *blockHasher) (err error) {
		batch.digest, err = hasher.sumDigests(ctx, batch.blocks)
		return err
	})
	return batch.encode(), err
}
