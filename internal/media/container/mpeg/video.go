package mpeg

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/matroska"
)

// videoMargin covers the reordering of pictures, and is the first distance before a time range at which a keyframe is searched.
const videoMargin = time.Second

// videoCodecIDs maps the codecs whose pictures this package can delimit to their names in Matroska.
var videoCodecIDs = map[string]string{"mpeg1video": "V_MPEG1", "mpeg2video": "V_MPEG2"}

// CanDemultiplexVideo reports whether FindVideoExcerpt supports the video of a source.
func CanDemultiplexVideo(description *media.Description) bool {
	video := description.Video
	// The bisection of packets compares timestamps, which works within half of their period.
	return description.Format == media.FormatMPEGPS && video != nil && videoCodecIDs[video.Codec] != "" &&
		video.End-video.Start < maxSectionDuration/2
}

// FindVideoExcerpt returns the pictures of a program stream that timeRange needs, and the reader of their bytes.
// Only one picture in each packet has a timestamp, and ffmpeg infers those of the others wrongly after a seek.
func FindVideoExcerpt(
	source *io.SectionReader, description *media.Description, timeRange media.TimeRange,
) (*container.Excerpt, *container.Reader, error) {
	return Index(nil).FindVideoExcerpt(nil, source, description, timeRange)
}

// FindVideoExcerpt is the function of that name, without a bisection of source where i has the seek point.
func (i Index) FindVideoExcerpt(
	loadPage container.PageLoader, source *io.SectionReader, description *media.Description, timeRange media.TimeRange,
) (*container.Excerpt, *container.Reader, error) {
	video, start := description.Video, min(timeRange.Start, timeRange.Stream.End)
	end := max(min(timeRange.End, video.End+media.MaxInterleaveError), video.Start) + videoMargin
	for margin := videoMargin; ; margin *= 4 {
		reference := (start - margin).Truncate(time.Second)
		var offset int64
		indexed, err := i.FindExcerpt(loadPage, media.TimeRange{Stream: &video.Stream, Start: reference, End: reference})
		if indexed == nil && err == nil {
			offset, err = bisectPackets(container.NewReader(source), timescale.ConvertToTicks(reference), 0, isAnyPacket)
		} else if err == nil && !indexed.StartsStream {
			offset = indexed.Offset
		}
		if err != nil {
			return nil, nil, err
		}
		reader := container.NewReader(CheckContinuity(source, description, reference, timeRange.End))
		stream, err := readElementaryStream(reader, offset, byte(video.ID), reference, end)
		if err != nil {
			return nil, nil, err
		}
		selection := container.Selection{Start: timeRange.Start.Microseconds(), End: timeRange.End.Microseconds()}
		frames, firstStoredPTS := stream.listSamples(reference)
		for _, sample := range frames {
			selection.AddSample(sample)
		}
		samples, isAtStart := selection.GetSamples(), offset == 0 || reference < video.Start-media.MaxInterleaveError
		if len(samples) > 0 && (max(samples[0].PTS, firstStoredPTS) <= selection.Start || isAtStart) {
			data := io.NewSectionReader(bytes.NewReader(stream.data), 0, int64(len(stream.data)))
			return matroska.NewVideoExcerpt(videoCodecIDs[video.Codec], video, samples), container.NewReader(data), nil
		} else if isAtStart {
			return nil, nil, fmt.Errorf("%w: no keyframe with a timestamp before %v", container.ErrUnsupported, timeRange.End)
		}
	}
}

// readElementaryStream reads a stream from offset up to the timestamp end. Its times are relative to reference.
func readElementaryStream(
	reader *container.Reader, offset int64, streamID byte, reference, end time.Duration,
) (stream elementaryStream, err error) {
	laterCount := 0
	err = scanPackets(reader, offset, timescale.ConvertToTicks(reference), func(packet []byte, seconds float64) bool {
		if packet[3] != streamID {
			return true
		}
		payloadOffset := len(stream.data)
		if stream.data = append(stream.data, findPayload(packet)...); !math.IsNaN(seconds) {
			stream.timestamps = append(stream.timestamps, packetTimestamp{
				offset: payloadOffset, endOffset: len(stream.data), seconds: seconds, delaySeconds: measureReorderDelay(packet),
			})
		}
		if seconds > (end - reference).Seconds() {
			laterCount++
		}
		return laterCount < 2 // One reference picture can precede the B-pictures of an earlier time.
	})
	return stream, err
}

// measureReorderDelay returns how many seconds the DTS of a packet that has a PTS precedes it.
func measureReorderDelay(packet []byte) float64 {
	var head [maxHeaderBytes]byte
	copy(head[:], packet)
	h := header{fields: findTimestampFields(head[:])}
	return float64(subtractTimestamps(h.getPresentationTime(), h.getDecodeTime())) / ticksPerSecond
}
