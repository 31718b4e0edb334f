package sealed

import (
	"crypto/cipher"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"filippo.io/age"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// A GCM chunk has up to maxSliceCount slices, each of which one worker reads. journal/shared-chunk-reads.md has the alternatives.
const (
	maxSliceCount = 4
	// minSliceBytes is also the size up to which a worker reads a whole chunk by itself.
	minSliceBytes = 1 << 20
)

// SliceID identifies a slice and the key that its digests are computed with, or a revision of a manifest.
type SliceID [sha256.Size]byte

// chunkSlice is a range of the ciphertext of a GCM chunk, whose Name is relative to the root of the store.
type chunkSlice struct {
	Chunk *Chunk
	source.Range
}

// ownerRequest asks for the sliceDigests of Slice, or for the ManifestFile of Manifest.
type ownerRequest struct {
	Slice    chunkSlice
	Options  readOptions
	Manifest *objectstore.Object
}

// readOptions apply if a request is the first for its slice.
type readOptions struct {
	// ShouldKeep asks the owner to cache the ciphertext.
	ShouldKeep bool
	// PrefersFewRequests trades the latency of the read for CPU time.
	PrefersFewRequests bool
	// IsDelegated makes the receiver read the slice itself, whatever digests it has cached.
	IsDelegated bool
}

// sliceDigests is what a slice adds to the authentication of its chunk.
type sliceDigests struct {
	Digests []byte
	// StoredTag is the end of the object, and is set for the last slice.
	StoredTag []byte
	// StoredNonce is the start of the object, and is set for the first slice of a chunk with an ETag.
	StoredNonce []byte
	// IsKept means that the owner has cached the ciphertext.
	IsKept bool
}

// divideIntoPieces returns size over count, rounded up to whole pieces.
func divideIntoPieces(size, count int64) int64 {
	step := count * gcmrange.PieceBytes
	return (size + step - 1) / step * gcmrange.PieceBytes
}

func (c *Chunk) computeSliceBytes() int64 {
	return max(divideIntoPieces(c.Size, maxSliceCount), minSliceBytes)
}

func (c *Chunk) listSlices() []chunkSlice { return c.divide(c.computeSliceBytes()) }

// divide requires sliceBytes to be a multiple of gcmrange.PieceBytes.
func (c *Chunk) divide(sliceBytes int64) (list []chunkSlice) {
	for offset := int64(0); offset < c.Size; offset = list[len(list)-1].End {
		list = append(list, chunkSlice{c, source.Range{End: c.Size}.LocatePiece(offset, sliceBytes)})
	}
	return list
}

func (s chunkSlice) computeID() SliceID {
	text, _ := json.Marshal(s) // No field can fail.
	return sha256.Sum256(text)
}

func (s chunkSlice) validate() error {
	if s.Chunk == nil || s.Chunk.Cipher != CipherGCM || s.Chunk.validate() != nil || !slices.Contains(s.Chunk.listSlices(), s) {
		return errors.New("the request does not describe a slice of an AES-256-GCM chunk")
	}
	return nil
}

// newMessageCipher returns the cipher of the messages between workers. Like a manifest, they open only with the identity.
func newMessageCipher(secret age.Identity) cipher.AEAD {
	return deriveCipher(fmt.Append(nil, secret), "playhead slice messages v1")
}

// sealMessage encrypts an ownerRequest, or the answer to request.
func (i Identity) sealMessage(message any, request []byte) []byte {
	text, _ := json.Marshal(message) // No field can fail.
	return sealBytes(i.messageCipher, text, request)
}

// openMessage reverses sealMessage, and reports whether it succeeded.
func (i Identity) openMessage(message any, ciphertext, request []byte) bool {
	text, isValid := openBytes(i.messageCipher, ciphertext, request)
	return isValid && json.Unmarshal(text, message) == nil
}
