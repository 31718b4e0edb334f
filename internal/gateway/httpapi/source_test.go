package httpapi

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

func (c *fakeCatalog) setHung(isHung bool) {
	catalogMutex.Lock()
	defer catalogMutex.Unlock()
	c.isHung = isHung
}

func TestDeletedTitleIsWithdrawnWithinAMinute(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{time.Second, 30 * time.Second, 44 * time.Second, time.Hour} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			url := formatTrackURL(film, "0.m4s")
			require.Equal(h, 200, h.sendGet(url).Code)
			h.catalog.setRevision(filmName, "")
			for deletedAt := time.Now(); time.Since(deletedAt) < time.Minute; time.Sleep(interval) {
				h.sendGet(url)
			}
			for _, isHung := range []bool{false, true} {
				h.catalog.setHung(isHung)
				for _, file := range []string{"0.m4s", "1.m4s", "init.mp4", "playlist.m3u8"} {
					h.requireProblem(h.sendGet(formatTrackURL(film, file)), 404, "title_not_found")
				}
			}
			h.catalog.setHung(false)
			h.catalog.setRevision(filmName, film.Revision)
			time.Sleep(time.Minute)
			require.Equal(h, formatSegmentBody(0), h.sendGet(url).Body.String())
		})
	}
}

func TestLastProbedVersionStartsWhileTheSourceHangs(t *testing.T) {
	t.Parallel()
	runTest(t, func(h *harness) {
		h.catalog.setHung(true)
		var latest segment.TitleRef
		for _, revision := range []string{"second", "third"} {
			time.Sleep(time.Hour)
			manifest := *filmManifest
			latest, manifest.Origin = segment.NewTitleRef(filmID, revision, profile, 0), segment.Origin{Revision: revision}
			manifest.Origin.ProbedAt = time.Now()
			h.publishManifest(latest, &manifest, false)
		}
		for range 3 {
			startedAt := time.Now()
			require.Equal(h, latest.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
			require.Equal(h, 200, h.putDemand(`"position_s": 0`).Code)
			require.Equal(h, latest, h.requireOneDemand().Title)
			require.LessOrEqual(h, time.Since(startedAt), time.Second)
			time.Sleep(time.Hour)
		}
	})
}

func TestVersionWithoutOriginStartsWithoutDemandWhileTheSourceHangs(t *testing.T) {
	runTest(t, func(h *harness) {
		h.catalog.setHung(true)
		h.publishSegment(0)
		require.Equal(h, film.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
		require.Equal(h, 200, h.putDemand(`"position_s": 0`).Code)
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s?session=s")).Code)
		h.requireProblem(h.sendGet(formatTrackURL(film, "1.m4s?session=s")), 503, "busy")
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestUnsealedObjectsOfAnEncryptedTitleAreRefused(t *testing.T) {
	runTest(t, func(h *harness) {
		title := segment.NewTitleRef("film.age", "first", profile, 0)
		h.catalog.setRevision(title.ID, title.Revision)
		h.publishManifest(title, filmManifest, false)
		h.store.publishObject(title.Key(segment.Track360p, 0), []byte("forged"), false)
		h.store.publishObject(title.Key(segment.Track360p, 1), []byte("authentic"), true)
		h.requireProblem(h.sendGet("/v1/titles/film.age"), 422, "wrong_key")
		h.requireProblem(h.sendGet(formatTrackURL(title, "0.m4s")), 422, "wrong_key")
		require.Equal(h, "authentic", h.sendGet(formatTrackURL(title, "1.m4s")).Body.String())
	})
}

func TestHungSourceNeverDelaysATitleInUse(t *testing.T) {
	t.Parallel()
	for _, interval := range []time.Duration{2 * time.Second, 30 * time.Second} {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			for range 100 {
				startedAt := time.Now()
				for _, file := range []string{"0.m4s", "init.mp4", "playlist.m3u8"} {
					require.Equal(h, 200, h.sendGet(formatTrackURL(film, file)).Code, file)
				}
				require.Zero(h, time.Since(startedAt))
				h.catalog.setHung(true)
				time.Sleep(interval)
			}
		})
	}
}

func TestEarlierSubtitlesOfTheCurrentVersionAreStillEncoded(t *testing.T) {
	runTest(t, func(h *harness) {
		publishSubtitles := func(title segment.TitleRef) (segment.TitleRef, string) {
			subtitles, manifest := title.DeriveSubtitleVersion("earlier", profile), *filmManifest
			manifest.Origin = segment.Origin{Revision: subtitles.Revision, SidecarRevision: "earlier"}
			h.publishManifest(subtitles, &manifest, false)
			return subtitles, filmURL + "/" + subtitles.Version.String() + "/subtitles-0/7.vtt"
		}
		_, url := publishSubtitles(segment.NewTitleRef(filmID, "replaced", profile, 0))
		h.requireProblem(h.sendGet(url), 410, "version_gone")
		subtitles, url := publishSubtitles(film)
		waitForResponse := h.startHeldGet(url)
		require.Equal(h, subtitles, h.requireOneDemand().Title)
		h.store.publishObject(subtitles.Key(segment.NewTrack(segment.KindSubtitles, 0), 7), []byte("cue"), false)
		require.Equal(h, "cue", waitForResponse().Body.String())
	})
}
