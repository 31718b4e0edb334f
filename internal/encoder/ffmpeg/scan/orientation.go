package scan

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/h264"
)

// orientationVisitor follows the display orientation messages of H.264 or HEVC.
type orientationVisitor struct {
	// tracker has the index in keyframes in place of each timestamp, as a number of seconds.
	tracker   container.OrientationTracker
	keyframes []timestamp
	// hasMessage means that a packet states an orientation, and lacksTime that a keyframe has no PTS.
	hasMessage, lacksTime bool
}

func (s *scanner) addOrientationVisitor() *orientationVisitor {
	v := &orientationVisitor{tracker: container.OrientationTracker{
		Format: container.PacketFormat{Codec: s.video.Codec, LengthSize: h264.LengthSize}, Default: s.video.Orientation,
	}}
	var followsKeyframe bool
	s.addVideoVisitor(func(current *packet) {
		if current.IsKeyframe {
			v.keyframes, v.lacksTime = append(v.keyframes, timestamp{current.Offset, current.PTS}), v.lacksTime || !current.HasPTS
		}
		if mayHaveMessage := bytes.IndexByte(current.Headers, container.OrientationType) >= 0; mayHaveMessage && !v.hasMessage {
			v.hasMessage = v.tracker.Format.HasOrientationMessage(current.Headers)
		}
		if !v.hasMessage && !current.IsKeyframe && !followsKeyframe {
			return // The tracker would ignore the packet.
		}
		followsKeyframe = current.IsKeyframe
		v.tracker.AddPacket(current.Headers, time.Duration(len(v.keyframes)-1)*time.Second, current.IsKeyframe)
	})
	return v
}

// buildTable returns media.Video.InheritedOrientations. Only if that has an element, and
// the scan has had no timestamps, does it let prober read the source again for those of the keyframes.
func (v *orientationVisitor) buildTable(
	ctx context.Context, data *reader.TitleData, prober probe.Scanner,
) (_ media.OrientationTable, err error) {
	table, video := v.tracker.BuildInheritedTable(), data.Description.Video
	if table == nil || !video.FollowsOrientationMessages() {
		return nil, nil
	}
	var times []time.Duration
	if v.lacksTime || !isVideoIndexed(data) && !data.Description.IsMPEG() {
		if times, err = prober.ListKeyframeTimes(ctx); err != nil || len(times) != len(v.keyframes) || !slices.IsSorted(times) {
			return nil, err
		}
	}
	for index, change := range table {
		switch ordinal := change.Time / time.Second; {
		case times != nil:
			table[index].Time = times[ordinal]
		case data.Description.IsMPEG():
			table[index].Time = data.ConvertTimestamp(data.Description, v.keyframes[ordinal].offset, v.keyframes[ordinal].ticks)
		default:
			table[index].Time = getVideoTimescale(data).ConvertToDuration(v.keyframes[ordinal].ticks) + tickMargin
		}
	}
	return table, nil
}

// getVideoTimescale requires isVideoIndexed.
func getVideoTimescale(data *reader.TitleData) container.Timescale {
	switch {
	case data.Matroska != nil:
		return data.Matroska.Timescale
	case data.EditedVideo != nil:
		return data.EditedVideo.Track.Timescale
	default:
		return data.MP4[data.Description.Video.Index].Timescale
	}
}
