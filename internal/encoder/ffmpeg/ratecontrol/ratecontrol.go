// Package ratecontrol chooses the quantizer of each frame from its contrast, its position in the GOP and the bytes spent so far.
// It replaces the rate control of x264, which analyses every frame at half resolution first.
// journal/cheaper-encodes.md derives the constants.
package ratecontrol

import "math"

const (
	baseQuantizer = 27.8
	// An error in a keyframe or an anchor frame propagates, so their quantizer falls by 1 for each doubling
	// of the frames left in the GOP plus extraFrameCount, and for an anchor by at most maxAnchorGain.
	extraFrameCount = 5
	anchorInterval  = 4
	maxAnchorGain   = 4
	// The quantizer rises by fullnessSlope times the share of the buffer that is used beyond freeFullness.
	fullnessSlope = 7
	freeFullness  = 0.15
	// Errors show more in a smooth picture, so the quantizer follows Luma.measureActivity.
	activitySlope, baseActivity, minActivity = 0.6, 15.4, 8
)

// Controller is a leaky bucket, like the video buffering verifier of H.264.
type Controller struct {
	// BytesPerFrame leave a bucket of BufferBytes.
	BytesPerFrame, BufferBytes float64

	usedBytes, activity float64
}

// ChooseQuantizer returns the QP of the frame at offset in a GOP of gopLength frames.
func (c *Controller) ChooseQuantizer(luma Luma, offset, gopLength int64) int {
	if offset%anchorInterval == 0 {
		c.activity = luma.measureActivity()
	}
	quantizer := baseQuantizer + activitySlope*(c.activity-baseActivity) + fullnessSlope*max(c.GetFullness()-freeFullness, 0)
	if gain := math.Log2(float64(gopLength - offset + extraFrameCount)); offset == 0 {
		quantizer -= gain
	} else if offset%anchorInterval == 0 {
		quantizer -= min(gain, maxAnchorGain)
	}
	return int(math.Round(quantizer))
}

// AddFrame counts the next frame, unless it would overflow the buffer.
func (c *Controller) AddFrame(byteCount int) (fits bool) {
	if fits = c.usedBytes+float64(byteCount) <= c.BufferBytes; fits {
		c.usedBytes = max(c.usedBytes+float64(byteCount)-c.BytesPerFrame, 0)
	}
	return fits
}

// GetFullness returns the used share of the buffer.
func (c *Controller) GetFullness() float64 { return c.usedBytes / c.BufferBytes }

// Luma is the 8-bit luma plane of a frame.
type Luma struct {
	Samples               []byte
	Width, Height, Stride int
}

// measureActivity returns a mean of log2 of the AC energy of one in eight macroblocks. Flat ones have no weight.
func (l Luma) measureActivity() float64 {
	const size = 16
	weightedSum, weightSum := 0.0, 1.0
	for top := 0; top+size <= l.Height; top += 2 * size {
		for left := top % (4 * size); left+size <= l.Width; left += 4 * size {
			sum, squareSum := 0, 0
			for row := range size {
				for _, sample := range l.Samples[(top+row)*l.Stride+left:][:size] {
					sum, squareSum = sum+int(sample), squareSum+int(sample)*int(sample)
				}
			}
			weight := max(math.Log2(float64(1+squareSum-sum*sum/(size*size)))-minActivity, 0)
			weightedSum, weightSum = weightedSum+weight*weight, weightSum+weight
		}
	}
	return minActivity + weightedSum/weightSum
}
