// Package viewer turns everything that one session does into demand, and limits
// it to one viewer's share. A session either states its playhead through the
// demand API, or is a stock player whose playhead is estimated from its requests.
//
// The package has no I/O, goroutines or clock, so the gateway and the simulator
// run the same code. Each now is a monotonic time from any non-negative origin.
package viewer

import (
	"slices"
	"time"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

const (
	// TTL is the lifetime of demand that is not restated.
	TTL = 10 * time.Second
	// UpdateInterval is the period at which the owner of a Viewer calls UpdateDemand.
	UpdateInterval = 250 * time.Millisecond
	// IDCount is the number of consecutive demand IDs that one Viewer uses.
	IDCount = 65
)

// These are the offsets of demand IDs from the viewer's first ID.
const (
	statementIDOffset     = 0
	subtitleIDOffset      = 1
	firstEstimateIDOffset = 2
	estimateCount         = 3 // Video, audio and subtitles.
	firstHeldIDOffset     = firstEstimateIDOffset + estimateCount
)

// Sink receives changes of demand.
type Sink interface {
	SetDemand(id demand.ID, stated demand.Demand)
	WithdrawDemand(id demand.ID)
}

// Title is a title version, with what demand needs of its manifest.
type Title struct {
	segment.TitleRef
	Duration    time.Duration
	SourceCosts segment.SourceCosts
	CostFactors segment.CostFactors
	// CopiedAudio lists the tracks that have segment.TrackInfo.CopiesPackets.
	CopiedAudio []segment.Track
	// tracks lists the encoded tracks, or is nil if they are unknown. A reference to the manifest would keep it in memory.
	tracks []segment.Track
}

func (t *Title) lacksTrack(key segment.Key) bool {
	return t.tracks != nil && t.TitleVersion == key.Title && !slices.Contains(t.tracks, key.Track)
}

// NewTitle returns the Title of a probed version.
func NewTitle(ref segment.TitleRef, manifest *segment.Manifest) Title {
	title := Title{TitleRef: ref, Duration: manifest.Duration, SourceCosts: manifest.SourceCosts, CostFactors: manifest.CostFactors}
	title.tracks = make([]segment.Track, len(manifest.Tracks))
	for index := range manifest.Tracks {
		track := &manifest.Tracks[index]
		if title.tracks[index] = track.Track; track.CopiesPackets {
			title.CopiedAudio = append(title.CopiedAudio, track.Track)
		}
	}
	return title
}

// Viewer is the state of one session. It is not safe for concurrent use.
type Viewer struct {
	// SubtitleVersion is the version whose subtitle URLs the player uses, or zero if that is unknown.
	SubtitleVersion segment.TitleVersion

	sink    Sink
	firstID demand.ID
	session demand.Session
	// sent holds the demand in force for each ID offset, or nil.
	sent []*demand.Demand

	statement          Statement
	statementExpiresAt time.Duration
	stated             playhead
	// playsUntil is extended by the playback time between two statements, which thus counts one interval late.
	playsUntil time.Duration
	// wasThrottled is the state of stated when its demand was last built.
	wasThrottled bool

	estimates [estimateCount]estimate
	held      []heldRequest
	// copiedTitleID is the title of the latest request for a copied segment. It counts as watched until copiedExpiresAt.
	copiedTitleID   string
	copiedExpiresAt time.Duration

	videoMeter, audioMeter                 throughputMeter
	hasFetchedPlaylist, hasReceivedSegment bool
	// hasPlayedOriginal leaves the session a demand.Newcomer, because an encode costs 60 times as much as a remux.
	hasPlayedOriginal bool
	// bufferLimit is the media time that the player fetches ahead. It is zero while unknown.
	bufferLimit time.Duration
	// timedOutKey is set from a disconnect after scriptTimeout until a held request of that kind of track is answered.
	timedOutKey segment.Key
}

// New returns a viewer without demand, which uses the IDs [firstID, firstID+IDCount).
func New(sink Sink, firstID, sessionID demand.ID, client uint64) *Viewer {
	return &Viewer{
		sink: sink, firstID: firstID, sent: make([]*demand.Demand, firstHeldIDOffset),
		session: demand.Session{ID: sessionID, Client: client, Stage: demand.RequestOnly},
	}
}

// ObservePlaylist records a request for a playlist, which tells a player from a download tool.
func (v *Viewer) ObservePlaylist() {
	v.hasFetchedPlaylist = true
	v.advanceStage(demand.Newcomer)
}

// IsStockPlayer reports whether the session has fetched a playlist and has never stated demand.
func (v *Viewer) IsStockPlayer() bool {
	return v.hasFetchedPlaylist && v.stated.title == segment.TitleVersion{}
}

// ObserveDelivery records that the segment at key is being sent. Unlike positions and requests, a client cannot claim that.
func (v *Viewer) ObserveDelivery(key segment.Key) {
	switch v.hasReceivedSegment = true; {
	case v.session.Stage != demand.Newcomer:
	case key.Track == segment.TrackOriginal:
		v.hasPlayedOriginal = true
	case key.Track.Kind() == segment.KindVideo:
		v.advanceStage(demand.Playing)
	}
}

// RestorePlayback records that the session had played before this Viewer was created. isOriginalOnly is PlaysOnlyOriginal.
func (v *Viewer) RestorePlayback(isOriginalOnly bool) {
	if v.hasPlayedOriginal = isOriginalOnly; isOriginalOnly {
		v.advanceStage(demand.Newcomer)
	} else {
		v.advanceStage(demand.Playing)
	}
}

// HasPlayed reports whether the session is a player that has received video from this gateway.
func (v *Viewer) HasPlayed() bool { return v.session.Stage == demand.Playing || v.hasPlayedOriginal }

// PlaysOnlyOriginal reports whether the session has received an original, and no encoded video.
func (v *Viewer) PlaysOnlyOriginal() bool {
	return v.session.Stage != demand.Playing && v.hasPlayedOriginal
}

// describeSession returns the Session of stated. The probe of a viewer's next title is no switch to an encode.
func (v *Viewer) describeSession(stated *demand.Demand) demand.Session {
	session := v.session
	if v.hasPlayedOriginal && slices.Contains(stated.Tracks, segment.TrackManifest) {
		session.Stage = demand.Playing
	}
	return session
}

func (v *Viewer) advanceStage(stage demand.Stage) { v.session.Stage = min(v.session.Stage, stage) }

// UpdateDemand expires demand and promotes held requests as time passes.
func (v *Viewer) UpdateDemand(now time.Duration) {
	if !v.HasStatement(now) {
		v.sendDemand(statementIDOffset, demand.Demand{})
	} else if v.wasThrottled {
		v.sendIfChanged(statementIDOffset, v.buildStatedDemand(now))
	}
	for offset := range v.estimates {
		v.sendIfChanged(firstEstimateIDOffset+offset, v.buildEstimatedDemand(now, &v.estimates[offset]))
	}
	v.updateHeldDemand(now)
}

// IsDormant reports whether v has no demand, does not play, and stays so until a method changes it.
// That holds for a session that has requested only ready encodes.
func (v *Viewer) IsDormant(now time.Duration) bool {
	for offset := range v.estimates {
		if now < v.estimates[offset].expiresAt {
			return false
		}
	}
	return !v.HasStatement(now) && now >= v.copiedExpiresAt && len(v.held) == 0 &&
		!slices.ContainsFunc(v.sent, func(sent *demand.Demand) bool { return sent != nil })
}

// RestateDemand sends the playhead's demand again, so that the scheduler repeats the failures within it.
func (v *Viewer) RestateDemand(now time.Duration) {
	if v.HasStatement(now) {
		v.sendDemand(statementIDOffset, v.buildStatedDemand(now))
	}
	for offset := range v.estimates {
		v.sendDemand(firstEstimateIDOffset+offset, v.buildEstimatedDemand(now, &v.estimates[offset]))
	}
}

// WithdrawDemand ends the stated and estimated demand. Held requests remain demand until their release.
func (v *Viewer) WithdrawDemand(now time.Duration) {
	v.statementExpiresAt, v.copiedExpiresAt = 0, 0
	v.endRetentions(func(*heldRequest) bool { return true })
	v.expireEstimates()
	v.UpdateDemand(now)
}

// FindCopiedTitle returns the ID of the title that the session watches without any demand, because all its tracks are copied.
func (v *Viewer) FindCopiedTitle(now time.Duration) (titleID string, isFound bool) {
	switch {
	case slices.ContainsFunc(v.sent[:firstHeldIDOffset], func(sent *demand.Demand) bool { return sent != nil }):
		return "", false
	case v.HasStatement(now):
		return v.statement.Title.ID, len(v.statement.Tracks) == 0
	default:
		return v.copiedTitleID, now < v.copiedExpiresAt
	}
}

// IsPlaying reports whether the stated or an estimated playhead advances. That of a waiting or stalled viewer does not.
func (v *Viewer) IsPlaying(now time.Duration) bool {
	if v.HasStatement(now) {
		return now < v.playsUntil
	} else if _, isCopied := v.FindCopiedTitle(now); isCopied {
		return v.hasReceivedSegment
	}
	for offset := range v.estimates {
		// The first estimate in force is that of the video, if there is any.
		if e := &v.estimates[offset]; now < e.expiresAt {
			return e.rate > 0 && e.extrapolatePosition(now) < v.getDeliveredEnd(e)
		}
	}
	return false
}

// HasHeldRequests reports whether any HoldRequest awaits its ReleaseRequest.
func (v *Viewer) HasHeldRequests() bool {
	return slices.ContainsFunc(v.held, func(held heldRequest) bool { return held.requestCount > 0 })
}

func (v *Viewer) sendIfChanged(idOffset int, next demand.Demand) {
	sent := v.sent[idOffset]
	if sent == nil || sent.Title.TitleVersion != next.Title.TitleVersion || sent.Rate != next.Rate ||
		sent.Session != v.describeSession(&next) ||
		!slices.Equal(sent.Windows, next.Windows) || !slices.Equal(sent.Tracks, next.Tracks) {
		v.sendDemand(idOffset, next)
	}
}

// sendDemand replaces the demand of idOffset. Demand without windows or tracks is a withdrawal.
func (v *Viewer) sendDemand(idOffset int, next demand.Demand) {
	if idOffset == statementIDOffset {
		v.sendDemand(subtitleIDOffset, v.buildSubtitleDemand(next))
	}
	if len(next.Windows) > 0 && len(next.Tracks) > 0 {
		if v.sent[idOffset] == nil {
			v.sent[idOffset] = new(demand.Demand)
		}
		next.Session = v.describeSession(&next)
		*v.sent[idOffset] = next
		v.sink.SetDemand(v.firstID+demand.ID(idOffset), next)
	} else if v.sent[idOffset] != nil {
		v.sent[idOffset] = nil
		v.sink.WithdrawDemand(v.firstID + demand.ID(idOffset))
	}
}
