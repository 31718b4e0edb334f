package sealed

import (
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"

	"golang.org/x/crypto/chacha20poly1305"
)

// deriveCipher returns the cipher for one purpose of secret.
func deriveCipher(secret []byte, purpose string) cipher.AEAD {
	// Both calls fail only for other key sizes.
	key, _ := hkdf.Key(sha256.New, secret, nil, purpose, chacha20poly1305.KeySize)
	aead, _ := chacha20poly1305.NewX(key)
	return aead
}

// sealBytes returns a random nonce and the ciphertext.
func sealBytes(aead cipher.AEAD, plaintext, associatedData []byte) []byte {
	nonce := make([]byte, aead.NonceSize())
	_, _ = rand.Read(nonce)
	return aead.Seal(nonce, nonce, plaintext, associatedData)
}

// openBytes reverses sealBytes.
func openBytes(aead cipher.AEAD, sealed, associatedData []byte) (plaintext []byte, isValid bool) {
	if len(sealed) < aead.NonceSize() {
		return nil, false
	}
	plaintext, err := aead.Open(nil, sealed[:aead.NonceSize()], sealed[aead.NonceSize():], associatedData)
	return plaintext, err == nil
}
