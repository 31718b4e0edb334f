package model

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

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
	// EventReset has no title. It reports that the store was restored to an earlier state, so all
	// earlier events are void, EventRetired included. A snapshot of each current subscription follows.
	EventReset
	// EventSeries has no title. It reports a change of the store's series or epoch, which are 0 before the first one.
	EventSeries
)

// Event reports the readiness of a subscribed title version.
type Event struct {
	Kind  EventKind
	Title segment.TitleVersion
	// Ready holds the ready indexes of each track, for EventSnapshot. The receiver owns it.
	Ready map[segment.Track]segment.IndexSet
	// Entry is set for EventReady.
	Entry Entry
	// Series and Lineage are set for EventSeries.
	Series  segment.Series
	Lineage segment.Lineage
}

// MaxWatchTimeLag bounds how far a title's committed watch time is behind the time that a store node holds in memory.
const MaxWatchTimeLag = 30 * time.Minute
