package viewer

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/trace"
)

// testService delivers the segment at each index after delays[index], or after 1 s, and records everything.
type testService struct {
	population *Population
	delays     map[uint32]time.Duration
	deliveries eventqueue.Queue[*Fetch]

	requests, cmcdKeys            []string
	waits                         []Wait
	playTime, stallTime           time.Duration
	pendingCount, maxPendingCount int
}

func (s *testService) logRequest(format string, arguments ...any) {
	s.requests = append(s.requests, s.population.Now().Round(time.Millisecond).String()+" "+fmt.Sprintf(format, arguments...))
}

func (s *testService) StateDemand(v *Viewer) { s.logRequest("PUT %s", v.Position) }

func (s *testService) CloseSession(*Viewer) { s.logRequest("DELETE") }

func (s *testService) StartFetch(fetch *Fetch) {
	s.logRequest("GET %s/%d", fetch.Segment.Track, fetch.Segment.Index)
	s.cmcdKeys = append(s.cmcdKeys, fetch.Viewer.FormatCMCD())
	s.pendingCount++
	s.deliveries.Push(s.population.Now()+cmp.Or(s.delays[fetch.Segment.Index], time.Second), fetch)
}

func (s *testService) CancelFetch(fetch *Fetch) {
	s.logRequest("cancel %d", fetch.Segment.Index)
	s.pendingCount--
}

func (s *testService) RecordWait(wait Wait) { s.waits = append(s.waits, wait) }

func (s *testService) RecordPlay(_ trace.SegmentID, start, end time.Duration) {
	s.playTime += end - start
}

func (s *testService) RecordStall(_ int, _ trace.SegmentID, start, end time.Duration) {
	s.stallTime += end - start
}

// replayLines plays synthetic-0, which lasts 1200 s. playLine and lines are JSON members.
func replayLines(
	t require.TestingT, player Player, delays map[uint32]time.Duration, playLine string, lines ...string,
) *testService {
	lines = append([]string{`"at_s": 0, "title": "synthetic-0", ` + playLine}, lines...)
	replayed, err := trace.Read(strings.NewReader(`{"viewer": 1, ` + strings.Join(lines, "}\n"+`{"viewer": 1, `) + "}"))
	require.NoError(t, err)
	s := &testService{delays: delays}
	s.population = NewPopulation(Config{Trace: replayed, Player: player, Service: s, Recorder: s})
	for now := time.Duration(0); now <= replayed.Duration; now = min(s.population.PeekTime(), s.deliveries.PeekTime()) {
		s.population.AdvanceTo(now)
		if s.deliveries.PeekTime() == now {
			fetch := s.deliveries.Pop()
			if fetch.IsPending {
				s.pendingCount--
			}
			s.population.Deliver(fetch, true)
		}
		s.maxPendingCount = max(s.maxPendingCount, s.pendingCount)
	}
	s.population.Finish()
	return s
}

func TestViewerFetchesOnWindowEntryAndRestatesEveryTwoSeconds(t *testing.T) {
	s := replayLines(t, Player{}, nil, `"position_s": 0.5`, `"at_s": 5, "end": "close"`)
	require.Equal(t, []string{
		"0s PUT 500ms", "0s GET 720p/0", "0s GET 720p/1", "0s GET 720p/2",
		"2s PUT 1.5s", "2.5s GET 720p/3", "4s PUT 3.5s", "4.5s GET 720p/4", "5s cancel 4", "5s DELETE",
	}, s.requests)
	require.Equal(t, 4*time.Second, s.playTime)
	require.Zero(t, s.stallTime)
	for index, wait := range s.waits[:4] {
		require.Equal(t, time.Second, wait.Duration)
		require.Equal(t, index == 0, wait.IsSeek)
	}
	require.True(t, s.waits[4].IsAbandoned)
	require.Equal(t, 500*time.Millisecond, s.waits[4].Duration)
}

func TestPlayheadStopsAtMissingSegment(t *testing.T) {
	s := replayLines(t, Player{}, map[uint32]time.Duration{1: 7 * time.Second}, `"rate": 1`, `"at_s": 8.5, "end": "vanish"`)
	require.Equal(t, 4*time.Second, s.stallTime)
	require.Equal(t, 3500*time.Millisecond, s.playTime)
	require.Subset(t, s.requests, []string{"4s PUT 2s", "6s PUT 2s", "8s PUT 3s"})
	require.NotContains(t, s.requests, "8.5s DELETE")
}

func TestStartBufferRemovesStallAfterSeekToEndOfSegment(t *testing.T) {
	for startBuffer, expectedStall := range map[time.Duration]time.Duration{0: 900 * time.Millisecond, time.Second: 0} {
		s := replayLines(t, Player{StartBuffer: startBuffer}, map[uint32]time.Duration{1: 2 * time.Second},
			`"position_s": 1.9`, `"at_s": 9`)
		require.Equal(t, expectedStall, s.stallTime)
		require.InDelta(t, 7, s.playTime.Seconds(), 0.11)
	}
}

func TestRateScalesWindowAndPauseKeepsRateOne(t *testing.T) {
	for fields, expectedCount := range map[string]int{`"rate": 0`: 3, `"rate": 0.25`: 1, `"rate": 1.5`: 4, `"rate": 4`: 9} {
		require.Len(t, replayLines(t, Player{}, nil, fields, `"at_s": 0.5`).waits, expectedCount, fields)
	}
	paused := replayLines(t, Player{}, nil, `"rate": 0`, `"at_s": 20`)
	require.Len(t, paused.waits, 3)
	require.Zero(t, paused.playTime+paused.stallTime)
}

func TestSkipIsClampedAndPlaybackEndsWithTitle(t *testing.T) {
	s := replayLines(t, Player{}, nil, `"position_s": 1197`, `"at_s": 9, "skip_s": -5000`, `"at_s": 9.5, "skip_s": 5000`)
	require.Equal(t, 3*time.Second, s.playTime)
	require.Zero(t, s.stallTime)
	require.Subset(t, s.requests, []string{"0s GET 720p/599", "9s PUT 0s", "9.5s PUT 20m0s"})
	require.NotContains(t, strings.Join(s.requests, " "), "/600")
}

func TestOldRenditionPlaysUntilNewOneArrives(t *testing.T) {
	s := replayLines(t, Player{}, nil, `"rate": 1`, `"at_s": 1.5, "rendition": "360p"`, `"at_s": 6`)
	require.Subset(t, s.requests, []string{"1.5s GET 360p/0", "1.5s GET 360p/2", "3s GET 360p/3"})
	require.Equal(t, 5*time.Second, s.playTime)
}

func TestStockPlayerFetchesInOrderUpToItsLookAhead(t *testing.T) {
	s := replayLines(t, Player{IsStock: true}, nil, `"rate": 0, "position_s": 1`, `"at_s": 200, "end": "close"`)
	require.Len(t, s.requests, 81)
	require.Equal(t, "1m20s GET 720p/80", s.requests[80])
	require.Equal(t, []string{"bl=0,su", "bl=1000", "bl=3000"}, s.cmcdKeys[:3])
}

func TestRandomTracesKeepInvariants(t *testing.T) {
	actions := rapid.SampledFrom([]string{
		`"rate": 0`, `"rate": 0.3`, `"rate": 1`, `"rate": 3.7`, `"skip_s": -3`, `"skip_s": 2.5`, `"position_s": 1191.3`,
		`"position_s": 0`, `"rendition": "360p"`, `"rendition": "1080p"`, `"title": "synthetic-1"`, `"end": "close"`,
	})
	rapid.Check(t, func(t *rapid.T) {
		var lines []string
		var duration time.Duration
		for _, action := range rapid.SliceOf(actions).Draw(t, "actions") {
			duration += time.Duration(rapid.IntRange(0, 6000).Draw(t, "gap")) * time.Millisecond
			lines = append(lines, fmt.Sprintf(`"at_s": %g, %s`, duration.Seconds(), action))
		}
		player := rapid.SampledFrom([]Player{{}, {IsStock: true}, {StartBuffer: time.Minute}}).Draw(t, "player")
		s := replayLines(t, player, map[uint32]time.Duration{2: 9 * time.Second}, `"rate": 1`, lines...)
		require.Zero(t, s.pendingCount, "every fetch is delivered or cancelled")
		require.LessOrEqual(t, s.playTime+s.stallTime, duration)
		if player.IsStock {
			require.LessOrEqual(t, s.maxPendingCount, 1)
		} else {
			require.Len(t, s.waits, len(s.cmcdKeys), "every fetch is one wait")
		}
	})
}
