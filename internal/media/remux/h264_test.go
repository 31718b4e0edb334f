package remux

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZeroFillIsFoundAtEveryOffset(t *testing.T) {
	for length := len(zeroFill); length < 150; length++ {
		for offset := range length - len(zeroFill) + 1 {
			data := bytes.Repeat([]byte{1}, length)
			clear(data[offset:][:len(zeroFill)-1])
			require.False(t, containsZeroFill(data))
			clear(data[offset:][:len(zeroFill)])
			require.True(t, containsZeroFill(data), "length %d, offset %d", length, offset)
		}
	}
}
