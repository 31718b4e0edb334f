package schedulerclient

import "github.com/dimora/playhead/internal/demand"

// SessionStates holds the state that shards have reported for each session that has demand.
// It has no lock, so the router and the simulator run the same code.
type SessionStates map[demand.ID]sessionRecord

type sessionRecord struct {
	state       demand.SessionState
	demandCount int
}

// AddDemands changes the number of demands of a session by count. The state is dropped with the last one.
func (s SessionStates) AddDemands(sessionID demand.ID, count int) {
	record := s[sessionID]
	record.demandCount += count
	if s[sessionID] = record; record.demandCount == 0 {
		delete(s, sessionID)
	}
}

// SetState ignores a session without demand.
func (s SessionStates) SetState(sessionID demand.ID, state demand.SessionState) {
	if record, hasDemand := s[sessionID]; hasDemand {
		record.state = state
		s[sessionID] = record
	}
}

// GetState returns the value of demand.Session.State.
func (s SessionStates) GetState(sessionID demand.ID) demand.SessionState { return s[sessionID].state }
