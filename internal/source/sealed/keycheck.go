package sealed

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// Media files repeat some byte value minRepeatCount times in their first keySampleBytes. Random bytes do so once in 5 million.
const keySampleBytes, minRepeatCount = 256, 12

// CheckKeys is the function CheckKeys for the chunks of an existing manifest.
func (t *ChunkedTitle) CheckKeys(ctx context.Context) error {
	return CheckKeys(ctx, t.store, t.manifestObject.Name, t.chunks)
}

// CheckKeys authenticates the smallest chunk, unless it is an age file, whose header has authenticated its key.
func CheckKeys(ctx context.Context, store objectstore.Store, manifestName string, chunks []*Chunk) error {
	smallest := FindSmallestChunk(chunks)
	if smallest.Cipher == CipherAge {
		return nil
	}
	err := smallest.authenticate(ctx, store, manifestName)
	if !errors.Is(err, errAuthentication) {
		return err
	}
	return cmp.Or(checkTitleKey(ctx, store, manifestName, chunks, slices.Index(chunks, smallest)),
		problem.Errorf(problem.SourceDamaged, "chunk %q is damaged, or has other associated data: %w", smallest.Name, err))
}

// FindSmallestChunk returns the chunk with the least plaintext.
func FindSmallestChunk(chunks []*Chunk) *Chunk {
	return slices.MinFunc(chunks, func(a, b *Chunk) int { return cmp.Compare(a.Size, b.Size) })
}

// checkTitleKey fails with problem.WrongKey if the key explains why the chunk at failedIndex failed authentication. GCM
// fails in the same way for a flipped bit, so the key counts as wrong only if the title starts with random bytes and a
// second chunk fails too.
func checkTitleKey(ctx context.Context, store objectstore.Store, manifestName string, chunks []*Chunk, failedIndex int) error {
	if chunks[0].Cipher != CipherGCM || chunks[failedIndex].Cipher != CipherGCM {
		return nil
	}
	if isRandom, err := chunks[0].startsWithRandomBytes(ctx, store, manifestName); err != nil || !isRandom {
		return nil //nolint:nilerr // Without the first chunk, the failure counts as damage.
	}
	isSkipped := func(chunk *Chunk) bool { return chunk == chunks[failedIndex] || chunk.Cipher != CipherGCM }
	if others := slices.DeleteFunc(slices.Clone(chunks), isSkipped); len(others) > 0 &&
		!errors.Is(FindSmallestChunk(others).authenticate(ctx, store, manifestName), errAuthentication) {
		return nil
	}
	return problem.Errorf(problem.WrongKey,
		"wrong key: the AES key for %q does not decrypt its chunks: run playhead onboard --check-keys with the right key", manifestName)
}

// readPrefix returns the first length bytes after the header of a GCM chunk, and a copy of c that has a Nonce.
func (c *Chunk) readPrefix(
	ctx context.Context, store objectstore.Store, manifestName string, length int64,
) (Chunk, []byte, error) {
	chunk, headerBytes := *c, c.computeHeaderBytes()
	chunk.Name = resolveChunkName(manifestName, c.Name)
	offset := headerBytes
	if c.ETag != "" {
		offset = 0
	}
	data, err := objectstore.ReadBytes(ctx, store, chunk.getObject(), offset, headerBytes+length-offset)
	if c.ETag != "" {
		chunk.Nonce = data[:headerBytes]
	}
	return chunk, data[headerBytes-offset:], err
}

func (c *Chunk) authenticate(ctx context.Context, store objectstore.Store, manifestName string) error {
	chunk, ciphertext, err := c.readPrefix(ctx, store, manifestName, c.Size+tagBytes)
	if err == nil {
		err = chunk.authenticateGCM(ciphertext)
	}
	return err
}

// startsWithRandomBytes decrypts the start of a GCM chunk without authentication, and discards it.
func (c *Chunk) startsWithRandomBytes(ctx context.Context, store objectstore.Store, manifestName string) (bool, error) {
	chunk, sample, err := c.readPrefix(ctx, store, manifestName, min(c.Size, keySampleBytes))
	if err != nil {
		return false, err
	}
	aead, err := chunk.newGCM()
	if err != nil {
		return false, err
	}
	var counts [256]int
	for _, value := range aead.Seal(nil, chunk.Nonce, sample, nil)[:len(sample)] { // Both directions apply the same key stream.
		counts[value]++
	}
	return slices.Max(counts[:]) < minRepeatCount, nil
}
