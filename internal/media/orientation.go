package media

import (
	"sort"
	"time"
)

// Orientation describes the displayed picture as the stored one transposed, then flipped.
type Orientation struct {
	IsTransposed, IsFlippedHorizontally, IsFlippedVertically bool
}

// Append returns the orientation that applies o, and then next.
func (o Orientation) Append(next Orientation) Orientation {
	if next.IsTransposed {
		o = Orientation{!o.IsTransposed, o.IsFlippedVertically, o.IsFlippedHorizontally}
	}
	o.IsFlippedHorizontally = o.IsFlippedHorizontally != next.IsFlippedHorizontally
	o.IsFlippedVertically = o.IsFlippedVertically != next.IsFlippedVertically
	return o
}

// Invert returns the orientation that reverses o.
func (o Orientation) Invert() Orientation {
	if o.IsTransposed {
		o.IsFlippedHorizontally, o.IsFlippedVertically = o.IsFlippedVertically, o.IsFlippedHorizontally
	}
	return o
}

// OrientationSource identifies what states Video.Orientation. It is empty if nothing does.
type OrientationSource string

// Values of OrientationSource.
const (
	// OrientationFromContainer is a display matrix, which overrides all messages.
	OrientationFromContainer OrientationSource = "container"
	// OrientationFromMessage is a display orientation SEI message of the first frame.
	OrientationFromMessage OrientationSource = "message"
)

// FollowsOrientationMessages reports whether a display orientation SEI message can change the orientation of the video.
func (v *Video) FollowsOrientationMessages() bool {
	return (v.Codec == "h264" || v.Codec == "hevc") && v.OrientationSource != OrientationFromContainer
}

// OrientationChange sets the orientation of the frames from Time on.
type OrientationChange struct {
	Time        time.Duration
	Orientation Orientation
}

// OrientationTable holds changes in ascending order of Time. Its JSON form is stored.
type OrientationTable []OrientationChange

// FindOrientation returns the orientation of the last change up to the timestamp instant, or initial if there is none.
func (t OrientationTable) FindOrientation(instant time.Duration, initial Orientation) Orientation {
	if count := sort.Search(len(t), func(index int) bool { return t[index].Time > instant+TimestampPrecision }); count > 0 {
		return t[count-1].Orientation
	}
	return initial
}
