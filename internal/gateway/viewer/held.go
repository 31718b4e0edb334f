package viewer

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// MaxHeldSegments is the most distinct segments that the requests of one viewer can wait for.
const MaxHeldSegments = IDCount - firstHeldIDOffset

const (
	// maxExtraMustCount limits must demand for requests outside the tracks and windows of the playhead.
	maxExtraMustCount = 2
	// maxPrefetchWait is the wait after which a stock player's request is must, so that it is served within scriptTimeout.
	maxPrefetchWait = 5 * time.Second
	// maxMustLead allows for a statement that was delayed more than a later request.
	maxMustLead = demand.MustHorizon + 500*time.Millisecond
)

const (
	// RequestTimeout is the time after which a request is refused as busy.
	RequestTimeout = 8 * time.Second
	// StockRequestTimeout replaces it for stock players, some of which stop at the first refusal.
	StockRequestTimeout = 90 * time.Second
	// hls.js and Shaka close a request after scriptTimeout. They retry a refusal for longer than a timeout.
	scriptTimeout, scriptTimeoutTolerance = 10 * time.Second, 500 * time.Millisecond
)

// heldRequest represents the requests that wait for one segment. The zero value is a free element.
type heldRequest struct {
	title Title
	key   segment.Key
	// extraCount is the number of segments after key that the response also needs.
	extraCount   uint32
	requestCount int
	// requestedAt is the time of the first attempt, and attemptedAt that of the latest.
	requestedAt, attemptedAt time.Duration
	// retainedUntil is nonzero while the segment remains demand for a retry.
	retainedUntil time.Duration
}

func (h *heldRequest) isDemand() bool { return h.requestCount > 0 || h.retainedUntil > 0 }

// GetRequestTimeout returns the time for which the viewer's next request may be held.
func (v *Viewer) GetRequestTimeout() time.Duration {
	if v.IsStockPlayer() && v.timedOutKey == (segment.Key{}) {
		return StockRequestTimeout
	}
	return RequestTimeout
}

// HoldRequest makes a request for a missing segment or manifest demand until
// ReleaseRequest. It returns false, and holds nothing, beyond MaxHeldSegments.
func (v *Viewer) HoldRequest(now time.Duration, title Title, key segment.Key) bool {
	return v.HoldJoinedRequest(now, title, key, 0)
}

// HoldJoinedRequest is HoldRequest for a response that is joined from key and the extraCount segments after it.
func (v *Viewer) HoldJoinedRequest(now time.Duration, title Title, key segment.Key, extraCount uint32) bool {
	held := v.findHeldRequest(key)
	if held == nil {
		offset := slices.IndexFunc(v.held, func(held heldRequest) bool { return !held.isDemand() })
		if offset < 0 {
			if offset = len(v.held); offset == MaxHeldSegments {
				return false
			}
			v.held, v.sent = append(v.held, heldRequest{}), append(v.sent, nil)
		}
		held = &v.held[offset]
		*held = heldRequest{title: title, key: key, requestedAt: now}
	}
	held.requestCount++
	held.extraCount, held.attemptedAt, held.retainedUntil = max(held.extraCount, extraCount), now, 0
	if e := v.findEstimateAt(key); e != nil {
		held.requestedAt = e.requestedAt
		if !v.HasStatement(now) {
			e.demandTitle, e.expiresAt = title, now+TTL
		}
	}
	v.UpdateDemand(now)
	return true
}

// ReleaseRequest ends one successful HoldRequest. gracePeriod is zero if the request was answered. Otherwise
// it remains demand for that time, unless a statement or a request for another segment replaces it.
func (v *Viewer) ReleaseRequest(now time.Duration, key segment.Key, gracePeriod time.Duration) {
	if v.isRecentRequest(key) {
		e := v.getEstimate(key.Track)
		// Playback resumes now if it had stalled on this segment.
		e.moveTo(now, e.title, v.estimatePosition(now, e), e.rate, false)
		e.rateFilter.advancePositions(now, v.getDeliveredEnd(e))
		if now < e.expiresAt {
			e.expiresAt = now + TTL
		}
	}
	held := v.findHeldRequest(key)
	held.requestCount--
	if gracePeriod > 0 && (key.Track == segment.TrackManifest || v.isRecentRequest(key) && v.stated.title != key.Title) {
		held.retainedUntil = now + gracePeriod
	}
	if gracePeriod > 0 && (now-held.attemptedAt-scriptTimeout).Abs() < scriptTimeoutTolerance {
		v.timedOutKey = key
	} else if gracePeriod == 0 && key.Track.Kind() == v.timedOutKey.Track.Kind() {
		v.timedOutKey = segment.Key{}
	}
	v.UpdateDemand(now)
}

// isRecentRequest reports whether key is the latest request of its track, or the one that this follows as a prefetch.
func (v *Viewer) isRecentRequest(key segment.Key) bool {
	return v.findEstimateAt(key) != nil || v.findEstimateAt(key.Title.Key(key.Track, key.Index+1)) != nil
}

// endRetentions ends the grace periods of the requests that isEnded selects.
func (v *Viewer) endRetentions(isEnded func(held *heldRequest) bool) {
	for offset := range v.held {
		if held := &v.held[offset]; held.retainedUntil > 0 && isEnded(held) {
			held.retainedUntil = 0
		}
	}
}

// findEstimateAt returns the estimate whose latest request is key, or nil.
func (v *Viewer) findEstimateAt(key segment.Key) *estimate {
	if key.Track != segment.TrackManifest && v.getEstimate(key.Track).latestKey == key {
		return v.getEstimate(key.Track)
	}
	return nil
}

func (v *Viewer) findHeldRequest(key segment.Key) *heldRequest {
	for offset := range v.held {
		if held := &v.held[offset]; held.isDemand() && held.key == key {
			return held
		}
	}
	return nil
}

func (v *Viewer) countHeldRequests(kind segment.TrackKind) (count int) {
	for offset := range v.held {
		if held := &v.held[offset]; held.requestCount > 0 && held.key.Track.Kind() == kind {
			count++
		}
	}
	return count
}

// updateHeldDemand gives each held request that the playhead's windows do not cover a demand of its own.
func (v *Viewer) updateHeldDemand(now time.Duration) {
	v.endRetentions(func(held *heldRequest) bool { return now >= held.retainedUntil })
	extraMustCount := 0
	for offset := range v.held {
		var own demand.Demand
		if held := &v.held[offset]; held.isDemand() && !v.isCovered(held, demand.Must) && !v.isRankedByEstimate(now, held) {
			lead, isStatedTrack := v.computeLead(now, held.key, held.extraCount)
			lead = max(min(lead, v.computeMaxLead(now-held.requestedAt)), 0)
			if lead <= maxMustLead && !isStatedTrack {
				if extraMustCount++; extraMustCount > maxExtraMustCount {
					lead = demand.SoonHorizon
				}
			}
			if lead <= maxMustLead {
				own = BuildRequestDemand(held.title, held.key, held.extraCount, demand.Must, min(lead, demand.MustHorizon))
			} else if !v.isCovered(held, demand.Soon) {
				own = BuildRequestDemand(held.title, held.key, held.extraCount, demand.Soon, lead)
			}
		}
		v.sendIfChanged(firstHeldIDOffset+offset, own)
	}
}

// isRankedByEstimate reports whether held is in the soon window of an estimate, which promotes it in time.
// To the scheduler's admission, a demand of its own would look like a seek.
func (v *Viewer) isRankedByEstimate(now time.Duration, held *heldRequest) bool {
	return !v.HasStatement(now) && v.findEstimateAt(held.key) != nil && v.isCovered(held, demand.Soon)
}

// computeMaxLead limits the lead of a request after wait. Players stop after a few timeouts, however full their buffer is.
func (v *Viewer) computeMaxLead(wait time.Duration) time.Duration {
	if v.IsStockPlayer() && wait >= maxPrefetchWait {
		return max(demand.MustHorizon+maxPrefetchWait-wait, 0)
	}
	return max(demand.SoonHorizon-wait, 0)
}

// computeLead returns the playback time until the viewer needs key, and whether
// key is ahead of a stated playhead in one of the stated tracks.
func (v *Viewer) computeLead(now time.Duration, key segment.Key, extraCount uint32) (lead time.Duration, isStatedTrack bool) {
	if key.Track == segment.TrackManifest {
		return 0, false
	}
	if v.HasStatement(now) {
		// After a seek to just past a boundary, hls.js waits for the previous segment first.
		if v.stated.isThrottled(now) || key.Title != v.stated.title || key.Index+extraCount+1 < segment.ToIndex(v.stated.position) {
			return demand.SoonHorizon, false
		}
		distance := segment.GetStart(key.Index) - v.stated.extrapolatePosition(now)
		return scaleDuration(distance, 1/v.stated.getWindowRate()), slices.Contains(v.statement.Tracks, key.Track)
	}
	e := v.getEstimate(key.Track)
	if e.isThrottled(now) || key.Title != e.title {
		return demand.SoonHorizon, false
	}
	return scaleDuration(segment.GetStart(key.Index)-v.estimatePosition(now, e), 1/e.getWindowRate()), false
}

// isCovered reports whether the stated or estimated demand has the segments of held at tier or a more urgent one.
func (v *Viewer) isCovered(held *heldRequest, tier demand.Tier) bool {
	key := held.key
	return slices.ContainsFunc(v.sent[:firstHeldIDOffset], func(sent *demand.Demand) bool {
		return sent != nil && sent.Title.TitleVersion == key.Title && slices.Contains(sent.Tracks, key.Track) &&
			slices.ContainsFunc(sent.Windows, func(window demand.Window) bool {
				return window.Tier <= tier && window.Contains(key.Index) && window.Contains(key.Index+held.extraCount)
			})
	})
}

// BuildRequestDemand returns demand for the object at key, which a playhead reaches after lead, and for the next extraCount.
// Near the start of a title, that playhead has a negative position.
func BuildRequestDemand(
	title Title, key segment.Key, extraCount uint32, tier demand.Tier, lead time.Duration,
) demand.Demand {
	return demand.Demand{
		Title: title.TitleRef, Tracks: []segment.Track{key.Track}, Position: segment.GetStart(key.Index) - lead, Rate: 1,
		Session: demand.Session{Stage: demand.RequestOnly}, CostFactors: title.CostFactors,
		SourceCosts: demand.SelectSourceCosts(title.SourceCosts, segment.GetStart(key.Index)-lead),
		Windows:     []demand.Window{{Tier: tier, Range: segment.Range{Start: key.Index, End: key.Index + extraCount + 1}}},
	}
}
