package h264

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"
)

func TestDefaultWeightsKeepThePicturesAndYieldThePPSOfWeightedPrediction(t *testing.T) {
	runFFmpeg := func(input []byte, arguments string) []byte {
		command := exec.Command("ffmpeg", strings.Fields("-v error -xerror "+arguments+" -")...)
		command.Stdin = bytes.NewReader(input)
		output, err := command.Output()
		require.NoError(t, err)
		return output
	}
	// The rate control varies slice_qp_delta, and with it the length of the headers.
	const encode = "-f lavfi -i testsrc2=s=128x72:d=4,fade=in:0:60 -preset veryfast -b:v 40k -bf 0 -g 40 -f h264 -weightp "
	original := runFFmpeg(nil, encode+"0")
	var converted []byte
	for _, unit := range avc.ExtractNalusFromByteStream(original) {
		converted = append(append(converted, 0, 0, 0, 1), AddDefaultWeights(unit)...)
	}
	const decode = "-f h264 -i - -f framecrc"
	require.Equal(t, string(runFFmpeg(original, decode)), string(runFFmpeg(converted, decode)))
	findPPS := func(stream []byte) [][]byte { return avc.ExtractNalusOfTypeFromByteStream(avc.NALU_PPS, stream, true) }
	require.Equal(t, findPPS(runFFmpeg(nil, encode+"1")), findPPS(converted))
	require.NotEqual(t, findPPS(original), findPPS(converted))
}
