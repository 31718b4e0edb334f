package viewer

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// bufferEntry is the state of one segment at or ahead of the playhead.
type bufferEntry struct {
	segment trace.SegmentID
	// playableSegment differs from segment after a change of rendition: as in
	// real players, the old rendition plays until the new one has arrived.
	playableSegment        trace.SegmentID
	isReceived, isPlayable bool
	isInMustWindow         bool
	isSeekTarget           bool
	cause                  Cause
	enteredAt              time.Duration
	// hadPlayed is Viewer.hasPlayed at enteredAt.
	hadPlayed bool
	// fetch is the outstanding request, if any.
	fetch *Fetch
}

// alignBuffer makes the buffer start at the playhead, and moves the must window over it.
func (v *Viewer) alignBuffer() {
	if v.Position >= v.Title.Duration {
		v.clearBuffer()
		return
	}
	segmentCount := segment.CountSegments(v.Title.Duration)
	mustWindow := demand.ComputeCaps(v.Position, v.Rate, segmentCount)[demand.Must]
	extent := mustWindow
	if v.population.config.IsStock {
		extent.End = min(segment.ToIndex(v.Position+StockLookAhead)+1, segmentCount)
	}
	v.resizeBuffer(extent)
	current := &v.buffer[0]
	current.isSeekTarget = current.isSeekTarget || v.isSeeking
	for offset := range v.buffer {
		if entry := &v.buffer[offset]; offset < mustWindow.Len() {
			v.enterMustWindow(entry)
		} else {
			v.leaveMustWindow(entry)
		}
	}
	v.isSeeking = v.isSeeking && !v.hasStartBuffer()
}

func (v *Viewer) hasStartBuffer() bool {
	lastIndex := segment.ToIndex(v.Position + time.Duration(float64(v.population.config.StartBuffer)*v.Rate))
	return !slices.ContainsFunc(v.buffer, func(entry bufferEntry) bool {
		return entry.segment.Index <= lastIndex && !entry.isPlayable
	})
}

// resizeBuffer makes the buffer cover extent, and keeps the entries that lie within it.
func (v *Viewer) resizeBuffer(extent segment.Range) {
	if len(v.buffer) == extent.Len() && v.buffer[0].segment.Index == extent.Start {
		return
	}
	resized := v.population.scratchBuffer[:0]
	stream := trace.Stream{TitleIndex: v.Title.Index, Track: v.Track}
	for index := extent.Start; index < extent.End; index++ {
		resized = append(resized, bufferEntry{segment: trace.SegmentID{Stream: stream, Index: index}})
	}
	for offset := range v.buffer {
		if entry := &v.buffer[offset]; extent.Contains(entry.segment.Index) {
			resized[entry.segment.Index-extent.Start] = *entry
		} else {
			v.abandonEntry(entry)
		}
	}
	v.buffer, v.population.scratchBuffer = resized, v.buffer
}

func (v *Viewer) clearBuffer() {
	for offset := range v.buffer {
		v.abandonEntry(&v.buffer[offset])
	}
	v.buffer = nil
}

func (v *Viewer) switchTrack(track segment.Track) {
	v.Track = track
	for offset := range v.buffer {
		entry := &v.buffer[offset]
		v.abandonEntry(entry)
		entry.segment.Track, entry.isReceived, entry.isSeekTarget = track, false, false
	}
}

func (v *Viewer) abandonEntry(entry *bufferEntry) {
	v.leaveMustWindow(entry)
	v.cancelFetch(entry)
}

func (v *Viewer) enterMustWindow(entry *bufferEntry) {
	if entry.isInMustWindow {
		return
	}
	entry.isInMustWindow, entry.enteredAt, entry.cause, entry.hadPlayed = true, v.population.now, v.cause, v.hasPlayed
	if v.population.config.Service == nil {
		entry.markReceived()
	}
	if entry.isReceived {
		v.recordWait(entry, false, Latencies{})
	}
}

func (v *Viewer) leaveMustWindow(entry *bufferEntry) {
	if entry.isInMustWindow && !entry.isReceived {
		v.recordWait(entry, true, Latencies{})
	}
	entry.isInMustWindow = false
}

func (v *Viewer) recordWait(entry *bufferEntry, isCold bool, latencies Latencies) {
	v.population.config.Recorder.RecordWait(Wait{
		Segment: entry.segment, EnteredAt: entry.enteredAt, Duration: v.population.now - entry.enteredAt, HasPlayed: entry.hadPlayed,
		IsCold: isCold, IsSeek: entry.isSeekTarget, IsAbandoned: !entry.isReceived, Cause: entry.cause, Latencies: latencies,
	})
}

// startFetches requests every missing segment of the buffer, or only the first for a stock player.
func (v *Viewer) startFetches() {
	config, isAllowed := &v.population.config, true
	for offset := range v.buffer {
		entry := &v.buffer[offset]
		switch {
		case entry.isReceived:
			continue
		case !isAllowed:
			v.cancelFetch(entry)
		case entry.fetch == nil:
			entry.fetch = &Fetch{Viewer: v, Segment: entry.segment, IsPending: true}
			config.Service.StartFetch(entry.fetch)
		}
		isAllowed = !config.IsStock
	}
}

func (v *Viewer) cancelFetch(entry *bufferEntry) {
	if entry.fetch != nil {
		v.population.config.Service.CancelFetch(entry.fetch)
		entry.fetch.IsPending, entry.fetch = false, nil
	}
}

func (v *Viewer) receiveSegment(fetch *Fetch, isCold bool) {
	for offset := range v.buffer {
		if entry := &v.buffer[offset]; entry.fetch == fetch {
			v.movePlayhead()
			fetch.IsPending = false
			entry.markReceived()
			if entry.isInMustWindow {
				v.recordWait(entry, isCold, fetch.Latencies)
			}
			v.update()
			return
		}
	}
}

func (e *bufferEntry) markReceived() {
	e.isReceived, e.isPlayable, e.playableSegment, e.fetch = true, true, e.segment, nil
}
