package ratecontrol

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

// simulateGOPs returns the mean frame size of content that takes baseBytes a frame at baseQuantizer, or 0 after an overflow.
func simulateGOPs(baseBytes float64) float64 {
	const gopLength, frameCount = 60, 1200
	controller, byteCount := Controller{BytesPerFrame: 1000, BufferBytes: gopLength * 1000}, 0
	for number := range int64(frameCount) {
		size := int(baseBytes * math.Exp2((baseQuantizer-float64(controller.ChooseQuantizer(number%gopLength, gopLength)))/6))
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
