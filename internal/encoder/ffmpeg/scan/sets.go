package scan

import (
	"reflect"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/problem"
)

const (
	// maxInheritedSetBytes bounds what a manifest holds.
	maxInheritedSetBytes = 1 << 20
	// tickMargin is added to a stored timestamp, which keeps its conversion back to ticks from rounding down.
	tickMargin = time.Microsecond
)

// setVisitor logs the parameter sets of H.264 or HEVC, and the slices that use them.
type setVisitor struct {
	inheritance.Log
	stream *inheritance.Stream
}

func (s *scanner) addSetVisitor() *setVisitor {
	v := &setVisitor{stream: s.stream}
	// Without an index, ffmpeg takes the codec configuration from the first packet that has one.
	needsConfiguration := !s.isIndexed()
	s.addVideoVisitor(func(current *packet) {
		if len(current.Headers) == 0 {
			return
		}
		summary := v.stream.SummarizePacket(current.Headers, current.Time+tickMargin, current.IsKeyframe)
		if v.AddPacket(summary); needsConfiguration && len(summary.ListSets()) > 1 {
			v.stream.ConfiguredSets, needsConfiguration = summary.ListSets(), false
		}
	})
	return v
}

func hasSets(packets []inheritance.Packet) bool {
	return slices.ContainsFunc(packets, func(packet inheritance.Packet) bool { return packet.HasOtherSets(nil) })
}

// setInheritedSets describes the video of data by the changes among packets, and reports whether it had lacked one.
func setInheritedSets(
	data *reader.TitleData, stream *inheritance.Stream, packets []inheritance.Packet,
) (hasChanged bool, _ error) {
	video, changes := data.Description.Video, stream.FindChanges(nil, packets)
	switch {
	case changes == nil:
	case !isVideoIndexed(data):
		hasChanged, video.HasUnindexedInheritedSets = !video.HasUnindexedInheritedSets, true
	case changes.CountBytes() > maxInheritedSetBytes:
		return false, problem.Errorf(problem.UnsupportedMedia,
			"the keyframes inherit more than %d bytes of parameter sets from earlier packets", maxInheritedSetBytes)
	default:
		hasChanged, video.InheritedSets = !reflect.DeepEqual(video.InheritedSets, changes), changes
	}
	return hasChanged, nil
}
