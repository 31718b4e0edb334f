package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
)

// gainOriginalWithoutEvent gives the store, and not the view, a later manifest of film with an original.
func (h *harness) gainOriginalWithoutEvent() segment.Key {
	require.Equal(h, 200, h.sendGet(filmURL).Code)
	indexed := h.restartGateway()
	indexed.addOriginal()
	key := film.GetManifestKey(segment.IndexedManifestIndex)
	h.store.objects[key] = indexed.store.objects[film.GetManifestKey(0)]
	return key
}

func TestAbsenceOfACopiedTrackIsConfirmedWithTheStore(t *testing.T) {
	urls := []string{formatFilmURL("original/0.m4s"), formatFilmURL("original/playlist.m3u8"), filmURL + "/original.m3u8"}
	for _, url := range urls {
		runTest(t, func(h *harness) {
			h.requireProblem(h.sendGet(url), 404, codeTrackNotFound)
			h.store.readErrors.Store(h.gainOriginalWithoutEvent(), storeclient.ErrUnavailable)
			h.requireProblem(h.sendGet(url), 503, problem.Busy)
			h.store.readErrors.Clear()
			require.Equal(h, 200, h.sendGet(url).Code, url)
		})
	}
}

func TestDemandForAGainedOriginalIsAcceptedBeforeTheViewHasIt(t *testing.T) {
	runTest(t, func(h *harness) {
		h.gainOriginalWithoutEvent()
		body := `{"title": "` + filmID + `", "rendition": "original", "position_s": 0}`
		require.Equal(h, 200, h.sendRequest(http.MethodPut, "/v1/sessions/s/demand", body).Code)
		time.Sleep(time.Minute) // The prefetches end.
	})
}

func TestPurgedOriginalIsGoneWhenASourceOutageBegins(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		require.Equal(h, 200, h.sendGet(formatFilmURL("original/0.m4s")).Code)
		h.store.purgeVersion(film.TitleVersion)
		h.catalog.setHung(true)
		h.requireProblem(h.sendGet(formatFilmURL("original/0.m4s")), 410, problem.VersionGone)
		time.Sleep(time.Minute) // The calls of the hung source time out.
	})
}

func TestCopiedSegmentOfAReplacedTitleIsGoneOnlyIfTheStoreLacksIt(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		h.catalog.setRevision(filmName, "second")
		h.store.readErrors.Store(film.Key(segment.TrackOriginal, 0), storeclient.ErrUnavailable)
		h.requireProblem(h.sendGet(formatFilmURL("original/0.m4s")), 503, problem.Busy)
		h.store.readErrors.Clear()
		h.requireProblem(h.sendGet(formatFilmURL("original/0.m4s")), 410, problem.VersionGone)
	})
}

// startingWorkers become reachable at reachableAt.
type startingWorkers struct {
	*fakeWorkers
	reachableAt time.Time
}

func (w startingWorkers) HasReachableWorker() bool { return !time.Now().Before(w.reachableAt) }

func TestPlaylistOfAGatewayThatHasJustStartedOffersTheOriginal(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addOriginal()
		require.Contains(h, h.sendGet(filmURL+"/all.m3u8").Body.String(), "/original/")
	}, func(config *Config) {
		config.Workers = startingWorkers{&fakeWorkers{}, time.Now().Add(2 * time.Second)}
	})
}
