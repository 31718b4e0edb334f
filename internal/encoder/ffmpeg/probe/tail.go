package probe

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
)

// tailLengths are the distances from the declared end at which a scan starts, in the order tried.
var tailLengths = []time.Duration{3 * time.Second, time.Minute}

// maxEndShortfall is how far before the declared end the shortest tail may end without a longer scan.
const maxEndShortfall = 250 * time.Millisecond

// MeasureEnds sets Stream.End of the video and audio streams from the last
// packets of source. A stream that has none among them ends with the others.
func MeasureEnds(ctx context.Context, runner *process.Runner, source *io.SectionReader, description *media.Description) error {
	var intervals []string
	streams := description.ListMediaStreams()
	// In AVI, a seek loses only the palette.
	canSeek := !streams[0].HasUnreliableSeeks && !slices.Contains(untimedAudioFormats, description.Format) ||
		description.Format == "avi"
	if description.Video != nil && description.Video.HasGStreamerOffset() {
		canSeek = false // The audio ends before the first video packet.
	}
	for _, length := range tailLengths {
		if canSeek && description.DeclaredDuration > length {
			intervals = append(intervals, fmt.Sprintf("%f%%", (description.Start+description.DeclaredDuration-length).Seconds()))
		}
	}
	for attempt, interval := range append(intervals, "%") {
		ends, err := scanEnds(ctx, runner, source, description, interval)
		if err != nil && !hasSeekFailed(err) {
			return err
		}
		if err != nil || !media.SetEnds(streams, ends) {
			continue
		}
		// At a low frame rate, reordering can put the packet of the last frame before the shortest tail.
		end, minEnd := slices.Max(slices.Collect(maps.Values(ends))), description.DeclaredDuration-maxEndShortfall
		if end < description.Start+minEnd && attempt == 0 && len(intervals) > 0 {
			continue
		}
		correctAudioEnds(description, ends)
		// These demuxers stop at damage, or count no frames for it.
		if end < minEnd && (description.Format == "ogg" || description.Format == "avi") {
			description.Warnings = append(description.Warnings, fmt.Sprintf(
				"the source may be damaged: it declares %s, but its readable packets end at %s", description.DeclaredDuration, end))
		}
		return nil
	}
	return problem.Errorf(problem.UnsupportedMedia, "the source has no video or audio packet with a timestamp")
}

// correctAudioEnds converts each Audio.End to a source timestamp. ends is the result of scanEnds.
func correctAudioEnds(description *media.Description, ends map[int]time.Duration) {
	for _, audio := range description.Audio {
		if _, isMeasured := ends[audio.Index]; isMeasured {
			audio.End -= audio.DecoderDelay
		}
		audio.End += audio.ComputeDrift(audio.End)
	}
}

// hasSeekFailed reports whether ffprobe has given up on a source that it could open before.
func hasSeekFailed(err error) bool {
	_, hasExited := errors.AsType[*process.ExitError](err)
	return hasExited
}

func scanEnds(
	ctx context.Context, runner *process.Runner, source *io.SectionReader, description *media.Description, interval string,
) (map[int]time.Duration, error) {
	command := newCommand(source, append(description.ListLateStreamArguments(description.ListMediaStreams()...),
		"-of", "csv=p=0", "-read_intervals", interval, "-show_entries", "packet=stream_index,pts_time,dts_time,duration_time")...)
	ends, video := map[int]time.Duration{}, description.Video
	return ends, runner.Run(ctx, command, func(output io.Reader) error {
		lines, isUntimed := bufio.NewScanner(output), slices.Contains(untimedAudioFormats, description.Format)
		var recorder driftRecorder
		lastTimes := map[int][]time.Duration{}
		for lines.Scan() {
			fields := strings.Split(lines.Text(), ",")
			index, err := strconv.Atoi(fields[0])
			if err != nil || len(fields) < 4 {
				continue
			}
			var timestamp, duration seconds
			if timestamp.UnmarshalText([]byte(fields[1])) != nil && timestamp.UnmarshalText([]byte(fields[2])) != nil {
				timestamp = seconds(ends[index])
			} else if video != nil && index == video.Index && video.HasGStreamerOffset() {
				timestamp -= seconds(video.DecoderDelay)
			}
			_ = duration.UnmarshalText([]byte(fields[3])) // An unknown duration counts as 0.
			if video != nil && index == video.Index && (!video.MayBeInterlaced || video.FlushedFrameDuration > 0) {
				duration = max(duration, seconds(video.SourceFrameDuration-media.TimestampPrecision))
			}
			if isUntimed {
				recorder.addPacket(time.Duration(timestamp), time.Duration(duration))
				description.Audio[0].Drifts = recorder.drifts
			}
			if end, exists := ends[index]; !exists || time.Duration(timestamp+duration) > end {
				ends[index] = time.Duration(timestamp + duration)
			}
			times := lastTimes[index]
			lastTimes[index] = append(times[max(len(times)-media.RecoveryPacketCount, 0):], time.Duration(timestamp))
		}
		describeLastPackets(video, lastTimes)
		return lines.Err()
	})
}

// describeLastPackets sets LastPacketTimes and HasSparseEnd of video, which can be nil, from lastTimes by stream index.
func describeLastPackets(video *media.Video, lastTimes map[int][]time.Duration) {
	if video == nil {
		return
	} else if video.LastPacketTimes = lastTimes[video.Index]; video.Codec != "h264" || video.ReorderDepth == 0 {
		return
	}
	const minCount = media.RecoveryPacketCount / 2
	times := slices.Sorted(slices.Values(lastTimes[video.Index]))
	video.HasSparseEnd = len(times) < minCount || times[len(times)-1]-times[len(times)-minCount] > video.ComputeRecoveryDuration()
}
