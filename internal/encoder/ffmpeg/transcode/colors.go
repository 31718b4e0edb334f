package transcode

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/media"
)

// scalerMatrices maps ffprobe's colour spaces to the names that the scale filter has for their matrices.
var scalerMatrices = map[string]string{
	"bt709": "bt709", "bt470bg": "bt601", "smpte170m": "bt601", "fcc": "fcc", "smpte240m": "smpte240m",
	"bt2020nc": "bt2020", "bt2020c": "bt2020",
}

// wideGamutPrimaries are converted. The primaries of standard definition are so
// close to BT.709 that players and broadcast converters treat them as equal.
var wideGamutPrimaries = []string{"bt2020", "smpte431", "smpte432"}

// hdrLuminance maps HDR transfer functions to expressions for the light of the
// signal ld(0), relative to the reference white of 203 cd/m² (ITU-R BT.2100 and BT.2408).
var hdrLuminance = map[string]string{
	"smpte2084":    "10000/203*pow(max(st(0,pow(ld(0),1/78.84375))-0.8359375,0)/(18.8515625-18.6875*ld(0)),16384/2610)",
	"arib-std-b67": "1000/203*pow(if(lte(ld(0),0.5),ld(0)*ld(0)/3,(exp((ld(0)-0.55991073)/0.17883277)+0.28466892)/12),1.2)",
}

// toneCurve maps the light ld(1) to an SDR signal. It is linear up to half of
// reference white and approaches peak white hyperbolically above that.
const toneCurve = "pow(if(lt(ld(1),0.5),ld(1),1-0.25/ld(1)),1/2.4)"

// ColorConversion holds the colour properties of source frames on which the filters depend.
type ColorConversion struct {
	// matrix is a value of scalerMatrices. primaries and transfer are empty unless they are converted.
	matrix, primaries, transfer string
	// isFullRange overrides the range of the frames.
	isFullRange bool
}

// InferConversion returns the conversion for frames that have the size and the colour description of video.
func InferConversion(video *media.Video) (conversion ColorConversion) {
	defaultMatrix, primaries := "bt709", video.ColorPrimaries
	if hdrLuminance[video.ColorTransfer] != "" {
		defaultMatrix, primaries, conversion.transfer = "bt2020", cmp.Or(primaries, "bt2020"), video.ColorTransfer
	} else if video.IsStandardDefinition() {
		defaultMatrix = "bt601"
	}
	if conversion.matrix = cmp.Or(scalerMatrices[video.ColorSpace], defaultMatrix); slices.Contains(wideGamutPrimaries, primaries) {
		conversion.primaries = primaries
	}
	conversion.isFullRange = video.HasUnlabelledFullRange()
	return conversion
}

func needsOnlyResizing(video *media.Video, conversion ColorConversion) bool {
	return video.PixelFormat == "yuv420p" && conversion == ColorConversion{matrix: "bt709"}
}

// zscaleFormats are the pixel formats of cameras, discs, broadcasts and editing codecs. zscale takes them unconverted.
var zscaleFormats = []string{"yuv420p", "yuvj420p", "yuv422p", "yuvj422p", "yuv420p10le", "yuv422p10le"}

// buildZscaleFilter only resizes. zscale has the bicubic kernel of the scale filter at a third of the cost, but cannot
// follow a change of size or pixel format. The scale filter before it passes unchanged frames through.
func buildZscaleFilter(video *media.Video, width, height int) string {
	return fmt.Sprintf("scale=%d:%d,format=%s,zscale=w=%d:h=%d:f=bicubic:param_a=0:param_b=0.6:threads=%d",
		video.Width, video.Height, video.PixelFormat, width, height, maxResizeThreads)
}

// buildScaleFilter resizes frames and converts them to limited-range BT.709.
func buildScaleFilter(video *media.Video, conversion ColorConversion, width, height int, hasZscale bool) (filter string) {
	if hasZscale && slices.Contains(zscaleFormats, video.PixelFormat) && video.Width%2 == 0 && video.Height%2 == 0 {
		if conversion == (ColorConversion{matrix: "bt709"}) {
			return buildZscaleFilter(video, width, height) + ":r=limited:c=left,format=yuv420p"
		} else if conversion.transfer != "" && width < video.Width {
			filter = buildZscaleFilter(video, width, height) + ",format=" + video.PixelFormat + ","
		}
	}
	const toBT709 = "out_color_matrix=bt709:out_range=tv"
	filter += fmt.Sprintf("scale=%d:%d:in_color_matrix=%s", width, height, conversion.matrix)
	if conversion.isFullRange {
		filter += ":in_range=pc"
	}
	if luminance, isHDR := hdrLuminance[conversion.transfer]; isHDR {
		curve := fmt.Sprintf("'st(0,min(val/1023,1));st(1,%s);1023*%s+0.5'", luminance, toneCurve)
		filter += fmt.Sprintf(",format=gbrp10le,lutrgb=r=%[1]s:g=%[1]s:b=%[1]s,scale=%s", curve, toBT709)
	} else {
		filter += ":" + toBT709
	}
	if conversion.primaries != "" {
		filter += ",format=yuv420p10le,colorspace=all=bt709:range=tv:format=yuv420p:iall=bt709:irange=tv:iprimaries=" +
			conversion.primaries
	}
	return filter + ",format=yuv420p"
}
