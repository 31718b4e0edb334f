// Package viewer is the model of the viewers who act out a trace. It has no I/O,
// goroutines or clock: the load generator drives it in real time, and the
// simulator and the computation of load drive it in virtual time.
package viewer

import (
	"time"

	"github.com/dimora/playhead/internal/bench/eventqueue"
	"github.com/dimora/playhead/internal/bench/trace"
)

const (
	// RestateInterval is the longest time between two statements of a viewer's demand.
	RestateInterval = 2 * time.Second
	// StockLookAhead is the media time that a stock player buffers: that of hls.js at 3 Mbit/s.
	StockLookAhead = 160 * time.Second
)

// Service receives the viewers' requests. Its methods must not block or call the Population.
type Service interface {
	StateDemand(viewer *Viewer)
	// StartFetch requests a segment. The service retries until it calls
	// Population.Deliver or receives CancelFetch.
	StartFetch(fetch *Fetch)
	CancelFetch(fetch *Fetch)
	// CloseSession withdraws the viewer's demand.
	CloseSession(viewer *Viewer)
}

// Fetch is one viewer's request for one segment.
type Fetch struct {
	// Viewer is nil for a request of the download tool, whose connection has DownloadSession and stops at endIndex.
	Viewer          *Viewer
	DownloadSession string
	endIndex        uint32
	Segment         trace.SegmentID
	// IsPending holds until the fetch is delivered or cancelled.
	IsPending bool
	// Latencies can be set by the service before it delivers the fetch.
	Latencies Latencies
}

// Latencies holds the time from the start of a fetch until each of its responses.
type Latencies struct {
	Title, Video, Audio time.Duration
}

// Cause is the reason why a segment entered a must window.
type Cause uint8

// Values of Cause. A switch is a change of rate or rendition.
const (
	CausePlayback Cause = iota
	CausePlay
	CauseSeek
	CauseSwitch
)

func (c Cause) String() string { return [...]string{"playback", "play", "seek", "switch"}[c] }

// Wait is the time that one segment spent in a viewer's must window without its bytes.
type Wait struct {
	Segment             trace.SegmentID
	EnteredAt, Duration time.Duration
	Latencies           Latencies
	Cause               Cause
	// IsCold reports that the segment was not ready when it was requested.
	IsCold bool
	// HasPlayed reports that the viewer had played something earlier in its session.
	HasPlayed bool
	// IsSeek reports that the segment was the first after a play or seek.
	IsSeek bool
	// IsAbandoned reports that the segment left the window before it arrived.
	IsAbandoned bool
}

// Recorder receives what the viewers experience.
type Recorder interface {
	RecordWait(wait Wait)
	// RecordPlay reports that a viewer played part of a segment during [start, end).
	RecordPlay(id trace.SegmentID, start, end time.Duration)
	// RecordStall reports that the playhead stood at a missing segment during
	// [start, end). The wait after a play or seek is not a stall.
	RecordStall(viewerIndex int, id trace.SegmentID, start, end time.Duration)
}

// Config configures a Population.
type Config struct {
	Trace *trace.Trace
	Player
	Download Download
	// If Service is nil, each segment arrives as it enters the must window, so nobody stalls.
	Service  Service
	Recorder Recorder
	Subset   trace.Subset
}

// Population is the set of viewers of one trace. Times are offsets from the start
// of the trace. It is not safe for concurrent use.
type Population struct {
	config  Config
	now     time.Duration
	events  []trace.Event
	viewers []*Viewer
	// timers can hold superseded entries: only the one at Viewer.wakeAt counts.
	timers eventqueue.Queue[*Viewer]
	// scratchBuffer is the allocation that the next resizeBuffer reuses.
	scratchBuffer []bufferEntry
	download      downloadState
}

// NewPopulation returns the population at time 0, before any event.
func NewPopulation(config Config) *Population {
	return &Population{
		config: config, events: config.Trace.Events, viewers: make([]*Viewer, len(config.Trace.ViewerIDs)),
		download: newDownloadState(&config),
	}
}

// Now returns the time of the action in progress, or else that of the last AdvanceTo.
func (p *Population) Now() time.Duration { return p.now }

// PeekTime returns the next time at which a viewer acts, or eventqueue.Never.
func (p *Population) PeekTime() time.Duration {
	if len(p.events) == 0 {
		return min(p.download.startsAt, p.timers.PeekTime())
	}
	return min(p.events[0].At, p.download.startsAt, p.timers.PeekTime())
}

// AdvanceTo performs every action that is due by now. Each counts from its
// scheduled time, so a caller's lag lengthens the waits instead of hiding them.
func (p *Population) AdvanceTo(now time.Duration) {
	for next := p.PeekTime(); next <= now; next = p.PeekTime() {
		p.now = next
		if len(p.events) > 0 && p.events[0].At == next {
			p.applyEvent(&p.events[0])
			p.events = p.events[1:]
		} else if p.download.startsAt == next {
			p.startDownload()
		} else if viewer := p.timers.Pop(); viewer.wakeAt == next {
			viewer.movePlayhead()
			viewer.update()
		}
	}
	p.now = max(p.now, now)
}

// Deliver completes fetch at the time of the last AdvanceTo. It ignores a cancelled fetch.
func (p *Population) Deliver(fetch *Fetch, isCold bool) {
	if fetch.Viewer == nil {
		p.continueDownload(fetch)
	} else {
		fetch.Viewer.receiveSegment(fetch, isCold)
	}
}

// Finish advances to the end of the trace and closes the remaining sessions.
func (p *Population) Finish() {
	p.AdvanceTo(p.config.Trace.Duration)
	for _, viewer := range p.viewers {
		if viewer != nil {
			viewer.endSession(trace.EndClose)
		}
	}
}

func (p *Population) applyEvent(event *trace.Event) {
	if !p.config.Subset.Contains(event.ViewerIndex) {
		return
	}
	if p.viewers[event.ViewerIndex] == nil {
		p.viewers[event.ViewerIndex] = newViewer(p, event.ViewerIndex)
	}
	p.viewers[event.ViewerIndex].applyEvent(event)
}

func (c *Config) usesDemandAPI() bool { return c.Service != nil && !c.IsStock }
