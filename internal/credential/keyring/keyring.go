// Package keyring seals the stored objects of encrypted titles. Gateways and
// workers hold the keys; store nodes do not.
//
// A sealed object is
//
//	version (1 byte) | key ID (8) | salt (24) | AES-256-GCM ciphertext | tag (16)
//
// Each object is encrypted under its own key, derived with HKDF-SHA-256 from the
// master key and the random salt, so GCM's limit of 2^32 random nonces per key
// does not apply. The header and the segment key are authenticated.
package keyring

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	formatVersion = 1
	secretBytes   = 32
	keyIDBytes    = 8
	saltBytes     = 24
	saltOffset    = 1 + keyIDBytes
	headerBytes   = saltOffset + saltBytes
	tagBytes      = 16
)

// zeroNonce is safe because a derived key encrypts one object.
var zeroNonce [12]byte

// Keyring seals with its active key and opens with any of its keys. It is immutable.
type Keyring struct {
	activeID []byte
	// secrets is indexed by hexadecimal key ID. It holds nil for a key that the operator declared lost.
	secrets map[string][]byte
}

// GetActiveID returns the public fingerprint of the key that Seal uses.
func (k *Keyring) GetActiveID() string { return hex.EncodeToString(k.activeID) }

// IsListed reports whether the key file holds the key id or declares it lost.
func (k *Keyring) IsListed(id string) bool {
	_, isListed := k.secrets[id]
	return isListed
}

// GetLostByID reports for each listed key whether the key file declares it lost.
func (k *Keyring) GetLostByID() map[string]bool {
	isLost := map[string]bool{}
	for id, secret := range k.secrets {
		isLost[id] = secret == nil
	}
	return isLost
}

// ReadKeyID returns the ID of the key that sealed ciphertext, or "" if that is not a sealed object.
func ReadKeyID(ciphertext []byte) string {
	if len(ciphertext) < headerBytes+tagBytes || ciphertext[0] != formatVersion {
		return ""
	}
	return hex.EncodeToString(ciphertext[1:saltOffset])
}

// Seal implements storeclient.Sealer.
func (k *Keyring) Seal(key segment.Key, plaintext []byte) ([]byte, error) {
	return k.sealPlaintext(plaintext, key.AppendTo(nil))
}

// SealWithDigest is Seal that also authenticates the digest of plaintext, so that the receiver need not compute it.
func (k *Keyring) SealWithDigest(key segment.Key, digest segment.Digest, plaintext []byte) ([]byte, error) {
	return k.sealPlaintext(plaintext, append(key.AppendTo(nil), digest[:]...))
}

func (k *Keyring) sealPlaintext(plaintext, associatedData []byte) ([]byte, error) {
	header := bufferpool.Get(headerBytes + len(plaintext) + tagBytes)[:headerBytes]
	header[0] = formatVersion
	copy(header[1:], k.activeID)
	_, _ = rand.Read(header[saltOffset:])
	aead, err := deriveCipher(k.secrets[k.GetActiveID()], header)
	if err != nil {
		return nil, err
	}
	return aead.Seal(header, zeroNonce[:], plaintext, associatedData), nil
}

// Open implements storeclient.Sealer. It fails with problem.WrongKey if the
// keyring lacks the key that sealed ciphertext.
func (k *Keyring) Open(key segment.Key, ciphertext []byte) ([]byte, error) {
	return k.appendPlaintext(nil, key, nil, ciphertext)
}

// OpenWithDigest reverses SealWithDigest. The result is in the memory of ciphertext.
func (k *Keyring) OpenWithDigest(key segment.Key, digest segment.Digest, ciphertext []byte) ([]byte, error) {
	return k.appendPlaintext(ciphertext[min(headerBytes, len(ciphertext)):][:0], key, digest[:], ciphertext)
}

func (k *Keyring) appendPlaintext(buffer []byte, key segment.Key, digest, ciphertext []byte) ([]byte, error) {
	id := ReadKeyID(ciphertext)
	if id == "" {
		return nil, fmt.Errorf("object %s is not in sealed format version %d", key, formatVersion)
	}
	secret := k.secrets[id]
	if secret == nil {
		return nil, problem.Errorf(problem.WrongKey, "object %s is sealed with segment key %s, which --segment-keys lacks", key, id)
	}
	aead, err := deriveCipher(secret, ciphertext[:headerBytes])
	if err != nil {
		return nil, err
	}
	plaintext, err := aead.Open(buffer, zeroNonce[:], ciphertext[headerBytes:], append(key.AppendTo(nil), digest...))
	if err != nil {
		return nil, fmt.Errorf("unseal object %s: %w", key, err)
	}
	return plaintext, nil
}

// DeriveDeliveryKey returns the key of HLS AES-128 for track, whose index is 0, from the segment key id.
func (k *Keyring) DeriveDeliveryKey(id string, track segment.Key, epoch segment.Epoch) (key [aes.BlockSize]byte, isKnown bool) {
	if k.secrets[id] == nil {
		return key, false
	}
	label := binary.BigEndian.AppendUint32(track.AppendTo([]byte("playhead delivery key")), uint32(epoch))
	derived, err := hkdf.Expand(sha256.New, k.secrets[id], string(label), len(key))
	copy(key[:], derived)
	return key, err == nil
}

func deriveCipher(secret, header []byte) (cipher.AEAD, error) {
	objectKey, err := hkdf.Expand(sha256.New, secret, "playhead object key"+string(header), secretBytes)
	if err != nil {
		return nil, err
	}
	block, err := aes.NewCipher(objectKey)
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
