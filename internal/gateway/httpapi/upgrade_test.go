package httpapi

import (
	"encoding/json"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/model"
)

var upgradeKey = film.Key(segment.TrackManifest, segment.ProbeRevision)

// publishOutdatedManifest replaces the manifest of film by one without a probe revision.
func (h *harness) publishOutdatedManifest() {
	encoded, err := json.Marshal(map[string]any{
		"format": 1, "duration_ns": filmManifest.Duration, "tracks": filmManifest.Tracks[:1],
	})
	require.NoError(h, err)
	h.store.publishObject(film.Key(segment.TrackManifest, 0), encoded, false)
	h.publishSegment(0)
}

func TestUpgradeReplacesAnOutdatedManifest(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishOutdatedManifest()
		require.Equal(h, "init", h.sendGet(formatTrackURL(film, "init.mp4")).Body.String())
		waitForResponse := h.startHeldGet(filmURL)
		require.Equal(h, []demand.Window{newWindow(demand.Must, segment.ProbeRevision, segment.ProbeRevision+1)},
			h.requireOneDemand().Windows)
		encoded, err := segment.EncodeManifest(filmManifest)
		require.NoError(h, err)
		h.store.publishObject(upgradeKey, encoded, false)
		title := decodeResponse[client.Title](h, waitForResponse())
		require.Equal(h, film.Version.String(), title.Version)
		require.Len(h, title.Renditions, 2)
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestUpgradeWithOtherOutputGivesANewVersion(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishOutdatedManifest()
		nextGeneration := segment.NewTitleRef(filmID, film.Revision, profile, 1)
		h.publishManifest(nextGeneration, filmManifest, false)
		waitForResponse := h.startHeldGet(filmURL)
		h.View.FailFetch(upgradeKey, segment.ErrSuperseded)
		synctest.Wait()
		h.store.publishObject(film.Key(segment.TrackSuperseded, 0), nil, false)
		require.Equal(h, nextGeneration.Version.String(), decodeResponse[client.Title](h, waitForResponse()).Version)
	})
}

func TestObsoleteVersionIsNotOfferedWhileAWorkerCanReplaceIt(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishOutdatedManifest()
		startedAt := time.Now()
		for range 3 {
			require.Equal(h, http.StatusServiceUnavailable, h.sendGet(filmURL).Code)
		}
		require.Equal(h, film.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
		require.Equal(h, 30*time.Second, time.Since(startedAt))
	})
}

func TestUpgradeWithoutAWorkerDelaysPlaybackOnce(t *testing.T) {
	runTest(t, func(h *harness) {
		h.workers.isUnreachable = true
		h.publishOutdatedManifest()
		for _, expectedDelay := range []time.Duration{2 * time.Second, 0, 0} {
			startedAt := time.Now()
			require.Equal(h, film.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
			require.Equal(h, expectedDelay, time.Since(startedAt))
			synctest.Wait()
			require.Equal(h, []segment.Track{segment.TrackManifest}, h.requireOneDemand().Tracks)
			time.Sleep(40 * time.Second)
		}
	})
}

func TestVersionWithAnUnfinishedAuditPlaysWhileItsIndexPassIsDemanded(t *testing.T) {
	runTest(t, func(h *harness) {
		upgraded := *filmManifest
		upgraded.NeedsIndex = true
		encoded, err := segment.EncodeManifest(&upgraded)
		require.NoError(h, err)
		h.store.publishObject(upgradeKey, encoded, false)
		for range 2 {
			require.Equal(h, film.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
		}
		synctest.Wait()
		require.Equal(h, []segment.Track{segment.TrackIndexRecord}, h.requireOneDemand().Tracks)
		h.store.publishObject(film.Key(segment.TrackIndexRecord, 0), nil, false)
		synctest.Wait()
		require.Empty(h, h.schedulers.listDemands())

		// The pass has published no manifest, because it lacked a chunk.
		time.Sleep(15 * time.Minute)
		require.Equal(h, http.StatusOK, h.sendGet(filmURL).Code)
		synctest.Wait()
		require.Equal(h, []demand.Window{newWindow(demand.Must, 1, 2)}, h.requireOneDemand().Windows)
	})
}

func TestManifestIsReadAgainAfterARestore(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishOutdatedManifest()
		require.Equal(h, "init", h.sendGet(formatTrackURL(film, "init.mp4")).Body.String())
		h.store.onEvent(model.Event{Kind: model.EventReset})
		reprobed := *filmManifest
		reprobed.Tracks = slices.Clone(reprobed.Tracks)
		reprobed.Tracks[0].InitSegment = []byte("other")
		encoded, err := segment.EncodeManifest(&reprobed)
		require.NoError(h, err)
		h.store.publishObject(film.Key(segment.TrackManifest, 0), encoded, false)
		require.Equal(h, "other", h.sendGet(formatTrackURL(film, "init.mp4")).Body.String())
	})
}

func TestOriginalThatARestoreHasUndoneIsGone(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		versionURL := "/v1/titles/" + film.ID + "/" + film.Version.String()
		h.requireProblem(h.sendGet(versionURL+"/original/0.m4s"), http.StatusNotFound, codeTrackNotFound)
		h.store.onEvent(model.Event{Kind: model.EventSeries, Lineage: segment.Lineage{7}})
		h.requireProblem(h.sendGet(versionURL+"/original/0.m4s"), http.StatusGone, "version_gone")
		h.requireProblem(h.sendGet(versionURL+"/1080p/0.m4s"), http.StatusNotFound, codeTrackNotFound)
	})
}
