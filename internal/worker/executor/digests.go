package executor

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// digestLoadTimeout is about the time in which workers authenticate a chunk without its record.
	digestLoadTimeout = 200 * time.Millisecond
	// maxDigestOfferCount bounds the titles whose digest records are being saved while no task waits for them.
	maxDigestOfferCount = 16
)

// digestStore implements sealed.DigestStore for one task. Its records are sealed under the source key, not a segment key.
type digestStore struct {
	*Executor
	titleID string
	version segment.TitleVersion
	// taskContext ends with the task, whose reads of the source outlive it.
	taskContext context.Context
	// waitsForRecords reports whether a slow store must delay the task, instead of multiplying its reads of the source.
	waitsForRecords func() bool
	// isProbing holds back the saves, because a version whose probe fails stores nothing.
	isProbing atomic.Bool

	listingMutex sync.Mutex
	// otherVersions is nil until the first listing. It has the other versions with a record of each number.
	otherVersions map[uint32][]segment.TitleVersion
}

// useDigests calls use with a context whose reads of file use and add to the digest records of the task's version,
// or for a subtitle version those of its parent.
func (e *Executor) useDigests(ctx context.Context, task Task, file source.File, use func(context.Context) error) error {
	saver, isSaver := file.(sealed.DigestSaver)
	if !isSaver {
		return use(ctx)
	}
	version := task.Title.TitleVersion
	if parent, isSubtitleVersion := task.Title.FindParentVersion(e.config.Profile); isSubtitleVersion {
		version = parent.TitleVersion
	}
	taskContext, endTask := context.WithCancel(ctx)
	defer endTask()
	newStore := func() *digestStore {
		return &digestStore{
			Executor: e, titleID: task.Title.ID, version: version, taskContext: taskContext,
			// A remux needs the store for its commit anyway, and an indexed title has all of its records.
			waitsForRecords: func() bool { return task.Track.IsCopied() || task.isIndexed.Load() },
		}
	}
	store := newStore()
	store.isProbing.Store(task.Track == segment.TrackManifest)
	ctx = sealed.WithDigestStore(ctx, store)
	err := use(ctx)
	if err == nil {
		store.isProbing.Store(false)
	}
	// Only a probe or an index pass starts a version. Its own listing can predate the records of its predecessor.
	if err == nil && version == task.Title.TitleVersion &&
		(task.Track == segment.TrackManifest || task.Track == segment.TrackIndexRecord) {
		saver.InheritDigests(sealed.WithDigestStore(ctx, newStore()))
	}
	saver.OfferDigests(ctx)
	return err
}

func (s *digestStore) GetID() any { return s.newEpochKey(s.version.Key(segment.TrackBlockDigests, 0)) }

func (s *digestStore) LoadRecord(ctx context.Context, number uint32) ([]byte, error) {
	timeout, isWaiting := digestLoadTimeout, s.waitsForRecords()
	if isWaiting {
		timeout = sharedReadTimeout
	}
	load := func(ctx context.Context, key cacheKey) ([]byte, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), timeout)
		defer cancel()
		object, err := s.config.Store.Get(ctx, key.Key)
		return object.Data, err
	}
	for {
		key := s.newEpochKey(s.version.Key(segment.TrackBlockDigests, number))
		record, err := s.indexPages.Get(ctx, key, otter.LoaderFunc[cacheKey, []byte](load))
		// After any other error, the record can be lost or in an unreachable cold tier.
		if !isWaiting || !errors.Is(err, storeclient.ErrUnavailable) {
			return record, nil
		} else if wait.Sleep(s.taskContext, digestLoadTimeout) != nil {
			return nil, problem.Errorf(problem.Busy, "%w %d: %w", sealed.ErrRecordUnavailable, number, err)
		}
	}
}

func (s *digestStore) ReadRecord(ctx context.Context, number uint32) ([]byte, error) {
	return s.readRecordOf(ctx, s.version, number)
}

func (s *digestStore) readRecordOf(ctx context.Context, version segment.TitleVersion, number uint32) ([]byte, error) {
	object, err := s.config.Store.Get(ctx, version.Key(segment.TrackBlockDigests, number))
	if err == nil || errors.Is(err, model.ErrNotFound) || errors.Is(err, model.ErrDestroyed) ||
		errors.Is(err, model.ErrRetired) && version != s.version {
		return object.Data, nil
	}
	return nil, problem.Errorf(problem.Busy, "read block digest record %d: %w", number, err)
}

func (s *digestStore) ReadOtherRecords(ctx context.Context, number uint32) (records [][]byte, _ error) {
	versions, firstErr := s.listOtherVersions(ctx, number)
	for _, version := range versions {
		record, err := s.readRecordOf(ctx, version, number)
		records, firstErr = append(records, record), cmp.Or(firstErr, err)
	}
	return records, firstErr
}

// listOtherVersions lists the title at most once for the task.
func (s *digestStore) listOtherVersions(ctx context.Context, number uint32) ([]segment.TitleVersion, error) {
	s.listingMutex.Lock()
	defer s.listingMutex.Unlock()
	if s.otherVersions == nil {
		ctx, cancel := context.WithTimeout(ctx, publishTimeout)
		defer cancel()
		entries, err := s.config.Store.ListEntries(ctx, s.titleID)
		if err != nil {
			return nil, problem.Errorf(problem.Busy, "list the block digest records of title %s: %w", s.titleID, err)
		}
		s.otherVersions = map[uint32][]segment.TitleVersion{}
		for _, entry := range entries {
			if key := entry.Key; key.Track == segment.TrackBlockDigests && key.Title != s.version {
				s.otherVersions[key.Index] = append(s.otherVersions[key.Index], key.Title)
			}
		}
	}
	return s.otherVersions[number], nil
}

func (s *digestStore) SaveRecord(ctx context.Context, number uint32, record []byte) (isWinner bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, publishTimeout)
	defer cancel()
	_, isWinner, err = s.config.Store.PublishContent(ctx, s.version.Key(segment.TrackBlockDigests, number),
		storeclient.Content{Data: record, IsDeferrable: true, UsesCoordinator: true})
	return isWinner, err
}

func (s *digestStore) StartSave(save func(ctx context.Context)) bool {
	if s.isProbing.Load() {
		return false
	}
	go func() {
		if s.digestOffers.Acquire(s.publishContext, 1) == nil {
			defer s.digestOffers.Release(1)
			save(s.publishContext)
		}
	}()
	return true
}
