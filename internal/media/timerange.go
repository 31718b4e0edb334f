package media

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// MaxInterleaveError is how far from the other streams' packets of the same time a packet is searched for.
const MaxInterleaveError = time.Minute

// TimeRange is the part of a stream that is presented from timestamp Start up to and including End.
type TimeRange struct {
	Stream     *Stream
	Kind       segment.TrackKind
	Start, End time.Duration
	// SamplingTimes, if set, holds the only timestamps whose frames are shown, in ascending order.
	SamplingTimes []time.Duration
}
