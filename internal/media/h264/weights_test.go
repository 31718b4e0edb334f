package h264

import (
	"bytes"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/Eyevinn/mp4ff/avc"
	"github.com/stretchr/testify/require"
)

const decode = "-f h264 -i - -f framecrc"

func runFFmpeg(t *testing.T, input []byte, arguments string) []byte {
	command := exec.Command("ffmpeg", strings.Fields("-v error -xerror "+arguments+" -")...)
	command.Stdin = bytes.NewReader(input)
	output, err := command.Output()
	require.NoError(t, err)
	return output
}

// convertStream applies AddDefaultWeights to each unit, and adds repeatCount copies of skippedSlice after each slice.
func convertStream(stream, skippedSlice []byte, repeatCount int) (converted []byte) {
	var frameNumber uint
	for _, unit := range avc.ExtractNalusFromByteStream(stream) {
		units := [][]byte{unit}
		if isSlice(unit) {
			units = append(units, slices.Repeat([][]byte{skippedSlice}, repeatCount)...)
		}
		for _, added := range units {
			if frameNumber++; avc.GetNaluType(added[0]) == avc.NALU_IDR {
				frameNumber = 0
			}
			converted = append(append(converted, 0, 0, 0, 1), AddDefaultWeights(added, frameNumber)...)
		}
	}
	return converted
}

func TestDefaultWeightsKeepThePicturesAndYieldThePPSOfWeightedPrediction(t *testing.T) {
	// The rate control varies slice_qp_delta, and with it the length of the headers.
	const encode = "-f lavfi -i testsrc2=s=128x72:d=4,fade=in:0:60 -preset veryfast -b:v 40k -bf 0 -g 40 -f h264 -weightp "
	original := runFFmpeg(t, nil, encode+"0")
	converted := convertStream(original, nil, 0)
	require.Equal(t, string(runFFmpeg(t, original, decode)), string(runFFmpeg(t, converted, decode)))
	findPPS := func(stream []byte) [][]byte { return avc.ExtractNalusOfTypeFromByteStream(avc.NALU_PPS, stream, true) }
	require.Equal(t, findPPS(runFFmpeg(t, nil, encode+"1")), findPPS(converted))
	require.NotEqual(t, findPPS(original), findPPS(converted))
}

func TestSkippedSlicesRepeatThePreviousFrame(t *testing.T) {
	const frameCount, repeatCount, decodeSamples = 3, 9, "-err_detect explode -f h264 -i - -f rawvideo"
	for _, size := range [][2]int{{1, 1}, {2, 1}, {13, 7}, {120, 68}} {
		original := runFFmpeg(t, nil, fmt.Sprintf("-f lavfi -i testsrc2=s=%dx%d -frames %d -preset veryfast -bf 0 -weightp 0 "+
			"-x264-params stitchable=1 -f h264", 16*size[0], 16*size[1], frameCount))
		var expected []byte
		samples := runFFmpeg(t, original, decodeSamples)
		for frame := range slices.Chunk(samples, len(samples)/frameCount) {
			expected = append(expected, bytes.Repeat(frame, 1+repeatCount)...)
		}
		converted := convertStream(original, BuildSkippedSlice(size[0]*size[1]), repeatCount)
		require.True(t, bytes.Equal(expected, runFFmpeg(t, converted, decodeSamples)), "%v macroblocks", size)
	}
}
