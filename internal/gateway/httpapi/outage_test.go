package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/segment"
)

// restartGateway returns a gateway that knows only the store and the source of h.
func (h *harness) restartGateway() *harness {
	synctest.Wait()
	restarted := newHarness(h.TB)
	restarted.store.objects, restarted.catalog.revisions = h.store.objects, h.catalog.revisions
	return restarted
}

// playRevision changes the source of film, and has a gateway that has never seen the title start it.
func (h *harness) playRevision(revision string) *harness {
	time.Sleep(time.Second)
	h = h.restartGateway()
	h.catalog.setRevision(filmName, revision)
	title, waitForResponse := segment.NewTitleRef(filmID, revision, profile, 0), h.startHeldGet(filmURL)
	if _, err := h.store.Get(h.Context(), title.Key(segment.TrackManifest, 0)); err != nil {
		manifest := *filmManifest
		manifest.Origin = segment.Origin{Revision: revision, ProbedAt: time.Now()}
		h.publishManifest(title, &manifest, false)
	}
	require.Equal(h, title.Version.String(), decodeResponse[client.Title](h, waitForResponse()).Version)
	return h
}

func TestGatewayThatStartsInASourceOutageServesTheVersionThatWasSeenLast(t *testing.T) {
	runTest(t, func(h *harness) {
		for _, revision := range []string{"second", "third", "second", "third"} {
			h = h.playRevision(revision).restartGateway()
			h.catalog.setHung(true)
			expected := segment.NewTitleRef(filmID, revision, profile, 0).Version.String()
			require.Equal(h, expected, decodeResponse[client.Title](h, h.sendGet(filmURL)).Version, revision)
		}
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}

func TestGatewayThatStartsInASourceOutageRefusesEveryVersionOfADeletedTitle(t *testing.T) {
	runTest(t, func(h *harness) {
		h.publishSegment(0)
		h = h.playRevision("second").restartGateway()
		h.catalog.setRevision(filmName, "")
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h = h.restartGateway()
		h.catalog.setHung(true)
		h.requireProblem(h.sendGet(filmURL), 404, "title_not_found")
		h.requireProblem(h.sendGet(formatTrackURL(film, "0.m4s")), 404, "title_not_found")

		h = h.playRevision("second").restartGateway()
		h.catalog.setHung(true)
		require.Equal(h, 200, h.sendGet(filmURL).Code)
		require.Equal(h, 200, h.sendGet(formatTrackURL(film, "0.m4s")).Code)
		time.Sleep(10 * time.Second) // The calls of the hung source time out.
	})
}
