package gcmrange

import (
	"bytes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

func sealMessage(key Key, nonce, plaintext, associatedData []byte) (Message, []byte) {
	aead, _ := cipher.NewGCMWithNonceSize(key.block, len(nonce))
	stored, size := aead.Seal(nil, nonce, plaintext, associatedData), len(plaintext)
	return Message{Size: int64(size), Nonce: nonce, AssociatedData: associatedData, Tag: stored[size:]}, stored[:size]
}

func TestAgreesWithTheStandardLibrary(t *testing.T) {
	random := make([]byte, 5*PieceBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(random)
	rapid.Check(t, func(t *rapid.T) {
		drawBytes := func(label string, minLength, maxLength int) []byte {
			return rapid.SliceOfN(rapid.Byte(), minLength, maxLength).Draw(t, label)
		}
		key, _ := NewKey(drawBytes("key", 32, 32))
		lastPiece := rapid.Int64Range(0, 4).Draw(t, "last piece")
		plaintext := random[:lastPiece*PieceBytes+rapid.Int64Range(1, PieceBytes).Draw(t, "remainder")]
		message, ciphertext := sealMessage(key, drawBytes("nonce", 12, 16), plaintext, drawBytes("associated data", 0, 40))
		digests, offset := key.ComputeDigests(ciphertext), rapid.Int64Range(0, lastPiece).Draw(t, "piece")*PieceBytes
		require.True(t, key.MatchesTag(message, digests))
		require.False(t, key.MatchesTag(message, digests[DigestBytes:]))
		require.True(t, key.MatchesDigests(digests, ciphertext[offset:], offset))
		actual := make([]byte, message.Size-offset)
		key.Decrypt(actual, ciphertext[offset:], message.Nonce, offset)
		require.True(t, bytes.Equal(plaintext[offset:], actual))
		unaligned := rapid.Int64Range(offset, message.Size-1).Draw(t, "unaligned offset")
		key.Decrypt(actual, ciphertext[unaligned:], message.Nonce, unaligned)
		require.True(t, bytes.HasPrefix(actual, plaintext[unaligned:]))

		for index, field := range [][]byte{ciphertext[offset:], message.Nonce, message.Tag, message.AssociatedData} {
			if len(field) > 0 {
				bit := rapid.IntRange(0, 8*len(field)-1).Draw(t, "bit")
				field[bit/8] ^= 1 << (bit % 8)
				require.False(t, key.MatchesTag(message, key.ComputeDigests(ciphertext)))
				require.Equal(t, index > 0, key.MatchesDigests(digests, ciphertext[offset:], offset))
				field[bit/8] ^= 1 << (bit % 8)
			}
		}
	})
}

func TestCounterWrapsAt32Bits(t *testing.T) {
	key, _ := NewKey(make([]byte, 32))
	nonce, plaintext := make([]byte, 16), make([]byte, 16*PieceBytes)
	for seed, counterBlock := uint64(0), make([]byte, 16); binary.BigEndian.Uint16(counterBlock[12:]) != 0xFFFF; seed++ {
		binary.BigEndian.PutUint64(nonce, seed)
		key.block.Decrypt(counterBlock, key.computeTagMask(nonce))
	}
	_, data := sealMessage(key, nonce, plaintext, nil)
	for _, offset := range []int64{0, 7} {
		actual := bytes.Clone(data[offset:])
		key.Decrypt(actual, actual, nonce, offset)
		require.True(t, bytes.Equal(plaintext[offset:], actual))
	}
	actual, keystream := make([]byte, len(plaintext)), key.NewKeystream(nonce)
	for offset, length := 0, 1; offset < len(actual); offset, length = offset+length, length%(maxShortBytes+20)+1 {
		end := min(offset+length, len(actual))
		keystream.Decrypt(actual[offset:end], data[offset:end], int64(offset))
	}
	require.True(t, bytes.Equal(plaintext, actual), "short ranges")
}

func BenchmarkChunk(b *testing.B) {
	key, _ := NewKey(make([]byte, 32))
	message, data := sealMessage(key, digestNonce, make([]byte, 16<<20), nil)
	digests := key.ComputeDigests(data)
	for name, operation := range map[string]func(){
		"ComputeDigests": func() { key.ComputeDigests(data) },
		"MatchesTag":     func() { key.MatchesTag(message, digests) },
		"Decrypt":        func() { key.Decrypt(data, data, message.Nonce, 0) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				operation()
			}
		})
	}
}
