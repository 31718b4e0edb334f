package sealed

import (
	"bytes"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"slices"

	"golang.org/x/crypto/chacha20poly1305"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// Cipher is the encryption format of a chunk.
type Cipher string

// The supported ciphers.
const (
	CipherAge Cipher = "age"
	CipherGCM Cipher = "aes-256-gcm"
)

const (
	// AgeUnitBytes is the plaintext length of each authenticated unit of an age payload.
	AgeUnitBytes = 64 << 10
	// MaxGCMChunkBytes bounds an AES-256-GCM chunk, all of which is read before its first byte is used.
	MaxGCMChunkBytes = 64 << 20

	tagBytes      = 16
	ageKeyBytes   = 16
	ageNonceBytes = 16
	gcmKeyBytes   = 32
	gcmNonceBytes = 12
)

// ErrAuthentication means that stored bytes and their key do not match.
var ErrAuthentication = errors.New("authentication failed")

// Chunk holds everything that is needed to decrypt any range of one encrypted
// object with a single read. The ciphertext is at the end of the object, after
// a header of any length.
type Chunk struct {
	// Name is the object's path, relative to the directory of the manifest.
	Name   string `json:"name"`
	Cipher Cipher `json:"cipher"`
	// Size is the plaintext length, and StoredSize is the length of the object.
	Size       int64 `json:"size"`
	StoredSize int64 `json:"stored_size"`
	// Key is the age file key or the AES key, and Nonce is the age payload nonce or the GCM nonce.
	Key   []byte `json:"key"`
	Nonce []byte `json:"nonce,omitempty"`
	// AssociatedData is the additional authenticated data of a GCM chunk.
	AssociatedData []byte `json:"associated_data,omitempty"`
	// Tag is the last 16 bytes of the object.
	Tag []byte `json:"tag,omitempty"`
	// ETag replaces Nonce and Tag of a GCM chunk, which are then read from the object with this revision.
	ETag string `json:"etag,omitempty"`
	// acceptsAnyETag is set by a reader that compares the tag with a recorded one.
	acceptsAnyETag bool
}

// Equal reports whether c and other are the same element of a manifest.
func (c *Chunk) Equal(other *Chunk) bool {
	text, _ := json.Marshal(c) // No field can fail.
	otherText, _ := json.Marshal(other)
	return bytes.Equal(text, otherText)
}

// getObject requires a Name that is relative to the root of the store.
func (c *Chunk) getObject() objectstore.Object {
	if c.acceptsAnyETag {
		return objectstore.Object{Name: c.Name}
	}
	return objectstore.Object{Name: c.Name, Revision: c.ETag}
}

func countAgeUnits(plaintextBytes int64) int64 {
	return max((plaintextBytes+AgeUnitBytes-1)/AgeUnitBytes, 1)
}

func (c *Chunk) locateLastAgeUnit() source.Range {
	return source.Range{Start: (countAgeUnits(c.Size) - 1) * AgeUnitBytes, End: c.Size}
}

// computeHeaderBytes returns the offset of the ciphertext within the object.
func (c *Chunk) computeHeaderBytes() int64 {
	if c.Cipher == CipherGCM {
		return c.StoredSize - c.Size - tagBytes
	}
	return c.StoredSize - c.Size - countAgeUnits(c.Size)*tagBytes
}

// readAgeUnits returns whole units of the plaintext of an age chunk, or ErrAuthentication.
func (c *Chunk) readAgeUnits(
	ctx context.Context, store objectstore.RangeReader, object objectstore.Object, units source.Range,
) ([]byte, error) {
	firstUnit := units.Start / AgeUnitBytes
	offset, length := units.Start+firstUnit*tagBytes, units.Length()+countAgeUnits(units.Length())*tagBytes
	ciphertext, err := objectstore.ReadBytes(ctx, store, object, c.computeHeaderBytes()+offset, length)
	if err != nil {
		return nil, err
	}
	return c.decryptAgeUnits(ciphertext, firstUnit)
}

func (c *Chunk) newGCM() (cipher.AEAD, error) {
	block, err := aes.NewCipher(c.Key)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCMWithNonceSize(block, len(c.Nonce))
}

// authenticateGCM overwrites ciphertext. Chunks may share a key, so the tag is what binds the object to this position.
func (c *Chunk) authenticateGCM(ciphertext []byte) error {
	aead, err := c.newGCM()
	if err != nil {
		return err
	}
	_, err = aead.Open(ciphertext[:0], c.Nonce, ciphertext, c.AssociatedData)
	if err != nil || !bytes.HasSuffix(ciphertext, c.Tag) {
		return ErrAuthentication
	}
	return nil
}

func (c *Chunk) deriveAgePayloadKey() ([]byte, error) {
	return hkdf.Key(sha256.New, c.Key, c.Nonce, "payload", chacha20poly1305.KeySize)
}

// buildAgeNonce returns an 11-byte big-endian unitIndex and a flag for the last unit.
func (c *Chunk) buildAgeNonce(unitIndex int64) []byte {
	nonce := make([]byte, chacha20poly1305.NonceSize)
	binary.BigEndian.PutUint64(nonce[3:], uint64(unitIndex))
	if unitIndex+1 == countAgeUnits(c.Size) {
		nonce[11] = 1
	}
	return nonce
}

// decryptAgeUnits decrypts consecutive units of an age v1 payload in place.
// journal/source-range-reads.md explains why age.DecryptReaderAt is not used.
func (c *Chunk) decryptAgeUnits(ciphertext []byte, unitIndex int64) ([]byte, error) {
	payloadKey, err := c.deriveAgePayloadKey()
	if err != nil {
		return nil, err
	}
	aead, err := chacha20poly1305.New(payloadKey)
	if err != nil {
		return nil, err
	}
	plaintext := ciphertext[:0]
	for unit := range slices.Chunk(ciphertext, AgeUnitBytes+tagBytes) {
		opened, err := aead.Open(unit[:0], c.buildAgeNonce(unitIndex), unit, nil)
		if err != nil {
			return nil, ErrAuthentication
		}
		plaintext, unitIndex = append(plaintext, opened...), unitIndex+1
	}
	return plaintext, nil
}
