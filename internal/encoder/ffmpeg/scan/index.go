package scan

import (
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/inheritance"
)

// BuildMPEGIndex returns nil unless the source of data, which has size bytes, is a transport or program stream.
func (f *Facts) BuildMPEGIndex(data *reader.TitleData, size int64, pages *container.Pages) mpeg.Index {
	if f.Survey == nil {
		return nil
	}
	var configuration []byte
	if f.sets != nil {
		for _, set := range f.sets.stream.ConfiguredSets {
			configuration = append(append(configuration, "\x00"+inheritance.StartCode...), set...)
		}
	}
	return f.Survey.BuildIndex(data.Description, data.Layout, size, configuration, pages)
}
