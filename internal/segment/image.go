package segment

import (
	"math"
	"slices"
	"time"
)

// The objects of an image track are JPEG files. The index of each is the media time of its frame, in units of ImageUnit.
const (
	ImageUnit = time.Millisecond
	// TrackStoryboard is the smallest image track. The others follow it, one for each element of ImageHeights.
	TrackStoryboard = Track(KindImage) << 8

	// Previews are at most maxPreviewInterval apart where the keyframes allow. A short title has minPreviewCount, if
	// that leaves minPreviewInterval between them.
	minPreviewInterval, maxPreviewInterval = time.Second, 10 * time.Second
	minPreviewCount                        = 60
	// maxCoarseCount keyframes have fewer bytes than 20 s of video: see journal/previews.md.
	maxCoarseCount = 16
)

// ImageHeights holds the shorter side of the 16:9 box of each image track, indexed by Track.Ordinal.
var ImageHeights = [...]int{180, 360, 720, 1080}

// MaxChapterCount is the number of chapters after which further ones are ignored.
const MaxChapterCount = 1000

// Chapter names the media time from Start up to End. Name is one line of untrusted text.
type Chapter struct {
	Start time.Duration `json:"start_ns"`
	End   time.Duration `json:"end_ns"`
	Name  string        `json:"name"`
}

// GetImageTime returns the media time of the object at index in an image track.
func GetImageTime(index uint32) time.Duration { return time.Duration(index) * ImageUnit }

// ListImageTracks fits the highest rendition into each box, up to the first that does not reduce it. Without video there is none.
func (m *Manifest) ListImageTracks() (images []TrackInfo) {
	var video TrackInfo
	for _, info := range m.Tracks {
		if info.Track.Kind() == KindVideo && info.Width > video.Width {
			video = info
		}
	}
	for ordinal, scale := 0, 0.0; video.Width > 0 && scale < 1 && ordinal < len(ImageHeights); ordinal++ {
		height := float64(ImageHeights[ordinal])
		scale = min(height*16/9/float64(max(video.Width, video.Height)), height/float64(min(video.Width, video.Height)), 1)
		scaleLength := func(length int) int { return 2 * max(int(math.Round(float64(length)*scale/2)), 1) }
		images = append(images, TrackInfo{
			Track: TrackStoryboard + Track(ordinal), FrameRate: video.FrameRate,
			Width: scaleLength(video.Width), Height: scaleLength(video.Height),
		})
	}
	return images
}

// ListPreviewTimes returns the only times at which missing images are made: keyframes or, if those are unknown, a grid.
// Each is rounded up to ImageUnit, so that a seek to it does not land before its keyframe.
func (m *Manifest) ListPreviewTimes() StartTimes {
	interval := min(max(m.Duration/minPreviewCount, minPreviewInterval), maxPreviewInterval).Truncate(minPreviewInterval)
	keyframes := m.PreviewTimes
	if original := m.FindTrack(TrackOriginal); original != nil {
		keyframes = original.Starts
	}
	times := StartTimes{0}
	for instant := interval; keyframes == nil && instant < m.Duration; instant += interval {
		times = append(times, instant)
	}
	for offset, keyframe := range keyframes {
		previous, instant, next := times[len(times)-1], (keyframe + ImageUnit - 1).Truncate(ImageUnit), m.Duration
		if offset+1 < len(keyframes) {
			next = min(keyframes[offset+1], next)
		}
		if previous < instant && instant < m.Duration && next > previous+interval {
			times = append(times, instant)
		}
	}
	return times
}

// SelectCoarseTimes returns evenly spaced elements of times, a result of ListPreviewTimes. Their images are made first.
func SelectCoarseTimes(times StartTimes) (coarse StartTimes) {
	for group := range slices.Chunk(times, (len(times)+maxCoarseCount-1)/maxCoarseCount) {
		coarse = append(coarse, group[0])
	}
	return coarse
}
