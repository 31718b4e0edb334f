package ffmpeg

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/media/container"
	"github.com/dimora/playhead/internal/media/subtitles"
	"github.com/dimora/playhead/internal/problem"
)

// distantCaptions holds what the searches of a job can miss in a CEA-608 stream. Its JSON form is stored.
type distantCaptions struct {
	// Spans holds the timestamps from the loading of each such caption up to its end.
	Spans []captionSpan `json:",omitempty"`
	// Modes holds the changes of the mode that distant text inherits, in order.
	Modes []captionMode `json:",omitempty"`
}

type captionSpan struct{ Start, End time.Duration }

type captionMode struct {
	Start   time.Duration
	Command uint16
}

func (d distantCaptions) isEmpty() bool { return d.Spans == nil && d.Modes == nil }

// extendTimeRange makes decoded include the spans that overlap shown.
func (d distantCaptions) extendTimeRange(decoded *media.TimeRange, shown media.TimeRange) {
	for _, span := range d.Spans {
		if span.Start < shown.End && shown.Start < span.End {
			decoded.Start, decoded.End = min(decoded.Start, span.Start-captionMargin), max(decoded.End, span.End+time.Second)
		}
	}
}

// findMode returns the latest of Modes up to instant, or 0.
func (d distantCaptions) findMode(instant time.Duration) uint16 {
	for _, mode := range slices.Backward(d.Modes) {
		if mode.Start <= instant {
			return mode.Command
		}
	}
	return 0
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

func (s *captionScan) listDistantSpans() (spans []captionSpan) {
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
		spans = append(spans, captionSpan{s.getTime(start), s.getTime(end)})
	}
	return spans
}

func (s *captionScan) listDistantModes() (modes []captionMode) {
	// assumedCommand is the result of findCaptionMode beyond its limits.
	var command, assumedCommand uint16
	var commandIndex int
	for _, sample := range s.samples {
		for _, pair := range sample.pairs {
			if isCaptionMode(pair) {
				command, assumedCommand, commandIndex = pair, cmp.Or(assumedCommand, pair), sample.index
			} else if pair >= minTextPair && command != assumedCommand && s.isDistant(commandIndex, sample.index) {
				assumedCommand, modes = command, append(modes, captionMode{s.getTime(commandIndex), command})
			}
		}
	}
	return modes
}

// scanDistantCaptions reads from content all samples of each CEA-608 stream that titleData.DistantCaptions lacks.
// Its result is keyed by stream index, and is valid beside the error of a missing or damaged chunk.
func (r *titleReader) scanDistantCaptions(
	content *io.SectionReader, reportProgress func() error,
) (map[int]distantCaptions, error) {
	found := map[int]distantCaptions{}
	var damageErr error
	for _, stream := range r.data.Description.Subtitles {
		if stream.Codec != subtitles.CodecCEA608 || content.Size() <= maxCaptionContextBytes ||
			!r.data.MP4.HasStream(stream.Index) || !r.data.DistantCaptions[stream.Index].isEmpty() {
			continue
		}
		track, err := r.listCaptionSamples(stream)
		if err != nil {
			return nil, err
		}
		scan := captionScan{track: track}
		if err = scan.readSamples(container.NewSparseReader(content), reportProgress); ignoreDamage(err) != nil {
			return nil, err
		}
		damageErr = cmp.Or(damageErr, err)
		if distant := (distantCaptions{scan.listDistantSpans(), scan.listDistantModes()}); !distant.isEmpty() {
			found[stream.Index] = distant
		}
	}
	return found, damageErr
}

// findDistantCaptions sets titleData.DistantCaptions in a full probe.
func (p *titleProbe) findDistantCaptions() (err error) {
	if p.readsEveryPacket {
		reader := &titleReader{data: p.data, source: p.source, loadPage: p.pages.LoadPage}
		p.data.DistantCaptions, err = reader.scanDistantCaptions(p.source, ignoreProgress)
	}
	return ignoreDamage(err)
}

// auditCaptions fails with encoder.ErrNeedsFullProbe if the searches of a job can miss a caption or its mode.
func (r *titleReader) auditCaptions(sparseSource *io.SectionReader, reportProgress func() error) error {
	found, err := r.scanDistantCaptions(sparseSource, reportProgress)
	if len(found) > 0 {
		return fmt.Errorf("%w: a CEA-608 caption or its mode lasts beyond the search of a job", encoder.ErrNeedsFullProbe)
	}
	return ignoreUnsupported(err)
}
