package sealed

import (
	"bytes"
	"context"
	"iter"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/sequential"
)

// LoadPieces implements sequential.Content. It stores the digests of the GCM chunks, and uses no stored ones, except for the
// tag of a chunk whose ETag has changed.
func (t *ChunkedTitle) LoadPieces(ctx context.Context) iter.Seq[sequential.Piece] {
	return func(yield func(sequential.Piece) bool) {
		group := &digestGroup{}
		for index, chunk := range t.chunks {
			extent := source.Range{Start: t.endOffsets[index] - chunk.Size, End: t.endOffsets[index]}
			pieces := sequential.LoadRange(ctx, extent, t.LoadBlocks)
			if chunk.Cipher == CipherGCM {
				pieces = t.loadGCMPieces(ctx, index, extent.Start, group)
			}
			for piece := range pieces {
				if wait := piece.Wait; t.endsGroup(index) && piece.End == extent.End {
					piece.Wait = func() error { return group.saveAfter(ctx, wait()) }
				}
				if !yield(piece) {
					return
				}
			}
		}
	}
}

// digestGroup collects the entries of one group of chunks after another.
type digestGroup struct{ entries []digestEntry }

// saveAfter stores the entries, and returns the result of the last piece of their group unless that fails.
func (g *digestGroup) saveAfter(ctx context.Context, result error) error {
	entries, store := g.entries, findDigestStore(ctx)
	g.entries = nil
	if store == nil || sequential.EndsPass(result) {
		return result
	} else if err := saveGroup(ctx, store, entries); err != nil {
		return err
	}
	return result
}

// loadGCMPieces keeps the ciphertext, so that only the bytes that are read are decrypted.
func (t *ChunkedTitle) loadGCMPieces(ctx context.Context, index int, start int64, group *digestGroup) iter.Seq[sequential.Piece] {
	chunk := *t.chunks[index]
	chunk.Name = t.getObjectName(index)
	key, _ := gcmrange.NewKey(chunk.Key) // The manifest's validation has checked its length.
	pieces := chunk.divide(sequential.PieceBytes)
	results, loaded := make([]sliceDigests, len(pieces)), make([]*cachedSlice, len(pieces))
	var requests errgroup.Group
	var authentic authenticChunk
	var keystream gcmrange.Keystream
	var recordedTag []byte
	// unpinChunk follows a read that has found another ETag.
	var unpinOnce sync.Once
	var unpinErr error
	unpinChunk := func(cause error) (*Chunk, error) {
		unpinOnce.Do(func() {
			var recorded authenticChunk
			recorded, unpinErr = t.locateRecords(index).requireDigests(ctx, cause)
			recordedTag = recorded.tag
		})
		unpinned := chunk
		unpinned.acceptsAnyETag = true
		return &unpinned, unpinErr
	}
	authenticate := sync.OnceValue(func() (err error) {
		if err = requests.Wait(); err == nil {
			authentic, err = verifyDigests(key, &chunk, results)
		}
		if err == nil && recordedTag != nil && !bytes.Equal(authentic.tag, recordedTag) {
			err = ErrAuthentication
		}
		if err != nil {
			return t.explainFailure(ctx, index, err)
		}
		keystream = key.NewKeystream(authentic.nonce)
		group.entries = append(group.entries, digestEntry{t.locateRecords(index), authentic})
		return nil
	})
	return func(yield func(sequential.Piece) bool) {
		for number, piece := range pieces {
			requests.Go(func() (err error) {
				if loaded[number], results[number], err = piece.loadCiphertext(ctx, t.store, key); !chunk.hasChangedETag(err) {
					return err
				}
				unpinned, err := unpinChunk(err)
				if err == nil {
					loaded[number], results[number], err = chunkSlice{unpinned, piece.Range}.loadCiphertext(ctx, t.store, key)
				}
				return err
			})
			if !yield(sequential.Piece{
				Range: source.Range{Start: start + piece.Start, End: start + piece.End}, UnitBytes: chunk.Size, Wait: authenticate,
				Copy: func(buffer []byte, offset int64) {
					keystream.Decrypt(buffer, loaded[number].ciphertext[offset:][:len(buffer)], piece.Start+offset)
				},
				Release: func() {
					if loaded[number] != nil {
						bufferpool.Put(loaded[number].buffer)
						loaded[number] = nil
					}
				},
			}) {
				return
			}
		}
	}
}
