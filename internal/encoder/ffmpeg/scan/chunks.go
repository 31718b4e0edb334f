package scan

import (
	"bytes"
	"slices"

	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/container/avi"
	"github.com/dimora/playhead/internal/media/container/matroska"
	"github.com/dimora/playhead/internal/media/container/mxf"
	"github.com/dimora/playhead/internal/media/h264"
	"github.com/dimora/playhead/internal/media/inheritance"
	"github.com/dimora/playhead/internal/source"
)

// payloadStepBytes is the size of one read of a video stream with start codes.
const payloadStepBytes = 64 << 10

// hasChunks reports whether scanChunks finds the video of the container.
func (s *scanner) hasChunks() bool {
	description := s.Data.Description
	videoCount := len(slices.DeleteFunc(slices.Clone(description.Listed),
		func(stream media.ListedStream) bool { return stream.Type != "video" }))
	return s.video != nil && s.video.Codec != "hevc" &&
		(description.Format == "avi" || description.Format == "mxf" && videoCount == 1 && s.lengthSize == 0)
}

// checkUnscannedChunks lets an index pass find the gaps of AVI, MXF or Matroska whose packets scanPackets does not parse.
func (s *scanner) checkUnscannedChunks() error {
	switch description := s.Data.Description; {
	case s.content.pass == nil || s.hasChunks() || s.isIndexed():
		return nil
	case description.Format == media.FormatMatroska:
		head, err := matroska.ReadHead(s.reader)
		if err != nil {
			return reader.IgnoreUnsupported(err)
		}
		return head.ScanGaps(s.reader, s.markMalformed)
	case description.Format == "avi":
		skipChunk := func(source.Range, bool) error { return nil }
		return avi.ScanVideo(s.reader, description.ListMediaStreams()[0].Index, skipChunk, s.markMalformed)
	case description.Format == "mxf":
		skipElement := func(mxf.Element) error { return nil }
		return mxf.ScanEssence(s.reader, source.Range{End: s.reader.Size()}, skipElement, s.markMalformed)
	default:
		return nil
	}
}

// chunkScan reads the video of AVI or MXF, which has no timestamps.
type chunkScan struct {
	*scanner
	// splitter is nil unless each byte must be searched for start codes.
	splitter *container.PictureSplitter
	picture  container.Packet
}

func (s *scanner) scanChunks() (err error) {
	c := &chunkScan{scanner: s}
	if s.Data.Description.Format == "avi" {
		err = avi.ScanVideo(s.reader, s.video.Index, c.visitChunk, s.markMalformed)
	} else {
		err = mxf.ScanEssence(s.reader, source.Range{End: s.reader.Size()}, func(element mxf.Element) error {
			if err := s.essence.AddElement(s.reader, element); err != nil || !element.IsPicture {
				return err
			}
			return c.visitChunk(element.Range, false)
		}, func(gap source.Range) {
			s.essence.HasGap = s.essence.HasGap || gap.End < s.reader.Size()
			s.markMalformed(gap)
		})
	}
	if err != nil || c.splitter == nil {
		return err
	}
	return c.splitter.Flush()
}

func (c *chunkScan) visitChunk(payload source.Range, isConfiguration bool) error {
	c.picture = container.Packet{
		Sample: container.Sample{Offset: payload.Start, Size: payload.Length()}, StreamID: int64(c.video.Index),
		Headers: c.picture.Headers[:0],
	}
	// A parameter set can lie anywhere in a chunk, and clip wrapping puts all frames into one.
	isClip := payload.Length() > container.MaxRangeBytes || payload.Length() > c.reader.Size()/2
	if c.splitter == nil && c.lengthSize == 0 && (c.stream != nil || isClip) {
		c.splitter = container.NewPictureSplitter(c.video.Codec, c.visitPicture)
	}
	switch {
	case c.splitter != nil:
		return c.splitChunk(payload)
	case isConfiguration:
		configuration, err := c.reader.ReadRange(payload.Start, min(payload.Length(), container.PacketPrefixBytes))
		if stream := inheritance.ParseStream(c.video.Codec, configuration); stream != nil {
			c.picture.Headers = h264.JoinUnits(stream.ConfiguredSets)
		} else if !bytes.HasPrefix(configuration, []byte(inheritance.StartCode)) {
			return err
		} else {
			c.picture.Headers, c.picture.IsKeyframe = append(c.picture.Headers, configuration...), true
		}
	default:
		head, err := c.reader.ReadRange(payload.Start, min(payload.Length(), container.SliceHeadBytes))
		if err != nil {
			return err
		}
		// Only a keyframe of the other codecs has a header that a visitor compares.
		c.picture.IsKeyframe = c.stream == nil && !container.StartsWithPicture(c.video.Codec, head)
		if c.picture.Headers, err = c.appendHeaders(c.picture.Headers, c.reader, payload, c.picture.IsKeyframe, false); err != nil {
			return err
		}
		for unit := range h264.ListUnits(c.picture.Headers, h264.LengthSize) {
			c.picture.IsKeyframe = c.picture.IsKeyframe || c.stream != nil && inheritance.MarksH264Keyframe(unit)
		}
	}
	return c.visitPicture(&c.picture)
}

func (c *chunkScan) splitChunk(payload source.Range) error {
	c.splitter.StartPacket(c.picture)
	for offset := payload.Start; offset < payload.End; offset += payloadStepBytes {
		data, err := c.reader.ReadRange(offset, min(payloadStepBytes, payload.End-offset))
		if err != nil {
			return err
		} else if err := c.splitter.AddBytes(data); err != nil {
			return err
		}
	}
	return nil
}
