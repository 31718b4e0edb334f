package demand

// Session describes who states a demand. Under overload, it decides who waits.
type Session struct {
	// ID is equal for all demands of one session, on every gateway. It is zero for a request outside any session.
	ID ID
	// Client is a hash of the token's subject, or else of the network address.
	Client uint64
	Stage  Stage
	// State is the latest state that any scheduler has reported, so that it survives the loss of that scheduler.
	State SessionState
}

// Stage is what a gateway has observed of a session.
type Stage uint8

// The stages, most privileged first.
const (
	// Playing means that a Newcomer has received video.
	Playing Stage = iota
	// Newcomer means that the session has stated demand or fetched a playlist, as players do.
	Newcomer
	// RequestOnly means that the session has only requested segments, as download tools do.
	RequestOnly
)

// SessionState is a scheduler's decision about a session.
type SessionState uint8

const (
	// Free means that the session has needed no video encode of its own, or is unknown.
	Free SessionState = iota
	// Waiting means that the session gets no work until there is capacity for it.
	Waiting
	// Admitted means that the session gets work until it ends.
	Admitted
)
