package matroska

import (
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/segment"
)

// MayAssumeGap reports whether a search for the audio of stream can end on the assumption that the track is interleaved.
func (i *Index) MayAssumeGap(reader *container.Reader, loadPage container.PageLoader, stream *media.Stream) (bool, error) {
	if !i.HasStream(stream.Index) {
		return false, nil
	}
	search := &trackSearch{
		index: i, reader: reader, loadPage: loadPage, timeRange: media.TimeRange{Stream: stream, Kind: segment.KindAudio},
	}
	if duration, err := search.readTaggedDuration(); duration != 0 || err != nil {
		return false, err
	}
	return search.endsEarly()
}
