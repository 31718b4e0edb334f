// Package ratecontrol chooses the quantizer of each frame from its position in the GOP and the bytes spent so far.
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
)

// Controller is a leaky bucket, like the video buffering verifier of H.264.
type Controller struct {
	// BytesPerFrame leave a bucket of BufferBytes.
	BytesPerFrame, BufferBytes float64

	usedBytes float64
}

// ChooseQuantizer returns the QP of the frame at offset in a GOP of gopLength frames.
func (c *Controller) ChooseQuantizer(offset, gopLength int64) int {
	quantizer := baseQuantizer + fullnessSlope*max(c.GetFullness()-freeFullness, 0)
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
