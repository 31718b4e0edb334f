package jobs

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/model"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

// memoryStore is a write-once store, in which an empty object is a destroyed one.
// With faults, it delays calls, and loses requests and responses.
type memoryStore struct {
	mutex     sync.Mutex
	objects   map[segment.Key][]byte
	isRetired map[segment.TitleVersion]bool
	faults    *rand.Rand
	readCount int
	isFull    atomic.Bool
	epoch     atomic.Uint64
	// beforePublish, if set, precedes each publish.
	beforePublish func(segment.Key)
}

func (s *memoryStore) GetEpoch() uint64 { return s.epoch.Load() }

func (s *memoryStore) injectFault() error {
	s.mutex.Lock()
	draw := -1
	if s.faults != nil {
		draw = s.faults.IntN(200)
	}
	s.mutex.Unlock()
	switch draw {
	case 0:
		return storeclient.ErrUnavailable
	case 1:
		time.Sleep(2 * takeoverTimeout) // The gateway is paused.
	}
	return nil
}

func (s *memoryStore) Get(ctx context.Context, key segment.Key) (storeclient.Object, error) {
	if err := errors.Join(ctx.Err(), s.injectFault()); err != nil {
		return storeclient.Object{}, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.readCount++; s.isRetired[key.Title] {
		return storeclient.Object{}, model.ErrRetired
	} else if s.objects[key] == nil {
		return storeclient.Object{}, model.ErrNotFound
	} else if len(s.objects[key]) == 0 {
		return storeclient.Object{}, model.ErrDestroyed
	}
	return storeclient.Object{Data: s.objects[key]}, nil
}

func (s *memoryStore) PublishContent(_ context.Context, key segment.Key, content storeclient.Content) (model.Entry, bool, error) {
	if s.beforePublish != nil {
		s.beforePublish(key)
	}
	if err := s.injectFault(); err != nil {
		return model.Entry{}, false, err
	} else if s.isFull.Load() {
		return model.Entry{}, false, problem.Errorf(problem.StoreFull, "no space")
	} else if content.Epoch != nil && *content.Epoch != s.GetEpoch() {
		return model.Entry{}, false, storeclient.ErrEpochEnded
	}
	s.mutex.Lock()
	stored, isRetired := s.objects[key], s.isRetired[key.Title]
	if stored == nil && !isRetired {
		s.objects[key] = content.Data
	}
	if s.mutex.Unlock(); isRetired {
		return model.Entry{}, false, model.ErrRetired
	}
	return model.Entry{Digest: segment.ComputeDigest(stored)}, stored == nil, s.injectFault()
}

func (s *memoryStore) RetireVersion(_ context.Context, title segment.TitleVersion) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isRetired[title] = true
	for key := range s.objects {
		if key.Title == title {
			delete(s.objects, key)
		}
	}
	return nil
}

// treeSource maps each directory to its sorted entries. One without entries is empty, and one named "unreadable" fails.
type treeSource map[string][]string

func newTreeSource(paths ...string) treeSource {
	tree := treeSource{}
	for _, path := range paths {
		for path != "" {
			parent := path[:strings.LastIndexByte(strings.TrimSuffix(path, "/"), '/')+1]
			if offset, isFound := slices.BinarySearch(tree[parent], path); !isFound {
				tree[parent] = slices.Insert(tree[parent], offset, path)
			}
			path = parent
		}
	}
	return tree
}

func (s treeSource) hasEntry(path string) bool {
	return slices.Contains(s[path[:strings.LastIndexByte(strings.TrimSuffix(path, "/"), '/')+1]], path)
}

func (s treeSource) IsTitle(_ context.Context, name string) (bool, error) {
	return s.hasEntry(name), nil
}

func (s treeSource) ListDirectory(ctx context.Context, directory, after string) (iter.Seq[string], error) {
	if err := wait.Sleep(ctx, 700*time.Millisecond); err != nil {
		return nil, err
	} else if strings.HasSuffix(directory, "unreadable/") {
		return nil, errors.New("permission denied")
	} else if len(s[directory]) == 0 && s.hasEntry(directory) {
		return nil, source.ErrEmptyDirectory
	}
	return slices.Values(slices.DeleteFunc(slices.Clone(s[directory]), func(path string) bool { return path <= after })), nil
}

// cluster is a store with gateways, in virtual time.
type cluster struct {
	*testing.T
	store                  *memoryStore
	config                 Config
	openCount, maxOpenSeen atomic.Int64
}

func runTest(t *testing.T, tree treeSource, test func(*cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{T: t, store: &memoryStore{objects: map[segment.Key][]byte{}, isRetired: map[segment.TitleVersion]bool{}}}
		c.config = Config{
			Store: c.store, Source: tree, Logger: slog.New(slog.DiscardHandler), IsIsolated: func() bool { return false },
			GetCapacity: func(context.Context) Capacity { return Capacity{SlotCount: 100} },
			ProcessTitle: func(ctx context.Context, _ *client.JobRequest, item Item, onProgress func(Progress)) client.JobResult {
				c.maxOpenSeen.Store(max(c.maxOpenSeen.Load(), c.openCount.Add(1)))
				defer c.openCount.Add(-1)
				onProgress(Progress{SegmentCount: 2})
				if wait.Sleep(ctx, time.Duration(segment.HashTitle(item.ID)%4000)*time.Millisecond) != nil {
					return client.JobResult{Status: client.ResultFailed}
				}
				onProgress(Progress{SegmentCount: 2, ReadySegmentCount: 2})
				return client.JobResult{Status: client.ResultOK}
			},
		}
		test(c)
	})
}

func (c *cluster) startGateway() (_ *Manager, kill func()) {
	ctx, cancel := context.WithCancel(c.Context())
	manager, done := NewManager(c.config), make(chan struct{})
	go func() {
		defer close(done)
		manager.Run(ctx)
	}()
	c.Cleanup(func() { <-done })
	return manager, cancel
}

func (c *cluster) createJob(manager *Manager, request client.JobRequest) segment.Version {
	request.Kind = client.JobWarm
	require.NoError(c, ValidateRequest(&request))
	job, err := manager.CreateJob(c.Context(), request)
	require.NoError(c, err)
	id, err := segment.ParseVersion(job.ID)
	require.NoError(c, err)
	return id
}

// collectResults reads pages until the last, and calls onPoll before each.
func (c *cluster) collectResults(id segment.Version, onPoll func()) (page client.JobPage, results []client.JobResult) {
	for reader, deadline := NewManager(c.config), time.Now().Add(time.Hour); ; time.Sleep(time.Second) {
		require.True(c, time.Now().Before(deadline), "the job has not ended: %+v", page.Job)
		onPoll()
		next, err := reader.GetJob(c.Context(), id, len(results), 150)
		if err != nil {
			continue
		}
		if page, results = next, append(results, next.Results...); page.NextCursor == "" {
			return page, results
		}
		require.Equal(c, fmt.Sprint(len(results)), page.NextCursor)
	}
}

func formatResults(results []client.JobResult) (lines []string) {
	for _, result := range results {
		lines = append(lines, result.Name+" "+result.Status)
	}
	slices.Sort(lines)
	return lines
}

func TestEachTitleIsReportedOnceWhileGatewaysDieAndPause(t *testing.T) {
	paths, expected := []string{"b/empty/", "c/unreadable/x"}, []string{"b/empty failed", "c/unreadable failed"}
	for number := range 2500 {
		name := fmt.Sprintf("%c/%d/%d/%d.mp4", 'a'+number%4, number%7, number%3, number)
		if number%2 == 0 {
			name = fmt.Sprintf("flat/%d.mp4", number)
		}
		paths, expected = append(paths, name), append(expected, name+" ok")
	}
	slices.Sort(expected)
	tree := newTreeSource(paths...)
	for seed := range uint64(12) {
		runTest(t, tree, func(c *cluster) {
			first, kill := c.startGateway()
			id := c.createJob(first, client.JobRequest{Titles: []string{"flat~2F2.mp4", "b", client.RootDirectory, "b~2F1", "b"}})
			_, killOther := c.startGateway()
			kills, random := []func(){kill, killOther}, rand.New(rand.NewPCG(seed, 0))
			c.store.mutex.Lock()
			c.store.faults = rand.New(rand.NewPCG(seed, 1))
			c.store.mutex.Unlock()
			page, results := c.collectResults(id, func() {
				if victim := random.IntN(100); victim < len(kills) {
					kills[victim]()
					_, kills[victim] = c.startGateway()
				}
			})
			require.Equal(c, expected, formatResults(results), "seed %d", seed)
			require.Equal(c, []any{client.JobFinished, map[string]int{"ok": 2500, "failed": 2}, 2502, 5000, 5000},
				[]any{page.State, page.StatusCounts, page.TitleCount, page.SegmentCount, page.ReadySegmentCount})
		})
	}
}

func TestWalkResumesAfterEveryItem(t *testing.T) {
	tree := newTreeSource("a/b/c/1", "a/b/c/2", "a/b/empty/", "a/b/z", "a/b.mp4", "a/d/3", "a/skip/4", "a/x.tmp", "e", "f/", "g/h/5")
	for _, titles := range [][]string{{"e", "a", "missing", "f", "a~2Fb~2Fc", "g"}, {"/", "a~2Fd"}} {
		runTest(t, tree, func(c *cluster) {
			listItems := func(resumed *Item) []Item {
				items, request := []Item{}, client.JobRequest{Titles: titles, Exclude: []string{"a/skip", "*/*.tmp"}}
				newWalk(tree, &request).visitArguments(c.Context(), resumed, func(item Item) { items = append(items, item) })
				return items
			}
			all := listItems(nil)
			require.Len(c, all, 9+strings.Count(fmt.Sprint(titles), "missing"))
			for offset := range all {
				require.Equal(c, all[offset+1:], listItems(&all[offset]))
			}
		})
	}
}

func TestEmptyDirectoryFailsAtOnceAndNamesTheRemedy(t *testing.T) {
	runTest(t, newTreeSource("a/disk/"), func(c *cluster) {
		manager, _ := c.startGateway()
		startedAt := time.Now()
		_, results := c.collectResults(c.createJob(manager, client.JobRequest{Titles: []string{"a"}}), func() {})
		require.Equal(c, []string{"a/disk failed"}, formatResults(results))
		require.Contains(c, results[0].Detail, "--exclude")
		require.Less(c, time.Since(startedAt), 3*time.Second)
	})
}

func TestOneGatewayKeepsTwoTitlesOpenForEachSlot(t *testing.T) {
	var paths []string
	for number := range 2 * maxPageLength {
		paths = append(paths, fmt.Sprint(number))
	}
	runTest(t, newTreeSource(paths...), func(c *cluster) {
		manager, _ := c.startGateway()
		c.startGateway()
		_, results := c.collectResults(c.createJob(manager, client.JobRequest{Titles: []string{client.RootDirectory}}), func() {})
		require.Len(c, results, len(paths))
		require.InDelta(c, 199, c.maxOpenSeen.Load(), 1)
	})
}

func TestStorageAndReadsDoNotGrowWithTheJobsEverStored(t *testing.T) {
	runTest(t, newTreeSource("a"), func(c *cluster) {
		manager := NewManager(c.config)
		for range 20 * registryBlockLength {
			_, err := manager.CancelJob(c.Context(), c.createJob(manager, client.JobRequest{Titles: []string{"a"}}), true)
			require.NoError(c, err)
		}
		id := c.createJob(manager, client.JobRequest{Titles: []string{"a"}})
		require.LessOrEqual(c, len(c.store.objects), 2*registryBlockLength+1)
		c.store.readCount = 0
		listed, err := NewManager(c.config).ListJobs(c.Context())
		require.NoError(c, err)
		require.Len(c, listed, 1)
		require.Less(c, c.store.readCount, 40)

		_, kill := c.startGateway()
		c.collectResults(id, func() {})
		time.Sleep(registryPollInterval)
		kill()
		for age, expectedErr := range []error{nil, ErrNotFound} {
			c.ageJobs(3, retention*2/3)
			_, kill = c.startGateway()
			time.Sleep(2 * registryPollInterval)
			kill()
			_, err = manager.GetJob(c.Context(), id, 0, 1)
			require.Equal(c, expectedErr, err, age)
		}
	})
}

// ageJobs runs only the aging of gatewayCount gateways, which start a minute apart, for duration.
func (c *cluster) ageJobs(gatewayCount int, duration time.Duration) {
	ctx, cancel := context.WithTimeout(c.Context(), duration)
	defer cancel()
	var group sync.WaitGroup
	for range gatewayCount {
		group.Go(func() { NewManager(c.config).ageEndedJobs(ctx) })
		time.Sleep(time.Minute)
	}
	group.Wait()
}

func TestWallClocksOfOtherGatewaysNeitherEraseNorReorderJobs(t *testing.T) {
	runTest(t, newTreeSource("a"), func(c *cluster) {
		manager, request := NewManager(c.config), client.JobRequest{Titles: []string{"a"}}
		ids := []segment.Version{c.createJob(manager, request), c.createJob(manager, request), c.createJob(manager, request)}
		require.NoError(c, manager.registry.updateList(c.Context(), func(jobs []registration) ([]registration, error) {
			jobs[0].EndedAt, jobs[1].EndedAt = time.Now().UTC().Add(-2*retention), time.Now().UTC().Add(2*retention)
			return jobs, nil
		}))
		_, err := manager.CancelJob(c.Context(), ids[2], false)
		require.NoError(c, err)
		for _, step := range []struct {
			duration    time.Duration
			expectedIDs []segment.Version
		}{{retention - agingInterval/2, []segment.Version{ids[2], ids[1], ids[0]}}, {2 * agingInterval, nil}} {
			c.ageJobs(3, step.duration)
			_, kill := c.startGateway()
			time.Sleep(2 * registryPollInterval)
			kill()
			registered, _, err := manager.registry.readList(c.Context())
			require.NoError(c, err)
			var endedIDs []segment.Version
			for _, job := range listEndedJobs(registered) {
				endedIDs = append(endedIDs, job.ID)
			}
			require.Equal(c, step.expectedIDs, endedIDs)
		}
	})
}

func TestJobsBeyondTheLimitAreRefused(t *testing.T) {
	runTest(t, nil, func(c *cluster) {
		manager := NewManager(c.config)
		for range maxRunningJobs {
			c.createJob(manager, client.JobRequest{Titles: []string{"a"}})
		}
		_, err := manager.CreateJob(c.Context(), client.JobRequest{Titles: []string{"a"}})
		require.ErrorContains(c, err, "100 jobs are running")
	})
}

func TestJobContinuesFromARestoredStore(t *testing.T) {
	runTest(t, newTreeSource("d/1", "d/2", "d/3"), func(c *cluster) {
		manager, _ := c.startGateway()
		id := c.createJob(manager, client.JobRequest{Titles: []string{"d"}})
		synctest.Wait()
		backup := maps.Clone(c.store.objects)
		_, expected := c.collectResults(id, func() {})
		synctest.Wait()
		c.store.mutex.Lock()
		c.store.objects = backup
		c.store.mutex.Unlock()
		_, results := c.collectResults(id, func() {})
		require.Equal(c, formatResults(expected), formatResults(results))
	})
}

func TestRunThatOutlastsARestoreLeavesNoGapInItsCheckpoints(t *testing.T) {
	runTest(t, newTreeSource("a"), func(c *cluster) {
		c.config.ProcessTitle = func(ctx context.Context, _ *client.JobRequest, _ Item, _ func(Progress)) client.JobResult {
			_ = wait.Sleep(ctx, 2*time.Minute)
			return client.JobResult{Status: client.ResultOK}
		}
		manager, _ := c.startGateway()
		id := c.createJob(manager, client.JobRequest{Titles: []string{"a"}})
		time.Sleep(10500 * time.Millisecond)
		synctest.Wait()
		backup := maps.Clone(c.store.objects)
		time.Sleep(time.Minute)
		synctest.Wait()
		c.store.objects = backup
		c.store.epoch.Add(1)
		_, results := c.collectResults(id, func() {})
		require.Equal(c, []string{"a ok"}, formatResults(results))
		synctest.Wait()
		for key := range c.store.objects {
			if key.Track == trackCheckpoints && key.Index > 0 {
				require.Contains(c, c.store.objects, key.Title.Key(trackCheckpoints, key.Index-1))
			}
		}
	})
}

func TestJobThatIsSubmittedAcrossARestoreIsRegistered(t *testing.T) {
	runTest(t, newTreeSource("a"), func(c *cluster) {
		c.store.beforePublish = func(key segment.Key) {
			if key.Track == trackRequest && c.store.epoch.CompareAndSwap(0, 1) {
				clear(c.store.objects)
			}
		}
		manager := NewManager(c.config)
		c.createJob(manager, client.JobRequest{Titles: []string{"a"}})
		listed, err := manager.ListJobs(c.Context())
		require.NoError(c, err)
		require.Len(c, listed, 1)
	})
}

func TestBriefLossOfARecordErasesNoOldJob(t *testing.T) {
	runTest(t, newTreeSource("a"), func(c *cluster) {
		c.config.IsIsolated = func() bool { return true } // The job stays at its submission.
		manager, _ := c.startGateway()
		id := c.createJob(manager, client.JobRequest{Titles: []string{"a"}})
		key := newJobRecords(c.store, id).submission.getKey(0)
		time.Sleep(2*submissionTimeout + commitInterval/2)
		swapRecord := func(data []byte) (previous []byte) {
			c.store.mutex.Lock()
			defer c.store.mutex.Unlock()
			previous, c.store.objects[key] = c.store.objects[key], data
			return previous
		}
		submitted := swapRecord([]byte{})
		time.Sleep(2 * commitInterval)
		swapRecord(submitted)
		_, err := manager.GetJob(c.Context(), id, 0, 1)
		require.NoError(c, err)
	})
}

func TestNewJobsRunAfterTheLossOfAllRecordsAndAfterTheirPurge(t *testing.T) {
	for _, isPurged := range []bool{false, true} {
		runTest(t, newTreeSource("a"), func(c *cluster) {
			lostID := c.createJob(NewManager(c.config), client.JobRequest{Titles: []string{"a"}})
			for key := range c.store.objects {
				if c.store.objects[key] = []byte{}; isPurged {
					require.NoError(c, c.store.RetireVersion(c.Context(), key.Title))
				}
			}
			manager, _ := c.startGateway()
			_, results := c.collectResults(c.createJob(manager, client.JobRequest{Titles: []string{"a"}}), func() {})
			require.Len(c, results, 1)
			_, err := manager.GetJob(c.Context(), lostID, 0, 1)
			require.ErrorIs(c, err, ErrNotFound)
		})
	}
}

func TestJobIsErasedFromAFullStore(t *testing.T) {
	runTest(t, newTreeSource("a.mp4"), func(c *cluster) {
		manager := NewManager(c.config)
		id := c.createJob(manager, client.JobRequest{Titles: []string{"a.mp4"}})
		c.store.isFull.Store(true)
		_, err := manager.CancelJob(c.Context(), id, false)
		require.ErrorContains(c, err, "erase")
		_, err = manager.CancelJob(c.Context(), id, true)
		require.NoError(c, err)
		_, err = manager.GetJob(c.Context(), id, 0, 1)
		require.ErrorIs(c, err, ErrNotFound)
	})
}
