// Package stage measures where the time of a segment goes. docs/operations.md describes each stage.
package stage

import (
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Stage is a period in the life of a request, a fetch or a claim. Its values are indexes in messages between nodes.
type Stage uint8

// The stages of a gateway's request, of the fetch that its requests for one segment share, and of a worker's claim.
const (
	Title Stage = iota
	Admission
	RetryAfter
	Fetch
	Send

	EncodeWait
	StoreRead
	PeerRead
	RemuxDispatch
	RemuxQueue
	RemuxOpen
	RemuxRead
	Remux
	RemuxCommit
	RemuxTransfer

	Queue
	Open
	Read
	Encode
	Suspended
	Scan
	Transfer
	Join
	Publish

	// None is the number of stages, and the state of a timer that does not run.
	None
)

var names = [None]string{
	"title", "admission", "retry_after", "fetch", "send", "encode_wait", "store_read", "peer_read",
	"remux_dispatch", "remux_queue", "remux_open", "remux_read", "remux", "remux_commit", "remux_transfer",
	"queue", "open", "read", "encode", "suspended", "scan", "transfer", "join", "publish",
}

// Buckets holds the bounds of the histograms of waits, in seconds.
var Buckets = []float64{
	0.00025, 0.0005, 0.001, 0.0015, 0.002, 0.003, 0.005, 0.007, 0.01, 0.015, 0.02, 0.03, 0.05, 0.07,
	0.1, 0.15, 0.2, 0.3, 0.5, 0.7, 1, 1.5, 2, 3, 5, 7, 10, 30,
}

// Times holds the duration of each stage. Zero means that the stage did not occur.
type Times [None]time.Duration

// DecodeTimes reverses Times.EncodeMicroseconds.
func DecodeTimes(microseconds []uint32) (times Times) {
	for index, value := range microseconds[:min(len(microseconds), len(times))] {
		times[index] = time.Duration(value) * time.Microsecond
	}
	return times
}

// EncodeMicroseconds returns t for a message.
func (t *Times) EncodeMicroseconds() []uint32 {
	microseconds := make([]uint32, len(t))
	for index, duration := range t {
		microseconds[index] = uint32(min((duration + time.Microsecond - 1).Microseconds(), math.MaxUint32))
	}
	return microseconds
}

// ComputeTotal returns the sum of t.
func (t *Times) ComputeTotal() (total time.Duration) {
	for _, duration := range t {
		total += duration
	}
	return total
}

// MergeMaxima raises each stage of t to its time in other, which ran concurrently or had other stages.
func (t *Times) MergeMaxima(other Times) {
	for index, duration := range other {
		t[index] = max(t[index], duration)
	}
}

// MapMilliseconds returns the stages that occurred, by name, to a tenth of a millisecond.
func (t *Times) MapMilliseconds() map[string]float64 {
	milliseconds := map[string]float64{}
	for index, duration := range t {
		if duration > 0 {
			milliseconds[names[index]] = math.Round(1e4*duration.Seconds()) / 10
		}
	}
	return milliseconds
}

// Histogram is a prometheus.Collector with the label "stage".
type Histogram struct {
	*prometheus.HistogramVec
	observers [None]prometheus.Observer
}

// NewHistogram returns an unregistered histogram of the stages from first to last.
func NewHistogram(name, help string, first, last Stage) *Histogram {
	options := prometheus.HistogramOpts{Name: name, Help: help, Buckets: Buckets}
	histogram := &Histogram{HistogramVec: prometheus.NewHistogramVec(options, []string{"stage"})}
	for index := first; index <= last; index++ {
		histogram.observers[index] = histogram.WithLabelValues(names[index])
	}
	return histogram
}

// ObserveTimes records the stages that occurred.
func (h *Histogram) ObserveTimes(times Times) {
	for index, duration := range times {
		if duration > 0 && h.observers[index] != nil {
			h.observers[index].Observe(duration.Seconds())
		}
	}
}
