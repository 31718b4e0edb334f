package httpapi

import (
	"context"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

// sealingCatalog reports every revision but that of film as encrypted.
type sealingCatalog struct{ sidecarCatalog }

func (c sealingCatalog) IsEncrypted(ctx context.Context, name string) (bool, error) {
	revision, err := c.GetRevision(ctx, name)
	return revision != film.Revision, err
}

func (h *harness) authorizeCacheHit(file string) int {
	return h.sendRequest(http.MethodHead, formatTrackURL(film, file), "", proxyHeader, proxyAuthorizeWithFailover).Code
}

func TestProxyMayNotServeThePlaintextOfATitleThatWasEncrypted(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		require.Equal(h, 204, h.authorizeCacheHit("0.m4s"))
		h.catalog.setRevision(filmName, "encrypted")
		time.Sleep(time.Minute)
		for _, file := range []string{"0.m4s", "init.mp4"} {
			require.Equal(h, 410, h.authorizeCacheHit(file))
			require.Equal(h, 410, h.sendGet(formatTrackURL(film, file)).Code)
		}
	}, useSealingCatalog)
}

func useSealingCatalog(config *Config) {
	config.Catalog = sealingCatalog{sidecarCatalog{fakeCatalog: config.Catalog.(*fakeCatalog)}}
}

func TestSourceOutageServesNoPlaintextOfATitleThatAnotherGatewaySawEncrypted(t *testing.T) {
	url, encrypted := formatTrackURL(film, "0.m4s"), segment.NewTitleRef(filmID, "encrypted", profile, 0)
	for _, wasReplacementRecorded := range []bool{false, true} {
		runTest(t, func(idle *harness) {
			idle.publishSegment(0)
			require.Equal(idle, 200, idle.sendGet(url).Code)
			observer := idle.restartGateway(useSealingCatalog)
			observer.catalog.setRevision(filmName, encrypted.Revision)
			if wasReplacementRecorded { // Release c36299b recorded only that.
				manifest := *filmManifest
				manifest.Origin = segment.Origin{Revision: encrypted.Revision, ProbedAt: time.Now()}
				observer.publishManifest(encrypted, &manifest, true)
				observer.store.publishObject(film.Key(segment.TrackReplacements, 0), []byte("marker"), false)
			}
			require.Equal(observer, 410, observer.sendGet(url).Code)
			for _, h := range []*harness{idle, observer.restartGateway(useSealingCatalog)} {
				h.startSourceOutage(observer)
				require.Equal(h, 410, h.sendGet(url).Code)
				require.NotEqual(h, 204, h.authorizeCacheHit("0.m4s"))
				if wasReplacementRecorded {
					require.Equal(h, encrypted.Version.String(), decodeResponse[client.Title](h, h.sendGet(filmURL)).Version)
				}
			}

			observer.catalog.setRevision(filmName, film.Revision)
			require.Equal(observer, 200, observer.sendGet(url).Code)
			restarted := observer.restartGateway(useSealingCatalog)
			restarted.startSourceOutage(observer)
			require.Equal(restarted, 200, restarted.sendGet(url).Code)
		}, useSealingCatalog)
	}
}

func TestCacheHitKeepsASupersededVersionWatched(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h.store.publishObject(film.Key(segment.TrackSuperseded, 0), []byte("marker"), false)
		require.Equal(h, 204, h.authorizeCacheHit("0.m4s"))
		isInUse, _ := h.store.inUse.Load(film.TitleVersion)
		require.Equal(h, true, isInUse)
	})
}

func TestURLsOfATitleStartWithTheForwardedPrefix(t *testing.T) {
	runTest(t, func(h *harness) {
		manifest := *filmManifest
		manifest.Original.Tracks = []segment.TrackInfo{{Track: segment.TrackOriginal, InitSegment: []byte("init")}}
		title := segment.NewTitleRef(filmID, "second", profile, 0)
		h.catalog.setRevision(filmName, title.Revision)
		h.publishManifest(title, &manifest, false)
		for header, expected := range map[string]string{
			"": "", "/": "", "/video": "/video", "video/": "/video", "/a, /b/c": "/a/b/c", "/vid%C3%A9o": "/vid%C3%A9o",
			"//example.com": "/example.com", `/\example.com`: "/%5Cexample.com", `/"<{index}?#`: "/%22%3C%7Bindex%7D%3F%23",
		} {
			body := h.sendGet(filmURL, prefixHeader, header).Body.String()
			require.Contains(h, body, `"original"`)
			for _, match := range regexp.MustCompile(`"([^"]*)/v1/titles/`).FindAllStringSubmatch(body, -1) {
				require.Equal(h, expected, match[1])
			}
		}
		for _, header := range []string{"https://example.com", "/a/../b", "/%2e%2e", "/%", strings.Repeat("/a", 200)} {
			h.requireProblem(h.sendGet(filmURL, prefixHeader, header), 400, "invalid_request")
		}
	})
}
