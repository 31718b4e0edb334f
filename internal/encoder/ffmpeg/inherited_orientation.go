package ffmpeg

import (
	"sync/atomic"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// watchOrientationMessages returns a flag that a summarized packet with an effective display orientation message sets.
func (s *parameterSearch) watchOrientationMessages() *atomic.Bool {
	hasMessage, format := new(atomic.Bool), container.InferPacketFormat(s.Data.Description)
	s.visitPacket = func(payload []byte) {
		if s.video.FollowsOrientationMessages() && format.HasOrientationMessage(payload) {
			hasMessage.Store(true)
		}
	}
	return hasMessage
}

// findInheritedOrientations reads every packet, and returns media.Video.InheritedOrientations.
func (s *parameterSearch) findInheritedOrientations() (media.OrientationTable, error) {
	bounds, err := s.listRangeBounds()
	if err != nil {
		return nil, err
	}
	tracker := container.OrientationTracker{Format: container.InferPacketFormat(s.Data.Description), Default: s.video.Orientation}
	var previousOffset int64
	for number, end := range bounds[1:] {
		excerpt, err := s.findExcerpt(bounds[number], end)
		for index := 0; err == nil && index < len(excerpt.Samples); index++ {
			var payload []byte
			if sample := excerpt.Samples[index]; sample.Offset <= previousOffset {
				continue // Consecutive ranges overlap.
			} else if payload, err = excerpt.ReadPayload(s.reader, sample); err == nil {
				previousOffset = sample.Offset
				tracker.AddPacket(payload, getSampleTime(excerpt, index), sample.IsKeyframe)
			}
		}
		if reader.IgnoreDamage(err) != nil {
			return nil, err
		}
	}
	return tracker.BuildInheritedTable(), nil
}
