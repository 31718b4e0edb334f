package ffmpeg

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/encoder/ffmpeg/reader"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/problem"
)

// extendTimeRange makes decoded include the spans that overlap shown.
func extendTimeRange(d reader.DistantCaptions, decoded *media.TimeRange, shown media.TimeRange) {
	for _, span := range d.Spans {
		if span.Start < shown.End && shown.Start < span.End {
			decoded.Start, decoded.End = min(decoded.Start, span.Start-captionMargin), max(decoded.End, span.End+time.Second)
		}
	}
}

// captionScan holds the samples of a track that are no padding.
type captionScan struct {
	track   *container.Excerpt
	samples []captionSample
}

type captionSample struct {
	// index refers to the samples of the track.
	index int
	pairs []uint16
}

// readSamples continues after a missing or damaged chunk, and then returns its error.
func (s *captionScan) readSamples(reader *container.Reader, reportProgress func() error) (damageErr error) {
	const samplesPerReport, damageStepBytes = 16, 1 << 20
	var minOffset int64
	for index, sample := range s.track.Samples {
		if sample.Offset < minOffset {
			continue
		} else if index%samplesPerReport == 0 {
			if err := reportProgress(); err != nil {
				return err
			}
		}
		reader.PlanReads(sample)
		packet, err := s.track.ReadPayload(reader, sample)
		if problem.GetCode(err) == problem.SourceDamaged {
			damageErr, minOffset = cmp.Or(damageErr, err), sample.Offset+damageStepBytes
		} else if err != nil {
			return err
		} else if pairs := listCaptionPairs(packet); pairs != nil {
			s.samples = append(s.samples, captionSample{index, pairs})
		}
	}
	return damageErr
}

func (s *captionScan) getTime(index int) time.Duration {
	return s.track.Timescale.ConvertToDuration(s.track.Samples[index].PTS)
}

// isDistant reports whether a job at one of two samples of the track does not read the other.
func (s *captionScan) isDistant(earlier, later int) bool {
	return s.getTime(later)-s.getTime(earlier) > captionMargin && exceedsCaptionSearch(s.track.Samples, earlier, later)
}

// findShownText returns the track's index of the first sample whose text is shown or loaded after samples, or -1.
func findShownText(samples []captionSample) int {
	textIndex := -1
	var pairs []uint16
	for _, sample := range slices.Backward(samples) {
		for _, pair := range slices.Backward(sample.pairs) {
			if pairs = append(pairs, pair); pair >= minTextPair {
				textIndex = sample.index
			} else if pair == eraseDisplayedMemory && !slices.Contains(pairs, endOfCaption) || isCaptionContextComplete(pairs, -1) {
				return textIndex
			}
		}
		if len(pairs) >= captionContextPairCount {
			break
		}
	}
	return textIndex
}

func (s *captionScan) listDistantSpans() (spans []reader.CaptionSpan) {
	for position := range s.samples {
		end := len(s.track.Samples) - 1
		if position+1 < len(s.samples) {
			end = s.samples[position+1].index
		}
		start := findShownText(s.samples[:position+1])
		if start < 0 || !s.isDistant(start, end) {
			continue
		} else if last := len(spans) - 1; last >= 0 && spans[last].Start == s.getTime(start) {
			spans = spans[:last]
		}
		spans = append(spans, reader.CaptionSpan{Start: s.getTime(start), End: s.getTime(end)})
	}
	return spans
}

func (s *captionScan) listDistantModes() (modes []reader.CaptionMode) {
	// assumedCommand is the result of findCaptionMode beyond its limits.
	var command, assumedCommand uint16
	var commandIndex int
	for _, sample := range s.samples {
		for _, pair := range sample.pairs {
			if isCaptionMode(pair) {
				command, assumedCommand, commandIndex = pair, cmp.Or(assumedCommand, pair), sample.index
			} else if pair >= minTextPair && command != assumedCommand && s.isDistant(commandIndex, sample.index) {
				assumedCommand, modes = command, append(modes, reader.CaptionMode{Start: s.getTime(commandIndex), Command: command})
			}
		}
	}
	return modes
}

// scanDistantCaptions reads from content all samples of each CEA-608 stream that TitleData.DistantCaptions lacks.
// Its result is keyed by stream index, and is valid beside the error of a missing or damaged chunk.
func (r *titleReader) scanDistantCaptions(
	content *io.SectionReader, reportProgress func() error,
) (map[int]reader.DistantCaptions, error) {
	found := map[int]reader.DistantCaptions{}
	var damageErr error
	for _, stream := range r.Data.Description.Subtitles {
		if stream.Codec != subtitles.CodecCEA608 || content.Size() <= container.ReadBudgetBytes ||
			!r.Data.MP4.HasStream(stream.Index) || !r.Data.DistantCaptions[stream.Index].IsEmpty() {
			continue
		}
		track, err := r.listCaptionSamples(stream)
		if err != nil {
			return nil, err
		}
		scan := captionScan{track: track}
		if err = scan.readSamples(container.NewSparseReader(content), reportProgress); reader.IgnoreDamage(err) != nil {
			return nil, err
		}
		damageErr = cmp.Or(damageErr, err)
		if distant := (reader.DistantCaptions{Spans: scan.listDistantSpans(), Modes: scan.listDistantModes()}); !distant.IsEmpty() {
			found[stream.Index] = distant
		}
	}
	return found, damageErr
}

// findDistantCaptions sets TitleData.DistantCaptions in a full probe.
func (p *titleProbe) findDistantCaptions() (err error) {
	if p.readsEveryPacket {
		reader := &titleReader{Reader: &reader.Reader{Data: p.data, Source: p.source, LoadPage: p.pages.LoadPage}}
		p.data.DistantCaptions, err = reader.scanDistantCaptions(p.source, ignoreProgress)
	}
	return reader.IgnoreDamage(err)
}

// auditCaptions fails with encoder.ErrNeedsFullProbe if the searches of a job can miss a caption or its mode.
func (r *titleReader) auditCaptions(sparseSource *io.SectionReader, reportProgress func() error) error {
	found, err := r.scanDistantCaptions(sparseSource, reportProgress)
	if len(found) > 0 {
		return fmt.Errorf("%w: a CEA-608 caption or its mode lasts beyond the search of a job", encoder.ErrNeedsFullProbe)
	}
	return reader.IgnoreUnsupported(err)
}
