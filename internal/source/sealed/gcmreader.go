package sealed

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"sync"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/objectstore"
)

// Peers reaches the SliceHolder of each other worker. All workers agree on the owner of a slice while their lists of
// workers agree. Nothing that a peer returns is trusted, and a failure costs only reads of the archive.
type Peers interface {
	// HasOtherOwner reports whether a slice belongs to another worker.
	HasOtherOwner(id SliceID) bool
	// AskOwner returns the result of SliceHolder.AnswerRequest on the owner of a slice, and that
	// worker's address. Both are empty if this worker must read the slice.
	AskOwner(ctx context.Context, id SliceID, request []byte) (response []byte, address string)
	// RequestCiphertext returns the result of SliceHolder.FindCiphertext on the worker at address, or nil.
	RequestCiphertext(ctx context.Context, address string, id SliceID, within source.Range) []byte
}

// GCMReader reads authenticated ranges of GCM chunks. It is safe for concurrent use.
type GCMReader struct {
	holder *SliceHolder
	peers  Peers
	// peerReadShare is the share of slices whose deferrable reads take their ciphertext from the owner.
	peerReadShare float64
	// chunks is keyed by the first slice of each chunk.
	chunks *otter.Cache[SliceID, authenticChunk]
}

// authenticChunk holds digests that match the tag of a chunk.
type authenticChunk struct {
	digests, nonce, tag []byte
	// addresses holds, for each slice, the other worker that has cached it, if any.
	addresses [maxSliceCount]string
	// storeID is that of the DigestStore whose own record has supplied the digests, or nil.
	storeID any
}

// NewGCMReader returns a reader that shares the authentication of chunks with the peers of holder.
func NewGCMReader(holder *SliceHolder, peerReadShare float64) *GCMReader {
	return &GCMReader{
		holder: holder, peers: holder.peers, peerReadShare: peerReadShare,
		chunks: newDigestCache(func(value authenticChunk) []byte { return value.digests }),
	}
}

func (r *GCMReader) isShared(chunk *Chunk) bool { return r.peers != nil && chunk.Size > minSliceBytes }

// readBlocks returns the plaintext of whole blocks of chunk, which is at index in title, or ErrAuthentication.
// Only those within one slice can come from a cache.
func (r *GCMReader) readBlocks(
	ctx context.Context, title *ChunkedTitle, index int, chunk *Chunk, blocks source.Range,
) ([]byte, error) {
	records := title.locateRecords(index)
	key, err := gcmrange.NewKey(chunk.Key)
	if err != nil {
		return nil, err
	}
	chunkSlices, sliceIndex := chunk.listSlices(), blocks.Start/chunk.computeSliceBytes()
	slice, chunkID := chunkSlices[sliceIndex], chunkSlices[0].computeID()
	id, within := chunkID, source.Range{Start: blocks.Start - slice.Start, End: blocks.End - slice.Start}
	if sliceIndex > 0 {
		id = slice.computeID()
	}
	readArchive := sync.OnceValues(func() ([]byte, error) {
		object := objectstore.Object{Name: chunk.Name} // The digests bind these bytes, whatever the ETag is now.
		return objectstore.ReadBytes(ctx, r.holder.store, object, chunk.computeHeaderBytes()+blocks.Start, blocks.Length())
	})
	mayUsePeer := float64(chunkID[len(chunkID)-1]) < 256*r.peerReadShare
	isOwner := !r.isShared(chunk) || !r.peers.HasOtherOwner(id)
	options := readOptions{
		ShouldKeep:         !source.IsSingleUse(ctx) && (isOwner || mayUsePeer) || len(chunkSlices) == 1,
		PrefersFewRequests: source.PrefersFewRequests(ctx),
	}
	prefersPeer := mayUsePeer && source.IsDeferrable(ctx)
	if _, hasDigests := r.chunks.GetEntryQuietly(chunkID); !hasDigests && !prefersPeer && (!isOwner || !options.ShouldKeep) {
		go func() { _, _ = readArchive() }()
	}
	authentic, err := r.chunks.Get(ctx, chunkID, otter.LoaderFunc[SliceID, authenticChunk](
		func(ctx context.Context, _ SliceID) (authenticChunk, error) {
			if stored, isFound, err := records.loadDigests(ctx); isFound || err != nil {
				return stored, err
			}
			authentic, err := r.authenticateChunk(ctx, title.Identity, key, chunk, options)
			if chunk.hasChangedETag(err) {
				return records.requireDigests(ctx, err)
			}
			return authentic, err
		}))
	if err != nil {
		return nil, err
	}
	title.addToLedger(ctx, index, chunkID, authentic)
	isAuthentic := func(ciphertext []byte) bool {
		return int64(len(ciphertext)) == blocks.Length() && key.MatchesDigests(authentic.digests, ciphertext, blocks.Start)
	}
	data := r.holder.FindCiphertext(id, within)
	if address := authentic.addresses[sliceIndex]; data == nil && prefersPeer && address != "" {
		data = r.peers.RequestCiphertext(ctx, address, id, within)
	}
	if source.IsUncached(ctx) || !isAuthentic(data) {
		if data, err = readArchive(); err != nil || !isAuthentic(data) {
			return nil, cmp.Or(err, ErrAuthentication)
		}
	}
	key.Decrypt(data, data, authentic.nonce, blocks.Start)
	return data, nil
}

// authenticateChunk fails only after this worker has read the chunk, because cached digests can be those of a damaged copy.
func (r *GCMReader) authenticateChunk(
	ctx context.Context, identity Identity, key gcmrange.Key, chunk *Chunk, options readOptions,
) (authenticChunk, error) {
	authentic, err := combineDigests(key, chunk, func(slice chunkSlice) (digests sliceDigests, _ string, err error) {
		if r.isShared(chunk) {
			if digests, address := r.holder.askForDigests(ctx, identity, slice.computeID(), slice, options); address != "" {
				return digests, address, nil
			}
		}
		digests, err = r.holder.getDigests(ctx, identity, slice, options)
		return digests, "", err
	})
	if !errors.Is(err, ErrAuthentication) {
		return authentic, err
	}
	return combineDigests(key, chunk, func(slice chunkSlice) (sliceDigests, string, error) {
		r.holder.digests.Invalidate(slice.computeID())
		digests, err := r.holder.readSlice(ctx, slice.computeID(), slice, options)
		return digests, "", err
	})
}

// combineDigests calls getDigests for all slices of chunk concurrently. It returns ErrAuthentication unless they match the tag.
func combineDigests(
	key gcmrange.Key, chunk *Chunk, getDigests func(chunkSlice) (_ sliceDigests, address string, _ error),
) (authenticChunk, error) {
	chunkSlices := chunk.listSlices()
	results, addresses := make([]sliceDigests, len(chunkSlices)), [maxSliceCount]string{}
	var requests errgroup.Group
	for index, slice := range chunkSlices {
		requests.Go(func() (err error) {
			if results[index], addresses[index], err = getDigests(slice); !results[index].IsKept {
				addresses[index] = ""
			}
			return err
		})
	}
	if err := requests.Wait(); err != nil {
		return authenticChunk{}, err
	}
	combined, err := verifyDigests(key, chunk, results)
	combined.addresses = addresses
	return combined, err
}

// verifyDigests returns ErrAuthentication unless results, which cover chunk in order, match its tag.
func verifyDigests(key gcmrange.Key, chunk *Chunk, results []sliceDigests) (combined authenticChunk, _ error) {
	for _, result := range results {
		combined.digests = append(combined.digests, result.Digests...)
	}
	message := gcmrange.Message{Size: chunk.Size, Nonce: chunk.Nonce, AssociatedData: chunk.AssociatedData, Tag: chunk.Tag}
	storedTag := results[len(results)-1].StoredTag
	if chunk.ETag != "" {
		message.Nonce, message.Tag = results[0].StoredNonce, storedTag
	}
	combined.nonce, combined.tag = message.Nonce, message.Tag
	if !bytes.Equal(storedTag, message.Tag) || !key.MatchesTag(message, combined.digests) {
		return authenticChunk{}, ErrAuthentication
	}
	return combined, nil
}
