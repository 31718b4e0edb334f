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

// GetChunks returns the chunks of the manifest, which the caller must not change.
func (t *ChunkedTitle) GetChunks() []*Chunk { return t.chunks }

// CheckChunk authenticates the chunk at index, or only its last unit if it is an age
// file. That proves its key, and that it is not a partial copy.
func CheckChunk(ctx context.Context, store objectstore.Store, manifestName string, chunks []*Chunk, index int) error {
	err := chunks[index].authenticateEnd(ctx, store, manifestName)
	if !errors.Is(err, ErrAuthentication) {
		return err
	}
	return cmp.Or(checkTitleKey(ctx, store, manifestName, chunks, index), problem.Errorf(problem.SourceDamaged,
		"chunk %q is truncated or damaged, or has another key or other associated data: %w", chunks[index].Name, err))
}

func findSmallestChunk(chunks []*Chunk) *Chunk {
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
		!errors.Is(findSmallestChunk(others).authenticateEnd(ctx, store, manifestName), ErrAuthentication) {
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
	if err != nil {
		return chunk, nil, err
	}
	if c.ETag != "" {
		chunk.Nonce = data[:headerBytes]
	}
	return chunk, data[headerBytes-offset:], nil
}

func (c *Chunk) authenticateEnd(ctx context.Context, store objectstore.Store, manifestName string) error {
	if c.Cipher == CipherAge {
		object := objectstore.Object{Name: resolveChunkName(manifestName, c.Name)}
		_, err := c.readAgeUnits(ctx, store, object, c.locateLastAgeUnit())
		return err
	}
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
	return areRandomBytes(aead.Seal(nil, chunk.Nonce, sample, nil)[:len(sample)]), nil // Both directions apply the same key stream.
}

// areRandomBytes takes up to keySampleBytes.
func areRandomBytes(sample []byte) bool {
	var counts [256]int
	for _, value := range sample {
		counts[value]++
	}
	return slices.Max(counts[:]) < minRepeatCount
}
