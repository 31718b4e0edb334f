package sealed

import (
	"context"
	"sync"

	"golang.org/x/crypto/chacha20"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// HintLoader returns at least one byte from the start of a range of the plaintext, WITHOUT authentication.
// The bytes can only select what to read through LoadBlocks. It is safe for concurrent use.
type HintLoader func(ctx context.Context, plaintext source.Range) ([]byte, error)

// NewHintLoader returns a loader for one scan of the file.
func (f *AgeFile) NewHintLoader() HintLoader {
	return func(ctx context.Context, plaintext source.Range) ([]byte, error) {
		return f.chunk.readAgeHint(ctx, f.store, f.object, plaintext)
	}
}

// NewHintLoader returns a loader for one scan of the title. It reads the nonce of each chunk with an ETag once.
func (t *ChunkedTitle) NewHintLoader() HintLoader {
	var nonceLoaders sync.Map
	loadHint := func(ctx context.Context, index int, withinChunk source.Range) (_ []byte, err error) {
		chunk := *t.chunks[index]
		if chunk.Name = t.getObjectName(index); chunk.Cipher != CipherGCM {
			return chunk.readAgeHint(ctx, t.store, chunk.getObject(), withinChunk)
		} else if chunk.ETag != "" {
			loadNonce, _ := nonceLoaders.LoadOrStore(index, sync.OnceValues(func() ([]byte, error) { return t.readNonce(ctx, index) }))
			if chunk.Nonce, err = loadNonce.(func() ([]byte, error))(); err != nil {
				return nil, err
			}
			chunk.ETag = "" // As for a chunk with a tag, only LoadBlocks detects another object.
		}
		return chunk.readGCMHint(ctx, t.store, withinChunk)
	}
	return func(ctx context.Context, plaintext source.Range) ([]byte, error) {
		index, extent := t.locateChunk(plaintext.Start)
		if err := t.findRefusal(ctx, index); err != nil {
			return nil, err
		}
		withinChunk := source.Range{Start: plaintext.Start - extent.Start, End: min(plaintext.End, extent.End) - extent.Start}
		hint, err := loadHint(ctx, index, withinChunk)
		if err != nil {
			return nil, t.explainFailure(ctx, index, err)
		}
		return hint, nil
	}
}

func (c *Chunk) readGCMHint(ctx context.Context, store objectstore.RangeReader, plaintext source.Range) ([]byte, error) {
	key, err := gcmrange.NewKey(c.Key)
	if err != nil {
		return nil, err
	}
	data, err := objectstore.ReadBytes(ctx, store, c.getObject(), c.computeHeaderBytes()+plaintext.Start, plaintext.Length())
	if err != nil {
		return nil, err
	}
	key.Decrypt(data, data, c.Nonce, plaintext.Start)
	return data, nil
}

// readAgeHint stops at the end of the unit that holds plaintext.Start.
func (c *Chunk) readAgeHint(
	ctx context.Context, store objectstore.RangeReader, object objectstore.Object, plaintext source.Range,
) ([]byte, error) {
	const blockBytes = 64
	payloadKey, err := c.deriveAgePayloadKey()
	if err != nil {
		return nil, err
	}
	unitIndex, start := plaintext.Start/AgeUnitBytes, plaintext.Start-plaintext.Start%blockBytes
	stream, err := chacha20.NewUnauthenticatedCipher(payloadKey, c.buildAgeNonce(unitIndex))
	if err != nil {
		return nil, err
	}
	end := min(plaintext.End, (unitIndex+1)*AgeUnitBytes)
	data, err := objectstore.ReadBytes(ctx, store, object, c.computeHeaderBytes()+start+unitIndex*tagBytes, end-start)
	if err != nil {
		return nil, err
	}
	stream.SetCounter(1 + uint32(start%AgeUnitBytes/blockBytes)) // Block 0 yields the key of Poly1305.
	stream.XORKeyStream(data, data)
	return data[plaintext.Start-start:], nil
}
