package transcode

import (
	"cmp"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// The time of a decoder grows with the square roots of the pixel rate and of the bit rate. decoderFactors relates it to that
// of H.264. Other codecs count as H.264 until the scheduler has timed their title. journal/film-archive.md has the fit.
var decoderFactors = map[string]float64{
	"hevc": 1.75, "av1": 0.95, "vp9": 0.85, "prores": 0.33, "mpeg1video": 0.27, "mpeg2video": 0.27,
}

const (
	referencePixelCount, referenceFrameRate = 1920 * 1080, 30
	// The shares of the filters, relative to the resizing and encoding of a source of referencePixelCount.
	deinterlacingShare, conversionShare, toneMappingShare = 0.5, 0.1, 0.7
)

// EstimateCostFactors returns segment.Manifest.CostFactors.
func EstimateCostFactors(video *media.Video) segment.CostFactors {
	pixelRatio := float64(video.Width*video.Height) / referencePixelCount
	sourceRate := float64(time.Second) / float64(cmp.Or(video.SourceFrameDuration, ComputeFrameTime(video.FrameRate, 1)))
	output, conversion := 1.0, InferConversion(video)
	if video.MayBeInterlaced {
		output += deinterlacingShare * pixelRatio
	}
	if !needsOnlyResizing(video, conversion) {
		output += conversionShare * pixelRatio
	}
	if conversion.transfer != "" {
		output += toneMappingShare
	}
	return segment.CostFactors{
		Decode: float32(cmp.Or(decoderFactors[video.Codec], 1) * math.Sqrt(pixelRatio*sourceRate/referenceFrameRate)),
		Output: float32(output / ComputeFrameTime(video.FrameRate, referenceFrameRate).Seconds()),
	}
}
