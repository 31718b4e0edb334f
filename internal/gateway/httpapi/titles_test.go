package httpapi

import (
	"errors"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var replacedFilm = segment.NewTitleRef(filmID, "second", profile, 0)

func TestListAndLookUp(t *testing.T) {
	runTest(t, func(h *harness) {
		found := []client.TitleSummary{{ID: filmID, Name: filmName}}
		for query, expected := range map[string][]client.TitleSummary{
			"": found, "?limit=5000": found, "?name=films/a+b.mp4": found, "?name=other": {}, "?name=../films": {},
		} {
			require.Equal(h, expected, decodeResponse[client.TitleList](h, h.sendGet("/v1/titles"+query)).Titles, query)
		}
		title := decodeResponse[client.Title](h, h.sendGet(filmURL))
		require.Equal(h, client.Track{
			Name: "360p", SegmentCount: 500,
			SegmentURLTemplate: formatTrackURL(film, "{index}.m4s"), InitURL: formatTrackURL(film, "init.mp4"),
		}, title.Renditions[0])
		require.True(h, title.AudioTracks[1].IsDefault)
		require.Equal(h, "init", h.sendGet(title.Renditions[0].InitURL).Body.String())
	})
}

func TestBadRequestsFailAtOnceWithoutDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		startedAt, versionURL := time.Now(), filmURL+"/"+film.Version.String()
		for url, code := range map[string]problem.Code{
			"/v1/nothing":                                                  "not_found",
			"/v1/titles?limit=0":                                           "invalid_request",
			"/v1/titles?cursor=x":                                          "invalid_request",
			"/v1/titles/other":                                             "title_not_found",
			"/v1/titles/..~2Fother":                                        "title_not_found",
			"/v1/titles/%FF/0000000000000000/360p/0.m4s":                   "title_not_found",
			filmURL + "/0/360p/0.m4s":                                      "not_found",
			filmURL + "/0000000000000000/360p/0.m4s":                       "version_gone",
			versionURL + "/1080p/0.m4s":                                    "track_not_found",
			versionURL + "/metadata-0/0.m4s":                               "track_not_found",
			versionURL + "/360p/500.m4s":                                   "segment_not_found",
			versionURL + "/360p/-1.m4s":                                    "segment_not_found",
			versionURL + "/360p/4294967296.m4s":                            "segment_not_found",
			versionURL + "/360p/0.vtt":                                     "segment_not_found",
			versionURL + "/720p/init.mp4":                                  "segment_not_found",
			versionURL + "/360p/0.m4s?session=%0A":                         "invalid_request",
			"/v1/explain?position_s=NaN&title=" + filmID:                   "invalid_request",
			filmURL + "/playlist.m3u8?session=" + strings.Repeat("a", 129): "invalid_request",
		} {
			h.requireProblem(h.sendGet(url), statusByCode[code], code)
		}
		h.requireProblem(h.sendRequest(http.MethodPost, filmURL, ""), 405, "method_not_allowed")
		require.Zero(h, time.Since(startedAt))
		require.Zero(h, h.schedulers.statementCount)
	})
}

func TestPlaylistsPassTheSessionDown(t *testing.T) {
	runTest(t, func(h *harness) {
		findSession := regexp.MustCompile(`360p/playlist\.m3u8\?session=\w+`).FindString
		first, second := h.sendGet(filmURL+"/playlist.m3u8"), h.sendGet(filmURL+"/playlist.m3u8")
		require.NotEqual(h, findSession(first.Body.String()), findSession(second.Body.String()))
		require.Equal(h, "no-store", first.Header().Get("Cache-Control"))
		require.Equal(h, 5, strings.Count(h.sendGet(filmURL+"/playlist.m3u8?session=%22a%26").Body.String(), "?session=%22a%26"))
		require.Equal(h, 501, strings.Count(h.sendGet(formatTrackURL(film, "playlist.m3u8?session=s")).Body.String(), "?session=s"))
		require.Zero(h, h.schedulers.statementCount)
	})
}

func TestUnprobedTitleWaitsForItsProbe(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setRevision(filmName, replacedFilm.Revision)
		waitForResponse := h.startHeldGet(filmURL)
		require.Equal(h, []segment.Track{segment.TrackManifest}, h.requireOneDemand().Tracks)
		h.View.FailFetch(replacedFilm.Key(segment.TrackManifest, 0), problem.Errorf(problem.WrongKey, "no key matches"))
		h.requireProblem(waitForResponse(), 422, "wrong_key")

		waitForResponse = h.startHeldGet(filmURL)
		h.publishManifest(replacedFilm, filmManifest, true)
		title := decodeResponse[client.Title](h, waitForResponse())
		require.Empty(h, h.schedulers.listDemands())
		h.store.publishObject(replacedFilm.Key(segment.Track360p, 0), []byte("secret"), true)
		for _, url := range []string{title.Renditions[0].InitURL, title.Renditions[0].FormatSegmentURL(0)} {
			require.Contains(h, h.sendGet(url).Header().Get("Cache-Control"), "private", "plaintext of an encrypted title")
		}
	})
}

func TestReplacedSourceGetsANewVersion(t *testing.T) {
	for name, noticeReplacement := range map[string]func(h *harness){
		"after an idle minute": func(*harness) { time.Sleep(time.Minute) },
		"in the background while the title is in use": func(h *harness) {
			time.Sleep(11 * time.Second)
			h.sendGet(filmURL)
			synctest.Wait()
		},
		"from a URL of another gateway": func(h *harness) { h.startHeldGet(formatTrackURL(replacedFilm, "0.m4s")) },
		"from a worker's failure": func(h *harness) {
			waitForResponse := h.startHeldGet(formatTrackURL(film, "1.m4s"))
			h.View.FailFetch(film.Key(segment.Track360p, 1), problem.Errorf(problem.VersionGone, "replaced"))
			h.requireProblem(waitForResponse(), 410, "version_gone")
		},
	} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			h.sendGet(filmURL)
			h.catalog.setRevision(filmName, replacedFilm.Revision)
			h.publishManifest(replacedFilm, filmManifest, false)
			noticeReplacement(h)
			require.Equal(h, replacedFilm.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version, name)
			require.Equal(h, "segment 0", h.sendGet(formatTrackURL(film, "0.m4s")).Body.String())
			h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s")), 410, "version_gone")

			h.store.objects[film.Key(segment.Track360p, 2)] = storeclient.Object{Data: []byte("event in transit")}
			require.Equal(h, "event in transit", h.sendGet(formatTrackURL(film, "2.m4s")).Body.String())
		})
	}
}

func TestPurgeRetiresCachedAndHeldSegments(t *testing.T) {
	for _, idleTime := range []time.Duration{0, time.Minute} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
			waitForResponse := h.startHeldGet(formatTrackURL(film, "1.m4s"))
			time.Sleep(idleTime) // A minute ends the subscription, so that the purge sends no event.
			h.store.purgeVersion(film.TitleVersion)
			if idleTime == 0 {
				h.requireProblem(waitForResponse(), 410, "version_gone")
			}
			for _, file := range []string{"0.m4s", "init.mp4", "playlist.m3u8"} {
				h.requireProblem(h.sendGet(formatTrackURL(film, file)), 410, "version_gone")
			}
			nextGeneration := segment.NewTitleRef(filmID, film.Revision, profile, 1)
			waitForResponse = h.startHeldGet(filmURL)
			require.Equal(h, nextGeneration, h.requireOneDemand().Title)
			h.publishManifest(nextGeneration, filmManifest, false)
			require.Equal(h, nextGeneration.Version.String(), decodeResponse[client.Title](h, waitForResponse()).Version)
		})
	}
}

func TestNextGenerationIsRetriedOnlyIfTheStoreHoldsThePurge(t *testing.T) {
	runTest(t, func(h *harness) {
		url := formatTrackURL(segment.NewTitleRef(filmID, film.Revision, profile, 1), "0.m4s")
		h.requireProblem(h.sendGet(url), 410, "version_gone")
		h.store.mutex.Lock()
		h.store.retired[film.TitleVersion] = true // The event has not reached this gateway.
		h.store.mutex.Unlock()
		h.requireProblem(h.sendGet(url), 503, "busy")
	})
}

func TestReadyContentNeedsNoSource(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h.catalog.isHung = true
		startedAt := time.Now()
		for _, file := range []string{"0.m4s", "init.mp4", "playlist.m3u8"} {
			require.Equal(h, 200, h.sendGet(formatTrackURL(film, file)).Code, file)
		}
		require.Equal(h, time.Second, time.Since(startedAt), "only the first request waits to learn of a deletion")
		require.Contains(h, h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s")), 503, "busy"), "source")
	})
}

func TestOperatorReports(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		track := decodeResponse[client.Timeline](h, h.sendGet(filmURL+"/timeline")).Tracks[0]
		require.Equal(h, []client.IndexRange{{Start: 0, End: 1}}, track.Ready)
		require.Equal(h, []client.IndexRange{{Start: 1, End: 2}}, track.Encoding)
		segments := decodeResponse[client.Explanation](h, h.sendGet("/v1/explain?position_s=1.9&title="+filmID)).Segments
		require.Equal(h, []string{client.StateReady, client.StateQueued}, []string{segments[0].State, segments[1].State})

		h.schedulers.reportErr = errors.New("no scheduler answers")
		status := decodeResponse[client.Status](h, h.sendGet("/v1/status"))
		require.Equal(h, []string{"no scheduler answers"}, status.Errors)
		require.Equal(h, filmName, status.HotTitles[0].Name)
		require.Equal(h, []client.Node{
			{Name: "gateway-0", Role: "gateway", IsHealthy: true, IsRunning: true, Version: buildinfo.GetVersion()},
			{Name: "store-0", Role: "store", IsRunning: true, Detail: "repairing"},
		}, status.Nodes)
		require.Zero(h, h.schedulers.statementCount)
	})
}

func TestOverlongTitleIDsReachNoCache(t *testing.T) {
	runTest(t, func(h *harness) {
		id := strings.Repeat("a", maxTitleIDBytes+1)
		for _, url := range []string{"/v1/titles/" + id + "/0000000000000001/360p/0.m4s", "/v1/explain?position_s=0&title=" + id} {
			require.Contains(h, h.requireProblem(h.sendGet(url), 404, "title_not_found"), "expected at most 3072")
		}
		require.Zero(h, h.View.CountTitles())
	})
}

func TestQueryKeepsSemicolonsAndPercentSigns(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setRevision("a;b 100%.mp4", "first")
		list := decodeResponse[client.TitleList](h, h.sendGet("/v1/titles?name=a;b%20100%.mp4"))
		require.Equal(h, []client.TitleSummary{{ID: "a~3Bb~20100~25.mp4", Name: "a;b 100%.mp4"}}, list.Titles)
	})
}
