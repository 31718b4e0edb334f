package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPlaylistHeightParameters(t *testing.T) {
	runTest(t, func(h *harness) {
		body := h.sendGet(filmURL + "/playlist.m3u8?min_height=720P&max_height=1080").Body.String()
		require.Contains(h, body, "720p")
		require.NotContains(h, body, "360p")
		for _, query := range []string{"min_height=hd", "max_height=0", "first_height=-1", "min_height=720&max_height=360"} {
			require.Contains(h, h.requireProblem(h.sendGet(filmURL+"/playlist.m3u8?"+query), 400, "invalid_request"), "_height")
		}
	})
}
