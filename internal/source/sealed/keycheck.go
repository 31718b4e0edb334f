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

func (c *Chunk) authenticate(ctx context.Context, store objectstore.Store, manifestName string) error {
	object := objectstore.Object{Name: resolveChunkName(manifestName, c.Name)}
	ciphertext, err := objectstore.ReadBytes(ctx, store, object, c.computeHeaderBytes(), c.Size+tagBytes)
	if err == nil {
		_, err = c.decryptGCM(ciphertext)
	}
	return err
}

// startsWithRandomBytes decrypts the start of a GCM chunk without authentication, and discards it.
func (c *Chunk) startsWithRandomBytes(ctx context.Context, store objectstore.Store, manifestName string) (bool, error) {
	object, length := objectstore.Object{Name: resolveChunkName(manifestName, c.Name)}, min(c.Size, keySampleBytes)
	sample, err := objectstore.ReadBytes(ctx, store, object, c.computeHeaderBytes(), length)
	if err != nil {
		return false, err
	}
	aead, err := c.newGCM()
	if err != nil {
		return false, err
	}
	var counts [256]int
	for _, value := range aead.Seal(nil, c.Nonce, sample, nil)[:length] { // Both directions apply the same key stream.
		counts[value]++
	}
	return slices.Max(counts[:]) < minRepeatCount, nil
}
