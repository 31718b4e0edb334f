package history

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"os"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/segment"
)

const (
	maxLineBytes = 64 << 10
	// maxPositionSeconds bounds the number of segments that one ready report expands to.
	maxPositionSeconds = 1 << 20
)

// Source calls visit for each event of a history. It can be called more than once.
type Source func(visit func(*Event)) error

// OpenFiles returns the history that consists of the files at paths. They are parsed in parallel, but visit runs serially.
func OpenFiles(paths ...string) Source {
	return func(visit func(*Event)) error {
		var mutex sync.Mutex
		var group errgroup.Group
		group.SetLimit(runtime.GOMAXPROCS(0))
		for _, path := range paths {
			group.Go(func() error {
				return readFile(path, func(event *Event) {
					mutex.Lock()
					defer mutex.Unlock()
					visit(event)
				})
			})
		}
		return group.Wait()
	}
}

func readFile(path string, visit func(*Event)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	if err := readEvents(file, visit); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

// readEvents calls visit for each line of input. It accepts CRLF, a byte order mark and blank lines.
func readEvents(input io.Reader, visit func(*Event)) error {
	return trace.ScanLines(input, maxLineBytes, func(text []byte) error {
		event, err := parseEvent(text)
		if err == nil {
			visit(event)
		}
		return err
	})
}

func parseEvent(text []byte) (*Event, error) {
	var event Event
	if err := json.Unmarshal(text, &event); err != nil {
		return nil, err
	}
	switch {
	case event == Event{Interval: event.Interval}:
		return nil, fmt.Errorf("%.40q is not an event of a history", text)
	case event.End < event.Start:
		return nil, fmt.Errorf("end_s is %f, expected at least start_s, %f", event.End, event.Start)
	case event.Header != nil && event.Header.Format != format:
		return nil, fmt.Errorf("format is %d, expected %d", event.Header.Format, format)
	case event.Fetch != nil && event.Fetch.Index > maxPositionSeconds:
		return nil, fmt.Errorf("index is %d, expected at most %d", event.Fetch.Index, maxPositionSeconds)
	case event.Demand != nil && (event.Demand.PositionSeconds < 0 || event.Demand.ReadyUntilSeconds > maxPositionSeconds):
		return nil, fmt.Errorf("position_s and ready_until_s must be from 0 to %d", maxPositionSeconds)
	case event.Demand != nil && event.Demand.SegmentSeconds != 0 && event.Demand.SegmentSeconds < 1:
		return nil, fmt.Errorf("segment_s is %g, expected at least 1", event.Demand.SegmentSeconds)
	}
	return &event, nil
}

// GetRequest returns the request of a fetch or a demand, and otherwise the zero value.
func (e *Event) GetRequest() Request {
	switch {
	case e.Fetch != nil:
		return e.Fetch.Request
	case e.Demand != nil:
		return e.Demand.Request
	default:
		return Request{}
	}
}

// GetReadyRange returns the segments that event reports ready. The range can be empty.
func (e *Event) GetReadyRange() (Stream, segment.Range) {
	switch {
	case e.Fetch != nil && e.Fetch.Digest != "":
		return e.Fetch.Stream, segment.Range{Start: e.Fetch.Index, End: e.Fetch.Index + 1}
	case e.Demand != nil && e.Demand.ReadyUntilSeconds > e.Demand.PositionSeconds:
		if e.Demand.Track == segment.TrackOriginal.String() && e.Demand.SegmentSeconds == 0 {
			return Stream{}, segment.Range{}
		}
		seconds := cmp.Or(e.Demand.SegmentSeconds, segment.Duration.Seconds())
		return e.Demand.Stream, segment.Range{
			Start: uint32(e.Demand.PositionSeconds / seconds), End: uint32(math.Ceil(e.Demand.ReadyUntilSeconds / seconds)),
		}
	default:
		return Stream{}, segment.Range{}
	}
}
