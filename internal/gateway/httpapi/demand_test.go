package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

func TestDemandHasDefaultWindowsBusyStatusesAndReadiness(t *testing.T) {
	runTest(t, func(h *harness) {
		for index := uint32(306); index < 310; index++ {
			h.publishSegment(index)
		}
		require.Equal(h, 612.4, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 612.4`)).ReadyUntilSeconds)
		h.store.publishObject(film.Key(audioTrack, 306), []byte("audio"), false)
		h.store.publishObject(film.Key(audioTrack, 307), []byte("audio"), false)
		h.schedulers.backpressure = demand.Backpressure{IsBusy: [...]bool{demand.Background: true}, RetryAfter: 5 * time.Second}
		require.JSONEq(h, `{"ttl_s": 10, "ready_until_s": 616, "version": "`+film.Version.String()+`", "windows": [
			{"tier": "must", "start_s": 612.4, "end_s": 618.4, "status": "accepted"},
			{"tier": "soon", "start_s": 618.4, "end_s": 702.4, "status": "accepted"},
			{"tier": "background", "start_s": 702.4, "end_s": 999, "status": "busy", "retry_after_s": 5}]}`,
			h.putDemand(`"position_s": 612.4, "rate": 1.5`).Body.String())
		require.Equal(h, []segment.Track{segment.Track360p, audioTrack}, h.requireOneDemand().Tracks)
		require.Equal(h, demand.BuildDefaultWindows(612400*time.Millisecond, 1.5, 500), h.requireOneDemand().Windows)

		h.store.backpressure.IsBusy[demand.Soon] = true
		require.Equal(h, "busy", decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0`)).Windows[1].Status)
	})
}

func TestStatedWindowsAndTracks(t *testing.T) {
	runTest(t, func(h *harness) {
		h.putDemand(`"position_s": 20, "audio": "audio-0", "subtitles": "subtitles-0",
			"windows": [{"tier": "background", "start_s": 10, "end_s": 1e300}]`)
		require.Equal(h, []demand.Window{newWindow(demand.Background, 5, 500)}, h.requireOneDemand().Windows)
		require.Equal(h, []segment.Track{segment.Track360p, filmManifest.Tracks[2].Track, filmManifest.Tracks[4].Track},
			h.requireOneDemand().Tracks)
		h.putDemand(`"position_s": 20, "windows": []`)
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestAudioOnlyTitleNeedsNoRendition(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishManifest(film, &segment.Manifest{Duration: time.Minute, Tracks: []segment.TrackInfo{{Track: audioTrack}}}, false)
		require.Empty(h, decodeResponse[client.Title](h, h.sendGet(filmURL)).Renditions)
		h.putDemand(`"position_s": 0, "rendition": ""`)
		require.Equal(h, []segment.Track{audioTrack}, h.requireOneDemand().Tracks)
	})
}

func TestDemandEndsByDeleteOrExpiry(t *testing.T) {
	runTest(t, func(h *harness) {
		h.putDemand(`"position_s": 0`)
		require.Equal(h, 204, h.sendRequest(http.MethodDelete, "/v1/sessions/s", "").Code)
		require.Empty(h, h.schedulers.listDemands())
		h.putDemand(`"position_s": 0`)
		time.Sleep(9900 * time.Millisecond)
		h.requireOneDemand()
		time.Sleep(400 * time.Millisecond)
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestDelayedStatementDoesNotUndoASeek(t *testing.T) {
	runTest(t, func(h *harness) {
		h.putDemand(`"position_s": 500, "sequence": 2`)
		require.True(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "sequence": 1`)).IsStale)
		require.Equal(h, 500*time.Second, h.requireOneDemand().Position)
		h.putDemand(`"position_s": 502, "sequence": 2`)
		require.Equal(h, 502*time.Second, h.requireOneDemand().Position)
		h.sendRequest(http.MethodDelete, "/v1/sessions/s", "")
		h.putDemand(`"position_s": 0, "sequence": 1`)
		require.Empty(h, h.schedulers.listDemands())
	})
}

// detailByMalformedDemand maps a request body to a part of the expected error.
var detailByMalformedDemand = map[string]string{
	``:                                     "not valid JSON",
	`[]`:                                   "the demand cannot be a JSON array",
	`{}`:                                   "title is missing",
	formatDemand(`"position_s": 0`) + `{}`: "not valid JSON",
	formatDemand(`"rate": 1`):              "position_s is missing",
	formatDemand(`"position_s": "1"`):      "position_s cannot be a JSON string",
	formatDemand(`"position_s": -1`):       "position_s is -1, expected 0 to 999",
	formatDemand(`"position_s": 1e300`):    "position_s is 1e+300",

	formatDemand(`"position_s": 0, "rate": -1`):                   "rate is -1",
	formatDemand(`"position_s": 0, "rate": 17`):                   "rate is 17",
	formatDemand(`"position_s": 0, "rendition": ""`):              "rendition is missing",
	formatDemand(`"position_s": 0, "rendition": "1080p"`):         `no rendition "1080p"`,
	formatDemand(`"position_s": 0, "audio": "360p"`):              `no audio "360p"`,
	formatDemand(`"position_s": 0, "windows": [{"tier": "now"}]`): `windows[0]: tier "now"`,

	formatDemand(`"position_s": 0, "windows": [{"tier": "must", "start_s": 2, "end_s": 1}]`): "start_s 2 and end_s 1",
	formatDemand(`"position_s": 0, "windows": [` + strings.Repeat("{},", 32) + `{}]`):        "33 elements",
}

func TestMalformedDemandNamesItsCause(t *testing.T) {
	runTest(t, func(h *harness) {
		for body, expected := range detailByMalformedDemand {
			response := h.sendRequest(http.MethodPut, "/v1/sessions/s/demand", body)
			require.Contains(h, h.requireProblem(response, 400, "invalid_demand"), expected)
		}
		h.requireProblem(h.putDemand(`"position_s": 0`+strings.Repeat(" ", maxDemandBytes)), 413, "request_too_large")
		h.requireProblem(h.putDemand(`"position_s": 0, "title": "other"`), 404, "title_not_found")
		require.Zero(h, h.schedulers.statementCount)
	})
}

func FuzzPutDemand(f *testing.F) {
	for body := range detailByMalformedDemand {
		f.Add(body)
	}
	f.Add(formatDemand(`"position_s": 998.5, "rate": 1e-300, "windows": [{"tier": "must", "start_s": 0, "end_s": 1e9}]`))
	f.Fuzz(func(t *testing.T, body string) {
		h, response := newHarness(t), httptest.NewRecorder()
		h.mux.ServeHTTP(response, httptest.NewRequest(http.MethodPut, "/v1/sessions/s/demand", strings.NewReader(body)))
		require.Less(t, response.Code, 500)
		for _, stated := range h.schedulers.listDemands() {
			for _, window := range stated.Windows {
				require.LessOrEqual(t, window.End, demand.ComputeCaps(stated.Position, stated.Rate, 500)[window.Tier].End)
			}
		}
	})
}

func TestSequenceZeroIsOrderedButAnAbsentOneIsNot(t *testing.T) {
	runTest(t, func(h *harness) {
		h.putDemand(`"position_s": 500, "sequence": 1`)
		require.True(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0, "sequence": 0`)).IsStale)
		require.False(h, decodeResponse[client.DemandResult](h, h.putDemand(`"position_s": 0`)).IsStale)
	})
}
