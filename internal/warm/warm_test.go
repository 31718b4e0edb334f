package warm

import (
	"encoding/json"
	"math"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

// scriptedGateway serves one 9 s title. It answers demand with each of answers in turn, and repeats the last.
type scriptedGateway struct {
	answers []any
	// titles, unless empty, replaces the title in the same way.
	titles []any
	// listings maps a directory to its page or problem. Without a listing_id, every directory is empty.
	listings     map[string]any
	segmentState string
	deleteCount  int
}

func (g *scriptedGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	var document any = client.Title{DurationSeconds: 9, Renditions: []client.Track{{Name: "360p"}}}
	switch {
	case request.Method == http.MethodDelete:
		g.deleteCount++
	case request.Method == http.MethodPut:
		document, g.answers = g.answers[0], g.answers[min(1, len(g.answers)-1):]
	case request.URL.Path == "/v1/explain":
		document = client.Explanation{Segments: []client.SegmentExplanation{{Track: "360p", State: g.segmentState, Failure: "chunk 7"}}}
	case request.URL.Path == "/v1/titles":
		if document = (client.TitleList{}); request.URL.Query().Has("listing_id") {
			document = g.listings[request.URL.Query().Get("directory")]
		}
	case len(g.titles) > 0:
		document, g.titles = g.titles[0], g.titles[min(1, len(g.titles)-1):]
	}
	response := httptest.NewRecorder()
	if problem, isProblem := document.(client.Problem); isProblem {
		response.WriteHeader(problem.Status)
	}
	err := json.NewEncoder(response).Encode(document)
	return response.Result(), err
}

func (g *scriptedGateway) warmTitle(t *testing.T) (reports []Progress, err error) {
	synctest.Test(t, func(t *testing.T) {
		gateway := &client.Client{HTTPClient: &http.Client{Transport: g}}
		plan, planErr := NewPlan(t.Context(), gateway, Request{TitleIDs: []string{"film"}, EndSeconds: math.Inf(1)})
		require.NoError(t, planErr)
		require.Equal(t, 5, plan.SegmentCount)
		err = plan.Run(t.Context(), func(progress Progress) { reports = append(reports, progress) })
	})
	require.Equal(t, 1, g.deleteCount, "the demand was not withdrawn")
	return reports, err
}

func TestRunContinuesThroughBusyWindowsAndAGatewayRestart(t *testing.T) {
	reports, err := (&scriptedGateway{answers: []any{
		client.DemandResult{ReadyUntilSeconds: 4, Windows: []client.WindowStatus{{Status: client.StatusBusy}}},
		client.Problem{Status: http.StatusBadGateway},
		client.DemandResult{ReadyUntilSeconds: 0},
		client.DemandResult{ReadyUntilSeconds: 9},
	}}).warmTitle(t)
	require.NoError(t, err)
	require.Equal(t, []Progress{{StateBusy, 2}, {StateRetrying, 0}, {StateWarming, 0}, {StateWarming, 3}}, reports)
}

func TestRunStopsWithTheCause(t *testing.T) {
	for expected, gateway := range map[string]*scriptedGateway{
		"of 360p failed: chunk 7": {answers: []any{client.DemandResult{}}, segmentState: client.StateFailed},
		"HTTP 401":                {answers: []any{client.Problem{Status: http.StatusUnauthorized}}},
		"HTTP 503":                {answers: []any{client.Problem{Status: http.StatusServiceUnavailable}}},
	} {
		_, err := gateway.warmTitle(t)
		require.ErrorContains(t, err, expected)
	}
}

func TestDemandsCoverEveryAudioAndSubtitleTrack(t *testing.T) {
	demands, err := buildDemands(&client.Title{
		DurationSeconds: 9, Renditions: []client.Track{{Name: "360p"}, {Name: "720p"}},
		AudioTracks: []client.Track{{Name: "audio-0"}, {Name: "audio-1"}}, SubtitleTracks: []client.Track{{Name: "subtitles-0"}},
	}, Request{Renditions: []string{"720p"}, StartSeconds: 3, EndSeconds: 60})
	require.NoError(t, err)
	windows := []client.Window{{Tier: client.TierBackground, StartSeconds: 2, EndSeconds: 9}}
	require.Equal(t, []client.Demand{
		{Rendition: "720p", Audio: "audio-0", Subtitles: "subtitles-0", PositionSeconds: 2, Windows: windows},
		{Rendition: "720p", Audio: "audio-1", Subtitles: "subtitles-0", PositionSeconds: 2, Windows: windows},
	}, demands)
}

func newVersion(version string, durationSeconds float64) client.Title {
	return client.Title{Version: version, DurationSeconds: durationSeconds, Renditions: []client.Track{{Name: "360p"}}}
}

func TestPlanWaitsForAProbeWhileTheClusterIsBusy(t *testing.T) {
	titles := slices.Repeat([]any{client.Problem{Status: http.StatusServiceUnavailable, Code: "busy"}}, 1000)
	titles = append(titles, newVersion("a", 9))
	gateway := &scriptedGateway{titles: titles, answers: []any{client.DemandResult{ReadyUntilSeconds: 9}}}
	_, err := gateway.warmTitle(t)
	require.NoError(t, err)
}

func TestReplacedTitleIsPlannedAgain(t *testing.T) {
	for _, firstAnswer := range []any{
		client.DemandResult{Version: "b", ReadyUntilSeconds: 10}, client.Problem{Status: http.StatusBadRequest},
	} {
		synctest.Test(t, func(t *testing.T) {
			gateway := &client.Client{HTTPClient: &http.Client{Transport: &scriptedGateway{
				titles:  []any{newVersion("a", 9), newVersion("a", 9), newVersion("b", 20)},
				answers: []any{firstAnswer, client.DemandResult{Version: "b", ReadyUntilSeconds: 20}},
			}}}
			plan, err := NewPlan(t.Context(), gateway, Request{TitleIDs: []string{"film"}, EndSeconds: math.Inf(1)})
			require.NoError(t, err)
			readyCount := 0
			require.NoError(t, plan.Run(t.Context(), func(progress Progress) { readyCount += progress.NewlyReadyCount }))
			require.Equal(t, []int{10, 10}, []int{readyCount, plan.SegmentCount})
		})
	}
}

func TestUnreadableDirectoriesFailTheRunAfterTheOtherTitles(t *testing.T) {
	unavailable := client.Problem{Status: http.StatusBadGateway, Code: "source_unavailable"}
	gateway := &scriptedGateway{
		titles:  []any{client.Problem{Status: http.StatusNotFound, Code: "title_not_found"}, newVersion("a", 9)},
		answers: []any{client.DemandResult{ReadyUntilSeconds: 9}},
		listings: map[string]any{
			"film":   client.TitleList{Directories: []string{"film/a", "film/b", "film/c"}},
			"film/a": unavailable, "film/b": unavailable, "film/c": client.TitleList{Titles: []client.TitleSummary{{ID: "talk"}}},
		},
	}
	reports, err := gateway.warmTitle(t)
	require.Equal(t, []Progress{{StateWarming, 5}}, reports)
	require.ErrorContains(t, err, `"film/a"`)
	require.ErrorContains(t, err, `"film/b"`)
}
