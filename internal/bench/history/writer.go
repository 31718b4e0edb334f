package history

import (
	"bufio"
	"cmp"
	"encoding/json"
	"net/http"
	"os"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/bench/report"
)

const format = 1

// Writer writes one file of a history. It is safe for concurrent use.
type Writer struct {
	// OnEvent, if set, receives each event that is written, and must not block.
	OnEvent func(*Event)

	file                    *os.File
	replayStart, scoreStart time.Time

	mutex  sync.Mutex
	buffer *bufio.Writer
	err    error
}

// Create replaces the file at path.
func Create(path string) (*Writer, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	writer := &Writer{file: file, buffer: bufio.NewWriterSize(file, maxLineBytes)}
	writer.WriteEvent(Event{Interval: NewIntervalSince(time.Now()), Header: &Header{Format: format}})
	return writer, nil
}

// WriteEvent appends event. Close returns the first error.
func (w *Writer) WriteEvent(event Event) {
	if w.OnEvent != nil {
		w.OnEvent(&event)
	}
	line, encodeErr := json.Marshal(event)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	_, writeErr := w.buffer.Write(append(line, '\n'))
	w.err = cmp.Or(w.err, encodeErr, writeErr)
}

// ObserveReplay makes the replay of config record its requests. P4 does not apply during its first unscoredTime.
func (w *Writer) ObserveReplay(config *load.Config, unscoredTime time.Duration) {
	config.OnStart = func(start time.Time) { w.replayStart, w.scoreStart = start, start.Add(unscoredTime) }
	config.Observer = func(exchange load.Exchange) {
		if exchange.Method != http.MethodDelete {
			w.WriteEvent(convertExchange(exchange))
		}
	}
}

// convertExchange returns the event of a segment request or a statement of demand.
func convertExchange(exchange load.Exchange) Event {
	event := Event{Interval: NewInterval(exchange.Start, exchange.End)}
	request := NewRequest(exchange.GatewayURL, exchange.SessionID, exchange.Err)
	if stated := exchange.Demand; stated != nil {
		event.Demand = &Demand{
			Request: request, Stream: Stream{Title: stated.Title, Track: stated.Rendition}, PositionSeconds: stated.PositionSeconds,
		}
		if result := exchange.DemandResult; exchange.Err == nil {
			event.Demand.Version, event.Demand.Windows = result.Version, result.Windows
			event.Demand.ReadyUntilSeconds = result.ReadyUntilSeconds
		}
		return event
	}
	stream := Stream{Title: exchange.Title.ID, Version: exchange.Title.Version, Track: exchange.SegmentID.Track.String()}
	event.Fetch = &Fetch{
		Request: request, Segment: Segment{Stream: stream, Index: exchange.SegmentID.Index},
		Client: ClientViewer, FirstStart: NewIntervalSince(exchange.FirstStart).Start,
	}
	if exchange.IsStock {
		event.Fetch.Client = ClientStock
	}
	event.Fetch.SetResponse(exchange.Segment)
	return event
}

// WriteLoad records the report of the observed replay.
func (w *Writer) WriteLoad(result *report.Report) {
	summary := &Load{StalledViewerCount: result.StalledViewerCount}
	if result.Work != nil {
		summary.MeanLoad, summary.PeakLoad = result.Load, result.PeakLoad
		summary.StepsStart = NewIntervalSince(w.replayStart).Start
		for _, interval := range result.Intervals {
			summary.Steps = append(summary.Steps, interval.Load)
		}
	}
	w.WriteEvent(Event{Interval: NewIntervalSince(w.scoreStart), Load: summary})
}

// WriteFailure records that cause violates promise.
func (w *Writer) WriteFailure(promise string, cause error) {
	w.WriteEvent(Event{Interval: NewIntervalSince(time.Now()), Failure: &Failure{Promise: promise, Detail: cause.Error()}})
}

// Flush writes the buffered events to the file.
func (w *Writer) Flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return cmp.Or(w.err, w.buffer.Flush())
}

// Close flushes and closes the file.
func (w *Writer) Close() error { return cmp.Or(w.Flush(), w.file.Close()) }
