package onboard

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dimora/playhead/internal/source/objectstore"
	"github.com/dimora/playhead/internal/source/sealed"
)

// checkChunks authenticates the last chunk, and those that may be partial or that would lose a right key.
func (c *Config) checkChunks(ctx context.Context, replaced objectstore.Object, oldChunks, chunks []*sealed.Chunk) error {
	if slices.ContainsFunc(chunks, func(chunk *sealed.Chunk) bool { return chunk.Cipher != chunks[0].Cipher }) {
		return errors.New("only some of the chunks are age files")
	}
	if err := sealed.CheckChunkEnds(chunks); err != nil && !c.AssumesComplete {
		return fmt.Errorf("%w: if the title is complete, pass --assume-complete", err)
	}
	lastIndex, keyIndexes := len(chunks)-1, listUnprovenKeys(replaced, oldChunks, chunks)
	indexes := slices.Concat([]int{lastIndex}, listShortChunks(chunks[:lastIndex]), listZeroedChunks(chunks), keyIndexes)
	for _, index := range indexes {
		if err := sealed.CheckChunk(ctx, c.Archive, replaced.Name, chunks, index); err != nil {
			return err
		}
	}
	return nil
}

// listShortChunks returns the indexes of the chunks below a size that at least half of them have.
// One chunk alone can be short too.
func listShortChunks(chunks []*sealed.Chunk) (indexes []int) {
	if len(chunks) == 1 {
		return []int{0}
	}
	countBySize, usualSize := map[int64]int{}, int64(0)
	for _, chunk := range chunks {
		if countBySize[chunk.Size]++; 2*countBySize[chunk.Size] >= len(chunks) {
			usualSize = max(usualSize, chunk.Size)
		}
	}
	for index, chunk := range chunks {
		if chunk.Size < usualSize {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listZeroedChunks returns the indexes of the chunks whose nonce is zero, or whose tag ends with zeros, as in a file that a
// copy has only allocated. Zero nonces do not count if all chunks have them, which is valid with one key for each.
func listZeroedChunks(chunks []*sealed.Chunk) (indexes []int) {
	const zeroSuffix = "\x00\x00\x00\x00"
	hasNonzeroNonce := func(chunk *sealed.Chunk) bool { return len(bytes.Trim(chunk.Nonce, "\x00")) > 0 }
	usesNonces := slices.ContainsFunc(chunks, hasNonzeroNonce)
	for index, chunk := range chunks {
		if bytes.HasSuffix(chunk.Tag, []byte(zeroSuffix)) || usesNonces && len(chunk.Nonce) > 0 && !hasNonzeroNonce(chunk) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listUnprovenKeys returns the indexes at which the manifest replaced is not known to have the same AES key. Where one
// key replaces another in a run of chunks, it returns only the ends of the run. For a new title with
// several keys it returns only the middle index, which a table in another order has wrong.
func listUnprovenKeys(replaced objectstore.Object, oldChunks, chunks []*sealed.Chunk) (indexes []int) {
	lastIndex := len(chunks) - 1
	hasOneKey := !slices.ContainsFunc(chunks, func(chunk *sealed.Chunk) bool { return !bytes.Equal(chunk.Key, chunks[0].Key) })
	if chunks[0].Cipher != sealed.CipherGCM || replaced.Revision == "" && hasOneKey {
		return nil
	} else if replaced.Revision == "" {
		return []int{lastIndex / 2}
	}
	oldKeys := make([]string, len(chunks))
	for index, chunk := range oldChunks[:min(len(oldChunks), len(chunks))] {
		oldKeys[index] = string(chunk.Key)
	}
	for index, chunk := range chunks[:lastIndex] {
		isInsideRun := hasOneKey && index > 0 && oldKeys[index-1] == oldKeys[index] && oldKeys[index] == oldKeys[index+1]
		if string(chunk.Key) != oldKeys[index] && !isInsideRun {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
