package viewer

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

func newStockFixture() *fixture {
	f := newFixture()
	f.viewer.ObservePlaylist()
	return f
}

// transferReady serves a ready segment, after which gap passes. It returns the reported throughput.
func (f *fixture) transferReady(index uint32, byteCount int, gap time.Duration) float64 {
	f.requestReady(index)
	bitsPerSecond, _ := f.viewer.ObserveResponse(f.now, 0, title.Key(segment.Track720p, index), byteCount)
	f.advanceTime(gap)
	return bitsPerSecond
}

func (f *fixture) getVideoEstimate() demand.Demand { return f.demands[IDCount+firstEstimateIDOffset] }

func TestStockPrefetchBecomesMustBeforeThePlayersTimeout(t *testing.T) {
	f := newStockFixture()
	f.requestMissing(300, "bl=600000")
	f.advanceTime(4 * time.Second)
	require.NotContains(t, f.listIndexes(demand.Must), uint32(300))
	f.advanceTime(time.Second)
	require.Equal(t, []uint32{300}, f.listIndexes(demand.Must))
}

func TestRetriesOfParallelRequestsAreNotSeeks(t *testing.T) {
	for _, requestOrder := range [][]uint32{{7, 8, 9}, {8, 7, 9}, {7, 9, 8}} {
		f := newStockFixture()
		f.requestMissing(7, "")
		f.requestMissing(8, "")
		expectedSeekAt := f.now
		f.advanceTime(scriptTimeout)
		for _, index := range []uint32{7, 8} {
			f.viewer.ReleaseRequest(f.now, title.Key(segment.Track720p, index), 3*time.Second)
		}
		for _, index := range requestOrder {
			f.advanceTime(500 * time.Millisecond)
			f.requestMissing(index, "")
			require.Equal(t, expectedSeekAt, f.viewer.getEstimate(segment.Track720p).seekAt, "index %d of %v", index, requestOrder)
			require.Subset(t, f.listIndexes(demand.Must), []uint32{f.delivered.FindMissing(7), 8}, "index %d of %v", index, requestOrder)
			if index == 7 {
				f.serveRequest(index)
			}
		}
	}
}

func TestStalledPlayerHasOneDemandWithItsPlayheadInADeliveredSegment(t *testing.T) {
	f := newStockFixture()
	f.requestReady(6)
	f.requestMissing(7, "")
	f.requestMissing(8, "")
	f.advanceTime(2 * scriptTimeout)
	require.Len(t, f.demands, 1)
	require.Equal(t, segment.GetStart(6), f.getVideoEstimate().Position.Truncate(segment.Duration))
	require.Equal(t, []uint32{7, 8}, f.listIndexes(demand.Must))
}

func TestEstimateLastsAsLongAsItsRequest(t *testing.T) {
	f := newStockFixture()
	f.requestMissing(7, "")
	f.advanceTime(StockRequestTimeout)
	require.Equal(t, []uint32{7, 8, 9}, f.listIndexes(demand.Must))
}

func TestPrefetchingPlayerStatesTheMustWindowAtItsPlayhead(t *testing.T) {
	f := newStockFixture()
	for index := range uint32(50) {
		f.requestReady(index)
	}
	f.requestMissing(50, "")
	f.advanceTime(4 * time.Second)
	require.Contains(t, f.getVideoEstimate().Windows, demand.Window{Tier: demand.Must, Range: segment.Range{Start: 2, End: 5}})
}

func TestLeadStaysWithinTheBufferLimitAtDoubleRate(t *testing.T) {
	f := newStockFixture()
	for index := range uint32(5) {
		f.transferReady(index, 100_000, 10*time.Millisecond)
	}
	for index := uint32(5); index < 100; index++ {
		f.transferReady(index, 100_000, time.Second)
	}
	f.requestMissing(100, "")
	require.InDelta(t, 190, f.getVideoEstimate().Position.Seconds(), 2)
}

func TestThroughputExcludesTheEncodeWaitAndFollowsTheLink(t *testing.T) {
	f := newStockFixture()
	require.Zero(t, f.transferReady(0, 1_000_000, 450*time.Millisecond+3*time.Second))
	bitsPerSecond, isStock := f.viewer.ObserveResponse(f.now, 3*time.Second, title.Key(segment.Track720p, 1), 1_000_000)
	require.True(t, isStock)
	require.InDelta(t, 20e6, bitsPerSecond, 1)
	require.InDelta(t, 20e6, f.transferReady(2, 1_000_000, 5*time.Second), 1, "a parallel request is no sample")
	require.Zero(t, f.transferReady(3, 1_000_000, 5*time.Second), "the link has become slow")
}

func TestPlayerWithTwoOpenRequestsHasAThroughputWhileItWaitsForEncodes(t *testing.T) {
	const encodeTime, transferTime = time.Second, 150 * time.Millisecond
	f := newStockFixture()
	for index := range uint32(10) {
		f.now += encodeTime
		wait := min(f.now, 2*encodeTime-transferTime)
		bitsPerSecond, _ := f.viewer.ObserveResponse(f.now, wait, title.Key(segment.Track720p, index), 1_000_000)
		if index >= 2 {
			require.InDelta(t, 80e6, bitsPerSecond, 1)
		}
	}
}

func TestOnlyAPlayerThatHasReceivedVideoIsPlaying(t *testing.T) {
	f := newFixture()
	for index := range uint32(3) {
		f.transferReady(index, 1000, time.Second)
	}
	require.Equal(t, demand.RequestOnly, f.viewer.session.Stage, "a download tool")
	for position := range 3 {
		f.stateDemand(time.Duration(position)*time.Second, 1)
		f.requestMissing(3+uint32(position), "")
		f.releaseRequest(3 + uint32(position))
		f.viewer.ObserveDelivery(title.Key(segment.NewTrack(segment.KindAudio, 0), 0))
		f.advanceTime(time.Second)
	}
	require.Equal(t, demand.Newcomer, f.demands[IDCount].Session.Stage)
	f.transferReady(0, 1000, time.Second)
	f.stateDemand(3*time.Second, 1)
	require.Equal(t, demand.Playing, f.demands[IDCount].Session.Stage)
}

func TestAPrefetchStatesARunAndRanksAsAtTheHighestRate(t *testing.T) {
	f := newStockFixture()
	for index := range uint32(30) {
		f.requestReady(index)
		f.advanceTime(time.Second)
	}
	f.requestMissing(30, "")
	require.Equal(t, []uint32{30, 31, 32, 33, 34, 35, 36, 37}, f.listIndexes(demand.Soon))
	require.InDelta(t, 54, f.getVideoEstimate().Position.Seconds(), 1, "at rate 2 the buffer is empty")
}
