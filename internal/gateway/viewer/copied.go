package viewer

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// MaxUrgentLead is the longest lead of a request for a copied segment that does not wait for spare capacity.
	// It allows for a must window that ends at a multiple of segment.Duration.
	MaxUrgentLead = demand.MustHorizon + segment.Duration
	// A track restarts its estimate for maxSeekBurst seeks at once, and for one in each minSeekInterval.
	maxSeekBurst, minSeekInterval = 8, 2 * time.Second
)

// Need describes a viewer's need for a copied segment.
type Need struct {
	// Lead is the time until the viewer needs the segment.
	Lead time.Duration
	// IsPaced means that the request is within the viewer's playback rate, and so a lasting load however early it is.
	IsPaced bool
}

// copiedTrack estimates when a player needs the copied segments of one kind of track. See journal/remux-tiers.md.
type copiedTrack struct {
	// nextKey is the successor of the latest request.
	nextKey segment.Key
	// hasPendingSeek means that a request has differed from nextKey since the estimate last restarted.
	hasPendingSeek bool
	// Playback at rate 1 reaches the media time anchorPosition at anchorTime.
	anchorPosition, anchorTime time.Duration
	// seekDebtEnd is the time from which the track has its whole maxSeekBurst again.
	seekDebtEnd time.Duration
	// nextDueAt is the latest CopiedRequest.dueAt plus its playTime. pacedEnd sums the playTime of the paced requests.
	nextDueAt, pacedEnd time.Duration
	// nextPromotionAt is the earliest time at which another request can become urgent for its wait alone.
	nextPromotionAt time.Duration
	// open is in the order of arrival. A request last left it at closedAt.
	open     []*CopiedRequest
	closedAt time.Duration
}

// CopiedRequest is a request for a copied segment that the gateway does not have in memory.
type CopiedRequest struct {
	track      *copiedTrack
	title      segment.TitleVersion
	start, end time.Duration
	playTime   time.Duration
	// neededAt is the time at which playback reaches start, unless a statement gives that.
	neededAt time.Duration
	// dueAt is requestedAt, less the time that its player has lost by waiting, or plus some of what it has gained.
	requestedAt, dueAt         time.Duration
	hasHint, isPaced, isUrgent bool
}

// ObserveCopiedRequest ends the estimated demand for the encoded track that the copied segment at key replaces.
func (v *Viewer) ObserveCopiedRequest(now time.Duration, titleID string, key segment.Key) {
	if v.copiedExpiresAt = now + TTL; v.copiedTitleID != titleID {
		v.copiedTitleID = strings.Clone(titleID) // It is a substring of the request's URL.
	}
	e := v.getEstimate(key.Track)
	e.expiresAt, e.copied.hasPendingSeek = 0, e.copied.hasPendingSeek || key != e.copied.nextKey
	e.copied.nextKey = key.Title.Key(key.Track, key.Index+1)
}

// OpenCopiedRequest follows ObserveCopiedRequest for key, a segment of timeline. The caller must call CloseCopiedRequest.
func (v *Viewer) OpenCopiedRequest(now time.Duration, key segment.Key, timeline segment.Timeline, hint Hint) *CopiedRequest {
	track, start, end := &v.getEstimate(key.Track).copied, timeline.GetStart(key.Index), timeline.GetStart(key.Index+1)
	rate := min(max(cmp.Or(hint.Rate, 1), minRate), MaxRate)
	if v.HasStatement(now) {
		rate = v.stated.getWindowRate()
	}
	request := &CopiedRequest{track: track, title: key.Title, start: start, end: end, playTime: scaleDuration(end-start, 1/rate)}
	isPlayer, lead := len(track.open) <= maxHeldAtSeek, time.Duration(0)
	switch {
	case track.hasPendingSeek && isPlayer && track.seekDebtEnd < now+maxSeekBurst*minSeekInterval:
		// The request of a seek can precede its statement, and its hint can describe the old buffer.
		track.hasPendingSeek, track.seekDebtEnd = false, max(track.seekDebtEnd, now)+minSeekInterval
		request.isUrgent = true
	case hint.HasBufferLength && isPlayer:
		lead, request.hasHint = scaleDuration(hint.BufferLength, 1/rate), true
	default:
		// The bound limits the error for a player at a higher rate, and ranks parallel requests behind those of players.
		maxLead := demand.SoonHorizon + time.Duration(len(track.open))*(end-start)
		lead = min(max(track.anchorTime+(start-track.anchorPosition).Abs()-now, 0), maxLead)
	}
	if len(track.open) == 0 && now-track.closedAt > request.playTime {
		track.nextDueAt = now // A player that has lost time would not be idle.
	}
	request.requestedAt, request.neededAt = now, now+lead
	request.dueAt = min(max(track.nextDueAt, now-maxPrefetchWait), now+request.playTime/2)
	track.anchorPosition, track.anchorTime, track.nextDueAt = start, request.neededAt, request.dueAt+request.playTime
	if request.isPaced = track.pacedEnd <= now; request.isPaced {
		track.pacedEnd = max(track.pacedEnd, now-demand.MustHorizon) + request.playTime
	}
	track.open = append(track.open, request)
	return request
}

// UpdateCopiedNeed returns the need for the segment of request. The lead of a request that has waited too long
// is at most MaxUrgentLead. That gives each client its playback rate, and lets admission see an overload that buffers would hide.
func (v *Viewer) UpdateCopiedNeed(now time.Duration, request *CopiedRequest) Need {
	track, lead, maxWait := request.track, max(request.neededAt-now, 0), maxPrefetchWait
	if v.HasStatement(now) && v.stated.title == request.title && request.end > v.stated.position && !request.isUrgent {
		lead = max(scaleDuration(request.start-v.stated.extrapolatePosition(now), 1/v.stated.getWindowRate()), 0)
	} else if !request.hasHint {
		maxWait = min(maxWait, request.playTime/2) // A skip within the buffer makes lead too long.
	}
	promotionAt := min(request.dueAt+maxWait, request.requestedAt+maxPrefetchWait)
	oldestIndex := slices.IndexFunc(track.open, func(open *CopiedRequest) bool { return !open.isUrgent })
	switch {
	case request.isUrgent || lead <= MaxUrgentLead:
	case now >= max(promotionAt, track.nextPromotionAt) && track.open[oldestIndex] == request:
		// The time between two calls must not lower the rate.
		track.nextPromotionAt = max(track.nextPromotionAt, now-UpdateInterval) + min(request.playTime, demand.MustHorizon)
	default:
		return Need{Lead: lead, IsPaced: request.isPaced}
	}
	if request.isUrgent = true; !request.isPaced { // It counts as load, so a later request need not.
		request.isPaced, track.pacedEnd = true, min(track.pacedEnd+request.playTime, now+MaxUrgentLead)
	}
	return Need{Lead: min(lead, MaxUrgentLead), IsPaced: request.isPaced}
}

// CloseCopiedRequest ends a result of OpenCopiedRequest.
func (v *Viewer) CloseCopiedRequest(now time.Duration, request *CopiedRequest) {
	request.track.closedAt = now
	request.track.open = slices.DeleteFunc(request.track.open, func(open *CopiedRequest) bool { return open == request })
}
