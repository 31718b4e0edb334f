package delivery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/wait"
)

// fakeSource sends one segment in each serviceTime, in the order of the requests, and adds latency to each.
type fakeSource struct {
	mutex                sync.Mutex
	latency, serviceTime time.Duration
	freeAt               time.Time
	transferCount        int
	lastIndex            atomic.Uint32
}

func (s *fakeSource) fetchSegment(ctx context.Context, queue *tierQueue, lead time.Duration) error {
	fetch := queue.joinFetch(segment.Key{Index: s.lastIndex.Add(1)})
	if err := queue.waitForStart(ctx, fetch, fixNeed(lead)); err != nil {
		queue.endFetch(fetch, 0, 0)
		return err
	}
	queue.endFetch(fetch, 1<<20, s.transferSegment())
	return ctx.Err()
}

func (s *fakeSource) transferSegment() (delay time.Duration) {
	s.mutex.Lock()
	s.freeAt, s.transferCount = time.Now().Add(max(time.Until(s.freeAt), 0)+s.serviceTime), s.transferCount+1
	delay = time.Until(s.freeAt) + s.latency
	s.mutex.Unlock()
	time.Sleep(delay)
	return delay
}

// runLoad gives each gateway a download, and all of them together urgent fetches for urgentShare of the source.
// It returns the download's share of the source, and the sorted latencies of the urgent fetches.
func (s *fakeSource) runLoad(queues []*tierQueue, urgentShare float64, duration time.Duration) (float64, []time.Duration) {
	ctx, cancel := context.WithTimeout(context.Background(), duration)
	defer cancel()
	var clients sync.WaitGroup
	var downloadedCount atomic.Int64
	var latencies []time.Duration
	for number := range 256 {
		clients.Go(func() {
			time.Sleep(time.Duration(number%len(queues)) * time.Second) // The later gateways find a queue.
			for s.fetchSegment(ctx, queues[number%len(queues)], time.Hour) == nil {
				downloadedCount.Add(1)
			}
		})
	}
	for number := 0; wait.Sleep(ctx, time.Duration(float64(s.serviceTime)/urgentShare)) == nil; number++ {
		clients.Go(func() {
			startTime := time.Now()
			_ = s.fetchSegment(ctx, queues[number%len(queues)], 0)
			s.mutex.Lock()
			defer s.mutex.Unlock()
			latencies = append(latencies, time.Since(startTime))
		})
	}
	clients.Wait()
	slices.Sort(latencies)
	return float64(downloadedCount.Load()) * float64(s.serviceTime) / float64(duration), latencies
}

func TestDownloadsGetTheSpareCapacityAndCauseLittleDelay(t *testing.T) {
	for _, setting := range []struct {
		gatewayCount         int
		latency, serviceTime time.Duration
		urgentShare          float64
	}{
		{1, 30 * time.Millisecond, 50 * time.Millisecond, 0.25},
		{1, 30 * time.Millisecond, 50 * time.Millisecond, 0.8},
		{1, 200 * time.Millisecond, 5 * time.Millisecond, 0.01},
		{1, time.Second, 25 * time.Millisecond, 0.5},
		{4, 50 * time.Millisecond, 10 * time.Millisecond, 0.5},
	} {
		t.Run(fmt.Sprint(setting), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				source, queues := &fakeSource{latency: setting.latency, serviceTime: setting.serviceTime}, []*tierQueue{}
				for range setting.gatewayCount {
					queues = append(queues, newTierQueue())
				}
				downloadShare, latencies := source.runLoad(queues, setting.urgentShare, 90*time.Second)
				delay := latencies[len(latencies)*99/100] - setting.latency - setting.serviceTime
				t.Logf("the download has %.2f of the source, and delays 1%% of the urgent fetches by %s", downloadShare, delay)
				require.Greater(t, downloadShare, 0.6*(1-setting.urgentShare))
				require.Less(t, delay, time.Second)
			})
		})
	}
}

func TestDownloadRegainsItsRateAfterTheSourceHasBecomeSlower(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, queues := &fakeSource{latency: 30 * time.Millisecond, serviceTime: 20 * time.Millisecond}, []*tierQueue{newTierQueue()}
		source.runLoad(queues, 0.2, 15*time.Second)
		source.latency = 400 * time.Millisecond
		source.runLoad(queues, 0.2, 2*basePeriod)
		downloadShare, _ := source.runLoad(queues, 0.2, 20*time.Second)
		require.Greater(t, downloadShare, 0.5)
	})
}

func TestFarAheadFetchesStartInTheOrderOfTheirDeadlinesAlthoughOthersHang(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue, startedLeads := newTierQueue(), make(chan time.Duration, 100)
		startFetch := func(ctx context.Context, lead time.Duration) {
			go func() {
				fetch := queue.joinFetch(segment.Key{Index: uint32(lead.Seconds())})
				if queue.waitForStart(ctx, fetch, fixNeed(lead)) != nil {
					queue.endFetch(fetch, 0, 0)
				} else {
					startedLeads <- lead
				}
			}()
			synctest.Wait()
		}
		for number := range 3 * initialWindowSize {
			startFetch(t.Context(), time.Duration(100-number)*time.Second)
		}
		ctx, cancel := context.WithCancel(t.Context())
		startFetch(ctx, 10*time.Second)
		cancel()
		for _, lowestLead := range []time.Duration{97 * time.Second, 89 * time.Second, 93 * time.Second} {
			synctest.Wait()
			require.Len(t, startedLeads, initialWindowSize)
			for range initialWindowSize {
				require.InDelta(t, lowestLead.Seconds()+1.5, (<-startedLeads).Seconds(), 1.5)
			}
			time.Sleep(slotTimeout)
		}
	})
}
