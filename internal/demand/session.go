package demand

// Session describes who states a demand. Under overload, it decides who waits.
type Session struct {
	// ID is equal for all demands of one session on a gateway. Zero means that the demand is the only one.
	ID ID
	// Client is a hash of the token's subject, or else of the network address.
	Client uint64
	Stage  Stage
}

// Stage is the progress of a session.
type Stage uint8

// The stages, most privileged first.
const (
	// Playing means that the playhead has advanced at least once.
	Playing Stage = iota
	// Newcomer means that a player has stated demand or fetched a playlist, and has not played yet.
	Newcomer
	// LoneRequest means that nothing but a request for a segment is known.
	LoneRequest
)
