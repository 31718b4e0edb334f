// Package scan reads the packets of a source in order, and passes each to the visitors that collect facts about it.
// A complete probe scans the whole source once. A job waits for a scan of the range about which it assumes something.
package scan

import (
	"bytes"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/source"
)

const (
	// sourceStart is the start of a scan that omits nothing.
	sourceStart = time.Duration(math.MinInt64 / 2)
	// A bisection of an MPEG stream ends at minBisectionBytes, and at least mpegStartMargin before its target.
	minBisectionBytes, mpegStartMargin = 1 << 20, 2 * time.Second
)

// errScanEnded is the error with which a visitor ends a scan that has not failed.
var errScanEnded = errors.New("the scan has reached the end of its range")

// Title describes the source of a scan, or one passage of it.
type Title struct {
	// Data needs Description, and the index or the layout of the container.
	Data     *reader.TitleData
	LoadPage container.PageLoader
	Runner   *process.Runner
}

// packet is what a visitor receives. It is valid until the visitor returns.
type packet struct {
	container.Packet
	// Time is the source timestamp. Without HasPTS, it is a lower bound that rises from packet to packet.
	Time    time.Duration
	IsVideo bool
}

// scanner reads the packets of one container.
type scanner struct {
	Title
	content *Content
	reader  *container.Reader
	// video is nil for audio. lengthSize is that of container.PacketFormat.
	video      *media.Video
	lengthSize int
	// stream is nil unless a seek can skip parameter sets of the video.
	stream *inheritance.Stream
	// isOpaque means that the packets of the video have no Headers.
	isOpaque bool
	// mp4Index also has a video with several edits, with the timestamps of its track.
	mp4Index mp4.Index
	index    container.Index
	survey   *mpeg.Survey
	visitors []func(*packet) error
	current  packet
	// videoTime is the Time of the latest video packet.
	videoTime time.Duration
}

func newScanner(title Title, content *Content) *scanner {
	data := title.Data
	s := &scanner{
		Title: title, content: content, reader: container.NewHeaderReader(content.OpenView()),
		video: data.Description.Video, mp4Index: data.MP4,
	}
	if s.video == nil {
		return s
	}
	if s.index = data.GetIndex(); data.EditedVideo != nil {
		s.mp4Index = mp4.Index{s.video.Index: data.EditedVideo.Track}
		maps.Copy(s.mp4Index, data.MP4)
		s.index = s.mp4Index
	}
	s.videoTime, s.lengthSize = s.video.Start, container.InferPacketFormat(data.Description).LengthSize
	switch {
	case s.index.HasStream(s.video.Index):
		configuration, err := s.index.ReadCodecConfiguration(s.LoadPage, s.video.Index) // Most codecs have none.
		s.isOpaque = err != nil && data.Matroska != nil
		s.setConfiguration(configuration)
	case data.Description.Format == media.FormatMP4:
		s.isOpaque = true // After a seek, ffmpeg selects the right one of several sample descriptions.
	default:
		s.stream = inheritance.NewByteStream(s.video.Codec)
	}
	return s
}

// setConfiguration takes the decoder configuration record of indexed video.
func (s *scanner) setConfiguration(configuration []byte) {
	s.stream = inheritance.ParseStream(s.video.Codec, configuration)
	if offset, hasField := map[string]int{"h264": 4, "hevc": 21}[s.video.Codec]; hasField && offset < len(configuration) {
		if s.lengthSize = int(configuration[offset]&3) + 1; bytes.Contains(configuration[:4], []byte(inheritance.StartCode)) {
			s.lengthSize = 0
		}
	}
}

func (s *scanner) isIndexed() bool { return len(s.mp4Index) > 0 || s.Data.Matroska != nil }

// scanPackets passes the visitors all packets from the timestamp start on, and can begin earlier.
// It passes none if the container has no parser here, unless the video has parameter sets.
func (s *scanner) scanPackets(ctx context.Context, start time.Duration) (err error) {
	switch {
	case s.Data.Matroska != nil:
		err = s.scanMatroska(start)
	case s.isIndexed():
		err = s.scanMP4(start)
	case s.Data.Description.IsMPEG():
		err = s.scanMPEG(start)
	case s.hasChunks():
		err = s.scanChunks()
	case s.stream != nil:
		content := mp4.ApplyPatches(s.content.openProcessView(), s.Data.Patches)
		err = probe.Scanner{Runner: s.Runner, Source: content, Description: s.Data.Description}.CopyVideo(ctx, s.visitPicture)
	}
	return ignoreEnd(err)
}

func ignoreEnd(err error) error {
	if errors.Is(err, errScanEnded) {
		return nil
	}
	return err
}

func (s *scanner) visitCurrent() error {
	for _, visit := range s.visitors {
		if err := visit(&s.current); err != nil {
			return err
		}
	}
	return nil
}

func (s *scanner) markMalformed(gap source.Range) {
	s.content.MarkOverwritten(gap, "the container is malformed")
}

func (s *scanner) scanMatroska(start time.Duration) (err error) {
	index := s.Data.Matroska
	offset := index.FirstCluster
	if start != sourceStart {
		if offset, err = index.FindScanStart(s.reader, s.LoadPage, start); err != nil {
			return err
		}
	}
	return index.ScanBlocks(s.reader, offset, func(streamIndex int, sample container.Sample) error {
		return s.visitSample(streamIndex, sample, index.Timescale, 1) // The flags of the block precede its payload.
	}, s.markMalformed)
}

func (s *scanner) scanMP4(start time.Duration) error {
	var streamIndexes []int
	for _, stream := range append(s.Data.Description.ListMediaStreams(), s.Data.Description.Subtitles...) {
		streamIndexes = append(streamIndexes, stream.Index)
	}
	// A pass must not jump to a track that is stored after the others. A scan of a range must reach all packets of that range.
	mergesByOffset := s.content.pass != nil
	return s.mp4Index.ScanSamples(s.LoadPage, streamIndexes, start, mergesByOffset, func(streamIndex int, sample container.Sample) error {
		return s.visitSample(streamIndex, sample, s.mp4Index[streamIndex].Timescale, 0)
	})
}

// visitSample passes on a packet of an indexed container, whose payload starts after framingBytes.
func (s *scanner) visitSample(streamIndex int, sample container.Sample, timescale container.Timescale, framingBytes int64) (err error) {
	s.current = packet{
		Packet: container.Packet{Sample: sample, StreamID: int64(streamIndex), HasPTS: true, Headers: s.current.Headers[:0]},
		Time:   timescale.ConvertToDuration(sample.PTS), IsVideo: s.video != nil && streamIndex == s.video.Index,
	}
	payload := source.Range{Start: sample.Offset + framingBytes, End: sample.Offset + sample.Size}
	if size := s.reader.Size(); payload.End > size {
		s.content.MarkOverwritten(source.Range{Start: size, End: payload.End}, "the source is truncated")
		return nil
	} else if s.current.IsVideo && !s.isOpaque {
		if s.current.Headers, err = s.appendHeaders(s.current.Headers, s.reader, payload, sample.IsKeyframe, false); err != nil {
			return err
		}
	}
	return s.visitCurrent()
}

// appendHeaders appends container.Packet.Headers of the video packet at payload. It appends nothing for a zero-filled one.
func (s *scanner) appendHeaders(
	headers []byte, reader *container.Reader, payload source.Range, isKeyframe, endsAtSlice bool,
) ([]byte, error) {
	codec, size := s.video.Codec, int64(container.SliceHeadBytes)
	hasNALUnits := container.HasNALUnits(codec)
	if hasNALUnits && s.lengthSize == 0 || !hasNALUnits && isKeyframe {
		size = container.PacketPrefixBytes
	}
	head, err := reader.ReadRange(payload.Start, min(size, payload.Length()))
	if err == nil && s.lengthSize == 0 && container.IsZeroFilled(codec, head) { // Stuffing can precede a start code.
		head, err = reader.ReadRange(payload.Start, min(container.MaxRangeBytes, payload.Length()))
	}
	switch {
	case err != nil:
		return nil, err
	case container.IsZeroFilled(codec, head):
		s.content.MarkOverwritten(payload, "a packet is zero-filled")
		return headers, nil
	case !hasNALUnits:
		return append(headers, head...), nil
	case s.lengthSize > 0:
		return s.appendPrefixedUnits(headers, reader, payload, endsAtSlice)
	}
	for unit := range (container.PacketFormat{Codec: codec}).ListUnits(head) {
		headers = container.AppendUnit(headers, codec, unit)
	}
	return headers, nil
}

// appendPrefixedUnits is appendHeaders for NAL units with length prefixes. It skips the bodies of slices.
func (s *scanner) appendPrefixedUnits(headers []byte, reader *container.Reader, payload source.Range, endsAtSlice bool) ([]byte, error) {
	const typeBytes = 3
	lengthSize := int64(s.lengthSize)
	for offset := payload.Start; offset+lengthSize+typeBytes <= payload.End; {
		head, err := reader.ReadRange(offset, lengthSize+typeBytes)
		if err != nil {
			return nil, err
		}
		length := int64(container.ParseUint(head[:lengthSize]))
		if offset += lengthSize; length == 0 {
			break
		} else if offset+length > payload.End {
			if s.stream != nil && offset == payload.Start+lengthSize && !bytes.HasPrefix(head, []byte(inheritance.StartCode)) {
				s.content.MarkOverwritten(payload, "a NAL unit exceeds its packet")
			}
			break
		}
		headerBytes := container.CountHeaderBytes(s.video.Codec, head[lengthSize:])
		unit, err := reader.ReadRange(offset, min(length, int64(headerBytes)))
		if offset += length; err != nil {
			return nil, err
		} else if len(unit) > 0 {
			headers = container.AppendUnit(headers, s.video.Codec, unit)
		}
		if endsAtSlice && headerBytes == container.SliceHeadBytes {
			break
		}
	}
	return headers, nil
}

// visitPicture passes on a video packet of a container without an index.
func (s *scanner) visitPicture(picture *container.Packet) error {
	switch description := s.Data.Description; {
	case picture.HasPTS:
		s.videoTime = s.Data.ConvertTimestamp(description, picture.Offset, picture.PTS)
	case description.IsMPEG():
		s.videoTime++
	default:
		s.videoTime += s.video.SourceFrameDuration / 2 // A picture can be a field.
	}
	s.current = packet{Packet: *picture, Time: s.videoTime, IsVideo: true}
	return s.visitCurrent()
}

func (s *scanner) scanMPEG(start time.Duration) error {
	description, content := s.Data.Description, s.content.OpenView()
	demuxer := mpeg.Demuxer{Description: description}
	low, high := int64(0), content.Size()
	for start != sourceStart && high-low > minBisectionBytes {
		middle, earlyCount, lateCount := (low+high)/2, 0, 0
		demuxer.Visit = func(found *container.Packet) error {
			if found.StreamID != s.video.ID || !found.HasPTS {
				return nil
			} else if s.Data.ConvertTimestamp(description, found.Offset, found.PTS) < start-mpegStartMargin {
				earlyCount++
			} else {
				lateCount++
			}
			if lateCount > 0 || earlyCount > 1 { // One timestamp can be a transmission error.
				return errScanEnded
			}
			return nil
		}
		if err := ignoreEnd(demuxer.Scan(io.NewSectionReader(content, 0, high), middle)); err != nil {
			return err
		} else if earlyCount > 1 {
			low = middle
		} else {
			high = middle
		}
	}
	demuxer.Survey = s.survey
	demuxer.VisitZeroRun = func(zeros source.Range) { s.content.MarkOverwritten(zeros, "a range is zero-filled") }
	demuxer.Visit = func(found *container.Packet) error {
		if len(found.Headers) > 0 {
			return s.visitPicture(found)
		}
		s.current = packet{Packet: *found, Time: s.Data.ConvertTimestamp(description, found.Offset, found.PTS)}
		return s.visitCurrent()
	}
	return demuxer.Scan(content, low)
}
