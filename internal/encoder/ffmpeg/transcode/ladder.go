package transcode

import (
	"math"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// sizeTolerance lets a slightly cropped source, such as 1916x1076, have a rendition at its own size.
const sizeTolerance = 1.02

// maxIgnoredGrowth is the ratio of areas up to which a larger picture that adds no rendition is reduced to the first.
const maxIgnoredGrowth = 2.5

// ListRenditions returns the video tracks of a source, without codec and init
// segment. Each fits the displayed picture, without enlarging it, into the box
// of a ladder step, which is turned for a portrait picture.
func ListRenditions(video *media.Video) []segment.TrackInfo {
	width, height := float64(video.Width)*video.PixelAspectRatio, float64(video.Height)
	if video.IsTransposed {
		width, height = height, width
	}
	var tracks []segment.TrackInfo
	for _, rendition := range segment.Renditions {
		scale := min(float64(rendition.Width)/max(width, height), float64(rendition.Height)/min(width, height))
		if scale > sizeTolerance && len(tracks) > 0 {
			break
		}
		tracks = append(tracks, segment.TrackInfo{
			Track: rendition.Track, BitsPerSecond: rendition.BitsPerSecond, FrameRate: video.FrameRate,
			Width: scaleDimension(width, scale), Height: scaleDimension(height, scale),
		})
	}
	return tracks
}

// CanExtendLadder reports whether ExceedsLadder can be true for a frame of video.
func CanExtendLadder(video *media.Video) bool {
	return video.CanChangeSize() && video.Crop == (media.Crop{}) && len(ListRenditions(video)) < len(segment.Renditions)
}

// ExceedsLadder reports whether frame is so much larger than video that the renditions must be fitted to it.
func ExceedsLadder(video *media.Video, frame media.FrameFormat) bool {
	growth := float64(frame.Width*frame.Height) / float64(video.Width*video.Height)
	if growth <= 1 || !CanExtendLadder(video) {
		return false
	}
	enlarged := *video
	enlarged.AdoptFormat(frame)
	return growth > maxIgnoredGrowth || len(ListRenditions(&enlarged)) > len(ListRenditions(video))
}

// scaleDimension returns the even number nearest to length*scale that does not exceed length.
func scaleDimension(length, scale float64) int {
	return 2 * max(min(int(math.Round(length*scale/2)), int(math.Round(length))/2), 1)
}

// fitPicture returns the largest size within that of track that has about the aspect ratio of the displayed picture.
func fitPicture(video *media.Video, isTransposed bool, track *segment.TrackInfo) (width, height int) {
	ratio := video.ComputeAspectRatio()
	if isTransposed {
		ratio = 1 / ratio
	}
	switch change := ratio * float64(track.Height) / float64(track.Width); {
	case change < 1-MaxAspectChange:
		return scaleDimension(float64(track.Width), change), track.Height
	case change > 1+MaxAspectChange:
		return track.Width, scaleDimension(float64(track.Height), 1/change)
	default:
		return track.Width, track.Height
	}
}
