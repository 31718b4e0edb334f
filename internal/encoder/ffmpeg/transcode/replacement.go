package transcode

import (
	"context"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/media"
)

// replacementProfiles maps the start of a codec string to the x264-params that keep within its profile. High needs none.
var replacementProfiles = map[string]string{"avc1.42": ":8x8dct=0:cabac=0:weightp=0", "avc1.4D": ":8x8dct=0"}

// EncodeReplacement is EncodeVideo for segments of segment.TrackOriginal. The frames have the stored size, colours and
// nominal rate of the source, and carry an SPS and a PPS with parameterID.
func EncodeReplacement(ctx context.Context, job *Job, video media.Video, parameterID int) error {
	track := job.getTrackInfo()
	video.FrameRate, job.PrefersQuality = track.FrameRate, true
	job.replacementParameters = formatInBandParameters(parameterID) + replacementProfiles[track.Codec[:len("avc1.42")]]
	return EncodeVideo(ctx, job, &video)
}

// buildReplacementFilter gives frames the size, the colours and the orientation that the init segment states.
func buildReplacementFilter(video *media.Video, format frameFormat) string {
	filter, colorRange := fmt.Sprintf("scale=%d:%d", video.Width, video.Height), "tv"
	if stated := InferConversion(video); format.conversion != stated {
		filter = fmt.Sprintf("%s,%s:in_color_matrix=bt709:out_color_matrix=%s",
			buildScaleFilter(video, format.conversion, video.Width, video.Height, false), filter, stated.matrix)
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
	correction := format.orientation.Append(video.Invert())
	filters := append([]string{filter + ":out_range=" + colorRange}, listOrientationFilters(correction)...)
	if correction.IsTransposed {
		shrinkage := min(video.ComputeAspectRatio(), 1/video.ComputeAspectRatio())
		width, height := scaleDimension(float64(video.Width), shrinkage*shrinkage), video.Height
		if video.ComputeAspectRatio() < 1 {
			width, height = video.Width, scaleDimension(float64(video.Height), shrinkage*shrinkage)
		}
		filters = append(filters, fmt.Sprintf("scale=%d:%d,pad=%d:%d:-1:-1", width, height, video.Width, video.Height))
	}
	return fmt.Sprintf("%s,setsar=r=%f:max=65535,format=yuv420p,"+
		"setparams=field_mode=prog:range=%s:colorspace=%s:color_primaries=%s:color_trc=%s",
		strings.Join(filters, ","), video.PixelAspectRatio,
		colorRange, video.GetSDRMatrix(), selectName(video.ColorPrimaries), selectName(video.ColorTransfer))
}
