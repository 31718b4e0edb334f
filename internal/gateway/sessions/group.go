package sessions

import (
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/viewer"
)

const (
	// idleTimeout is longer than viewer.TTL, so that an estimated playhead outlasts a gap between requests.
	idleTimeout = 30 * time.Second
	// MintedPrefix starts the session names that playlists mint, so that every gateway recognizes their players.
	MintedPrefix = "minted_"
)

// ID identifies a session. A request outside any session has an empty Name.
type ID struct {
	// Scope separates the names that holders of different tokens choose.
	Scope string
	Name  string
	// Client is demand.Session.Client. It does not distinguish sessions, because a viewer's address can change.
	Client uint64
	// IsPlayer means that the request's URL is from a playlist. It does not distinguish sessions either.
	IsPlayer bool
}

// ComputeHash returns demand.Session.ID. It is equal on all gateways, so a session keeps its admission when it moves.
func (id ID) ComputeHash() demand.ID {
	// Neither string contains a control character.
	return max(demand.ID(xxhash.Sum64String(id.Scope+"\n"+id.Name)), 1)
}

// Group creates and expires sessions, and holds their requests. It has no clock
// or lock, so the gateway and the simulator run the same code.
type Group struct {
	sink viewer.Sink
	// allocateDemandIDs returns the first of viewer.IDCount unused IDs.
	allocateDemandIDs func() demand.ID
	// sessions is in the order of creation, which makes updates deterministic.
	sessions         []*session
	sessionsByID     map[ID]*session
	sessionlessHolds map[sessionlessKey]*sessionlessHold
	// retentions holds the references to sessionlessHolds that outlive their requests.
	retentions []retention
	// paused records the removed sessions that had played. A paused stock player cannot be told from one that has left.
	// pausedOriginals has those that had played only an original, and so are newcomers to encodes.
	paused, pausedOriginals sessionRecords
	// deletedCount is the number of sessions that have isDeleted.
	deletedCount int
}

type session struct {
	*viewer.Viewer
	id     ID
	usedAt time.Duration
	// isDormant caches Viewer.IsDormant until the next getSession, so that periodic passes do not load the viewer's memory.
	isDormant bool
	// grant is set by Table.StartSession.
	grant *startGrant
	// isResuming means that the session has returned from Group.paused, and gets its first grant without capacity.
	isResuming bool
	// isAdmittedToOriginal is set by Table.AdmitToOriginal.
	isAdmittedToOriginal bool
	// nextAnnouncementAt is the earliest time of the next call of Table.AnnounceSession.
	nextAnnouncementAt time.Duration
	// isDeleted means that the session is kept only to order statements that arrive late.
	isDeleted bool
}

// NewGroup returns an empty group whose viewers send their demand to sink.
func NewGroup(sink viewer.Sink, allocateDemandIDs func() demand.ID) *Group {
	return &Group{
		sink: sink, allocateDemandIDs: allocateDemandIDs, sessionsByID: map[ID]*session{},
		sessionlessHolds: map[sessionlessKey]*sessionlessHold{},
	}
}

// GetViewer returns the viewer of session id, which it creates if necessary.
func (g *Group) GetViewer(now time.Duration, id ID) *viewer.Viewer {
	return g.getSession(now, id).Viewer
}

func (g *Group) findSession(id ID) *session {
	return g.sessionsByID[ID{Scope: id.Scope, Name: id.Name}]
}

func (g *Group) getSession(now time.Duration, id ID) *session {
	current := g.findSession(id)
	if current == nil {
		// The name is usually a substring of a request's URL, which must not be retained.
		current = &session{id: ID{Scope: id.Scope, Name: strings.Clone(id.Name)}}
		current.Viewer = viewer.New(g.sink, g.allocateDemandIDs(), id.ComputeHash(), id.Client)
		isOriginalOnly := g.pausedOriginals.removeRecord(id.ComputeHash())
		if current.isResuming = isOriginalOnly || g.paused.removeRecord(id.ComputeHash()); current.isResuming {
			current.RestorePlayback(isOriginalOnly)
		}
		g.sessionsByID[current.id], g.sessions = current, append(g.sessions, current)
	}
	if current.usedAt, current.isDormant = now, false; id.IsPlayer || strings.HasPrefix(id.Name, MintedPrefix) {
		current.ObservePlaylist()
	}
	return current
}

func (g *Group) setDeleted(current *session, isDeleted bool) {
	if isDeleted && !current.isDeleted {
		g.deletedCount++
	} else if !isDeleted && current.isDeleted {
		g.deletedCount--
	}
	current.isDeleted = isDeleted
}

func (g *Group) countSessions() int { return len(g.sessions) - g.deletedCount }

// UpdateSessions updates all demand and removes idle sessions. The owner calls it every viewer.UpdateInterval.
func (g *Group) UpdateSessions(now time.Duration) (playingCount int) {
	g.expireRetentions(now)
	g.paused.expireRecords(now, pauseRetention, maxSessionsPerStripe)
	g.pausedOriginals.expireRecords(now, pauseRetention, maxSessionsPerStripe)
	g.sessions = slices.DeleteFunc(g.sessions, func(current *session) bool {
		if !current.isDormant {
			if current.IsPlaying(now) {
				playingCount++
			}
			current.UpdateDemand(now)
			current.isDormant = current.IsDormant(now)
		}
		return now-current.usedAt > idleTimeout && g.endUnlessHolding(now, current)
	})
	return playingCount
}

// evictSessions removes the sessions beyond maxCount, oldest first, and those that have
// played last. A session that is still in use is rebuilt by its next request.
func (g *Group) evictSessions(now time.Duration, maxCount int) {
	for _, hasPlayed := range [...]bool{false, true} {
		if len(g.sessions) > maxCount {
			g.sessions = slices.DeleteFunc(g.sessions, func(current *session) bool {
				return len(g.sessionsByID) > maxCount && current.HasPlayed() == hasPlayed && current.usedAt < now &&
					g.endUnlessHolding(now, current)
			})
		}
	}
}

func (g *Group) endUnlessHolding(now time.Duration, ended *session) bool {
	if ended.HasHeldRequests() {
		return false
	}
	// A released grant means that the session was deleted or suspended.
	if isPaused := ended.grant == nil || ended.grant.isValid(); isPaused && ended.PlaysOnlyOriginal() {
		g.pausedOriginals.addRecord(ended.id.ComputeHash())
	} else if isPaused && ended.HasPlayed() {
		g.paused.addRecord(ended.id.ComputeHash())
	}
	ended.WithdrawDemand(now)
	g.setDeleted(ended, false)
	delete(g.sessionsByID, ended.id)
	ended.grant.release()
	return true
}
