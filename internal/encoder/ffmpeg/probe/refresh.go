package probe

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/sourceproxy"
)

const (
	// FindIntactStart doubles the number of packets that it decodes within these bounds.
	minRefreshPacketCount, maxRefreshPacketCount = 64, 1024
	// copyStart is the timestamp that its copy gives to the start of the video, so that none is negative or wraps.
	copyStart = time.Hour
)

// gradualRecoveryPoint matches a start code or a length, and an H.264 recovery point message whose recovery_frame_cnt is above 0.
var gradualRecoveryPoint = regexp.MustCompile(`\x00\x00(?:\x01|\x00[\x05-\x08])\x06\x06[\x01-\x04][\x00-\x7F]`)

// frameDigest identifies the pixels of a decoded frame.
type frameDigest struct {
	time     time.Duration
	checksum string
}

// FindIntactStart sets Video.IntactStart of H.264 that starts within a periodic intra refresh. The decoder withholds frames
// for one period, but later ones can still refer to pixels that the source lacks. Exactly those frames change if the
// same packets are decoded again after other frames.
func (s Scanner) FindIntactStart(ctx context.Context) error {
	video := s.Description.Video
	for count := minRefreshPacketCount; video.StartsWithinRefresh && count <= maxRefreshPacketCount; count *= 2 {
		frames, intactCount, err := s.decodeTwice(ctx, count)
		if hasSeekFailed(err) {
			return nil // The packets lack timestamps, or are damaged.
		} else if intactCount > 0 && intactCount < len(frames) {
			video.IntactStart = new(frames[len(frames)-intactCount].time - copyStart + video.Start)
		}
		if err != nil || intactCount > 0 {
			return err
		}
	}
	return nil
}

// decodeTwice returns the frames of the first packets, and how many at their end stay the same if the packets are repeated.
func (s Scanner) decodeTwice(ctx context.Context, packetCount int) (frames []frameDigest, equalCount int, _ error) {
	video := s.Description.Video
	output := fmt.Sprintf("-map 0:%s -c copy -frames:v %d -bsf:v h264_mp4toannexb,dump_extra -output_ts_offset %f -max_delay 0",
		s.Description.FormatSelector(&video.Stream), packetCount, (copyStart - video.Start).Seconds())
	command := process.Command{Source: s.Source, Arguments: slices.Concat(
		[]string{"-copyts"}, sourceproxy.ListInputArguments(), strings.Fields(output+" -f mpegts pipe:1"))}
	var stream []byte
	err := s.Runner.Run(ctx, command, func(output io.Reader) (err error) {
		stream, err = io.ReadAll(output)
		return err
	})
	if err == nil {
		frames, err = s.digestFrames(ctx, stream)
	}
	if err != nil {
		return nil, 0, err
	}
	repeated, err := s.digestFrames(ctx, slices.Concat(stream, stream))
	for err == nil && equalCount < min(len(frames), len(repeated)) &&
		frames[len(frames)-1-equalCount].checksum == repeated[len(repeated)-1-equalCount].checksum {
		equalCount++
	}
	return frames, equalCount, err
}

// digestFrames decodes a transport stream with one stream.
func (s Scanner) digestFrames(ctx context.Context, stream []byte) (frames []frameDigest, _ error) {
	command := process.Command{
		Arguments: strings.Fields("-copyts -threads 1 -f mpegts -i pipe:0 -fps_mode passthrough -enc_time_base 1:1000000 " +
			"-f framecrc pipe:1"),
		Feed: func(stdin io.Writer) error {
			_, err := stdin.Write(stream)
			return err
		},
	}
	err := s.Runner.Run(ctx, command, func(output io.Reader) error {
		const timeField, checksumField = 2, 5
		lines := bufio.NewScanner(output)
		for lines.Scan() {
			if fields := strings.Split(lines.Text(), ","); len(fields) > checksumField {
				microseconds, _ := strconv.ParseInt(strings.TrimSpace(fields[timeField]), 10, 64)
				frames = append(frames, frameDigest{time.Duration(microseconds) * time.Microsecond, fields[checksumField]})
			}
		}
		return lines.Err()
	})
	return frames, err
}
