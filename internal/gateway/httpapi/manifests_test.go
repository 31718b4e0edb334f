package httpapi

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

func TestLastManifestOfAnIndexPassIsInEffect(t *testing.T) {
	runTest(t, func(h *harness) {
		for index := uint32(segment.IndexedManifestIndex); index < segment.IndexedManifestIndex+3; index++ {
			manifest := *filmManifest
			manifest.Index, manifest.Warnings = index, []string{film.GetManifestKey(index).String()}
			encoded, err := segment.EncodeManifest(&manifest)
			require.NoError(h, err)
			h.store.publishObject(film.GetManifestKey(index), encoded, false)
			synctest.Wait()
			require.Equal(h, manifest.Warnings, decodeResponse[client.Title](h, h.sendGet(filmURL)).Warnings)
		}
	})
}

func TestSubtitleVersionWithADeniedFileIsRecheckedWithoutAWait(t *testing.T) {
	runTest(t, func(h *harness) {
		subtitles, manifest := film.DeriveSubtitleVersion("added", profile), *filmManifest
		manifest.Origin, manifest.DeniedSidecarCount = segment.Origin{Revision: subtitles.Revision, SidecarRevision: "added"}, 1
		h.publishManifest(subtitles, &manifest, false)
		h.catalog.setRevision(sidecarsName, "added")
		for range 2 {
			startedAt := time.Now()
			require.Equal(h, http.StatusOK, h.sendGet(filmURL).Code)
			require.Zero(h, time.Since(startedAt))
			synctest.Wait()
			stated := h.requireOneDemand()
			require.Equal(h, subtitles, stated.Title)
			require.Equal(h, []demand.Window{newWindow(demand.Must, segment.ProbeRevision, segment.ProbeRevision+1)}, stated.Windows)
			h.View.FailFetch(subtitles.GetManifestKey(segment.ProbeRevision), problem.Errorf(problem.Busy, "still denied"))
			time.Sleep(time.Minute)
			require.Empty(h, h.schedulers.listDemands())
		}
	}, enableSidecars)
}
