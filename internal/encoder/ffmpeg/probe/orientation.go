package probe

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
)

// describeOrientation applies the display matrix of the container or, without one, the orientation message of the first frame.
func describeOrientation(report *streamReport, video *media.Video) {
	if len(report.frames) > 0 && video.FollowsOrientationMessages() {
		applyDisplayMatrix(video, report.frames[0].SideData, media.OrientationFromMessage)
	}
	applyDisplayMatrix(video, report.SideData, media.OrientationFromContainer)
}

func applyDisplayMatrix(video *media.Video, reports []sideDataReport, source media.OrientationSource) {
	for _, sideData := range reports {
		// The matrix displays the stored point (x, y) at (a*x + c*y, b*x + d*y).
		var a, b, c, d, unused float64
		_, err := fmt.Sscan(strings.ReplaceAll(sideData.DisplayMatrix, ":", ""), &unused, &a, &b, &unused, &unused, &c, &d)
		if err != nil {
			continue
		}
		if video.IsTransposed = math.Abs(b) > math.Abs(a); video.IsTransposed {
			a, d = c, b
		}
		video.IsFlippedHorizontally, video.IsFlippedVertically, video.OrientationSource = a < 0, d < 0, source
	}
}

// packetReport is a packet with its bytes.
type packetReport struct {
	PTS     *seconds `json:"pts_time"`
	DTS     *seconds `json:"dts_time"`
	Flags   string   `json:"flags"`
	HexDump string   `json:"data"`
}

func decodeHexDump(dump string) (data []byte) {
	const firstColumn, endColumn = len("00000000: "), len("00000000: ") + 8*len("0000 ")
	for line := range strings.Lines(dump) {
		if len(line) > endColumn {
			data, _ = hex.AppendDecode(data, []byte(strings.ReplaceAll(line[firstColumn:endColumn], " ", "")))
		}
	}
	return data
}

// TrackOrientation returns the orientation of the packets of video that a command of ffprobe selects. It parses the
// messages itself: the decoders of ffmpeg report neither how long one applies, nor one that cancels another.
func TrackOrientation(
	ctx context.Context, runner *process.Runner, command process.Command, video *media.Video, format container.PacketFormat,
) (*container.OrientationTracker, error) {
	tracker := &container.OrientationTracker{Format: format, Default: video.Orientation, Inherited: video.InheritedOrientations}
	command.Arguments = append([]string{"-show_data"}, command.Arguments...)
	return tracker, scanPackets(ctx, runner, command, video, tracker.AddPacket)
}

// scanPackets calls visit for each packet of video that a command of ffprobe selects. The payload needs -show_data.
func scanPackets(
	ctx context.Context, runner *process.Runner, command process.Command, video *media.Video,
	visit func(payload []byte, instant time.Duration, isKeyframe bool),
) error {
	command.Arguments = append([]string{"-of", "json", "-show_entries", "packet=pts_time,dts_time,flags,data"}, command.Arguments...)
	return runner.Run(ctx, command, func(output io.Reader) error {
		decoder, instant := json.NewDecoder(output), time.Duration(0)
		token, err := decoder.Token()
		for err == nil && token != json.Delim('[') {
			token, err = decoder.Token()
		}
		for err == nil && decoder.More() {
			var packet packetReport
			if err = decoder.Decode(&packet); packet.DTS != nil && (packet.PTS == nil || video.DecoderDelay > 0) {
				instant = time.Duration(*packet.DTS) + video.DecoderDelay
			} else if packet.PTS != nil {
				instant = time.Duration(*packet.PTS)
			}
			visit(decodeHexDump(packet.HexDump), instant, strings.HasPrefix(packet.Flags, "K"))
		}
		if _, readErr := io.Copy(io.Discard, output); readErr != nil || err == nil {
			return readErr
		}
		return &process.ExitError{Log: "ffprobe has listed no packets"}
	})
}

// ListKeyframeTimes reads the whole source, and returns the timestamps of the keyframes.
func (s Scanner) ListKeyframeTimes(ctx context.Context) (times []time.Duration, _ error) {
	video := s.Description.Video
	command := s.newStreamCommand(&video.Stream)
	err := scanPackets(ctx, s.Runner, command, video, func(_ []byte, instant time.Duration, isKeyframe bool) {
		if isKeyframe {
			times = append(times, instant-video.DecoderDelay)
		}
	})
	return times, err
}
