package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

func (f *fixture) openCopied(index uint32, cmcd string) *CopiedRequest {
	key := title.Key(segment.TrackOriginal, index)
	f.viewer.ObserveCopiedRequest(f.now, title.ID, key)
	return f.viewer.OpenCopiedRequest(f.now, key, segment.Timeline{End: title.Duration}, ParseCMCD(cmcd))
}

// fetchCopied returns the lead of a request that is answered at once.
func (f *fixture) fetchCopied(index uint32, cmcd string) time.Duration {
	request := f.openCopied(index, cmcd)
	defer f.viewer.CloseCopiedRequest(f.now, request)
	return f.viewer.UpdateCopiedNeed(f.now, request).Lead
}

func TestOnlyARequestThatContinuesARunOfCopiedSegmentsHasALead(t *testing.T) {
	f := newFixture()
	require.Zero(t, f.fetchCopied(0, ""))
	require.Equal(t, 2*time.Second, f.fetchCopied(1, ""))
	require.Equal(t, 20*time.Second, f.fetchCopied(2, "bl=20000"))
	require.Equal(t, 10*time.Second, f.fetchCopied(3, "bl=20000,pr=2"))
	f.stateDemand(5*time.Second, 1)
	require.Equal(t, 3*time.Second, f.fetchCopied(4, ""))
	require.Zero(t, f.fetchCopied(50, "bl=20000"), "a seek precedes its statement")
}

func TestLeadOfAStockPlayerFollowsItsBuffer(t *testing.T) {
	f := newFixture()
	for index := range uint32(100) {
		require.Equal(t, min(segment.GetStart(index), demand.SoonHorizon), f.fetchCopied(index, ""))
	}
	f.advanceTime(50 * time.Second)
	require.Equal(t, 12*time.Second, f.fetchCopied(100, ""))
	for index := uint32(101); index < 105; index++ { // These are cached.
		f.viewer.ObserveCopiedRequest(f.now, title.ID, title.Key(segment.TrackOriginal, index))
	}
	require.Equal(t, 22*time.Second, f.fetchCopied(105, ""))
	f.advanceTime(time.Minute)
	require.Zero(t, f.fetchCopied(106, ""))
	require.Equal(t, 2*time.Second, f.fetchCopied(107, ""))
}

func TestStatementEndsTheWaitOfARequestThatPrecededIt(t *testing.T) {
	f := newFixture()
	f.stateDemand(0, 1)
	f.openCopied(500, "")
	request := f.openCopied(501, "")
	require.Greater(t, f.viewer.UpdateCopiedNeed(f.now, request).Lead, demand.SoonHorizon)
	f.stateDemand(segment.GetStart(500), 1)
	require.Equal(t, segment.Duration, f.viewer.UpdateCopiedNeed(f.now, request).Lead)
}

// Without spare capacity, only urgent requests are answered.
func TestAnyClientGetsAboutItsPlaybackRateWithoutSpareCapacity(t *testing.T) {
	const duration = 2 * time.Minute
	for name, client := range map[string]struct {
		connectionCount int
		cmcd            string
		stride          uint32
	}{
		"sequential": {1, "", 1}, "full buffer": {1, "bl=100000", 1}, "two open requests": {2, "", 1}, "parallel": {64, "", 1},
		"parallel with a false hint": {64, "bl=0", 1}, "parallel in any order": {64, "", 997}, "any order": {1, "", 997},
	} {
		f, open, requestCount := newFixture(), make([]*CopiedRequest, client.connectionCount), uint32(0)
		for ; f.now < duration; f.now += UpdateInterval {
			for offset, request := range open {
				if request != nil && f.viewer.UpdateCopiedNeed(f.now, request).Lead > MaxUrgentLead {
					continue
				} else if request != nil {
					f.viewer.CloseCopiedRequest(f.now, request)
				}
				open[offset], requestCount = f.openCopied(requestCount*client.stride%segmentCount, client.cmcd), requestCount+1
			}
		}
		mediaTime := segment.GetStart(requestCount - uint32(client.connectionCount))
		require.GreaterOrEqual(t, mediaTime, duration-maxPrefetchWait, name)
		if client.stride == 1 {
			require.Less(t, mediaTime, duration+8*segment.Duration, name)
		}
		require.Less(t, mediaTime, 5*duration/2, name)
	}
}

func TestPlayerWithAFullBufferIsAnsweredBeforeItsTimeout(t *testing.T) {
	f := newFixture()
	f.fetchCopied(0, "")
	first, second := f.openCopied(1, "bl=100000"), f.openCopied(2, "bl=100000")
	var urgentTimes []time.Duration
	for _, request := range []*CopiedRequest{first, second} {
		for f.viewer.UpdateCopiedNeed(f.now, second); f.viewer.UpdateCopiedNeed(f.now, request).Lead > MaxUrgentLead; {
			f.now += UpdateInterval
		}
		urgentTimes = append(urgentTimes, f.now)
	}
	require.Equal(t, maxPrefetchWait, urgentTimes[0])
	require.Less(t, urgentTimes[1], RequestTimeout)
}

func TestOnlyRequestsWithinThePlaybackRateArePaced(t *testing.T) {
	for interval, expectedCount := range map[time.Duration]int{segment.Duration: 100, segment.Duration / 10: 10} {
		f, pacedCount := newFixture(), 0
		for index := range uint32(100) {
			request := f.openCopied(index, "bl=30000")
			if f.viewer.UpdateCopiedNeed(f.now, request).IsPaced {
				pacedCount++
			}
			f.viewer.CloseCopiedRequest(f.now, request)
			f.now += interval
		}
		require.Equal(t, expectedCount, pacedCount)
	}
}
