package bundle

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/media/container"
)

func drawPage(t *rapid.T) []byte {
	if rapid.Bool().Draw(t, "is raw") {
		return bytes.Repeat(rapid.SliceOf(rapid.Byte()).Draw(t, "bytes"), rapid.IntRange(0, 900).Draw(t, "repetitions"))
	}
	pattern := rapid.SliceOfN(rapid.Make[container.Sample](), 1, 5).Draw(t, "samples")
	var encoder container.SampleEncoder
	for index := range rapid.IntRange(0, minTableBytes/2).Draw(t, "sample count") {
		sample := pattern[index%len(pattern)]
		sample.Offset += int64(1000 * index)
		encoder.AddSample(sample)
	}
	return encoder.Page
}

func TestUnpackReturnsEveryPageUnchanged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pages := rapid.SliceOfN(rapid.Custom(drawPage), 0, 8).Draw(t, "pages")
		bundles, bundleIndexes := Pack(pages)
		require.Len(t, bundleIndexes, len(pages))
		for number, expected := range pages {
			unpacked, err := Unpack(bundles[bundleIndexes[number]])
			require.NoError(t, err)
			require.Contains(t, unpacked, uint32(number))
			require.True(t, bytes.Equal(expected, unpacked[uint32(number)]), "page %d", number)
		}
	})
}

func TestDamagedBundleCausesNoPanic(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		bundles, _ := Pack(rapid.SliceOfN(rapid.Custom(drawPage), 1, 3).Draw(t, "pages"))
		damaged := bundles[len(bundles)-1]
		position := rapid.IntRange(0, len(damaged)-1).Draw(t, "position")
		_, err := Unpack(damaged[:position])
		require.ErrorIs(t, err, errMalformed)
		damaged[position] = rapid.Byte().Draw(t, "byte")
		require.NotPanics(t, func() { _, _ = Unpack(damaged) })
	})
}
