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

// formatDownmixOptions makes aresample mix to stereo. It scales the mix down so that it cannot clip, unless a limiter follows.
func formatDownmixOptions(audio *media.Audio) string {
	if audio.IsLimited {
		return "ochl=stereo:osf=fltp:rematrix_maxval=1000"
	}
	return "ochl=stereo:osf=fltp:rematrix_maxval=1"
}

// buildPanFilter returns the filter that applies media.Audio.Gains.
func buildPanFilter(audio *media.Audio) string {
	var left, right []string
	for channel, gain := range audio.Gains {
		left = append(left, fmt.Sprintf("%f*c%d", gain[0], channel))
		right = append(right, fmt.Sprintf("%f*c%d", gain[1], channel))
	}
	filter := "pan=stereo|c0=" + strings.Join(left, "+") + "|c1=" + strings.Join(right, "+")
	if audio.IsLimited {
		return "aformat=sample_fmts=fltp," + filter // A sum of integer samples would clip.
	}
	return filter
}

// mixStreams returns the interleaved stereo sum of spans, which cover the same output samples.
// Each stream has its own process, because a seek lands at another sample in each.
func (j *Job) mixStreams(ctx context.Context, spans []audioSpan) ([]float32, error) {
	sum := make([]float32, 2*(spans[0].outputEnd-spans[0].outputStart))
	samples := make([]float32, len(sum))
	readSamples := func(command process.Command, filter string) ([]byte, error) {
		return j.Runner.ReadOutput(ctx, j.buildCommand(command, filter, []string{"-f", "f32le"}), binary.Size(samples))
	}
	for _, span := range spans {
		err := span.tryAudioInputs(ctx, func(in input.Input) error {
			output, err := readSamples(in.Command, span.buildFilter(in))
			if len(output) > binary.Size(samples) { // Each restart of the filter graph yields the span again.
				output, err = readSamples(j.decodeSeparately(ctx, span, in), span.buildResamplingFilter())
			}
			if err != nil {
				return err
			} else if len(output) != binary.Size(samples) {
				return fmt.Errorf("%w: %d bytes of audio, expected %d", ErrWrongFrames, len(output), binary.Size(samples))
			}
			_, err = binary.Decode(output, binary.LittleEndian, samples)
			return err
		})
		if err != nil {
			return nil, err
		}
		for index, sample := range samples {
			sum[index] += sample
		}
	}
	return sum, nil
}

// newSampleInput returns an input that holds interleaved stereo samples.
func newSampleInput(samples []float32) process.Command {
	return process.Command{
		Arguments: []string{"-f", "f32le", "-ar", strconv.Itoa(outputSampleRate), "-ac", "2", "-i", "pipe:0"},
		Feed:      func(stdin io.Writer) error { return binary.Write(stdin, binary.LittleEndian, samples) },
	}
}
