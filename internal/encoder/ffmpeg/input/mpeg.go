package input

import (
	"fmt"
	"io"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
)

// ListSectionInputs is ListSeekingInputs within the section of timeRange, if the source needs sections.
func ListSectionInputs(
	layout mpeg.Layout, source *io.SectionReader, description *media.Description, timeRange media.TimeRange,
) []Input {
	section := layout.FindTimeRangeSection(source, timeRange)
	inputs := ListSeekingInputs(section.Source, section.TimestampOffset, description, timeRange)
	for index := range inputs {
		in := &inputs[index]
		in.Command.Source = mpeg.CheckContinuity(section.Source, description,
			timeRange.Start-in.SeekMargin-section.TimestampOffset, timeRange.End-section.TimestampOffset)
	}
	return inputs
}

// BuildHEVCInput returns an input whose video starts with the keyframe that timeRange needs.
func BuildHEVCInput(
	layout mpeg.Layout, source *io.SectionReader, description *media.Description, timeRange media.TimeRange,
) (Input, error) {
	inputs := ListSectionInputs(layout, source, description, timeRange)
	in := inputs[len(inputs)-1]
	if len(inputs) == 1 {
		return in, nil
	}
	keyframe, err := layout.FindHEVCKeyframe(source, timeRange)
	if err != nil {
		return in, err
	} else if keyframe == nil {
		return in, fmt.Errorf("%w: no keyframe before %v", container.ErrUnsupported, timeRange.Start)
	}
	view, shift := keyframe.OpenView()
	in.TimestampOffset, in.MayStartLate = in.TimestampOffset+shift, true
	in.Command.Source = mpeg.CheckContinuity(view, description, keyframe.Time-shift, timeRange.End-in.TimestampOffset)
	return in, nil
}

// BuildLPCMInput returns an input for a time range of DVD LPCM in a program stream.
func BuildLPCMInput(reader *container.Reader, timeRange media.TimeRange) (Input, error) {
	stream, timestampOffset, err := mpeg.BuildLPCMStream(reader, timeRange)
	feed := func(stdin io.Writer) error {
		_, err := stdin.Write(stream)
		return err
	}
	arguments := []string{"-f", "mpeg", "-protocol_whitelist", "pipe", "-i", "pipe:0", "-map", "0:0"}
	return Input{TimestampOffset: timestampOffset, Command: process.Command{Arguments: arguments, Feed: feed}}, err
}
