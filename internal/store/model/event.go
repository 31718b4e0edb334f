package model

import "github.com/dimora/playhead/internal/segment"

// EventKind selects which fields of an Event are set.
type EventKind uint8

const (
	// EventSnapshot is the first event of a subscription, and recurs after each
	// reconnection. Readiness only grows, so a receiver adds it to what it knows.
	EventSnapshot EventKind = iota
	// EventReady reports one newly committed entry.
	EventReady
	// EventRetired reports that the title version was purged. It is final.
	EventRetired
)

// Event reports the readiness of a subscribed title version.
type Event struct {
	Kind  EventKind
	Title segment.TitleVersion
	// Ready holds the ready indexes of each track, for EventSnapshot. The receiver owns it.
	Ready map[segment.Track]segment.IndexSet
	// Entry is set for EventReady.
	Entry Entry
}
