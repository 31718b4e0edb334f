package trace

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/dimora/playhead/internal/segment"
)

const (
	// MaxSeconds is the highest at_s: one week.
	MaxSeconds = 7 * 24 * 3600

	maxPositionSeconds = 1e9
	maxLineBytes       = 16 << 10
	minRate, maxRate   = 0.25, 4
	byteOrderMark      = "\ufeff"
)

// Read parses and validates a trace file. It accepts CRLF, a byte order mark
// and blank lines. An error names the line number.
func Read(input io.Reader) (*Trace, error) {
	builder := newBuilder()
	if err := ScanLines(input, maxLineBytes, builder.addText); err != nil {
		return nil, err
	}
	return builder.finish()
}

// ScanLines passes each line of a JSON Lines file to parseLine, without a byte order mark and
// surrounding white space. It skips blank lines. An error names the line number.
func ScanLines(input io.Reader, maxBytes int, parseLine func(text []byte) error) error {
	scanner := bufio.NewScanner(input)
	scanner.Buffer(nil, maxBytes)
	lineNumber := 1
	for ; scanner.Scan(); lineNumber++ {
		text := bytes.TrimSpace(bytes.TrimPrefix(scanner.Bytes(), []byte(byteOrderMark)))
		if len(text) == 0 {
			continue
		}
		if err := parseLine(text); err != nil {
			return fmt.Errorf("line %d: %w", lineNumber, err)
		}
	}
	if errors.Is(scanner.Err(), bufio.ErrTooLong) {
		return fmt.Errorf("line %d is longer than %d bytes", lineNumber, maxBytes)
	}
	return scanner.Err()
}

// Build validates lines as Read does.
func Build(lines []Line) (*Trace, error) {
	builder := newBuilder()
	for offset, line := range lines {
		if err := builder.addLine(line); err != nil {
			return nil, fmt.Errorf("line %d: %w", offset+1, err)
		}
	}
	return builder.finish()
}

type builder struct {
	trace         Trace
	titles        map[string]*Title
	viewerIndexes map[int64]int
}

func newBuilder() *builder {
	return &builder{titles: map[string]*Title{}, viewerIndexes: map[int64]int{}}
}

func (b *builder) finish() (*Trace, error) {
	if len(b.trace.Events) == 0 {
		return nil, errors.New("the trace has no events")
	}
	return new(b.trace), nil
}

func (b *builder) addText(text []byte) error {
	var line Line
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	if strictErr := decoder.Decode(&line); strictErr != nil {
		if err := json.Unmarshal(text, &line); err != nil {
			return err
		}
		b.trace.Warning = cmp.Or(b.trace.Warning, strictErr.Error()+" is ignored")
	}
	if int(decoder.InputOffset()) != len(text) {
		return errors.New("unexpected text after the JSON object")
	}
	return b.addLine(line)
}

func (b *builder) addLine(line Line) error {
	event, err := convertLine(line)
	if err != nil {
		return err
	}
	if event.At < b.trace.Duration {
		return fmt.Errorf("at_s is %g after %g, expected lines sorted by at_s", *line.AtSeconds, b.trace.Duration.Seconds())
	}
	viewerID := int64(*line.Viewer)
	viewerIndex, isKnown := b.viewerIndexes[viewerID]
	if !isKnown {
		if line.Title == "" {
			return fmt.Errorf("the first line of viewer %d has no title", viewerID)
		}
		viewerIndex = len(b.trace.ViewerIDs)
		b.viewerIndexes[viewerID] = viewerIndex
		b.trace.ViewerIDs = append(b.trace.ViewerIDs, viewerID)
	}
	event.ViewerIndex = viewerIndex
	if line.Title != "" {
		event.Title = b.internTitle(line.Title)
	}
	b.trace.Events, b.trace.Duration = append(b.trace.Events, event), event.At
	return nil
}

func (b *builder) internTitle(id string) *Title {
	title := b.titles[id]
	if title == nil {
		title = b.trace.AddTitle(id)
		b.titles[id] = title
	}
	return title
}

// convertLine fills the fields of an Event that do not depend on other lines.
func convertLine(line Line) (Event, error) {
	if err := validateLine(line); err != nil {
		return Event{}, err
	}
	event := Event{At: ConvertSeconds(*line.AtSeconds), End: line.End}
	if line.Rendition != "" {
		track, err := segment.ParseTrack(line.Rendition)
		if err != nil || track.Kind() != segment.KindVideo || track.IsAligned() {
			return event, fmt.Errorf("rendition is %.40q, expected 360p, 720p, 1080p or original", line.Rendition)
		}
		event.Track = track
	}
	if line.PositionSeconds != nil {
		event.HasPosition, event.Position = true, ConvertSeconds(*line.PositionSeconds)
	}
	if line.SkipSeconds != nil {
		event.HasSkip, event.Position = true, ConvertSeconds(*line.SkipSeconds)
	}
	if line.Rate != nil {
		event.HasRate, event.Rate = true, *line.Rate
	}
	return event, nil
}

func validateLine(line Line) error {
	switch {
	case line.AtSeconds == nil:
		return errors.New("at_s is missing")
	case line.Viewer == nil:
		return errors.New("viewer is missing")
	case *line.Viewer != math.Trunc(*line.Viewer) || math.Abs(*line.Viewer) >= 1<<53:
		return fmt.Errorf("viewer is %g, expected an integer below 2^53", *line.Viewer)
	case *line.AtSeconds < 0 || *line.AtSeconds > MaxSeconds:
		return fmt.Errorf("at_s is %g, expected 0 to %d", *line.AtSeconds, MaxSeconds)
	case line.PositionSeconds != nil && line.SkipSeconds != nil:
		return errors.New("position_s and skip_s are both set, expected at most one")
	case line.PositionSeconds != nil && (*line.PositionSeconds < 0 || *line.PositionSeconds > maxPositionSeconds):
		return fmt.Errorf("position_s is %g, expected 0 to %g", *line.PositionSeconds, maxPositionSeconds)
	case line.SkipSeconds != nil && math.Abs(*line.SkipSeconds) > maxPositionSeconds:
		return fmt.Errorf("skip_s is %g, expected a magnitude of at most %g", *line.SkipSeconds, maxPositionSeconds)
	case line.Rate != nil && *line.Rate != 0 && (*line.Rate < minRate || *line.Rate > maxRate):
		return fmt.Errorf("rate is %g, expected 0 or %g to %d", *line.Rate, minRate, maxRate)
	case line.End != "" && line.End != EndClose && line.End != EndVanish:
		return fmt.Errorf("end is %.40q, expected close or vanish", line.End)
	}
	return nil
}
