package matroska

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseLacing(f *testing.F) {
	for header, expectedCount := range map[string]int{
		"\x80": 1, "\x84\x02": 3, "\x82\x02\xff\xff\x00\x05": 3, "\x86\x02\x43\x20\xbf": 3,
	} {
		block := []byte(header + "\xffframes")
		sizes, headerSize := parseLacing(block)
		require.Equal(f, []int{expectedCount, len(header)}, []int{len(sizes) + 1, headerSize})
		f.Add(block)
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		_, headerSize := parseLacing(block)
		require.LessOrEqual(t, headerSize, len(block))
		if frames, err := new(Index).SplitFrames(block); err == nil {
			require.Equal(t, string(block[headerSize:]), string(bytes.Join(frames, nil)))
		}
	})
}

func TestSplitFramesUndoesEachLacing(t *testing.T) {
	for header, expected := range map[string]string{
		"\x80": "abcdef", "\x84\x02": "ab cd ef", "\x82\x02\x01\x03": "a bcd ef", "\x86\x02\x83\xbd": "abc d ef",
	} {
		frames, err := new(Index).SplitFrames([]byte(header + "abcdef"))
		require.NoError(t, err)
		require.Equal(t, expected, string(bytes.Join(frames, []byte(" "))))
	}
}
