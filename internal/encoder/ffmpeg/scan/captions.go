package scan

import (
	"maps"
	"reflect"
	"slices"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/cea608"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
)

// captionVisitor holds the byte pairs of each CEA-608 sample that is no padding, by stream index and offset.
type captionVisitor map[int]map[int64][]uint16

// listCaptionStreams returns the streams in which the search of a job can miss a caption.
func listCaptionStreams(data *reader.TitleData) []*media.Stream {
	return slices.DeleteFunc(slices.Clone(data.Description.Subtitles), func(stream *media.Stream) bool {
		return stream.Codec != subtitles.CodecCEA608 || !data.MP4.HasStream(stream.Index)
	})
}

func (s *scanner) addCaptionVisitor() captionVisitor {
	v := captionVisitor{}
	for _, stream := range listCaptionStreams(s.Data) {
		s.visitors = append(s.visitors, func(current *packet) error {
			if current.StreamID != int64(stream.Index) {
				return nil
			}
			payload, err := s.reader.ReadRange(current.Offset, current.Size)
			if pairs := cea608.ListPairs(payload); pairs != nil {
				v.addSamples(stream.Index, map[int64][]uint16{current.Offset: pairs})
			}
			return err
		})
	}
	return v
}

func (v captionVisitor) addSamples(streamIndex int, samples map[int64][]uint16) {
	if v[streamIndex] == nil {
		v[streamIndex] = map[int64][]uint16{}
	}
	maps.Copy(v[streamIndex], samples)
}

// addDistantCaptions sets title.Data.DistantCaptions, and reports whether that has changed. Later samples count as padding.
func (v captionVisitor) addDistantCaptions(title Title) (hasChanged bool, _ error) {
	data := title.Data
	for _, stream := range listCaptionStreams(data) {
		track := &container.Excerpt{Timescale: data.MP4[stream.Index].Timescale}
		err := data.MP4.ScanSamples(title.LoadPage, []int{stream.Index}, sourceStart, true, func(_ int, sample container.Sample) error {
			track.Samples = append(track.Samples, sample)
			return nil
		})
		if err != nil {
			return false, err
		}
		distant := cea608.FindDistant(track, v[stream.Index])
		if distant.IsEmpty() || reflect.DeepEqual(distant, data.DistantCaptions[stream.Index]) {
			continue
		} else if data.DistantCaptions == nil {
			data.DistantCaptions = map[int]cea608.Distant{}
		}
		data.DistantCaptions[stream.Index], hasChanged = distant, true
	}
	return hasChanged, nil
}
