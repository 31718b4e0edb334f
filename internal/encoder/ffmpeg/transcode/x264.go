package transcode

import (
	"fmt"
	"strconv"
)

const (
	// headerParameters keep the SPS and PPS independent of the source.
	headerParameters = "stitchable=1:chromaloc=0"
	// speedParameters take a third off the time of the preset, at its size and quality and with
	// its SPS and PPS. Weaker adaptive quantization regains what the cheaper analysis loses: see journal/encode-cost.md.
	speedParameters = "partitions=i8x8:subme=1:aq-strength=0.9"
)

// listX264Options returns process.Command.EncoderOptions for a video job.
func (j *Job) listX264Options(hasBFrames bool) []string {
	track := j.getTrackInfo()
	// The parts of a segment share its rate buffer, so that they have the same peak together.
	bufferStart, bufferEnd := j.Part.Select(0, int64(computeBufferBits(track)))
	// x264 could choose a lower level for a smaller buffer. The codec string ends with that of the init segment.
	level, _ := strconv.ParseUint(track.Codec[max(len(track.Codec)-2, 0):], 16, 8)
	bFrameCount := 0
	if hasBFrames {
		bFrameCount = 3
	}
	return []string{
		"preset=veryfast", "crf=23", "forced-idr=1", fmt.Sprint("threads=", j.countEncoderThreads()), fmt.Sprint("bf=", bFrameCount),
		fmt.Sprint("maxrate=", track.BitsPerSecond), fmt.Sprint("bufsize=", bufferEnd-bufferStart), fmt.Sprint("level=", level),
		fmt.Sprintf("x264-params=%s:%s:scenecut=0:keyint=infinite", headerParameters+j.formatHeaderParameters(), speedParameters),
	}
}
