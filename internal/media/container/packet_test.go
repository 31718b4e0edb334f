package container

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func TestFindStartCodeEqualsBytesIndex(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 2, 0x80, 0x81}), 100, 200).Draw(t, "data")
		end := rapid.IntRange(0, len(data)-startCodeSlackBytes).Draw(t, "end")
		start, expected := rapid.IntRange(0, end).Draw(t, "start"), end
		if distance := bytes.Index(data[start:], []byte{0, 0, 1}); distance >= 0 {
			expected = min(start+distance, end)
		}
		require.Equal(t, expected, min(findStartCode(data, start, end), end))
	})
}
