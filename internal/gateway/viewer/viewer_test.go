package viewer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const segmentCount = 3000

var title = Title{TitleRef: segment.NewTitleRef("film", "", "", 0), Duration: segmentCount * segment.Duration}

// fixture is a viewer with a manual clock, and the sink of its demand.
type fixture struct {
	viewer  *Viewer
	now     time.Duration
	demands map[demand.ID]demand.Demand
	// delivered holds the indexes that the test has served.
	delivered segment.IndexSet
}

func newFixture() *fixture {
	f := &fixture{demands: map[demand.ID]demand.Demand{}}
	f.viewer = New(f, IDCount, 1, 0)
	return f
}

func (f *fixture) SetDemand(id demand.ID, stated demand.Demand) { f.demands[id] = stated }
func (f *fixture) WithdrawDemand(id demand.ID)                  { delete(f.demands, id) }

func (f *fixture) advanceTime(duration time.Duration) {
	for end := f.now + duration; f.now < end; f.viewer.UpdateDemand(f.now) {
		f.now = min(f.now+UpdateInterval, end)
	}
}

func (f *fixture) stateDemand(position time.Duration, rate float64, intervals ...Interval) []Interval {
	capped, _ := f.viewer.StateDemand(f.now,
		Statement{Title: title, Tracks: []segment.Track{segment.Track720p}, Position: position, Rate: rate, Intervals: intervals})
	return capped
}

func (f *fixture) requestReady(index uint32) {
	f.delivered.Add(index)
	f.viewer.ObserveRequest(f.now, title.Key(segment.Track720p, index), Hint{})
}

func (f *fixture) requestMissing(index uint32, cmcd string) {
	f.viewer.ObserveRequest(f.now, title.Key(segment.Track720p, index), ParseCMCD(cmcd))
	f.viewer.HoldRequest(f.now, title, title.Key(segment.Track720p, index))
}

func (f *fixture) releaseRequest(index uint32) {
	f.viewer.ReleaseRequest(f.now, title.Key(segment.Track720p, index), 0)
}

func (f *fixture) serveRequest(index uint32) {
	f.delivered.Add(index)
	f.releaseRequest(index)
}

// listIndexes returns the undelivered indexes that are demanded at tier or a more urgent one.
func (f *fixture) listIndexes(tier demand.Tier) []uint32 {
	indexes := map[uint32]bool{}
	for _, stated := range f.demands {
		for _, window := range stated.Windows {
			for index := window.Start; index < window.End && window.Tier <= tier; index++ {
				if !f.delivered.Contains(index) {
					indexes[index] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(indexes))
}

func TestExcessOfAWindowDropsToTheNextTier(t *testing.T) {
	f := newFixture()
	require.Equal(t, []Interval{
		{demand.Background, 90 * time.Second, 100 * time.Second}, {demand.Must, 100 * time.Second, 105 * time.Second},
		{demand.Soon, 105 * time.Second, 161 * time.Second}, {demand.Background, 161 * time.Second, 200 * time.Second},
	}, f.stateDemand(101*time.Second, 0, Interval{demand.Must, 90 * time.Second, 200 * time.Second}))
	require.Equal(t, []uint32{50, 51, 52}, f.listIndexes(demand.Must))
	require.Len(t, f.listIndexes(demand.Soon), 31)
	require.Len(t, f.listIndexes(demand.Background), 55)
}

func TestRequestsAreRankedByTheStatedPlayhead(t *testing.T) {
	f := newFixture()
	f.stateDemand(100*time.Second, 1)
	for _, index := range []uint32{48, 49, 50, 53, 400} {
		f.requestMissing(index, "")
	}
	require.Equal(t, []uint32{49, 50, 51, 52}, f.listIndexes(demand.Must))
	require.Subset(t, f.listIndexes(demand.Soon), []uint32{48, 400})
	f.advanceTime(2 * time.Second)
	require.Equal(t, []uint32{49, 50, 51, 52, 53}, f.listIndexes(demand.Must), "53 entered the window between statements")
}

func TestStockPlayerSeeksAreMustAndPrefetchesAreNot(t *testing.T) {
	f := newFixture()
	for index := range uint32(20) {
		f.requestReady(index)
	}
	require.Empty(t, f.demands)
	f.requestMissing(20, "")
	require.Empty(t, f.listIndexes(demand.Must))
	f.advanceTime(35 * time.Second)
	require.Empty(t, f.listIndexes(demand.Must))
	f.advanceTime(time.Second)
	require.Equal(t, []uint32{20}, f.listIndexes(demand.Must), "the playhead is 4 s away")
	f.releaseRequest(20)

	f.requestMissing(900, "")
	require.Equal(t, []uint32{900, 901, 902}, f.listIndexes(demand.Must))
	require.Equal(t, uint32(900), f.listIndexes(demand.Background)[0])
}

func TestEstimatedPlayheadStopsDuringAStall(t *testing.T) {
	f := newFixture()
	f.requestMissing(100, "")
	f.advanceTime(7 * time.Second)
	f.serveRequest(100)
	f.requestReady(101)
	f.requestReady(102)
	f.requestMissing(103, "")
	require.Empty(t, f.listIndexes(demand.Must))
}

func TestCMCDOverridesTheRequestHistory(t *testing.T) {
	f := newFixture()
	f.requestMissing(100, "bl=30000")
	require.Empty(t, f.listIndexes(demand.Must), "a first request with a full buffer comes from another gateway")
	f.serveRequest(100)
	f.requestMissing(101, "bl=7000,pr=2")
	require.Equal(t, []uint32{101}, f.listIndexes(demand.Must))
}

func TestFastDownloadKeepsALookAhead(t *testing.T) {
	f := newFixture()
	for index := range uint32(1000) {
		f.requestMissing(index, "")
		require.Contains(t, f.listIndexes(demand.Soon), index)
		require.Contains(t, f.listIndexes(demand.Background), index+20)
		f.advanceTime(10 * time.Millisecond)
		f.releaseRequest(index)
	}
}

func TestRefusedPrefetchBecomesMustBeforeTheLastRetry(t *testing.T) {
	for _, isStated := range []bool{false, true} {
		f := newFixture()
		var isMustByAttempt []bool
		// These are the retry delays of hls.js.
		for _, delaySeconds := range []time.Duration{0, 1, 2, 4, 8, 8, 8} {
			f.advanceTime(delaySeconds * time.Second)
			if isStated {
				f.stateDemand(0, 0)
			}
			f.requestMissing(300, "bl=600000,pr=0")
			isMustByAttempt = append(isMustByAttempt, slices.Contains(f.listIndexes(demand.Must), 300))
			f.advanceTime(8 * time.Second)
			f.releaseRequest(300)
		}
		require.NotContains(t, isMustByAttempt[:4], true)
		require.True(t, isMustByAttempt[5])
	}
}

func TestHonestViewersAreNeverThrottled(t *testing.T) {
	f := newFixture()
	for step := range time.Duration(600) {
		f.stateDemand(step%12*8*time.Second+step/12*time.Minute, MaxRate)
		require.Len(t, f.listIndexes(demand.Must), 9, "rate 4 with a seek every 24 s")
		f.advanceTime(2 * time.Second)
	}
	f = newFixture()
	for step := range time.Duration(100) {
		f.stateDemand(step*time.Minute, 1)
		require.Len(t, f.listIndexes(demand.Must), 3, "10 s of scrubbing")
		f.advanceTime(100 * time.Millisecond)
	}
}

func TestFloodingSessionKeepsOneMustSegment(t *testing.T) {
	for name, sendRequest := range map[string]func(f *fixture, step uint32){
		"seeks":          func(f *fixture, step uint32) { f.stateDemand(segment.GetStart(step*37%segmentCount), 16) },
		"small advances": func(f *fixture, step uint32) { f.stateDemand(segment.GetStart(step), 1) },
		"scattered held requests": func(f *fixture, step uint32) {
			f.requestMissing(step*37%segmentCount, "")
			if step >= 20 {
				f.releaseRequest((step - 20) * 37 % segmentCount)
			}
		},
		"an always empty buffer": func(f *fixture, step uint32) {
			f.requestMissing(step, "bl=0,su")
			f.releaseRequest(step)
		},
	} {
		f := newFixture()
		for step := range uint32(300) {
			f.advanceTime(100 * time.Millisecond)
			if sendRequest(f, step); f.now > 12*time.Second {
				require.Len(t, f.listIndexes(demand.Must), 1, name)
			}
		}
		f.advanceTime(3 * time.Second)
		require.GreaterOrEqual(t, len(f.listIndexes(demand.Must)), 3, "throttling ends after %s", name)
	}
}

func TestDemandStaysWithinOneViewersShare(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		f := newFixture()
		var held []segment.Key
		indexes := rapid.OneOf(rapid.Uint32Range(0, 40), rapid.Uint32Range(segmentCount-3, segmentCount-1))
		rates := rapid.SampledFrom([]float64{0, 1e-9, 1, 16})
		t.Repeat(map[string]func(*rapid.T){
			"advance": func(t *rapid.T) {
				f.advanceTime(time.Duration(rapid.IntRange(0, 5000).Draw(t, "ms")) * time.Millisecond)
			},
			"state":    func(t *rapid.T) { f.stateDemand(segment.GetStart(indexes.Draw(t, "index")+1), rates.Draw(t, "rate")) },
			"withdraw": func(*rapid.T) { f.viewer.WithdrawDemand(f.now) },
			"request": func(t *rapid.T) {
				key := title.Key(segment.Track720p, indexes.Draw(t, "index"))
				f.viewer.ObserveRequest(f.now, key, Hint{Rate: rates.Draw(t, "rate"), HasRate: true})
				if f.viewer.HoldRequest(f.now, title, key) {
					held = append(held, key)
				}
			},
			"release": func(*rapid.T) {
				if len(held) > 0 {
					f.viewer.ReleaseRequest(f.now, held[0], rapid.SampledFrom([]time.Duration{0, TTL}).Draw(t, "gracePeriod"))
					held = held[1:]
				}
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, len(f.listIndexes(demand.Must)), int((TTL+demand.MustHorizon)*MaxRate/segment.Duration)+4)
				require.NotContains(t, f.listIndexes(demand.Soon), uint32(segmentCount))
				for _, key := range held {
					require.Contains(t, f.listIndexes(demand.Soon), key.Index, "every held request is demand")
				}
			},
		})
		for _, key := range held {
			f.viewer.ReleaseRequest(f.now, key, 0)
		}
		f.advanceTime(TTL)
		require.Empty(t, f.demands)
	})
}

func TestRequestsForManyOpeningsGetFarDeadlines(t *testing.T) {
	for _, track := range []segment.Track{segment.Track720p, segment.TrackManifest} {
		f := newFixture()
		for generation := range segment.Generation(MaxHeldSegments) {
			other := Title{TitleRef: segment.NewTitleRef("other", "", "", generation), Duration: time.Hour}
			if track != segment.TrackManifest {
				f.viewer.ObserveRequest(f.now, other.Key(track, 0), Hint{})
			}
			f.viewer.HoldRequest(f.now, other, other.Key(track, 0))
		}
		require.Len(t, f.demands, MaxHeldSegments)
		maps.DeleteFunc(f.demands, func(_ demand.ID, stated demand.Demand) bool { return stated.Position == -demand.SoonHorizon })
		require.LessOrEqual(t, len(f.demands), maxExtraMustCount)
	}
}

func TestThrottlingEndsWithin3SecondsOfPlayback(t *testing.T) {
	for _, rate := range []float64{0, 0.5, 1, 2, MaxRate} {
		for _, interval := range []time.Duration{100 * time.Millisecond, time.Second, 2 * time.Second} {
			f, seekPosition := newFixture(), time.Duration(0)
			for range 60 {
				f.advanceTime(250 * time.Millisecond)
				seekPosition += time.Minute
				f.stateDemand(seekPosition, rate)
			}
			require.Len(t, f.listIndexes(demand.Soon), 1)
			for elapsed := interval; elapsed < 12*time.Second; elapsed += interval {
				f.advanceTime(interval)
				f.stateDemand(seekPosition+scaleDuration(elapsed, rate), rate)
				require.True(t, elapsed < 3*time.Second || len(f.listIndexes(demand.Soon)) > 1, "after %s at rate %g", elapsed, rate)
			}
		}
	}
}
