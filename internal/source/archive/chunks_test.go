package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/sealed"
)

// requireDefectsAreNamed damages chunk 2 of film.playhead in each way.
func requireDefectsAreNamed(f *fixture, plaintext, foreignChunk []byte) {
	names := f.listChunkNames("film.playhead")
	original := f.readObject(names[2])
	for defect, stored := range map[string][]byte{
		fmt.Sprintf("is swapped: it holds chunk 1 (%q)", names[1]): f.readObject(names[1]),
		"is foreign":                   foreignChunk,
		"is truncated":                 original[:len(original)-1],
		"is truncated: it has 0 bytes": nil,
		"is damaged":                   flipBit(original, len(original)/2),
	} {
		f.writeObject(names[2], stored)
		readBeforeError, err := f.readTitle("film.playhead")
		requireProblem(f, err, problem.SourceDamaged, fmt.Sprintf("chunk 2 (%q) %s", names[2], defect))
		require.True(f, bytes.HasPrefix(plaintext, readBeforeError))
	}
	f.writeObject(names[2], original)
	f.requireContent("film.playhead", plaintext)
	f.writeObject("moved/film.playhead", f.readObject("film.playhead"))
	f.requireReadError("moved/film.playhead", problem.SourceDamaged, fmt.Sprintf("chunk 0 (%q) is missing", "moved/"+names[0]))
}

func testChunkDefects(_ *testing.T, f *fixture) {
	plaintext := generateBytes(7, 4*testChunkBytes)
	f.writeTitle("film.playhead", plaintext)
	f.writeTitle("other.playhead", generateBytes(8, 4*testChunkBytes))
	requireDefectsAreNamed(f, plaintext, f.readObject(f.listChunkNames("other.playhead")[2]))
	f.writeObject("film.playhead", flipBit(f.readObject("film.playhead"), 400))
	f.requireReadError("film.playhead", problem.SourceDamaged, "film.playhead")
}

func encryptGCM(t testing.TB, key, plaintext []byte) []byte {
	block, err := aes.NewCipher(key)
	require.NoError(t, err)
	aead, err := cipher.NewGCMWithRandomNonce(block)
	require.NoError(t, err)
	return aead.Seal(nil, nil, plaintext, nil)
}

func testExistingChunks(t *testing.T, f *fixture) {
	const chunkBytes = 100_000
	plaintext, key := generateBytes(9, 11*chunkBytes+7), generateBytes(10, 32)
	for index, part := range slices.Collect(slices.Chunk(plaintext, chunkBytes)) {
		if name := fmt.Sprintf("film/part-%d", index); index < 6 {
			f.writeObject(name, encryptGCM(t, key, part))
		} else {
			f.writeTitle(name+".age", part)
		}
	}
	identities, err := sealed.LoadIdentities(f.config.IdentityFiles)
	require.NoError(t, err)
	inspector := sealed.Inspector{
		Store: f.writer.Store, Identities: identities, GCMKeys: [][]byte{generateBytes(11, 32)}, OnChunkVerified: func() {},
	}
	_, err = inspector.DescribeChunks(t.Context(), "film.playhead", f.listChunkNames("film.playhead"))
	require.ErrorContains(t, err, "--aes-keys")

	inspector.GCMKeys = append(inspector.GCMKeys, key)
	chunks, err := inspector.DescribeChunks(t.Context(), "film.playhead", f.listChunkNames("film.playhead"))
	require.NoError(t, err)
	require.NoError(t, f.writer.WriteManifest(t.Context(), f.statReplaced("film.playhead"), chunks))
	requireDefectsAreNamed(f, plaintext, encryptGCM(t, key, generateBytes(12, chunkBytes)))
}

func TestConcurrentReadersOfLargeGCMChunksDoNotEvictEachOther(t *testing.T) {
	t.Run("SmallCache", func(t *testing.T) { requireEachChunkIsReadOnce(t, 20<<20, 100) })
	t.Run("DefaultCache", func(t *testing.T) { requireEachChunkIsReadOnce(t, 0, 1<<20) })
}

// requireEachChunkIsReadOnce alternates between two chunks, and advances by stepBytes with each read.
func requireEachChunkIsReadOnce(t *testing.T, cacheBytes, stepBytes int64) {
	const chunkBytes = 17 << 20
	f, key, plaintext := newFixture(t, t.TempDir()), generateBytes(1, 32), generateBytes(2, chunkBytes)
	f.config.CacheBytes, f.config.ChunkCacheBytes = MinCacheBytes, cacheBytes
	f.writeObject("film/0", encryptGCM(t, key, plaintext))
	inspector := sealed.Inspector{Store: f.writer.Store, GCMKeys: [][]byte{key}, OnChunkVerified: func() {}}
	chunks, err := inspector.DescribeChunks(t.Context(), "film.playhead", []string{"film/0", "film/0"})
	require.NoError(t, err)
	require.NoError(t, f.writer.WriteManifest(t.Context(), f.statReplaced("film.playhead"), chunks))
	opened, err := f.openTitle("film.playhead")
	require.NoError(t, err)
	for step := range int64(10) {
		buffer, offset := make([]byte, 100), 7<<20+stepBytes*step
		_, err := opened.ReadAt(t.Context(), buffer, step%2*chunkBytes+offset)
		require.NoError(t, err)
		require.Equal(t, plaintext[offset:][:100], buffer)
	}
	require.Less(t, getReadBytes(opened), 3*chunkBytes)
}

func TestChunkOrderIsNeverGuessed(t *testing.T) {
	for _, names := range [][]string{{"0", "1", "3"}, {"part2", "part3"}, {"a-0", "a-1", "b-0"}, {"first", "last"}} {
		f := newFixture(t, t.TempDir())
		for _, name := range names {
			f.writeObject("film/"+name, nil)
		}
		_, err := sealed.ListChunkNames(t.Context(), f.writer.Store, "film.playhead")
		require.ErrorContains(t, err, "not numbered consecutively", names)
	}
}
