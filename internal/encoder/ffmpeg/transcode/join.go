package transcode

import (
	"fmt"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/fmp4"
	"github.com/dimora/playhead/internal/segment"
)

// JoinParts implements encoder.Encoder. Each part starts with a keyframe, so the segment is the sequence of their samples.
func JoinParts(job encoder.Job, parts [][]byte) ([]byte, error) {
	if len(parts) == 0 || len(parts) > segment.MaxPartCount {
		return nil, fmt.Errorf("the segment has %d parts, expected 1 to %d", len(parts), segment.MaxPartCount)
	}
	partJob := Job{Job: job}
	track := partJob.getTrackInfo()
	clock := fmp4.NewVideoClock(track.FrameRate, fmp4.HasEditList(track.InitSegment))
	var joined []fmp4.Sample
	for index, data := range parts {
		partJob.Part = segment.Part{Index: uint8(index), Count: uint8(len(parts))}
		start, end := partJob.computeFrameRange(job.Segments.Start + 1)
		samples, err := fmp4.ParseSegment(clock, data)
		if err == nil {
			err = validateSamples(samples, start, end)
		}
		if err != nil {
			return nil, fmt.Errorf("part %d of segment %d of track %s: %w", index, job.Segments.Start, job.Track, err)
		}
		joined = append(joined, samples...)
	}
	return fmp4.BuildSegment(clock, job.Segments.Start, joined)
}
