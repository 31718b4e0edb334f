package segment

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPreviewsAreFewKeyframesAtMostTenSecondsApart(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		manifest, maxGOP := &Manifest{Duration: 20 * time.Minute}, 1000+random.Int64N(14_000)
		for instant := time.Duration(0); instant < manifest.Duration; instant += time.Duration(1+random.Int64N(maxGOP)) * ImageUnit {
			manifest.PreviewTimes = append(manifest.PreviewTimes, instant)
		}
		keyframes, times := Timeline{manifest.PreviewTimes, manifest.Duration}, Timeline{manifest.ListPreviewTimes(), manifest.Duration}
		require.LessOrEqual(t, len(times.Starts), 2*120+1)
		require.LessOrEqual(t, len(SelectCoarseTimes(times.Starts)), maxCoarseCount)
		for index, start := range times.Starts {
			offset, isKeyframe := slices.BinarySearch(keyframes.Starts, start)
			require.True(t, isKeyframe)
			require.LessOrEqual(t, times.GetStart(uint32(index+1)), max(start+10*time.Second, keyframes.GetStart(uint32(offset+1))))
		}
		manifest.PreviewTimes = times.Starts
		require.Equal(t, times.Starts, manifest.ListPreviewTimes(), "the stored times are the listed ones")
	}
}

func TestImageSizesFitTheirBoxesWithoutEnlarging(t *testing.T) {
	for source, expected := range map[[2]int][][2]int{
		{1920, 800}: {{320, 134}, {640, 266}, {1280, 534}, {1920, 800}}, {360, 640}: {{180, 320}, {360, 640}}, {160, 96}: {{160, 96}},
	} {
		var sizes [][2]int
		manifest := &Manifest{Tracks: []TrackInfo{{Track: Track360p, Width: source[0], Height: source[1]}}}
		for _, info := range manifest.ListImageTracks() {
			parsed, err := ParseTrack(info.Track.String())
			require.NoError(t, err)
			require.Equal(t, info.Track, parsed)
			sizes = append(sizes, [2]int{info.Width, info.Height})
		}
		require.Equal(t, expected, sizes)
	}
}
