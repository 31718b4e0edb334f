package encoder

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/segment"
)

// timedEncoder advances now by the next of segmentTimes for each segment.
type timedEncoder struct {
	Encoder
	segmentTimes []time.Duration
	now          time.Duration
}

func (e *timedEncoder) Encode(_ context.Context, job Job, emit func(uint32, []byte) error) error {
	for index := job.Segments.Start; index < job.Segments.End; index++ {
		e.now, e.segmentTimes = e.now+e.segmentTimes[0], e.segmentTimes[1:]
		if err := emit(index, nil); err != nil {
			return err
		}
	}
	return nil
}

func TestATitleIsSlowOnlyIfTwoEncodesAreSlow(t *testing.T) {
	const fast, slow = time.Second, 5 * time.Second
	job := Job{Manifest: &segment.Manifest{Duration: time.Minute, Tracks: []segment.TrackInfo{{Track: segment.Track720p}}}}
	for _, test := range []struct {
		segmentTimes []time.Duration
		isSlow       bool
	}{
		{[]time.Duration{fast, fast}, false},
		{[]time.Duration{slow, fast, fast, fast}, false},
		{[]time.Duration{slow, slow, fast, fast}, false},
		{[]time.Duration{slow, fast, slow, fast}, true},
	} {
		measured := &timedEncoder{segmentTimes: test.segmentTimes}
		record := MeasureEncodeTimes(t.Context(), measured, job, func() time.Duration { return measured.now })
		require.Equal(t, test.isSlow, record.IsSlow(), test.segmentTimes)
		require.Empty(t, measured.segmentTimes)
	}
}
