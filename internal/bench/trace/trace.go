// Package trace reads and writes traces: JSON Lines of viewer actions, sorted by time.
package trace

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/dimora/playhead/internal/encoder/fake"
	"github.com/dimora/playhead/internal/segment"
)

// Values of Line.End.
const (
	// EndClose withdraws the viewer's demand.
	EndClose = "close"
	// EndVanish stops the viewer without telling the service.
	EndVanish = "vanish"
)

// DefaultTrack is the rendition of a viewer whose trace names none.
const DefaultTrack = segment.Track720p

// Line is one line of a trace file. Omitted fields keep their previous values.
type Line struct {
	AtSeconds       *float64 `json:"at_s"`
	Viewer          *float64 `json:"viewer"`
	Title           string   `json:"title,omitempty"`
	Rendition       string   `json:"rendition,omitempty"`
	PositionSeconds *float64 `json:"position_s,omitempty"`
	SkipSeconds     *float64 `json:"skip_s,omitempty"`
	Rate            *float64 `json:"rate,omitempty"`
	End             string   `json:"end,omitempty"`
}

// Title is a title that a trace plays.
type Title struct {
	ID string
	// Index is the offset of the title in Trace.Titles.
	Index int32
	// IsSynthetic reports whether the title belongs to the fake encoder.
	IsSynthetic bool
	// Cost is set for a real title that was calibrated.
	Cost *Cost
	// Number and Duration are set if HasKnownCost. For other titles, the caller sets Duration before a replay.
	Number   int
	Duration time.Duration
	// Group, if set, names the titles whose waits are also counted apart.
	Group string
}

// Cost is the reference cost of a real title. Its ratios are CPU time over media time.
type Cost struct {
	// EncodeRatios has one element for each rendition, lowest first. It includes decoding and the audio.
	EncodeRatios []float64
	DecodeRatio  float64
	LongestGOP   time.Duration
	// BytesPerSecond is the size of the source over its duration.
	BytesPerSecond float64
}

// NewSyntheticTitle returns synthetic title number.
func NewSyntheticTitle(number int) *Title {
	return &Title{ID: fake.FormatTitleID(number), IsSynthetic: true, Number: number, Duration: fake.ComputeTitleDuration(number)}
}

// HasKnownCost reports whether the title is synthetic or calibrated.
func (t *Title) HasKnownCost() bool { return t.IsSynthetic || t.Cost != nil }

// CountRenditions returns the number of renditions of a calibrated title, and otherwise that of the whole ladder.
func (t *Title) CountRenditions() int {
	if t.Cost == nil {
		return len(segment.Renditions)
	}
	return len(t.Cost.EncodeRatios)
}

// Stream identifies one rendition of one title within a trace.
type Stream struct {
	TitleIndex int32
	Track      segment.Track
}

// SegmentID identifies one segment within a trace.
type SegmentID struct {
	Stream
	Index uint32
}

// SegmentSet is a set of the segments of a trace.
type SegmentSet map[Stream]segment.IndexSet

// Contains reports whether id is in the set.
func (s SegmentSet) Contains(id SegmentID) bool { return s[id.Stream].Contains(id.Index) }

// Add inserts id.
func (s SegmentSet) Add(id SegmentID) {
	s.AddRange(id.Stream, segment.Range{Start: id.Index, End: id.Index + 1})
}

// AddRange inserts the given indexes of stream.
func (s SegmentSet) AddRange(stream Stream, indexes segment.Range) {
	set := s[stream]
	set.AddRange(indexes)
	s[stream] = set
}

// AddAll inserts every segment of other.
func (s SegmentSet) AddAll(other SegmentSet) {
	for stream, ranges := range other {
		for _, indexes := range ranges {
			s.AddRange(stream, indexes)
		}
	}
}

// ListSegments returns the elements of the set, in no order.
func (s SegmentSet) ListSegments() (ids []SegmentID) {
	for stream, ranges := range s {
		for _, indexes := range ranges {
			for index := indexes.Start; index < indexes.End; index++ {
				ids = append(ids, SegmentID{Stream: stream, Index: index})
			}
		}
	}
	return ids
}

// Event is a validated Line.
type Event struct {
	At time.Duration
	// ViewerIndex is the offset of the viewer in Trace.ViewerIDs.
	ViewerIndex int
	// Title is nil and Track is zero if they do not change.
	Title *Title
	Track segment.Track
	// Position is the target of a seek if HasPosition, and an offset from the playhead if HasSkip.
	Position             time.Duration
	HasPosition, HasSkip bool
	HasRate              bool
	Rate                 float64
	End                  string
}

// Trace is a validated trace.
type Trace struct {
	Events []Event
	// Titles and ViewerIDs are in order of first appearance.
	Titles    []*Title
	ViewerIDs []int64
	// Duration is the time of the last event, at which a replay ends.
	Duration time.Duration
	// Warning names the first unknown field of the file, which can be a misspelling.
	Warning string
}

// AddTitle appends a title that the trace does not have yet.
func (t *Trace) AddTitle(id string) *Title {
	title := &Title{ID: id}
	if number, err := fake.ParseTitleID(id); err == nil {
		title = NewSyntheticTitle(number)
	}
	title.Index, t.Titles = int32(len(t.Titles)), append(t.Titles, title)
	return title
}

// ScoreStart returns the end of the first 10% of the trace, which is not scored.
func (t *Trace) ScoreStart() time.Duration { return t.Duration / 10 }

// CheckCosts returns an error that names the first title whose encode cost is unknown.
func (t *Trace) CheckCosts() error {
	for _, title := range t.Titles {
		if !title.HasKnownCost() {
			return fmt.Errorf("title %.80q has no known encode cost: it is not calibrated, nor synthetic-0 to synthetic-%d",
				title.ID, fake.TitleCount-1)
		}
	}
	return nil
}

// ListPlayedTracks returns the renditions in which the viewers of subset play each title.
func (t *Trace) ListPlayedTracks(subset Subset) map[*Title][]segment.Track {
	tracksByTitle := map[*Title][]segment.Track{}
	titles := make([]*Title, len(t.ViewerIDs))
	tracks := make([]segment.Track, len(t.ViewerIDs))
	for _, event := range t.Events {
		index := event.ViewerIndex
		title, track := cmp.Or(event.Title, titles[index]), cmp.Or(event.Track, tracks[index], DefaultTrack)
		titles[index], tracks[index] = title, track
		if subset.Contains(index) && !slices.Contains(tracksByTitle[title], track) {
			tracksByTitle[title] = append(tracksByTitle[title], track)
		}
	}
	return tracksByTitle
}

// SortLines sorts lines by time, and keeps the order of simultaneous lines.
func SortLines(lines []Line) {
	slices.SortStableFunc(lines, func(a, b Line) int { return cmp.Compare(*a.AtSeconds, *b.AtSeconds) })
}

// Write writes lines as JSON Lines.
func Write(output io.Writer, lines []Line) error {
	buffered := bufio.NewWriter(output)
	encoder := json.NewEncoder(buffered)
	for _, line := range lines {
		if err := encoder.Encode(line); err != nil {
			return fmt.Errorf("write trace: %w", err)
		}
	}
	return buffered.Flush()
}

// ConvertSeconds returns seconds as a duration, rounded to the nearest nanosecond.
func ConvertSeconds(seconds float64) time.Duration {
	return time.Duration(math.Round(seconds * float64(time.Second)))
}
