package framecode

import (
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/segment"
)

const (
	videoToleranceSeconds = 0.002
	// audioToleranceSeconds allows for one packet of priming, and one that spans a segment boundary.
	audioToleranceSeconds = 0.045
)

// Track holds any subset of the segments of one fMP4 track.
type Track struct {
	InitSegment []byte
	// Segments holds bodies by index.
	Segments map[uint32][]byte
	IsAudio  bool
	// IsOriginal means that the track is cut at each keyframe of the source.
	IsOriginal bool
}

// VerifyTrack checks that each segment decodes without its neighbours and covers
// exactly its media time, and that each video frame shows the code of its timestamp.
func (v Video) VerifyTrack(ctx context.Context, track Track) error {
	for parity := range uint32(2) {
		indexes := slices.DeleteFunc(slices.Sorted(maps.Keys(track.Segments)), func(index uint32) bool { return index%2 != parity })
		if len(indexes) == 0 {
			continue
		}
		input := slices.Clone(track.InitSegment)
		for _, index := range indexes {
			input = append(input, track.Segments[index]...)
		}
		var err error
		switch {
		case track.IsAudio && track.IsOriginal:
			err = verifyAudio(ctx, input, indexes, v.KeyframeInterval)
		case track.IsAudio:
			err = verifyAudio(ctx, input, indexes, segment.Duration)
		case track.IsOriginal:
			err = v.verifyVideo(ctx, input, indexes, int(v.KeyframeInterval.Seconds()*framesPerSecond))
		default:
			err = v.verifyVideo(ctx, input, indexes, framesPerSegment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (v Video) verifyVideo(ctx context.Context, input []byte, indexes []uint32, frameCount int) error {
	cells, times, err := decodeFrames(ctx, input, "-fps_mode", "passthrough",
		"-vf", fmt.Sprintf("scale=%d:%d:flags=area", columnCount, rowCount), "-pix_fmt", "gray", "-f", "rawvideo", "-")
	if err != nil {
		return err
	}
	if len(times) != len(indexes)*frameCount || len(cells) != len(times)*cellCount {
		return fmt.Errorf("segments %v have %d frames, expected %d each", indexes, len(times), frameCount)
	}
	for offset, seconds := range times {
		index, code := indexes[offset/frameCount], 0
		for bit, cell := range cells[offset*cellCount:][:cellCount] {
			if cell > (black+white)/2 {
				code |= 1 << bit
			}
		}
		frameNumber := int(index)*frameCount + offset%frameCount
		expectedSeconds := float64(frameNumber) / framesPerSecond
		if code != v.computeCode(frameNumber) || math.Abs(seconds-expectedSeconds) > videoToleranceSeconds {
			return fmt.Errorf("segment %d shows frame %d of title %d at %.3f s, expected frame %d of title %d at %.3f s",
				index, code%(1<<frameNumberBits), code>>frameNumberBits, seconds, frameNumber, v.Number, expectedSeconds)
		}
	}
	return nil
}

func verifyAudio(ctx context.Context, input []byte, indexes []uint32, duration time.Duration) error {
	_, times, err := decodeFrames(ctx, input)
	if err != nil {
		return err
	}
	for _, index := range indexes {
		reached, end := float64(index)*duration.Seconds(), float64(index+1)*duration.Seconds()
		for len(times) > 0 && math.Abs(times[0]-reached) <= audioToleranceSeconds {
			reached, times = times[0], times[1:]
		}
		if math.Abs(reached-end) > audioToleranceSeconds {
			return fmt.Errorf("the audio of segment %d is continuous until %.3f s, expected %.3f s", index, reached, end)
		}
	}
	return nil
}

// decodeFrames returns the output that outputArguments select, and the time of each frame in seconds.
func decodeFrames(ctx context.Context, input []byte, outputArguments ...string) (output []byte, times []float64, err error) {
	const ticksPerSecond = 48000
	output, report, err := runFFmpeg(ctx, input, append([]string{
		"-xerror", "-copyts", "-threads", "1", "-i", "-",
		"-fps_mode", "passthrough", "-enc_time_base", fmt.Sprint("1/", ticksPerSecond), "-f", "framecrc", "pipe:2",
	}, outputArguments...)...)
	for line := range strings.Lines(string(report)) {
		var decodingTicks, presentationTicks float64
		if _, err := fmt.Sscanf(line, "0, %f, %f,", &decodingTicks, &presentationTicks); err == nil {
			times = append(times, presentationTicks/ticksPerSecond)
		} else if !strings.HasPrefix(line, "#") {
			return nil, nil, fmt.Errorf("ffmpeg: %s", strings.TrimSpace(line))
		}
	}
	return output, times, err
}
