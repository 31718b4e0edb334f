package segment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBurnedTracksHaveDistinctNames(t *testing.T) {
	for _, rendition := range Renditions {
		for index := range MaxBitmapTrackCount {
			track := rendition.Track.ToBurned(index)
			parsed, err := ParseTrack(rendition.Name + "-" + FormatBitmapName(index))
			require.NoError(t, err)
			require.Equal(t, []any{track, rendition.Track, index}, []any{parsed, track.ToUnburned(), track.GetBitmapIndex()})
			require.False(t, track.IsAligned() || track.IsCopied())
		}
	}
	for _, name := range []string{"720p-bitmap-20", "720p-bitmap--1", "720p-bitmap-01", "720p-bitmap-", "original-bitmap-0"} {
		_, err := ParseTrack(name)
		require.Error(t, err, name)
	}
}
