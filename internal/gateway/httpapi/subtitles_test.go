package httpapi

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

// changeSidecars lets the gateway see a new revision of film's sidecars, which gives it trackCount subtitle tracks.
func (h *harness) changeSidecars(revision string, trackCount uint8) segment.TitleRef {
	subtitles, manifest := film.DeriveSubtitleVersion(revision, profile), *filmManifest
	manifest.Tracks = slices.Clone(manifest.Tracks[:4])
	for ordinal := range trackCount {
		manifest.Tracks = append(manifest.Tracks, segment.TrackInfo{Track: segment.NewTrack(segment.KindSubtitles, ordinal)})
	}
	manifest.Origin = segment.Origin{Revision: subtitles.Revision, SidecarRevision: revision, ProbedAt: time.Now()}
	h.publishManifest(subtitles, &manifest, false)
	h.catalog.setRevision(sidecarsName, revision)
	time.Sleep(6 * time.Second)
	require.Len(h, decodeResponse[client.Title](h, h.sendGet(filmURL)).SubtitleTracks, int(trackCount))
	return subtitles
}

// findDemandedSubtitles states demand for trackName, and returns the version of which the schedulers get it.
func (h *harness) findDemandedSubtitles(trackName string) (title segment.TitleRef) {
	response := h.putDemand(`"position_s": 0, "subtitles": "` + trackName + `"`)
	require.Equal(h, 200, response.Code, response.Body.String())
	h.schedulers.mutex.Lock()
	defer h.schedulers.mutex.Unlock()
	for _, stated := range h.schedulers.demands {
		if slices.ContainsFunc(stated.Tracks, func(track segment.Track) bool { return track.String() == trackName }) {
			title = stated.Title
		}
	}
	return title
}

func TestDemandKeepsTheSubtitlesOfItsSession(t *testing.T) {
	runTest(t, func(h *harness) {
		require.Equal(h, film, h.findDemandedSubtitles("subtitles-0"))
		added := h.changeSidecars("added", 2)
		require.Equal(h, film, h.findDemandedSubtitles("subtitles-0"))

		h.sendGet(filmURL + "/" + added.Version.String() + "/subtitles-0/playlist.m3u8?session=s")
		require.Equal(h, added, h.findDemandedSubtitles("subtitles-0"))

		changed := h.changeSidecars("changed", 1)
		h.sendGet(filmURL + "/playlist.m3u8?session=s")
		require.Equal(h, changed, h.findDemandedSubtitles("subtitles-0"))
	}, enableSidecars)
}

func TestDemandOfANewSessionCanNameRemovedSubtitles(t *testing.T) {
	runTest(t, func(h *harness) {
		added := h.changeSidecars("added", 2)
		h.changeSidecars("removed", 0)
		require.Equal(h, added, h.findDemandedSubtitles("subtitles-1"))
		h.requireProblem(h.putDemand(`"position_s": 0, "subtitles": "subtitles-2"`), 400, "invalid_demand")
	}, enableSidecars)
}
