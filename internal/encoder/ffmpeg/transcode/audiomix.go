package transcode

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/input"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
)

// buildPanFilter returns the filter that applies media.Audio.Gains.
func buildPanFilter(gains []media.StereoGain) string {
	var left, right []string
	for channel, gain := range gains {
		left = append(left, fmt.Sprintf("%f*c%d", gain[0], channel))
		right = append(right, fmt.Sprintf("%f*c%d", gain[1], channel))
	}
	return "pan=stereo|c0=" + strings.Join(left, "+") + "|c1=" + strings.Join(right, "+")
}

// mixStreams returns an input that holds the sum of spans, which cover the same output samples.
// Each stream has its own process, because a seek lands at another sample in each.
func (j *Job) mixStreams(ctx context.Context, spans []audioSpan) (process.Command, error) {
	sum := make([]float32, 2*(spans[0].outputEnd-spans[0].outputStart))
	samples := make([]float32, len(sum))
	for _, span := range spans {
		err := span.tryAudioInputs(ctx, func(in input.Input) error {
			command := j.buildCommand(in.Command, span.buildFilter(in), []string{"-f", "f32le"})
			output, err := j.Runner.ReadOutput(ctx, command, binary.Size(samples))
			if err != nil {
				return err
			}
			if _, err := binary.Decode(output, binary.LittleEndian, samples); err != nil {
				return fmt.Errorf("%w: %d bytes of audio, expected %d", ErrWrongFrames, len(output), binary.Size(samples))
			}
			return nil
		})
		if err != nil {
			return process.Command{}, err
		}
		for index, sample := range samples {
			sum[index] += sample
		}
	}
	return process.Command{
		Arguments: []string{"-f", "f32le", "-ar", strconv.Itoa(outputSampleRate), "-ac", "2", "-i", "pipe:0"},
		Feed:      func(stdin io.Writer) error { return binary.Write(stdin, binary.LittleEndian, sum) },
	}, nil
}
