package httpapi

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func (h *harness) publishCompleteManifest(title segment.TitleRef, keyIndex uint32) {
	manifest := *filmManifest
	manifest.Index = segment.IndexedManifestIndex
	encoded, err := segment.EncodeManifest(&manifest)
	require.NoError(h, err)
	h.store.publishObject(title.Key(segment.TrackManifest, keyIndex), encoded, false)
}

func TestRequiredIndexRefusesASampledManifestThatADamagedPassHasKept(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h.publishIndexRecord(film, 0, segment.IndexRecord{Damage: "chunk 7"})
		require.Equal(h, formatSegmentBody(0), h.sendGet(formatTrackURL(film, "0.m4s")).Body.String())
		for _, url := range []string{filmURL, formatTrackURL(film, "1.m4s")} {
			require.Contains(h, h.requireProblem(h.sendGet(url), 422, problem.SourceDamaged), "chunk 7")
		}
		require.Empty(h, h.schedulers.listDemands())
		time.Sleep(6 * time.Minute)
		require.Equal(h, demand.BuildIndexDemand(film, 1, demand.Must), h.requireOneDemand())
		h.publishCompleteManifest(film, segment.IndexedManifestIndex)
		require.Equal(h, http.StatusOK, h.sendGet(filmURL).Code)
	}, requireIndex)
}

func requireIndex(config *Config) { config.RequiresIndex = true }

func TestRequiredIndexHoldsDescriptionsPlaylistsAndNewSegments(t *testing.T) {
	urls := []string{filmURL, filmURL + "/playlist.m3u8"}
	for _, file := range []string{"playlist.m3u8", "1.m4s"} {
		urls = append(urls, formatTrackURL(film, file))
	}
	for _, url := range urls {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			require.Equal(h, http.StatusOK, h.sendGet(filmURL+"/timeline").Code)
			require.Contains(h, h.requireProblem(h.sendGet(url), 503, problem.Busy), "is being indexed", url)
			h.requireProblem(h.putDemand(`"position_s": 0`), 503, problem.Busy)
			h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s"), proxyHeader, proxyAuthorize), 503, problem.Busy)
			require.Equal(h, demand.BuildIndexDemand(film, 0, demand.Must), h.requireOneDemand(), "the pass outlasts its requests")
			waitForResponse := h.startHeldGet(url)
			h.publishCompleteManifest(film, segment.IndexedManifestIndex)
			h.publishSegment(1)
			require.Equal(h, http.StatusOK, waitForResponse().Code, url)
		}, requireIndex)
	}
}

func TestRequiredIndexRefusesTheReadySegmentsOfAVersionThatThePassSupersedes(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		waitForSegment, waitForPlaylist := h.startHeldGet(formatTrackURL(film, "1.m4s")), h.startHeldGet(filmURL+"/playlist.m3u8")
		time.Sleep(time.Second)
		next := segment.NewTitleRef(filmID, film.Revision, profile, 1)
		h.store.publishObject(film.Key(segment.TrackSuperseded, 0), []byte(segment.FullProbeCause), false)
		h.publishCompleteManifest(next, 0)
		h.requireProblem(waitForSegment(), 410, problem.VersionGone)
		for _, file := range []string{"0.m4s", "init.mp4"} {
			h.requireProblem(h.sendGet(formatTrackURL(film, file)), 410, problem.VersionGone)
			h.requireProblem(h.sendGet(formatTrackURL(film, file), proxyHeader, proxyAuthorize), 410, problem.VersionGone)
		}
		require.Contains(h, waitForPlaylist().Body.String(), next.Version.String())
	}, requireIndex)
}

func TestRequiredIndexHoldsAStockPlayerForLonger(t *testing.T) {
	runTest(t, func(h *harness) {
		waitForPlaylist := h.startHeldGet(filmURL + "/playlist.m3u8")
		time.Sleep(time.Minute)
		h.publishCompleteManifest(film, segment.IndexedManifestIndex)
		require.Equal(h, http.StatusOK, waitForPlaylist().Code)
	}, requireIndex)
}

func TestRequiredIndexWithdrawsNoReadyURLThatNoPassHasFoundWrong(t *testing.T) {
	supersede := func(h *harness, cause string, change func(*segment.Manifest)) {
		manifest := *filmManifest
		change(&manifest)
		h.publishManifest(film, &manifest, false)
		h.store.publishObject(film.Key(segment.TrackSuperseded, 0), []byte(cause), false)
	}
	for name, changeTitle := range map[string]func(*harness){
		"not indexed": func(*harness) {},
		"outage":      func(h *harness) { h.startSourceOutage(h) },
		"replaced":    func(h *harness) { h.catalog.setRevision(filmName, "second") },
		"edited":      func(h *harness) { supersede(h, "inode 1, ctime 2", func(*segment.Manifest) {}) },
		"obsolete": func(h *harness) {
			supersede(h, segment.FullProbeCause, func(manifest *segment.Manifest) { manifest.Index = 1 })
		},
		"repaired": func(h *harness) {
			data := []byte(`{"UnreadRanges":[{}]}`)
			supersede(h, segment.FullProbeCause, func(manifest *segment.Manifest) { manifest.EncoderData = data })
		},
	} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			changeTitle(h)
			for _, file := range []string{"init.mp4", "0.m4s?session=s"} {
				require.Equal(h, http.StatusOK, h.sendGet(formatTrackURL(film, file)).Code, name)
				require.Equal(h, http.StatusNoContent, h.authorizeCacheHit(file), name)
			}
			time.Sleep(time.Second)
			require.Empty(h, h.schedulers.listDemands(), name)
		}, requireIndex)
	}
}

func TestRequiredIndexAcceptsACompleteProbeThatADamagedPassHasKept(t *testing.T) {
	runTest(t, func(h *harness) {
		manifest := *filmManifest
		manifest.EncoderData = []byte(`{"IsComplete":true}`)
		h.publishManifest(film, &manifest, false)
		h.publishIndexRecord(film, 0, segment.IndexRecord{Damage: "chunk 7"})
		require.Equal(h, http.StatusOK, h.sendGet(filmURL+"/playlist.m3u8").Code)
	}, requireIndex)
}

func TestRequiredIndexJudgesASubtitleVersionByItsParent(t *testing.T) {
	runTest(t, func(h *harness) {
		subtitles, manifest := film.DeriveSubtitleVersion("added", profile), *filmManifest
		manifest.Origin = segment.Origin{Revision: subtitles.Revision, SidecarRevision: "added"}
		h.publishManifest(subtitles, &manifest, false)
		h.publishCompleteManifest(film, segment.IndexedManifestIndex)
		h.catalog.setRevision(filmName, "second")
		require.Equal(h, http.StatusOK, h.sendGet(filmURL+"/"+subtitles.Version.String()+"/subtitles-0/playlist.m3u8").Code)
	}, requireIndex)
}
