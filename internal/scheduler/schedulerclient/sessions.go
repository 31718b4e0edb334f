package schedulerclient

import (
	"maps"
	"time"

	"github.com/dimora/playhead/internal/demand"
)

// SessionSweepInterval is the period of SessionStates.RemoveUnused.
const SessionSweepInterval = 10 * time.Second

// SessionStates holds the state that schedulers have reported for each session. An admission outlasts the
// session's demand by one or two sweeps. It has no lock, so the router and the simulator run the same code.
type SessionStates map[demand.ID]sessionRecord

type sessionRecord struct {
	state       demand.SessionState
	demandCount int
	// wasUnused means that the last sweep found no demand, and nothing has changed since.
	wasUnused bool
}

// AddDemands changes the number of demands of a session by count.
func (s SessionStates) AddDemands(sessionID demand.ID, count int) {
	s.setRecord(sessionID, sessionRecord{state: s[sessionID].state, demandCount: s[sessionID].demandCount + count})
}

// SetState records the report of a scheduler.
func (s SessionStates) SetState(sessionID demand.ID, state demand.SessionState) {
	s.setRecord(sessionID, sessionRecord{state: state, demandCount: s[sessionID].demandCount})
}

func (s SessionStates) setRecord(sessionID demand.ID, record sessionRecord) {
	if s[sessionID] = record; record.demandCount == 0 && record.state != demand.Admitted {
		delete(s, sessionID)
	}
}

// RemoveUnused removes the sessions that have had no demand since its previous call.
func (s SessionStates) RemoveUnused() {
	maps.DeleteFunc(s, func(_ demand.ID, record sessionRecord) bool { return record.wasUnused })
	for sessionID, record := range s {
		if record.demandCount == 0 {
			s[sessionID] = sessionRecord{state: record.state, wasUnused: true}
		}
	}
}

// GetState returns the value of demand.Session.State.
func (s SessionStates) GetState(sessionID demand.ID) demand.SessionState { return s[sessionID].state }
