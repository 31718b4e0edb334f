// Package storeclient is how the other roles publish, read and watch segments.
package storeclient

import (
	"time"

	"github.com/dimora/playhead/internal/segment"
)

// Object is the verified plaintext of a ready object.
type Object struct {
	Data []byte
	// Digest is the SHA-256 of Data.
	Digest segment.Digest
	// IsSealed reports that the store holds the object as ciphertext.
	IsSealed bool
	// Epochs decides which URLs may serve the object.
	Epochs segment.EpochRange
}

// Sealer encrypts objects of encrypted titles before they leave the process.
type Sealer interface {
	// Seal returns ciphertext bound to key, under a fresh random nonce. The caller owns its memory.
	Seal(key segment.Key, plaintext []byte) ([]byte, error)
	// Open reverses Seal.
	Open(key segment.Key, ciphertext []byte) ([]byte, error)
}

// Content is the input of a publish.
type Content struct {
	// Data is the plaintext. It is stored as ciphertext if IsSealed.
	Data     []byte
	IsSealed bool
	// Provenance is optional, and becomes model.Entry.Provenance. It is never sealed.
	Provenance []byte
	// UsesCoordinator is Config.UsesCoordinator for this publish.
	UsesCoordinator bool
	// IsDeferrable lets other publishes go first while the store is overloaded.
	IsDeferrable bool
	// Slack lets only those publishes go first that start within that time.
	Slack time.Duration
	// AbsentKey, unless nil, makes the publish fail with model.ErrConditionFailed rather than commit after that key.
	AbsentKey *segment.Key
	// Series is upload.Object.Series. Objects that viewers can fetch need it.
	Series *segment.Series
	// Epoch, unless nil, makes the publish fail with ErrEpochEnded rather than commit in a store that was restored after that epoch.
	Epoch *uint64
}
