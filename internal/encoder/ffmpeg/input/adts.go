package input

import (
	"io"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/joined"
)

// BuildADTSInput returns an input that starts at a frame before timeRange, for a stream with HasUnreliableSeeks.
func BuildADTSInput(source *io.SectionReader, description *media.Description, timeRange media.TimeRange) (Input, error) {
	const margin = time.Second
	audio := description.Audio[0]
	// With spectral band replication, a frame has twice as many samples.
	timescale, samplesPerFrame := container.Timescale(audio.SampleRate), int64(media.AACFrameSamples)
	if timescale.ConvertToTicks(audio.FrameDuration) > samplesPerFrame*3/2 {
		samplesPerFrame *= 2
	}
	offset, index, err := joined.FindADTSFrame(container.NewReader(source),
		timescale.ConvertToTicks(timeRange.Start-margin)/samplesPerFrame)
	section := io.NewSectionReader(source, offset, source.Size()-offset)
	return ListSeekingInputs(section, timescale.ConvertToDuration(index*samplesPerFrame), description, timeRange)[0], err
}
