package transcode

import (
	"context"
	"fmt"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// replacementProfiles maps the start of a codec string to the x264-params that keep within its profile. High needs none.
var replacementProfiles = map[string]string{"avc1.42": ":8x8dct=0:cabac=0:weightp=0", "avc1.4D": ":8x8dct=0"}

// EncodeReplacement is EncodeVideo for segments of segment.TrackOriginal. The frames have the stored size, colours and
// nominal rate of the source, and carry an SPS and a PPS with parameterID.
func EncodeReplacement(ctx context.Context, job *Job, video media.Video, parameterID int) error {
	manifest, track := *job.Manifest, *job.getTrackInfo()
	track.BitsPerSecond = track.PeakBitsPerSecond
	for _, rendition := range ListRenditions(&video) {
		track.BitsPerSecond = max(track.BitsPerSecond, rendition.BitsPerSecond)
	}
	manifest.Original.Tracks, video.FrameRate = []segment.TrackInfo{track}, track.FrameRate
	job.Manifest, job.PrefersQuality = &manifest, true
	job.replacementParameters = formatInBandParameters(parameterID) + replacementProfiles[track.Codec[:len("avc1.42")]]
	return EncodeVideo(ctx, job, &video)
}

// buildReplacementFilter gives frames that need conversion the size and the colours that the init segment states.
func buildReplacementFilter(video *media.Video, conversion ColorConversion) string {
	filter, colorRange := fmt.Sprintf("scale=%d:%d", video.Width, video.Height), "tv"
	if stated := InferConversion(video); conversion != stated {
		filter = fmt.Sprintf("%s,%s:in_color_matrix=bt709:out_color_matrix=%s",
			buildScaleFilter(video, conversion, video.Width, video.Height, false), filter, stated.matrix)
	}
	if video.IsFullRange {
		colorRange = "pc"
	}
	selectName := func(name string) string {
		if name == "" || name == "unknown" {
			return "bt709"
		}
		return name
	}
	return fmt.Sprintf("%s:out_range=%s,setsar=r=%f:max=65535,format=yuv420p,"+
		"setparams=field_mode=prog:range=%s:colorspace=%s:color_primaries=%s:color_trc=%s",
		filter, colorRange, video.PixelAspectRatio,
		colorRange, video.GetSDRMatrix(), selectName(video.ColorPrimaries), selectName(video.ColorTransfer))
}
