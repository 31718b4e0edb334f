package httpapi

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// fakeStore is a store and its one watcher, which delivers events synchronously.
type fakeStore struct {
	mutex        sync.Mutex
	objects      map[segment.Key]storeclient.Object
	retired      map[segment.TitleVersion]bool
	subscribed   map[segment.TitleVersion]bool
	onEvent      func(model.Event)
	backpressure demand.Backpressure
	// listingDelay is the duration of ListEntries.
	listingDelay time.Duration
	// readDelay is the duration of Get.
	readDelay    time.Duration
	listingCount int
	listingErr   error
	// readErrors maps a segment.Key to the error of its reads.
	readErrors sync.Map
	// inUse holds the last argument of SetInUse for each version.
	inUse sync.Map
}

func (s *fakeStore) publishObject(key segment.Key, data []byte, isSealed bool) {
	s.mutex.Lock()
	s.objects[key] = storeclient.Object{Data: data, Digest: segment.ComputeDigest(data), IsSealed: isSealed}
	s.mutex.Unlock()
	s.onEvent(model.Event{Kind: model.EventReady, Title: key.Title, Entry: model.Entry{Key: key}})
}

func (s *fakeStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	s.publishObject(key, content.Data, content.IsSealed)
	return model.Entry{Key: key}, true, nil
}

func (s *fakeStore) ListEntries(_ context.Context, titleID string) (entries []model.Entry, err error) {
	time.Sleep(s.listingDelay)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.listingCount++; s.listingErr != nil {
		return nil, s.listingErr
	}
	for key := range s.objects {
		if key.Title.TitleHash == segment.HashTitle(titleID) && !s.retired[key.Title] {
			entries = append(entries, model.Entry{Key: key, IsSealed: s.objects[key].IsSealed})
		}
	}
	return entries, nil
}

func (s *fakeStore) setListingError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.listingErr = err
}

func (*fakeStore) GetEpoch() uint64 { return 0 }

func (s *fakeStore) purgeVersion(title segment.TitleVersion) {
	s.mutex.Lock()
	s.retired[title] = true
	s.mutex.Unlock()
	s.onEvent(model.Event{Kind: model.EventRetired, Title: title})
}

func (s *fakeStore) Get(_ context.Context, key segment.Key) (storeclient.Object, error) {
	time.Sleep(s.readDelay)
	if err, hasError := s.readErrors.Load(key); hasError {
		return storeclient.Object{}, err.(error)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	object, isReady := s.objects[key]
	if s.retired[key.Title] {
		return object, model.ErrRetired
	} else if !isReady {
		return object, model.ErrNotFound
	}
	return object, nil
}

func (s *fakeStore) Read(ctx context.Context, entry model.Entry) (storeclient.Object, error) {
	return s.Get(ctx, entry.Key)
}

func (s *fakeStore) SetInUse(title segment.TitleVersion, isInUse bool) { s.inUse.Store(title, isInUse) }

func (s *fakeStore) SubscribeRef(title segment.TitleRef) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.subscribed[title.TitleVersion] = true
	event := model.Event{Title: title.TitleVersion, Ready: map[segment.Track]segment.IndexSet{}}
	if s.retired[title.TitleVersion] {
		event.Kind = model.EventRetired
	}
	for key := range s.objects {
		if ready := event.Ready[key.Track]; key.Title == title.TitleVersion {
			ready.Add(key.Index)
			event.Ready[key.Track] = ready
		}
	}
	go s.onEvent(event)
}

func (s *fakeStore) Unsubscribe(title segment.TitleVersion) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.subscribed, title)
}

func (s *fakeStore) Close() {}

func (s *fakeStore) GetBackpressure() demand.Backpressure {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.backpressure
}

func (s *fakeStore) GetStatus(context.Context) (client.StoreStatus, error) {
	return client.StoreStatus{Members: []client.StoreMember{{ID: 1, Name: "store-0", State: "repairing"}}}, nil
}

// fakeSchedulers records the demand in force.
type fakeSchedulers struct {
	mutex          sync.Mutex
	demands        map[demand.ID]demand.Demand
	statementCount int
	backpressure   demand.Backpressure
	waitStart      time.Time
	waitingID      demand.ID
	reportErr      error
	damagedTitles  []client.DamagedTitle
	repairs        []schedulerpb.DamageReport
}

func (s *fakeSchedulers) SetDemand(id demand.ID, stated demand.Demand) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.demands[id] = stated
	s.statementCount++
}

func (s *fakeSchedulers) WithdrawDemand(id demand.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.demands, id)
}

func (s *fakeSchedulers) listDemands() []demand.Demand {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Collect(maps.Values(s.demands))
}

// setWaiting makes the session with id the only one that waits.
func (s *fakeSchedulers) setWaiting(id demand.ID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waitingID, s.waitStart = id, time.Now()
}

func (s *fakeSchedulers) GetSessionWait(id demand.ID) (time.Duration, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if id != s.waitingID {
		return 0, false
	}
	return time.Since(s.waitStart), true
}

func (s *fakeSchedulers) GetBackpressure(uint64) demand.Backpressure { return s.backpressure }

func (s *fakeSchedulers) GetStatus(context.Context) (client.Status, error) {
	hotTitles := []client.HotTitle{{TitleSummary: client.TitleSummary{ID: filmID}}}
	return client.Status{HotTitles: hotTitles, DamagedTitles: slices.Clone(s.damagedTitles)}, s.reportErr
}

func (s *fakeSchedulers) ReportRepair(_ context.Context, report schedulerpb.DamageReport) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.repairs = append(s.repairs, report)
}

func (s *fakeSchedulers) GetTimeline(context.Context, segment.TitleVersion) (map[segment.Track]client.TrackTimeline, error) {
	return map[segment.Track]client.TrackTimeline{segment.Track360p: {Encoding: []client.IndexRange{{Start: 1, End: 2}}}}, nil
}

func (s *fakeSchedulers) Explain(context.Context, segment.Key) (client.SegmentExplanation, error) {
	return client.SegmentExplanation{State: client.StateQueued, Tier: client.TierSoon, Rank: 7}, s.reportErr
}

// catalogMutex guards every fakeCatalog, because those of two gateways can share their revisions.
var catalogMutex sync.Mutex

// fakeCatalog lists the keys of revisions on one page.
type fakeCatalog struct {
	source.Catalog
	revisions map[string]string
	isHung    bool
}

func (c *fakeCatalog) setRevision(name, revision string) {
	catalogMutex.Lock()
	defer catalogMutex.Unlock()
	c.revisions[name] = revision
}

func (c *fakeCatalog) List(_ context.Context, cursor string, _ int) ([]string, string, error) {
	if cursor != "" {
		return nil, "", problem.Errorf(problem.TitleNotFound, "unknown cursor")
	}
	return slices.Sorted(maps.Keys(c.revisions)), "", nil
}

func (c *fakeCatalog) GetRevision(ctx context.Context, name string) (string, error) {
	catalogMutex.Lock()
	revision, isHung := c.revisions[name], c.isHung
	catalogMutex.Unlock()
	if isHung {
		<-ctx.Done()
		return "", ctx.Err()
	} else if revision == "" {
		return "", problem.Errorf(problem.TitleNotFound, "title %q does not exist", name)
	}
	return revision, nil
}

func (s *fakeStore) ListCompleteEntries(ctx context.Context, titleID string, _ segment.TitleVersion) ([]model.Entry, error) {
	return s.ListEntries(ctx, titleID)
}
