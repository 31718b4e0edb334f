package ratecontrol

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulateGOPs returns the mean frame size of content that takes baseBytes a frame at baseQuantizer, or 0 after an overflow.
func simulateGOPs(baseBytes float64) float64 {
	const gopLength, frameCount = 60, 1200
	controller, byteCount := Controller{BytesPerFrame: 1000, BufferBytes: gopLength * 1000}, 0
	for number := range int64(frameCount) {
		quantizer := controller.ChooseQuantizer(newStripes(26), number%gopLength, gopLength)
		size := int(baseBytes * math.Exp2((baseQuantizer-float64(quantizer))/6))
		if byteCount += size; !controller.AddFrame(size) {
			return 0
		}
	}
	return float64(byteCount) / frameCount
}

func TestRateIsFreeBelowTheCapAndHeldAboveIt(t *testing.T) {
	require.InEpsilon(t, 2*simulateGOPs(400), simulateGOPs(800), 0.01)
	require.InEpsilon(t, 1000, simulateGOPs(1500), 0.05)
	require.Zero(t, simulateGOPs(10_000))
}

func newStripes(contrast byte) Luma {
	return Luma{Samples: bytes.Repeat([]byte{0, contrast}, 640), Width: 1280, Height: 720}
}

func TestSmoothPicturesGetALowerQuantizer(t *testing.T) {
	for contrast, expected := range map[byte]int{0: 17, 4: 19, 26: 22, 255: 26} {
		require.Equal(t, expected, (&Controller{BufferBytes: 1}).ChooseQuantizer(newStripes(contrast), 0, 60), "contrast %d", contrast)
	}
}
