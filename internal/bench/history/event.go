// Package history records what clients sent and received, and which faults were
// injected meanwhile. A history is one or more files of JSON Lines, in any order.
package history

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/load"
	"github.com/dimora/playhead/internal/segment"
)

// Values of Request.Code other than the codes of problem documents.
const (
	CodeCanceled   = "canceled"
	CodeTimeout    = "timeout"
	CodeConnection = "connection"
	// CodeWrongBytes means that a body did not match its digest, its URL or its range.
	CodeWrongBytes = "wrong_bytes"
)

// Values of Fetch.Client.
const (
	// ClientViewer fetches each segment as it enters its must window.
	ClientViewer = "viewer"
	// ClientStock prefetches, so its waits have no deadline.
	ClientStock = "stock"
	// ClientProbe fetches cold segments at a fixed rate.
	ClientProbe = "probe"
	// ClientPausedClaim waits for the segment that a paused worker had claimed.
	ClientPausedClaim = "paused-claim"
	// ClientReadBack fetches a segment just after another gateway reported it ready.
	ClientReadBack = "read-back"
	// ClientAudit fetches every ready segment after the run.
	ClientAudit = "audit"
)

// Event is one line of a history. Exactly one of its pointers is set.
type Event struct {
	Interval
	Header  *Header  `json:"header,omitempty"`
	Fetch   *Fetch   `json:"fetch,omitempty"`
	Demand  *Demand  `json:"demand,omitempty"`
	Load    *Load    `json:"load,omitempty"`
	Audit   *Audit   `json:"audit,omitempty"`
	Fault   *Fault   `json:"fault,omitempty"`
	Outage  *Outage  `json:"outage,omitempty"`
	Purge   *Purge   `json:"purge,omitempty"`
	Restore *Restore `json:"restore,omitempty"`
	Sample  *Sample  `json:"sample,omitempty"`
	Failure *Failure `json:"failure,omitempty"`
}

// Interval is a period in Unix seconds.
type Interval struct {
	Start float64 `json:"start_s"`
	End   float64 `json:"end_s"`
}

var processStart = time.Now()

// NewInterval converts monotonic clock readings, so a step of the wall clock does not reorder a history.
func NewInterval(start, end time.Time) Interval {
	convert := func(at time.Time) float64 { return float64(processStart.Add(at.Sub(processStart)).UnixMicro()) / 1e6 }
	return Interval{Start: convert(start), End: convert(end)}
}

// NewIntervalSince returns the interval from start until now.
func NewIntervalSince(start time.Time) Interval { return NewInterval(start, time.Now()) }

// Overlaps reports whether the intervals have an instant in common.
func (i Interval) Overlaps(other Interval) bool { return i.Start <= other.End && other.Start <= i.End }

// Header is the first event that a Writer writes.
type Header struct {
	Format int `json:"format"`
}

// Stream names one track of one title version.
type Stream struct {
	Title   string `json:"title"`
	Version string `json:"version"`
	Track   string `json:"track"`
}

// SplitVersion returns the version as the store's keys and "playhead purge" have it, and the epoch of the URLs.
func (s Stream) SplitVersion() (stored string, epoch segment.Epoch) {
	if version, epoch, err := segment.ParseVersionInEpoch(s.Version); err == nil {
		return version.String(), epoch
	}
	return s.Version, 0
}

// Segment names one segment.
type Segment struct {
	Stream
	Index uint32 `json:"index"`
}

func (s Segment) String() string {
	return fmt.Sprintf("%s/%s/%s/%d", s.Title, s.Version, s.Track, s.Index)
}

// FormatURL returns the path of the segment on a gateway.
func (s Segment) FormatURL() string { return "/v1/titles/" + s.String() + ".m4s" }

// Request is what all requests have in common.
type Request struct {
	Gateway string `json:"gateway"`
	Session string `json:"session,omitempty"`
	// Code is empty if the request succeeded.
	Code  string `json:"code,omitempty"`
	Error string `json:"error,omitempty"`
	// Status and HasRetryAfter describe an error response.
	Status        int  `json:"status,omitempty"`
	HasRetryAfter bool `json:"retry_after,omitempty"`
}

// NewRequest describes a request that ended with err.
func NewRequest(gatewayURL, sessionID string, err error) Request {
	request := Request{Gateway: gatewayURL, Session: sessionID}
	switch response, isResponse := errors.AsType[*client.Problem](err); {
	case err == nil:
		return request
	case isResponse:
		request.Code, request.Status, request.HasRetryAfter = response.Code, response.Status, response.RetryAfter > 0
		if request.Code == "" {
			request.Code = fmt.Sprintf("http_%d", response.Status)
		}
	case errors.Is(err, client.ErrDigestMismatch) || errors.Is(err, load.ErrWrongContent):
		request.Code = CodeWrongBytes
	case errors.Is(err, context.Canceled):
		request.Code = CodeCanceled
	case errors.Is(err, context.DeadlineExceeded):
		request.Code = CodeTimeout
	default:
		request.Code = CodeConnection
	}
	request.Error = err.Error()
	return request
}

// Fetch is one request for a segment.
type Fetch struct {
	Request
	Segment
	Client string `json:"client"`
	// FirstStart is the start of the first attempt, of which this one may be a retry.
	FirstStart float64 `json:"first_start_s"`
	// Digest is the SHA-256 of the body, as the client computed it.
	Digest string `json:"digest,omitempty"`
	// WasCold reports that the gateway waited for an encode.
	WasCold bool `json:"cold,omitempty"`
}

// SetResponse copies the facts of a received segment. It ignores the zero value.
func (f *Fetch) SetResponse(received client.Segment) {
	if received.Data != nil {
		f.Digest, f.WasCold = hex.EncodeToString(received.Digest[:]), received.WasCold
	}
}

// Demand is one statement of demand. Its response is a ready report.
type Demand struct {
	Request
	Stream
	PositionSeconds   float64               `json:"position_s"`
	ReadyUntilSeconds float64               `json:"ready_until_s"`
	Windows           []client.WindowStatus `json:"windows,omitempty"`
	// SegmentSeconds is the duration of each segment of an original. Without it, the report on an original is not checked.
	SegmentSeconds float64 `json:"segment_s,omitempty"`
}

// Load summarizes the scored period of a replay.
type Load struct {
	// MeanLoad and PeakLoad are zero if the encode costs are unknown.
	MeanLoad           float64 `json:"load"`
	PeakLoad           float64 `json:"peak_load"`
	StalledViewerCount int     `json:"stalled_viewer_count"`
	// Steps holds the load of each report.IntervalLength from StepsStart on.
	Steps      []float64 `json:"steps,omitempty"`
	StepsStart float64   `json:"steps_start_s,omitempty"`
}

// Audit summarizes the fetches of an audit.
type Audit struct {
	ReceivedCount int64 `json:"received_count"`
	// StoreReadCount is below ReceivedCount if a gateway answered from its cache.
	StoreReadCount int64 `json:"store_read_count"`
}

// Fault is a fault from its injection until its removal.
type Fault struct {
	Kind  string   `json:"kind"`
	Role  string   `json:"role"`
	Nodes []string `json:"nodes,omitempty"`
	// Peers is set if the fault affects only the links to these nodes.
	Peers []string `json:"peers,omitempty"`
	// NeedsOperator is set if the fault is an operator's action, or ends only through one.
	NeedsOperator bool `json:"operator,omitempty"`
	// OverlapsRepair is set if damaged store nodes, which count among the f, may not have been repaired yet.
	OverlapsRepair bool `json:"overlaps_repair,omitempty"`
}

// Outage means that faults affected every node of a role, or a majority of the store nodes.
type Outage struct {
	Role string `json:"role"`
}

// Sample describes one process during the interval.
type Sample struct {
	Node string `json:"node"`
	PID  int    `json:"pid"`
	// RunQueueSeconds is the time for which its threads were runnable but had no CPU.
	RunQueueSeconds float64 `json:"run_queue_s"`
	// Gauges holds resource use, by Prometheus metric name.
	Gauges map[string]float64 `json:"gauges,omitempty"`
	// ClientConnectionCount is the number of connections to a gateway that the load generator holds open.
	ClientConnectionCount int `json:"client_connection_count,omitempty"`
	// Counters holds the totals since the start of the process that show which paths a run has covered.
	Counters map[string]float64 `json:"counters,omitempty"`
}

// Failure is a violation that the fault injector saw itself, such as a node that crashed.
type Failure struct {
	Promise string `json:"promise"`
	Detail  string `json:"detail"`
}
