package mp4

import (
	"cmp"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/media/container"
)

// sampleCursor is a position in the pages of a track.
type sampleCursor struct {
	Track
	streamIndex, nextPage int
	// samples holds the rest of the current page, with Shift applied. page holds all of it.
	samples, page []container.Sample
}

func (c *sampleCursor) fillSamples(loadPage container.PageLoader) error {
	for ; len(c.samples) == 0 && c.nextPage < len(c.PageStarts); c.nextPage++ {
		page, err := loadPage(c.HeaderPage + 1 + uint32(c.nextPage))
		if err != nil {
			return err
		}
		c.page = c.page[:0]
		for sample := range container.DecodeSamples(page) {
			sample.PTS += c.Shift
			c.page = append(c.page, sample)
		}
		c.samples = c.page
	}
	return nil
}

// ScanSamples calls visit for the samples of the indexed streams among streamIndexes, from each one's last keyframe at or before
// the timestamp start on. Those of one stream are in decoding order. It merges the streams by offset, or else by timestamp.
func (i Index) ScanSamples(
	loadPage container.PageLoader, streamIndexes []int, start time.Duration, mergesByOffset bool,
	visit func(streamIndex int, sample container.Sample) error,
) error {
	var cursors []*sampleCursor
	for _, streamIndex := range streamIndexes {
		if !i.HasStream(streamIndex) {
			continue
		}
		cursor := &sampleCursor{Track: i[streamIndex], streamIndex: streamIndex, nextPage: i[streamIndex].findPage(start)}
		if err := cursor.fillSamples(loadPage); err != nil {
			return err
		}
		for index, sample := range slices.Backward(cursor.samples) {
			if sample.IsKeyframe && sample.PTS <= cursor.Timescale.ConvertToTicks(start) {
				cursor.samples = cursor.samples[index:]
				break
			}
		}
		cursors = append(cursors, cursor)
	}
	compareCursors := func(a, b *sampleCursor) int {
		if mergesByOffset {
			return cmp.Compare(a.samples[0].Offset, b.samples[0].Offset)
		}
		return cmp.Compare(a.Timescale.ConvertToDuration(a.samples[0].PTS), b.Timescale.ConvertToDuration(b.samples[0].PTS))
	}
	for {
		cursors = slices.DeleteFunc(cursors, func(cursor *sampleCursor) bool { return len(cursor.samples) == 0 })
		if len(cursors) == 0 {
			return nil
		}
		next := slices.MinFunc(cursors, compareCursors)
		if err := visit(next.streamIndex, next.samples[0]); err != nil {
			return err
		}
		next.samples = next.samples[1:]
		if err := next.fillSamples(loadPage); err != nil {
			return err
		}
	}
}

// sampleEntryCodecs maps the types of sample entries to ffmpeg's names of their codecs.
var sampleEntryCodecs = map[string]string{
	"avc1": "h264", "avc3": "h264", "hvc1": "hevc", "hev1": "hevc", "vp09": "vp9", "av01": "av1",
}

// FragmentScan lets ReadTables pass on the first video track of a fragmented file, so that one read serves both.
type FragmentScan struct {
	// Reader replaces that of ReadTables after the moov box.
	Reader *container.Reader
	// Start is called at most once, with the result of Index.ReadCodecConfiguration. Visit then receives each sample.
	Start func(trackID int64, codec string, configuration []byte)
	Visit func(container.Sample) error

	builder *trackBuilder
}

// startScan returns the reader for the boxes after the moov box. s can be nil.
func (s *FragmentScan) startScan(t *Tables, reader *container.Reader) *container.Reader {
	if s == nil {
		return reader
	}
	for track := range t.movie.listChildren("trak") {
		trackID := track.findBox("tkhd").getWordAfterTimes()
		builder := t.builders[trackID]
		for entryType := range builder.media.findBox("minf", "stbl", "stsd").skipBytes(2 * wordBytes).listAllChildren() {
			if codec := sampleEntryCodecs[entryType]; codec != "" && s.builder == nil && !builder.isInvalid {
				pages := container.Pages{buildHeader(builder.media)}
				configuration, _ := Index{}.ReadCodecConfiguration(pages.LoadPage, 0) // Only H.264 and HEVC have one.
				s.builder, builder.keepsAddedSamples = builder, true
				s.Start(trackID, codec, configuration)
				for _, encoder := range builder.encoders {
					builder.addedSamples = slices.AppendSeq(builder.addedSamples, container.DecodeSamples(encoder.Page))
				}
				return s.Reader
			}
		}
	}
	return reader
}

// visitAddedSamples passes on the samples of the boxes since its last call. s can be nil.
func (s *FragmentScan) visitAddedSamples() error {
	if s == nil || s.builder == nil {
		return nil
	}
	for _, sample := range s.builder.addedSamples {
		if err := s.Visit(sample); err != nil {
			return err
		}
	}
	s.builder.addedSamples = s.builder.addedSamples[:0]
	return nil
}
