package mp4

import (
	"slices"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// alignAudioPages starts the pages of an audio stream where those of the video start in the file, so
// that package bundle stores them together. A track that is not interleaved keeps pages of a bounded size.
func (t *Tables) alignAudioPages(description *media.Description, stream *media.Stream, builder *trackBuilder) {
	video := description.Video
	if video == nil || stream == &video.Stream || t.builders[video.ID] == nil || slices.Contains(description.Subtitles, stream) {
		return
	}
	var boundaries []int64
	for index, encoder := range t.builders[video.ID].encoders {
		for sample := range container.DecodeSamples(encoder.Page) {
			if index > 0 {
				boundaries = append(boundaries, sample.Offset)
			}
			break
		}
	}
	encoders := builder.encoders
	builder.encoders, builder.pageStarts = nil, nil
	for _, encoder := range encoders {
		for sample := range container.DecodeSamples(encoder.Page) {
			pageSampleCount := 4 * samplesPerPage
			for ; len(boundaries) > 0 && boundaries[0] < sample.Offset; boundaries = boundaries[1:] {
				pageSampleCount = 0
			}
			builder.appendSample(sample, pageSampleCount)
		}
	}
}
