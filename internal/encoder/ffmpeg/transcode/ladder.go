package transcode

import (
	"math"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/segment"
)

// maxIgnoredGrowth is the ratio of areas up to which a larger picture that fills no further step is reduced to the first.
const maxIgnoredGrowth = 2.5

// ListRenditions returns the video tracks of a source, without codec and init segment. Each fits the displayed picture,
// without enlarging it, into the box of a ladder step, which is turned for a portrait picture. A picture between
// two steps gets the upper one at its own size, with a bit rate between theirs: see journal/source-size-rendition.md.
func ListRenditions(video *media.Video) []segment.TrackInfo {
	tracks, _ := fitLadder(video)
	return tracks
}

// countFilledSteps returns the number of renditions of video, without one that lies between two steps.
func countFilledSteps(video *media.Video) int {
	_, filledCount := fitLadder(video)
	return filledCount
}

func fitLadder(video *media.Video) (tracks []segment.TrackInfo, filledCount int) {
	width, height := float64(video.Width)*video.PixelAspectRatio, float64(video.Height)
	if video.IsTransposed {
		width, height = height, width
	}
	for ordinal, rendition := range segment.Renditions {
		scale := min(float64(rendition.Width)/max(width, height), float64(rendition.Height)/min(width, height))
		track := segment.TrackInfo{
			Track: rendition.Track, BitsPerSecond: rendition.BitsPerSecond, FrameRate: video.FrameRate,
			Width: scaleDimension(width, scale), Height: scaleDimension(height, scale),
		}
		if scale > segment.SizeTolerance && ordinal > 0 {
			if lower := segment.Renditions[ordinal-1]; track.Width*track.Height > tracks[ordinal-1].Width*tracks[ordinal-1].Height {
				share := (float64(rendition.Height)/scale - float64(lower.Height)) / float64(rendition.Height-lower.Height)
				track.BitsPerSecond = lower.BitsPerSecond + 1000*int(math.Ceil(share*float64(track.BitsPerSecond-lower.BitsPerSecond)/1000))
				tracks = append(tracks, track)
			}
			return tracks, ordinal
		}
		tracks = append(tracks, track)
	}
	return tracks, len(tracks)
}

// CanExtendLadder reports whether ExceedsLadder can be true for a frame of video.
func CanExtendLadder(video *media.Video) bool {
	return video.CanChangeSize() && video.Crop == (media.Crop{}) && countFilledSteps(video) < len(segment.Renditions)
}

// ExceedsLadder reports whether frame is so much larger than video that the renditions must be fitted to it.
func ExceedsLadder(video *media.Video, frame media.FrameFormat) bool {
	growth := float64(frame.Width*frame.Height) / float64(video.Width*video.Height)
	if growth <= 1 || !CanExtendLadder(video) {
		return false
	}
	enlarged := *video
	enlarged.AdoptFormat(frame)
	return growth > maxIgnoredGrowth || countFilledSteps(&enlarged) > countFilledSteps(video)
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
