package fragment

import (
	"slices"
	"testing"

	"github.com/Eyevinn/mp4ff/mp4"
	"github.com/stretchr/testify/require"
)

func TestBuildInPlaceCopiesOnlySamplesThatHaveMoved(t *testing.T) {
	for _, hasMoved := range []bool{false, true} {
		buffer := append(make([]byte, CountHeaderBytes(2)), "abcd"...)
		data := buffer[CountHeaderBytes(2):]
		samples := []mp4.FullSample{{Sample: mp4.Sample{Size: 2}, Data: data[:2]}, {Sample: mp4.Sample{Size: 2}, Data: data[2:]}}
		if hasMoved {
			slices.Reverse(samples)
		}
		expected, err := Build(7, samples)
		require.NoError(t, err)
		built, err := BuildInPlace(7, samples, buffer)
		require.NoError(t, err)
		require.Equal(t, expected, built)
		require.Equal(t, hasMoved, &built[len(built)-1] != &buffer[len(buffer)-1])
	}
}
