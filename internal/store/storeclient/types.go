// Package storeclient is how the other roles publish, read and watch segments.
package storeclient

import (
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/index"
)

// Entry is the committed index record of a ready object.
type Entry = index.Entry

var (
	// ErrNotFound means that the key has no entry.
	ErrNotFound = index.ErrNotFound
	// ErrRetired means that the title version was purged.
	ErrRetired = index.ErrRetired
)

// Object is the verified plaintext of a ready object.
type Object struct {
	Data []byte
	// Digest is the SHA-256 of Data.
	Digest segment.Digest
	// IsSealed reports that the store holds the object as ciphertext.
	IsSealed bool
}

// Sealer encrypts objects of encrypted titles before they leave the process.
type Sealer interface {
	// Seal returns ciphertext bound to key, under a fresh random nonce.
	Seal(key segment.Key, plaintext []byte) ([]byte, error)
	// Open reverses Seal.
	Open(key segment.Key, ciphertext []byte) ([]byte, error)
}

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
