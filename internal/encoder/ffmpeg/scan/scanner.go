// Package scan reads the packets of a source in order, and passes each to the visitors that collect facts about it.
// A complete probe scans the whole source once. A job waits for a scan of the range about which it assumes something.
package scan

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"math"
	"time"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/probe"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/process"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/integrity"
	"github.com/dimora/playhead/internal/media/container/mp4"
	"github.com/dimora/playhead/internal/media/container/mpeg"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/source"
)

// sourceStart is the start of a scan that omits nothing.
const sourceStart = time.Duration(math.MinInt64 / 2)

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
	essence  mxf.Survey
	visitors []func(*packet) error
	current  packet
	// videoTime is the Time of the latest video packet.
	videoTime time.Duration
	// trailingGap is that of Facts.
	trailingGap source.Range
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

// markMalformed leaves a gap at the end of the source to the caller of ScanAll, because it can be padding.
func (s *scanner) markMalformed(gap source.Range) {
	if gap.End < s.reader.Size() {
		s.content.MarkOverwritten(gap, integrity.CauseMalformed)
	} else {
		s.trailingGap = gap
	}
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
