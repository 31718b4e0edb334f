// Package gcmrange authenticates an AES-GCM message from the digests of its pieces, and decrypts any range of it.
//
// The digest of a piece of ciphertext is its GMAC under the key of the message. GHASH is linear, so the digests
// determine the tag of the message. Once that tag matches, each digest authenticates its piece as strongly as
// GCM does. Digests reveal the authentication key, so they must stay as secret as the key itself.
package gcmrange

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync"
)

const (
	// DigestBytes is the length of the digest of one piece.
	DigestBytes = aes.BlockSize
	// PieceBytes is the length of each piece but the last.
	PieceBytes = 64 << 10
)

var digestNonce = make([]byte, 12)

// Key is an AES key. It is safe for concurrent use.
type Key struct {
	block cipher.Block
	gmac  cipher.AEAD
}

// NewKey fails unless secret has the length of an AES key.
func NewKey(secret []byte) (Key, error) {
	block, err := aes.NewCipher(secret)
	if err != nil {
		return Key{}, err
	}
	gmac, err := cipher.NewGCM(block)
	return Key{block, gmac}, err
}

// ComputeDigests returns the concatenated digests of ciphertext, which consists of whole pieces.
func (k Key) ComputeDigests(ciphertext []byte) []byte {
	digests := make([]byte, 0, CountDigestBytes(int64(len(ciphertext))))
	for piece := range slices.Chunk(ciphertext, PieceBytes) {
		digests = k.gmac.Seal(digests, digestNonce, nil, piece)
	}
	return digests
}

// MatchesDigests reports whether ciphertext is the pieces from offset on of the message with digests.
func (k Key) MatchesDigests(digests, ciphertext []byte, offset int64) bool {
	actual := k.ComputeDigests(ciphertext)
	return subtle.ConstantTimeCompare(actual, digests[offset/PieceBytes*DigestBytes:][:len(actual)]) == 1
}

// Message describes a ciphertext of Size bytes, without its tag.
type Message struct {
	Size                       int64
	Nonce, AssociatedData, Tag []byte
}

// MatchesTag reports whether digests are those of the whole, authentic ciphertext of message.
func (k Key) MatchesTag(message Message, digests []byte) bool {
	if int64(len(digests)) != CountDigestBytes(message.Size) || len(message.Nonce) == 0 {
		return false
	}
	hashKeyBytes := make([]byte, aes.BlockSize)
	k.block.Encrypt(hashKeyBytes, hashKeyBytes)
	hashKey, digestMask := decodeElement(hashKeyBytes), decodeElement(k.computeTagMask(digestNonce))
	// A digest is mask + H*(lengths + state), where state is that of GHASH after the piece. This returns H*state.
	extractState := func(digest []byte, pieceBytes int64) element {
		return decodeElement(digest).add(digestMask).add(encodeLengths(pieceBytes, 0).multiply(hashKey))
	}
	associatedBytes := int64(len(message.AssociatedData))
	state := extractState(k.gmac.Seal(nil, digestNonce, nil, message.AssociatedData), associatedBytes)
	shift := hashKey.raise(PieceBytes / aes.BlockSize)
	for remainingBytes := message.Size; remainingBytes > 0; remainingBytes -= PieceBytes {
		if remainingBytes < PieceBytes {
			shift = hashKey.raise((remainingBytes + aes.BlockSize - 1) / aes.BlockSize)
		}
		state, digests = state.multiply(shift).add(extractState(digests, min(remainingBytes, PieceBytes))), digests[DigestBytes:]
	}
	state = state.add(encodeLengths(associatedBytes, message.Size).multiply(hashKey))
	return subtle.ConstantTimeCompare(state.add(decodeElement(k.computeTagMask(message.Nonce))).encode(), message.Tag) == 1
}

// Decrypt writes the plaintext of ciphertext, which starts at offset of the message with nonce. It authenticates
// nothing. The two slices overlap entirely or not at all.
func (k Key) Decrypt(plaintext, ciphertext, nonce []byte, offset int64) {
	k.NewKeystream(nonce).Decrypt(plaintext, ciphertext, offset)
}

// Keystream decrypts many ranges of one message. It is safe for concurrent use.
type Keystream struct {
	block          cipher.Block
	initialCounter [aes.BlockSize]byte
}

// NewKeystream returns the keystream of the message with nonce.
func (k Key) NewKeystream(nonce []byte) Keystream {
	counterBlock := k.computeTagMask(nonce)
	k.block.Decrypt(counterBlock, counterBlock)
	return Keystream{k.block, [aes.BlockSize]byte(counterBlock)}
}

// Decrypt is Key.Decrypt.
func (k Keystream) Decrypt(plaintext, ciphertext []byte, offset int64) {
	if len(ciphertext) <= maxShortBytes {
		k.decryptShort(plaintext, ciphertext, offset)
		return
	}
	counterBlock := slices.Clone(k.initialCounter[:])
	counterBytes := counterBlock[aes.BlockSize-4:]
	// GCM's counter wraps at 32 bits, whereas that of cipher.NewCTR carries.
	counter, skippedBytes := binary.BigEndian.Uint32(counterBytes)+1+uint32(offset/aes.BlockSize), offset%aes.BlockSize
	for ; len(ciphertext) > 0; counter, skippedBytes = 0, 0 {
		binary.BigEndian.PutUint32(counterBytes, counter)
		length := min(int64(len(ciphertext)), (1<<32-int64(counter))*aes.BlockSize-skippedBytes)
		stream, skipped := cipher.NewCTR(k.block, counterBlock), make([]byte, skippedBytes)
		stream.XORKeyStream(skipped, skipped)
		stream.XORKeyStream(plaintext, ciphertext[:length])
		plaintext, ciphertext = plaintext[length:], ciphertext[length:]
	}
}

// maxShortBytes is the length up to which single blocks cost less than cipher.NewCTR, which copies the key schedule.
const maxShortBytes = 256

var shortKeystreams = sync.Pool{New: func() any { return new([maxShortBytes + 2*aes.BlockSize]byte) }}

func (k Keystream) decryptShort(plaintext, ciphertext []byte, offset int64) {
	stream, skippedBytes := shortKeystreams.Get().(*[maxShortBytes + 2*aes.BlockSize]byte), int(offset%aes.BlockSize)
	counter := binary.BigEndian.Uint32(k.initialCounter[aes.BlockSize-4:]) + uint32(offset/aes.BlockSize)
	for position := 0; position < skippedBytes+len(ciphertext); position += aes.BlockSize {
		block := (*[aes.BlockSize]byte)(stream[position:])
		*block, counter = k.initialCounter, counter+1
		binary.BigEndian.PutUint32(block[aes.BlockSize-4:], counter)
		k.block.Encrypt(block[:], block[:])
	}
	subtle.XORBytes(plaintext, ciphertext, stream[skippedBytes:])
	shortKeystreams.Put(stream)
}

// computeTagMask returns the encrypted initial counter block, which is the tag of an empty message. nonce is not empty.
func (k Key) computeTagMask(nonce []byte) []byte {
	aead, err := cipher.NewGCMWithNonceSize(k.block, len(nonce))
	if err != nil {
		panic(err)
	}
	return aead.Seal(nil, nonce, nil, nil)
}

// CountDigestBytes returns the length of the digests of a ciphertext of size bytes.
func CountDigestBytes(size int64) int64 { return (size + PieceBytes - 1) / PieceBytes * DigestBytes }
