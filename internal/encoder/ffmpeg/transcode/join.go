package transcode

import (
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media/fmp4"
)

// JoinParts implements encoder.Encoder. Each part starts with a keyframe, so the segment is the sequence of their samples.
func JoinParts(job encoder.Job, parts [][]byte) ([]byte, error) {
	wholeJob := Job{Job: job}
	track := wholeJob.getTrackInfo()
	clock := fmp4.NewVideoClock(track.FrameRate, fmp4.HasEditList(track.InitSegment))
	start, end := wholeJob.computeFrameRange(job.Segments.Start + 1)
	var joined []fmp4.Sample
	for index, data := range parts {
		samples, err := fmp4.ParseSegment(clock, data)
		if next := start + int64(len(joined)); err == nil {
			err = validateSamples(samples, next, next+int64(len(samples)))
		}
		if err != nil {
			return nil, fmt.Errorf("part %d of segment %d of track %s: %w", index, job.Segments.Start, job.Track, err)
		}
		joined = append(joined, samples...)
	}
	if err := validateSamples(joined, start, end); err != nil {
		return nil, fmt.Errorf("parts of segment %d of track %s: %w", job.Segments.Start, job.Track, err)
	}
	return fmp4.BuildSegment(clock, job.Segments.Start, joined)
}
