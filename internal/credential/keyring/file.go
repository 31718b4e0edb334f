package keyring

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/dimora/playhead/internal/credential/keyfile"
)

const (
	// KeyPrefix starts each key, and ends with the version of its format.
	KeyPrefix  = "PLAYHEAD-SEGMENT-KEY-1-"
	lostPrefix = "lost "
)

type masterKey struct {
	id     []byte
	secret []byte
}

// GenerateKey returns a new master key as a line of a key file.
func GenerateKey() string {
	secret := make([]byte, secretBytes)
	_, _ = rand.Read(secret)
	return KeyPrefix + hex.EncodeToString(secret)
}

// ComputeKeyID returns the public fingerprint of a result of GenerateKey.
func ComputeKeyID(line string) (string, error) {
	key, err := parseKey(line)
	return hex.EncodeToString(key.id), err
}

// IsKeyID reports whether text has the form of a key ID.
func IsKeyID(text string) bool {
	_, isValid := decodeHexAfter(text, "", keyIDBytes)
	return isValid
}

// Create writes a key file with one new key. It fails with fs.ErrExist if path exists.
func Create(path string) error { return keyfile.Create(path, GenerateKey()) }

// Load reads a key file. Its first key is the active one.
func Load(path string) (*Keyring, error) {
	keys, err := keyfile.Parse(path, parseKey)
	if err != nil {
		return nil, err
	}
	keyring := &Keyring{activeID: keys[0].id, secrets: map[string][]byte{}}
	for _, key := range keys {
		keyring.secrets[hex.EncodeToString(key.id)] = key.secret
	}
	if keyring.secrets[keyring.GetActiveID()] == nil {
		return nil, fmt.Errorf("key file %s declares its first key lost, but the first key seals", path)
	}
	return keyring, nil
}

func parseKey(line string) (masterKey, error) {
	if id, ok := decodeHexAfter(line, lostPrefix, keyIDBytes); ok {
		return masterKey{id: id}, nil
	}
	secret, ok := decodeHexAfter(line, KeyPrefix, secretBytes)
	if !ok {
		return masterKey{}, fmt.Errorf("expected a segment key: %s and %d hexadecimal digits", KeyPrefix, 2*secretBytes)
	}
	digest := sha256.Sum256(append([]byte("playhead key ID"), secret...))
	return masterKey{id: digest[:keyIDBytes], secret: secret}, nil
}

func decodeHexAfter(line, prefix string, byteCount int) ([]byte, bool) {
	digits, hasPrefix := strings.CutPrefix(line, prefix)
	decoded, err := hex.DecodeString(digits)
	return decoded, hasPrefix && err == nil && len(decoded) == byteCount
}
