package provenance

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// hookedStore calls its hooks, if set, before the calls that they name.
type hookedStore struct {
	*fakeStore
	beforeListing func() error
	beforePublish func()
}

func (s hookedStore) ListCompleteEntries(
	ctx context.Context, titleID string, version segment.TitleVersion,
) ([]model.Entry, error) {
	if s.beforeListing != nil {
		if err := s.beforeListing(); err != nil {
			return nil, err
		}
	}
	return s.fakeStore.ListCompleteEntries(ctx, titleID, version)
}

func (s hookedStore) PublishContent(
	ctx context.Context, key segment.Key, content storeclient.Content,
) (model.Entry, bool, error) {
	if s.beforePublish != nil {
		s.beforePublish()
	}
	return s.fakeStore.PublishContent(ctx, key, content)
}

// newKnownCopies returns two machines that have both published. Their copies differ in editedBlocks.
func newKnownCopies(t *testing.T, editedBlocks ...int) (first, second *machine) {
	first, second = newMachines(t)
	var offsets []int
	for _, index := range editedBlocks {
		offsets = append(offsets, index*blockBytes+editOffset)
	}
	second.writeFile(offsets...)
	require.NoError(t, first.encodeSegment(0, 0))
	require.NoError(t, second.encodeSegment(0, 1))
	require.NoError(t, first.encodeSegment(0, 2))
	return first, second
}

func (m *machine) expireListings() {
	for reader := range m.guard.logReaders.Values() {
		reader.listedAt = reader.listedAt.Add(-maxListingAge)
	}
}

func TestPublishesFromKnownCopiesListNothing(t *testing.T) {
	first, second := newKnownCopies(t)
	first.store.listCount = 0
	var publishes sync.WaitGroup
	for index := 3; index < blockCount; index++ {
		for _, worker := range []*machine{first, second} {
			file := worker.readBlock(0, index)
			file.hasStartedComparison = true // No listing expires, however slow the test is.
			publishes.Go(func() { assert.NoError(t, worker.publishSegment(file, index)) })
		}
	}
	publishes.Wait()
	require.Zero(t, first.store.listCount)
}

func TestOneOfTwoDifferentCopiesThatAnnounceConcurrentlyCanContinue(t *testing.T) {
	first, second := newKnownCopies(t, 4, 5)
	var isAtCommit sync.WaitGroup
	isAtCommit.Add(2)
	results := make(chan *machine, 2)
	for offset, worker := range []*machine{first, second} {
		file := worker.readBlock(0, 4+offset)
		worker.guard.config.Store = hookedStore{fakeStore: worker.store, beforePublish: sync.OnceFunc(func() {
			isAtCommit.Done()
			isAtCommit.Wait()
		})}
		go func(accepted *machine) {
			if _, err := file.preparePublish(t.Context()); err != nil {
				accepted = nil
			}
			results <- accepted
		}(worker)
	}
	accepted, rejected := <-results, <-results
	if accepted == nil {
		accepted, rejected = rejected, accepted
	}
	require.NotNil(t, accepted)
	require.Nil(t, rejected)
	accepted.expireListings()
	require.NoError(t, accepted.encodeSegment(0, 6))
}

func TestNextListingFindsAnEntryWithoutAnAnnouncement(t *testing.T) {
	first, second := newKnownCopies(t, 4)
	file := first.readBlock(0, 4)
	provenance, err := file.GetPartProvenance(t.Context())
	require.NoError(t, err)
	key := file.title.Key(segment.Track360p, 4)
	_, _, _ = first.store.PublishContent(t.Context(), key, storeclient.Content{Provenance: provenance})
	second.expireListings()
	second.requireSuperseded(0, second.readBlock(0, 6).StartComparison(t.Context())())
}

func TestStalledListingDelaysNoPublishOfATaskThatHasCompared(t *testing.T) {
	_, worker := newKnownCopies(t)
	compared := worker.readBlock(0, 3)
	require.NoError(t, compared.StartComparison(t.Context())())
	worker.expireListings()
	hasStarted, isUnblocked := make(chan struct{}), make(chan struct{})
	worker.guard.config.Store = hookedStore{fakeStore: worker.store, beforeListing: func() error {
		close(hasStarted)
		<-isUnblocked
		return errors.New("the cold tier is unreachable")
	}}
	waitForResult := worker.readBlock(0, 4).StartComparison(t.Context())
	<-hasStarted
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := compared.preparePublish(ctx)
	require.NoError(t, err)
	close(isUnblocked)
	require.ErrorIs(t, waitForResult(), storeclient.ErrUnavailable)
}

func TestDifferenceFromSegmentsThatARestoreUndoesSupersedesNothing(t *testing.T) {
	worker, _ := newMachines(t)
	require.NoError(t, worker.encodeSegment(0, 1))
	worker.writeFile(blockBytes + editOffset)
	worker.guard.config.Store = hookedStore{fakeStore: worker.store, beforePublish: sync.OnceFunc(func() {
		clear(worker.store.contents)
		worker.store.epoch.Add(1)
	})}
	require.NoError(t, worker.guard.CheckTitle(t.Context(), worker.getTitle(0)))
	require.Empty(t, worker.store.contents)
}
