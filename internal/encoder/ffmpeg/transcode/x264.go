package transcode

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/ratecontrol"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/resident"
)

const (
	x264Preset = "veryfast"
	// headerParameters keep the SPS and PPS independent of the source.
	headerParameters = "stitchable=1:chromaloc=0"
	// speedParameters take a third off the time of the preset, at its size and quality and with
	// its SPS and PPS. Weaker adaptive quantization regains what the cheaper analysis loses: see journal/encode-cost.md.
	speedParameters = "partitions=i8x8:subme=1:aq-strength=0.9"
	// minControlledDuration is the shortest job for a ratecontrol.Controller.
	// The keyframe of a shorter part often overflows its buffer.
	minControlledDuration = 400 * time.Millisecond
)

// buildVideoSettings configures x264 for the segments that the job still has.
func (j *Job) buildVideoSettings(hasBFrames bool) *resident.Video {
	track := j.getTrackInfo()
	bitsPerSecond, bufferBits := j.computeRateLimit()
	// The parts of a segment share its rate buffer, so that they have the same peak together.
	bufferStart, bufferEnd := j.Part.Select(0, int64(bufferBits))
	if j.selection != nil {
		start, end := j.computeFirstFrame(j.Segments.Start), j.computeFirstFrame(j.Segments.End)
		bufferStart, bufferEnd = 0, int64(bufferBits)*(j.selection.end-j.selection.start)/(end-start)
	}
	// x264 could choose a lower level for a smaller buffer. The codec string ends with that of the init segment.
	level, _ := strconv.ParseUint(track.Codec[max(len(track.Codec)-2, 0):], 16, 8)
	bFrameCount := 0
	if hasBFrames {
		bFrameCount = 3
	}
	parameters := fmt.Sprintf("%s:%s:scenecut=0:keyint=infinite:threads=%d:bframes=%d:level=%d:crf=23:vbv-maxrate=%d:vbv-bufsize=%d",
		headerParameters+j.formatHeaderParameters(), speedParameters, j.countEncoderThreads(), bFrameCount, level,
		bitsPerSecond/1000, (bufferEnd-bufferStart)/1000)
	if j.PrefersQuality {
		parameters += ":cpu-independent=1" // The result of the AVX-512 macroblock tree is not reproducible.
	}
	firstFrame, endFrame := j.computeFrameRange(j.Segments.End)
	settings := &resident.Video{
		Preset: x264Preset, Parameters: parameters, Keyframes: j.listKeyframes(), FrameCount: endFrame - firstFrame,
		HasBFrames: hasBFrames,
	}
	// Frame threads and B-frames would delay the sizes that the controller reacts to.
	if !j.PrefersQuality && j.countEncoderThreads() == 1 && !hasBFrames &&
		ComputeFrameTime(track.FrameRate, settings.FrameCount) >= minControlledDuration {
		settings.RateControl = &ratecontrol.Controller{
			BytesPerFrame: float64(bitsPerSecond) / 8 * ComputeFrameTime(track.FrameRate, 1).Seconds(),
			BufferBytes:   float64(bufferEnd-bufferStart) / 8,
		}
	}
	if len(j.NextParts) > 0 {
		rest := *j
		rest.Advance()
		if settings.Next = rest.buildVideoSettings(hasBFrames); settings.FrameCount == 0 {
			return settings.Next
		}
	}
	return settings
}

// listKeyframes returns the first frame of each later segment or part, on the grid or aligned, counted from the job's first.
func (j *Job) listKeyframes() []int64 {
	firstFrame, endFrame := j.computeJobFrames()
	keyframes := j.Manifest.ListAlignedKeyframes(j.Track, firstFrame+1, endFrame)
	for rest := *j; !rest.Segments.IsEmpty(); rest.Advance() {
		if start, _ := rest.computeFrameRange(rest.Segments.Start + 1); start > firstFrame && start < endFrame {
			keyframes = append(keyframes, start)
		}
	}
	for index := range keyframes {
		keyframes[index] -= firstFrame
	}
	slices.Sort(keyframes)
	return slices.Compact(keyframes)
}
