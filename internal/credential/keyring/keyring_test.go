package keyring

import (
	"bytes"
	"encoding/hex"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

var objectKey = segment.TitleVersion{TitleHash: 1, Version: 2}.Key(segment.Track720p, 3)

func loadKeyring(t testing.TB, lines ...string) *Keyring {
	path := filepath.Join(t.TempDir(), "segment.keys")
	require.NoError(t, keyfile.Create(path, lines...))
	keyring, err := Load(path)
	require.NoError(t, err)
	return keyring
}

func TestSealIsRandomizedAndAuthenticated(t *testing.T) {
	keyring := loadKeyring(t, GenerateKey())
	rapid.Check(t, func(t *rapid.T) {
		plaintext := rapid.SliceOf(rapid.Byte()).Draw(t, "plaintext")
		first, err := keyring.Seal(objectKey, plaintext)
		require.NoError(t, err)
		second, err := keyring.Seal(objectKey, plaintext)
		require.NoError(t, err)
		require.NotEqual(t, first[headerBytes:], second[headerBytes:])

		opened, err := keyring.Open(objectKey, first)
		require.NoError(t, err)
		require.True(t, bytes.Equal(plaintext, opened))

		_, err = keyring.Open(objectKey.Title.Key(objectKey.Track, 4), first)
		require.Error(t, err, "another index")
		offset := rapid.IntRange(0, len(first)-1).Draw(t, "offset")
		_, err = keyring.Open(objectKey, first[:offset])
		require.Error(t, err, "truncated")
		first[offset] ^= 1
		_, err = keyring.Open(objectKey, first)
		require.Error(t, err, "flipped bit")
	})
}

func TestRotation(t *testing.T) {
	oldKey, newKey := GenerateKey(), GenerateKey()
	original, added, promoted := loadKeyring(t, oldKey), loadKeyring(t, oldKey, newKey), loadKeyring(t, newKey, oldKey)
	sealAndOpen := func(sealer, opener *Keyring) error {
		ciphertext, err := sealer.Seal(objectKey, []byte("video"))
		require.NoError(t, err)
		_, err = opener.Open(objectKey, ciphertext)
		return err
	}
	require.NoError(t, sealAndOpen(added, original))
	require.NoError(t, sealAndOpen(promoted, added))
	require.NoError(t, sealAndOpen(original, promoted))
	require.Equal(t, problem.WrongKey, problem.GetCode(sealAndOpen(promoted, original)))

	afterLoss := loadKeyring(t, newKey, "lost "+original.GetActiveID())
	require.True(t, afterLoss.IsListed(original.GetActiveID()))
	require.Equal(t, problem.WrongKey, problem.GetCode(sealAndOpen(original, afterLoss)))
}

// The vector was computed with an independent implementation, on Node.js's HMAC and AES-GCM.
func TestOpensFormatVersion1(t *testing.T) {
	ciphertext, err := hex.DecodeString(
		"01df7cbd5076d38c7f09090909090909090909090909090909090909090909090919d2ee08115759eb5553c43132d2b63ba1989a3d16")
	require.NoError(t, err)
	plaintext, err := loadKeyring(t, KeyPrefix+strings.Repeat("07", secretBytes)).Open(objectKey, ciphertext)
	require.NoError(t, err)
	require.Equal(t, "video", string(plaintext))
}

func BenchmarkSeal(b *testing.B) {
	keyring := loadKeyring(b, GenerateKey())
	for name, plaintext := range map[string][]byte{"empty": nil, "750KB": make([]byte, 750_000)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, _ = keyring.Seal(objectKey, plaintext)
			}
		})
	}
}
