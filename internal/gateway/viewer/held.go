package viewer

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// MaxHeldSegments is the most distinct segments that the requests of one viewer can wait for.
const MaxHeldSegments = IDCount - firstHeldSlot

const (
	// maxExtraMustCount limits must demand for requests outside the tracks and windows of the playhead.
	maxExtraMustCount = 2
	// maxMustLead allows for a statement that was delayed more than a later request.
	maxMustLead = demand.MustHorizon + 500*time.Millisecond
)

// heldRequest represents the requests that wait for one segment. An element with no requests is free.
type heldRequest struct {
	title Title
	key   segment.Key
	// extraCount is the number of segments after key that the response also needs.
	extraCount   uint32
	requestCount int
	requestedAt  time.Duration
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
		offset := slices.IndexFunc(v.held, func(held heldRequest) bool { return held.requestCount == 0 })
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
	held.extraCount = max(held.extraCount, extraCount)
	if e := v.findEstimateAt(key); e != nil {
		held.requestedAt = e.requestedAt
		if !v.hasStatement(now) {
			e.demandTitle, e.expiresAt = title, now+TTL
		}
	}
	v.UpdateDemand(now)
	return true
}

// ReleaseRequest ends one successful HoldRequest.
func (v *Viewer) ReleaseRequest(now time.Duration, key segment.Key) {
	if e := v.findEstimateAt(key); e != nil {
		// Playback resumes now if it had stalled on this segment.
		e.moveTo(now, e.title, v.estimatePosition(now, e), e.rate, false)
		e.rateFilter.advancePositions(now, v.getDeliveredEnd(e))
		if now < e.expiresAt {
			e.expiresAt = now + TTL
		}
	}
	v.findHeldRequest(key).requestCount--
	v.UpdateDemand(now)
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
		if held := &v.held[offset]; held.requestCount > 0 && held.key == key {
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
	extraMustCount := 0
	for offset := range v.held {
		var own demand.Demand
		if held := &v.held[offset]; held.requestCount > 0 && !v.isCovered(held, demand.Must) {
			lead, isStatedTrack := v.computeLead(now, held.key, held.extraCount)
			// A request that keeps failing becomes urgent before the player stops retrying.
			lead = max(min(lead, demand.SoonHorizon-(now-held.requestedAt)), 0)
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
		v.sendIfChanged(firstHeldSlot+offset, own)
	}
}

// computeLead returns the playback time until the viewer needs key, and whether
// key is ahead of a stated playhead in one of the stated tracks.
func (v *Viewer) computeLead(now time.Duration, key segment.Key, extraCount uint32) (lead time.Duration, isStatedTrack bool) {
	if key.Track == segment.TrackManifest {
		return 0, false
	}
	if v.hasStatement(now) {
		// After a seek to just past a boundary, hls.js waits for the previous segment first.
		if v.stated.isThrottled(now) || key.Title != v.stated.title || key.Index+extraCount+1 < segment.IndexAt(v.stated.position) {
			return demand.SoonHorizon, false
		}
		distance := segment.StartOf(key.Index) - v.stated.extrapolatePosition(now)
		return scaleDuration(distance, 1/v.stated.getWindowRate()), slices.Contains(v.statement.Tracks, key.Track)
	}
	e := v.getEstimate(key.Track)
	if e.isThrottled(now) || key.Title != e.title {
		return demand.SoonHorizon, false
	}
	return scaleDuration(segment.StartOf(key.Index)-v.estimatePosition(now, e), 1/e.getWindowRate()), false
}

// isCovered reports whether the stated or estimated demand has the segments of held at tier or a more urgent one.
func (v *Viewer) isCovered(held *heldRequest, tier demand.Tier) bool {
	key := held.key
	return slices.ContainsFunc(v.sent[:firstHeldSlot], func(sent *demand.Demand) bool {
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
		Title: title.TitleRef, Tracks: []segment.Track{key.Track}, Position: segment.StartOf(key.Index) - lead, Rate: 1,
		Session:     demand.Session{Stage: demand.LoneRequest},
		SourceCosts: demand.SelectSourceCosts(title.SourceCosts, segment.StartOf(key.Index)-lead),
		Windows:     []demand.Window{{Tier: tier, Range: segment.Range{Start: key.Index, End: key.Index + extraCount + 1}}},
	}
}
