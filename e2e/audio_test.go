package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
)

func TestVideoClaimsPublishTheSameAudioAsAudioClaims(t *testing.T) {
	t.Parallel()
	const segmentCount = 15
	source := createFilmSource(t, 2*segmentCount*time.Second)
	fetchAudio := func(gateway *client.Client) (bodies [][]byte) {
		title, err := gateway.GetTitle(t.Context(), "film.mp4")
		require.NoError(t, err)
		for index := range title.AudioTracks[0].SegmentCount {
			fetched, err := gateway.GetSegment(t.Context(), client.SegmentRequest{URL: title.AudioTracks[0].FormatSegmentURL(index)})
			require.NoError(t, err)
			bodies = append(bodies, fetched.Data)
		}
		return bodies
	}
	arguments := []string{source, "--workers", "1", "--worker-slots", "1"}
	cluster := startCluster(t, arguments...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0]}
	require.Eventually(t, func() bool {
		result, err := gateway.PutDemand(t.Context(), "session", client.Demand{Title: "film.mp4", Rendition: "360p", Rate: 1})
		return err == nil && result.ReadyUntilSeconds >= 2*segmentCount
	}, startTimeout, 100*time.Millisecond)
	require.Less(t, sumWorkerMetric(t, cluster, "playhead_encodes_started_total"), 2.0*segmentCount)
	require.Equal(t, fetchAudio(&client.Client{BaseURL: startCluster(t, arguments...).Gateways[0]}), fetchAudio(gateway))
}
