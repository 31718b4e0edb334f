package scan

import (
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/inheritance"
)

// AddPacketIndex sets data.MPEG or data.MXF, if the source, which has size bytes, has that container.
func (f *Facts) AddPacketIndex(data *reader.TitleData, size int64, pages *container.Pages) {
	if data.MXF = f.essence.BuildIndex(data.Description, pages); f.Survey == nil {
		return
	}
	var configuration []byte
	if f.sets != nil {
		for _, set := range f.sets.stream.ConfiguredSets {
			configuration = append(append(configuration, "\x00"+inheritance.StartCode...), set...)
		}
	}
	data.MPEG = f.Survey.BuildIndex(data.Description, data.Layout, size, configuration, pages)
}
