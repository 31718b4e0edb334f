package viewer

import (
	"cmp"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// backgroundSegmentCount lets idle slots work ahead of a player that downloads faster than real time.
	backgroundSegmentCount = 30
	// soonSegmentCount lets one claim encode several segments, which then share their pre-roll.
	soonSegmentCount = 8
	// A player that reports no rate can play at the highest candidate rate. Its request ranks at
	// most fastPlayheadMargin behind that playhead, which keeps it outside the must window.
	fastPlayheadMargin = 6 * time.Second
	// audioLeadCount keeps the ready audio ahead of the video. Shaka survives a refusal of video, but not of audio.
	audioLeadCount = 5
	// maxHeldAtSeek is the most requests of one track kind that a player has open when it seeks.
	maxHeldAtSeek = 2
)

// estimate follows the playhead of a player that states no demand, from its
// requests for one kind of track.
type estimate struct {
	playhead
	rateFilter rateFilter
	// hasHint means that the latest request has reported a buffer length or a rate.
	hasHint bool
	// latestKey is the segment requested last, and requestedAt the time of the first attempt.
	latestKey   segment.Key
	requestedAt time.Duration
	// runStart is the first of the consecutive indexes up to latestKey that were requested in its track.
	runStart uint32
	// extraCount is the number of segments after latestKey that the same response holds.
	extraCount uint32
	// The estimate is demand for demandTitle until expiresAt. Only a request for a missing segment starts that.
	demandTitle Title
	expiresAt   time.Duration
	copied      copiedTrack
}

// ObserveRequest updates the estimated playhead. It is called for every segment
// request, whether or not the segment is ready, and before HoldRequest.
func (v *Viewer) ObserveRequest(now time.Duration, key segment.Key, hint Hint) {
	v.ObserveJoinedRequest(now, key, 0, hint)
}

// ObserveJoinedRequest is ObserveRequest for a response that is joined from key and the extraCount segments after it.
func (v *Viewer) ObserveJoinedRequest(now time.Duration, key segment.Key, extraCount uint32, hint Hint) {
	e := v.getEstimate(key.Track)
	if e.demandTitle.lacksTrack(key) {
		return // The request is about to fail, and must not move the demand to its track.
	}
	if isPredecessor(key, e.latestKey) && v.findHeldRequest(key) != nil {
		return // Shaka has two requests open, and its retry of the first is not a seek.
	}
	isSequential := key.Title == e.latestKey.Title && key.Index >= e.latestKey.Index && key.Index <= e.latestKey.Index+e.extraCount+1
	previous := v.findHeldRequest(e.latestKey)
	if previous != nil && previous.requestCount == 0 && key.Index != e.latestKey.Index && now-previous.attemptedAt < RequestTimeout {
		isSequential = false // The player has skipped a segment that it never received. After a timeout, it retries instead.
	}
	e.rateFilter.advancePositions(now, v.getDeliveredEnd(e))
	if e.hasHint = hint.HasBufferLength || hint.HasRate; e.hasHint {
		e.rateFilter = rateFilter{}
	} else if !isSequential {
		e.rateFilter.observeSeek(key.Index, key.Title == e.latestKey.Title)
	}
	position, rate := segment.GetStart(key.Index), 1.0
	if hint.HasRate {
		rate = hint.Rate
	}
	if hint.HasBufferLength {
		position = max(position-hint.BufferLength, 0)
	} else if isSequential {
		position = min(position, v.estimatePosition(now, e))
	}
	e.moveTo(now, key.Title, position, rate, !e.isReachable(now, key.Title, position))
	if !isSequential && v.countHeldRequests(key.Track.Kind()) > maxHeldAtSeek {
		e.bucketLevel = bucketCapacity + seekCost
	}
	if isSequential && now < e.expiresAt {
		e.expiresAt = now + TTL
	} else {
		e.expiresAt = 0
	}
	if !isSequential || key.Index != e.latestKey.Index {
		e.requestedAt = now
	}
	if !isSequential || key.Track != e.latestKey.Track {
		e.runStart = key.Index
	}
	e.latestKey, e.extraCount = key, extraCount
	v.endRetentions(func(held *heldRequest) bool {
		isRetryExpected := held.key == key || isSequential && isPredecessor(held.key, key)
		return !isRetryExpected && held.key.Track.Kind() == key.Track.Kind()
	})
}

// isPredecessor reports whether next is the segment after key in the same track.
func isPredecessor(key, next segment.Key) bool { return key.Title.Key(key.Track, key.Index+1) == next }

// observeFullBuffer learns the player's buffer limit from its first idle period. A request never has
// a longer lead, which bounds the error of the estimate at a higher rate or after a skip within the buffer.
func (v *Viewer) observeFullBuffer() {
	e := v.getEstimate(segment.Track360p)
	if lead := segment.GetStart(e.latestKey.Index) - e.position; v.bufferLimit == 0 && lead > demand.MustHorizon {
		v.bufferLimit = min(lead, demand.SoonHorizon)
	}
}

func (v *Viewer) getEstimate(track segment.Track) *estimate {
	return &v.estimates[track.Kind()-segment.KindVideo]
}

// estimatePosition assumes that playback continues up to the end of what was delivered.
func (v *Viewer) estimatePosition(now time.Duration, e *estimate) time.Duration {
	return min(e.extrapolatePosition(now), v.getDeliveredEnd(e))
}

// findBlockingRequest returns the held request that playback reaches first, or nil. Shaka has two requests open in each track.
func (v *Viewer) findBlockingRequest(e *estimate) *heldRequest {
	if key := e.latestKey; v.IsStockPlayer() && key.Index > e.runStart {
		if held := v.findHeldRequest(key.Title.Key(key.Track, key.Index-1)); held != nil {
			return held
		}
	}
	return v.findHeldRequest(e.latestKey)
}

func (v *Viewer) getDeliveredEnd(e *estimate) time.Duration {
	if held := v.findBlockingRequest(e); held != nil {
		return segment.GetStart(held.key.Index)
	}
	return segment.GetStart(e.latestKey.Index + e.extraCount + 1)
}

// computeDemandPosition returns the estimated position, advanced to limit the lead of the request. blocking may be nil.
func (v *Viewer) computeDemandPosition(now time.Duration, e *estimate, blocking *heldRequest) time.Duration {
	index, wait := e.latestKey.Index, time.Duration(0)
	if blocking != nil {
		index, wait = blocking.key.Index, now-blocking.requestedAt
	}
	maxLead := min(cmp.Or(v.bufferLimit, demand.SoonHorizon), v.computeMaxLead(wait))
	if !e.hasHint {
		maxLead = min(maxLead, fastPlayheadMargin+max(segment.GetStart(index)-e.rateFilter.getFastestPosition(), 0))
	}
	position := max(v.estimatePosition(now, e), segment.GetStart(index)-scaleDuration(maxLead, e.getWindowRate()))
	if v.IsStockPlayer() && wait >= maxPrefetchWait && index > e.runStart && !e.isThrottled(now) {
		// A scheduler that first sees a playhead in a missing segment ranks it as a seek, behind all playing viewers.
		return min(position, segment.GetStart(index)-time.Millisecond)
	}
	return position
}

// buildEstimatedDemand returns the windows of the estimated playhead, from the blocking or else the latest request on.
func (v *Viewer) buildEstimatedDemand(now time.Duration, e *estimate) demand.Demand {
	held, firstIndex := v.findBlockingRequest(e), e.latestKey.Index
	if held != nil {
		firstIndex = held.key.Index
		if e.expiresAt > 0 && v.countHeldRequests(held.key.Track.Kind()) > 0 {
			e.expiresAt = now + TTL
		}
	}
	if now >= e.expiresAt {
		return demand.Demand{}
	}
	position := v.computeDemandPosition(now, e, held)
	limits := computeIndexCaps(position, e.rate, e.demandTitle, e.isThrottled(now))
	start := max(firstIndex, limits.start)
	end := start + backgroundSegmentCount
	if e.latestKey.Track.Kind() == segment.KindAudio {
		end += audioLeadCount
	} else {
		limits.soonEnd = min(limits.soonEnd, max(start, e.latestKey.Index)+soonSegmentCount)
	}
	rankedPlayhead := e.playhead
	if fastPosition, fastRate := e.rateFilter.estimatePlayhead(); fastRate > 1 && start >= limits.mustEnd && !e.isThrottled(now) {
		// An inferred rate can be wrong, so it ranks and widens the soon window but never adds must work.
		position, rankedPlayhead.rate = min(max(position, fastPosition), segment.GetStart(start)), fastRate
		limits.soonEnd = max(start+soonSegmentCount, computeIndexCaps(position, fastRate, e.demandTitle, false).mustEnd)
	}
	ahead := demand.Window{Tier: demand.Must, Range: segment.Range{Start: start, End: end}}
	windows := appendCappedWindows(nil, limits, ahead)
	// The delivered part of the must window causes no encode, but the scheduler counts it as the session's sustained cost.
	played := computeIndexCaps(v.estimatePosition(now, e), e.rate, e.demandTitle, false)
	delivered := segment.Range{Start: max(played.start, e.runStart), End: min(played.mustEnd, firstIndex)}
	if delivered.Start < delivered.End && v.countHeldRequests(e.latestKey.Track.Kind()) <= 1 && !e.isThrottled(now) {
		windows = append(windows, demand.Window{Tier: demand.Must, Range: delivered})
	}
	return rankedPlayhead.buildDemand(now, e.demandTitle, []segment.Track{e.latestKey.Track}, position, windows)
}

func (v *Viewer) expireEstimates() {
	for offset := range v.estimates {
		v.estimates[offset].expiresAt = 0
	}
}
