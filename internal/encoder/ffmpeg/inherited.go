package ffmpeg

import (
	"bytes"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// checkedPacketCount covers a keyframe and some P and B frames, whose headers depend on other fields of the PPS.
	checkedPacketCount = 32
)

// parameterSearch finds the parameter sets that GOPs of indexed video inherit.
type parameterSearch struct {
	*titleReader
	*inheritance.Stream
	video  *media.Video
	reader *container.Reader
}

// keyframe is a packet at which decoding can start.
type keyframe struct {
	offset int64
	time   time.Duration
	// packets holds the keyframe, and some of the packets after it.
	packets [][]byte
}

// newParameterSearch returns nil unless the video is indexed H.264 or HEVC.
func (r *titleReader) newParameterSearch(reader *container.Reader) *parameterSearch {
	video, index := r.Data.Description.Video, r.Data.GetIndex()
	if !index.HasStream(video.Index) {
		return nil
	}
	configuration, _ := index.ReadCodecConfiguration(r.LoadPage, video.Index) // Most codecs have none.
	if stream := inheritance.ParseStream(video.Codec, configuration); stream != nil {
		return &parameterSearch{titleReader: r, Stream: stream, video: video, reader: reader}
	}
	return nil
}

func (s *parameterSearch) withReader(reader *container.Reader) *parameterSearch {
	return &parameterSearch{titleReader: s.titleReader, Stream: s.Stream, video: s.video, reader: reader}
}

func (s *parameterSearch) findExcerpt(start, end time.Duration) (*container.Excerpt, error) {
	excerpt, err := s.Data.GetIndex().FindExcerpt(s.reader, s.LoadPage,
		media.TimeRange{Stream: &s.video.Stream, Kind: segment.KindVideo, Start: start, End: end})
	if err == nil && len(excerpt.Samples) == 0 {
		return nil, container.ErrUnsupported
	}
	return excerpt, err
}

// findFirstPackets returns about packetCount packets from the last keyframe at or before instant on.
func (s *parameterSearch) findFirstPackets(instant time.Duration, packetCount int) (*container.Excerpt, error) {
	return s.findExcerpt(instant, instant+time.Duration(packetCount-1)*s.video.SourceFrameDuration)
}

// readKeyframe returns the last keyframe at or before instant.
func (s *parameterSearch) readKeyframe(instant time.Duration, packetCount int) (keyframe, error) {
	excerpt, err := s.findFirstPackets(instant, packetCount)
	if err != nil {
		return keyframe{}, err
	}
	return s.readFirstPackets(excerpt, packetCount)
}

func (s *parameterSearch) readFirstPackets(excerpt *container.Excerpt, packetCount int) (keyframe, error) {
	first := keyframe{offset: excerpt.Samples[0].Offset, time: getSampleTime(excerpt, 0)}
	for _, sample := range excerpt.Samples[:min(len(excerpt.Samples), packetCount)] {
		payload, err := excerpt.ReadPayload(s.reader, sample)
		if err != nil {
			return first, err
		}
		first.packets = append(first.packets, bytes.Clone(payload))
	}
	return first, nil
}
