package matroska

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseLacing(f *testing.F) {
	for header, expectedCount := range map[string]int{
		"\x80": 1, "\x84\x02": 3, "\x82\x02\xff\xff\x00\x05": 3, "\x86\x02\x43\x20\xbf": 3,
	} {
		block := []byte(header + "\xffframes")
		frameCount, headerSize := parseLacing(block)
		require.Equal(f, []int{expectedCount, len(header)}, []int{frameCount, headerSize})
		f.Add(block)
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		_, headerSize := parseLacing(block)
		require.LessOrEqual(t, headerSize, len(block))
	})
}
