package httpapi

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

// addPreviews is addOriginal, whose keyframes are 9 s apart, with a picture size, a chapter, the poster and the first thumbnail.
func (h *harness) addPreviews() {
	h.addOriginal(func(manifest *segment.Manifest) {
		manifest.Tracks[1].Width, manifest.Tracks[1].Height = 1280, 720
		manifest.Chapters = []segment.Chapter{{End: time.Minute, Name: "<b>Q&A</b> --> 2"}}
	})
	h.store.publishObject(film.Key(segment.TrackStoryboard+1, 0), []byte("thumbnail"), false)
	h.store.publishObject(film.Key(segment.TrackStoryboard+2, 99_000), []byte("poster"), false)
}

func TestTitleNamesOnlyThePreviewsThatItHas(t *testing.T) {
	runTest(t, func(h *harness) {
		title := decodeResponse[client.Title](h, h.sendGet(filmURL))
		require.Empty(h, title.PosterURL+title.ThumbnailURLTemplate+title.StoryboardURL+title.ChaptersURL)
		for _, name := range []string{posterName, storyboardName, chaptersName} {
			h.requireProblem(h.sendGet(filmURL+"/"+name), 404, codeTrackNotFound)
		}
	})
	runTest(t, func(h *harness) {
		h.addPreviews()
		title := decodeResponse[client.Title](h, h.sendGet(filmURL, prefixHeader, "/video"))
		get := func(url string) string {
			require.True(h, strings.HasPrefix(url, "/video/v1/"), url)
			return h.sendGet(strings.TrimPrefix(url, "/video")).Body.String()
		}
		require.Equal(h, "poster", get(title.PosterURL))
		require.Equal(h, "thumbnail", get(strings.Replace(title.ThumbnailURLTemplate, "{time}", "8.9", 1)))
		require.Equal(h, "WEBVTT\n\n00:00:00.000 --> 00:01:00.000\n&lt;b&gt;Q&amp;A&lt;/b&gt; --&gt; 2\n\n", get(title.ChaptersURL))
		require.Equal(h, 111, strings.Count(get(title.StoryboardURL), "#xywh="))
		require.Equal(h, 16, strings.Count(get(title.StoryboardURL+"?level=coarse"), "#xywh="))
		require.Empty(h, h.schedulers.listDemands())
	})
}

func TestStoryboardAndImagePlaylistPassOnTheTokenButNoSession(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addPreviews()
		query := "?token=" + h.mintToken(token.Grant{TitleID: filmID})
		require.Contains(h, h.sendGet(filmURL+"/storyboard.vtt"+query+"&session=s").Body.String(),
			"\n\n00:00:09.000 --> 00:00:18.000\n"+film.Version.String()+"/image-180p/9000.jpg"+query+"#xywh=0,0,320,180\n")
		require.Contains(h, h.sendGet(filmURL+"/playlist.m3u8"+query).Body.String(),
			`#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=460800,RESOLUTION=320x180,CODECS="jpeg",URI="`+film.Version.String()+"/image-180p/playlist")
		images := h.sendGet(formatFilmURL("image-180p/playlist.m3u8" + query + "&session=s")).Body.String()
		require.Contains(h, images, "#EXTINF:9.000,\n#EXT-X-TILES:RESOLUTION=320x180,LAYOUT=1x1,DURATION=9.000\n9000.jpg"+query+"\n")
		require.NotContains(h, images, "#EXT-X-KEY")
		require.Contains(h, h.sendGet(formatFilmURL("image-360p/0.jpg"+query)).Header().Get("Cache-Control"), "private")
		h.requireProblem(h.sendGet(formatFilmURL("image-360p/0.jpg")), 401, "unauthorized")
		h.requireProblem(h.sendGet(formatFilmURL("image-360p/0."+firstSegmentKeyID+".jpg"+query)), 404, codeNotFound)
	}, requireTokens(t), encryptDelivery(t, firstSegmentKey))
}

func TestImageRequestIsRoundedDemandUntilItEnds(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addPreviews()
		for query, expected := range map[string]struct {
			ordinal, index uint32
			lead           time.Duration
		}{
			"time=17.999&height=1": {0, 9000, 0}, "time=63&height=181p": {1, 63_000, coarseLead}, "time=1e99&height=9999": {2, 990_000, 0},
		} {
			ctx, cancel := context.WithCancel(h.Context())
			wait := h.startRequest(ctx, http.MethodGet, filmURL+"/thumbnail.jpg?session=s&"+query, "")
			synctest.Wait()
			stated := h.requireOneDemand()
			require.Equal(h, []segment.Track{segment.TrackStoryboard + segment.Track(expected.ordinal)}, stated.Tracks)
			require.Equal(h, segment.Range{Start: expected.index, End: expected.index + 1}, stated.Windows[0].Range)
			require.Equal(h, expected.lead, stated.SinceSeek)
			cancel()
			wait()
			require.Empty(h, h.schedulers.listDemands())
		}
		require.Zero(h, h.Sessions.CountSessions())

		wait := h.startHeldGet(formatFilmURL("image-180p/18000.jpg"))
		h.View.FailFetch(film.Key(segment.TrackStoryboard, 18_000), problem.Errorf(problem.SourceDamaged, "chunk 3 is missing"))
		require.Contains(h, wait().Body.String(), "chunk 3 is missing")
	})
}

func TestOtherImagesAreRefusedWithoutDemand(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addPreviews()
		for _, query := range []string{"", "time=-1", "time=NaN", "time={time}", "time=1&height=0"} {
			h.requireProblem(h.sendGet(filmURL+"/thumbnail.jpg?"+query), 400, codeInvalidRequest)
		}
		h.requireProblem(h.sendGet(filmURL+"/storyboard.vtt?level=3"), 400, codeInvalidRequest)
		h.requireProblem(h.sendGet(formatFilmURL("image-180p/9001.jpg")), 404, codeSegmentNotFound)
		h.requireProblem(h.sendGet(formatFilmURL("image-180p/1000000.jpg")), 404, codeSegmentNotFound)
		h.requireProblem(h.sendGet(formatFilmURL("image-1080p/0.jpg")), 404, codeTrackNotFound)
		require.Zero(h, h.schedulers.statementCount)
	})
}

func TestThumbnailFollowsASourceThatIsReplacedDuringItsRequest(t *testing.T) {
	runTest(t, func(h *harness) {
		h.addPreviews()
		wait := h.startHeldGet(filmURL + "/thumbnail.jpg?time=10")
		replacement, manifest := segment.NewTitleRef(filmID, "second", profile, 0), *filmManifest
		manifest.Tracks = []segment.TrackInfo{{Track: segment.Track360p, Width: 640, Height: 360}}
		h.catalog.setRevision(filmName, "second")
		h.publishManifest(replacement, &manifest, false)
		h.store.publishObject(replacement.Key(segment.TrackStoryboard+1, 10_000), []byte("replacement"), false)
		h.View.FailFetch(film.Key(segment.TrackStoryboard+1, 9000), problem.Errorf(problem.VersionGone, "the source has changed"))
		response := wait()
		require.Equal(h, "replacement", response.Body.String())
		require.Equal(h, replacement.Version.String()+"/image-360p/10000.jpg", response.Header().Get("Content-Location"))
		require.Empty(h, h.schedulers.listDemands())
	})
}
