package e2e

import (
	"net/http"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/media/mediatest"
)

func TestUnrepeatedParameterSetsOfALargeTitle(t *testing.T) {
	t.Parallel()
	archive := writeSampleArchive(t)
	splice := mediatest.Splice{Codec: "h264", OtherParameters: "cqm=jvt", GOPCount: 60, Start: 40, End: 60, FillerBytes: 70 << 20}
	require.NoError(t, os.WriteFile(archive.getPath("clear.mp4"), splice.Generate(t, "clear.mp4"), 0o600))
	runProgram(t, playheadPath, "seal", "--identity", archive.identityFile,
		archive.getPath("clear.mp4"), archive.getPath("age.playhead"))
	runProgram(t, playheadPath, "manifest", "--identity", archive.identityFile,
		"--aes-keys", writeGCMChunks(t, archive, "gcm"), archive.getPath("gcm.playhead"))
	gateway := &client.Client{BaseURL: startCluster(t, archive.getUpArguments()...).Gateways[0]}
	getTitle := func(id string) *client.Title {
		title, err := gateway.GetTitle(t.Context(), id)
		require.NoError(t, err)
		return title
	}
	fetchURL := func(url string) httpResult { return sendRequest(t, http.MethodGet, gateway.BaseURL+url, nil) }

	for _, id := range []string{"clear.mp4", "age.playhead", "gcm.playhead"} {
		title := getTitle(id)
		require.Nil(t, title.Original)
		for _, index := range []int{splice.End - 1, splice.Start} {
			track := title.Renditions[0]
			file := slices.Concat(fetchURL(track.InitURL).Body, fetchURL(track.FormatSegmentURL(index)).Body)
			require.True(t, splice.MatchesGOP(t, index, file), id)
		}
	}
}
