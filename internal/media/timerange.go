package media

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// MaxInterleaveError is the largest distance between neighbouring packets of two streams in a file that counts as interleaved.
const MaxInterleaveError = time.Minute

// TimeRange is the part of a stream that is presented from timestamp Start up to and including End.
type TimeRange struct {
	Stream     *Stream
	Kind       segment.TrackKind
	Start, End time.Duration
	// SamplingTimes, if set, holds the only timestamps whose frames are shown, in ascending order.
	SamplingTimes []time.Duration
	// IsSample means that subtitles without their own cue point can be omitted.
	IsSample bool
}
