package segment

const (
	// PeakVideoRatio is the peak segment bitrate of a rendition over its nominal one. The
	// margin covers MP4 framing and a short last segment, which starts with a full buffer.
	PeakVideoRatio = 1.1 * float64(Duration+RateBufferDuration) / float64(Duration)
	// minEnforcedPeak is the lowest peak bit rate to which an encode is limited. Below it, the keyframes of slides would blur.
	minEnforcedPeak = 440_000

	// maxRenditionShare is the highest nominal bit rate, relative to the original's average, that is worth an encode.
	maxRenditionShare = 0.75
	// maxPixelShare is the pixel count, relative to the original's, below which the lowest rendition is always worth one.
	maxPixelShare = 0.6
)

// ComputeWorthwhileBitrate returns the highest bit rate at which a rendition is listed beside the original t.
func (t *TrackInfo) ComputeWorthwhileBitrate() int {
	return int(maxRenditionShare * float64(t.BitsPerSecond))
}

// ComputeDeclaredPeak returns the peak bit rate of the original t, including any encoded replacement.
func (t *TrackInfo) ComputeDeclaredPeak() int { return max(t.PeakBitsPerSecond, minEnforcedPeak) }

// FindLowestRenditionPeak returns the bit rate, just under the original's declared peak, that
// playlists declare at most for the lowest rendition. It returns 0 if they declare its own bound.
func (m *Manifest) FindLowestRenditionPeak() int {
	original := m.FindTrack(TrackOriginal)
	if original == nil || m.Original.IsStandalone {
		return 0
	}
	// A much smaller picture needs less bandwidth than its source, even where the rate cap would allow more.
	if lowest := m.Tracks[0]; float64(lowest.Width*lowest.Height) < maxPixelShare*float64(original.Width*original.Height) ||
		lowest.BitsPerSecond <= original.ComputeWorthwhileBitrate() {
		return original.ComputeDeclaredPeak() - 1
	}
	return 0
}
