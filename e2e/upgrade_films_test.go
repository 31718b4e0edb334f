package e2e

import (
	"image"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/media/mediatest"
)

const filmsFixturePath = "testdata/films-c36299b.tar.xz"

// writeFilmsFixture stores the start of a PAL film with a forced PGS track, and of a 640x480 title with an original.
func writeFilmsFixture(t *testing.T, program string) {
	w, pgsPath := newFixtureWriter(t, program), filepath.Join(t.TempDir(), "forced.sup")
	shown := mediatest.DisplaySet{Time: time.Second, Area: image.Rect(180, 432, 540, 504)}
	cleared := mediatest.DisplaySet{Time: 7 * time.Second}
	require.NoError(t, os.WriteFile(pgsPath, mediatest.BuildPGS(image.Pt(720, 576), shown, cleared), 0o600))
	w.runFFmpeg(w.getPath("archive", "pal.mkv"), "-copyts -f lavfi -i color=gray:s=720x576:d=8 -i %s "+
		"-c:v mpeg2video -aspect 16:9 -c:s copy -disposition:s forced -metadata:s:s language=eng", pgsPath)
	w.runFFmpeg(w.getPath("archive", "vga.mp4"), "-f lavfi -i color=gray:s=640x480:d=8 -g 50")
	w.playsOriginals = true
	w.playSegments([]string{"pal.mkv", "vga.mp4"}, nil, nil)
	w.writeArchive(filmsFixturePath)
}

func TestStoredFilmsKeepTheirURLsAndGainRenditions(t *testing.T) {
	t.Parallel()
	if *releasedProgram != "" {
		writeFilmsFixture(t, *releasedProgram)
	}
	fixture := extractFixture(t, filmsFixturePath)
	cluster := startClusterIn(t, fixture.getPath("data"), fixture.getUpArguments("--workers=1", "--restart=false")...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	fixture.requireSameResponses(t, cluster)
	const frameCount, missingIndex = 50, 3
	for name, size := range map[string]image.Point{"pal.mkv": {1024, 576}, "vga.mp4": {640, 480}} {
		stored := fixture.getTitle(name)
		lumas := decodeSegment(t, gateway, stored.Renditions[0], missingIndex, "-f rawvideo -pix_fmt gray")
		require.Len(t, lumas, frameCount*stored.Renditions[0].Width*stored.Renditions[0].Height)
		title, err := gateway.GetTitle(t.Context(), name)
		require.NoError(t, err)
		require.Equal(t, stored.Version, title.Version)
		require.Equal(t, stored.Renditions, title.Renditions[:1])
		require.Len(t, title.Renditions, 2)
		lumas = decodeSegment(t, gateway, title.Renditions[1], missingIndex, "-f rawvideo -pix_fmt gray")
		require.Len(t, lumas, frameCount*size.X*size.Y)
	}

	t.Run("a stock player shows the forced track unless burn is off", func(t *testing.T) {
		playlistURL := gateway.BaseURL + fixture.getTitle("pal.mkv").PlaylistURL
		for query, isShown := range map[string]bool{"": true, "?burn=bitmap-0": true, "?burn=off": false} {
			pixel := runProgram(t, "ffmpeg", strings.Fields("-nostdin -v error -i "+playlistURL+query+
				" -ss 4.5 -frames 1 -vf scale=16:16,format=rgb24,crop=1:1:8:13 -f rawvideo -")...)
			require.Equal(t, isShown, int(pixel[0])-int(pixel[1]) > 100, query)
		}
		require.Equal(t, http.StatusNotFound, sendRequest(t, http.MethodGet, playlistURL+"?burn=bitmap-1", nil).Status)
	})
	t.Run("the web player offers the choice", func(t *testing.T) {
		requireBrowser(t)
		require.NoError(t, newBrowserTest(t, "films", gateway.BaseURL).Run())
	})
}
