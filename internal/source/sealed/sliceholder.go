package sealed

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/blockcache"
	"github.com/dimora/playhead/internal/source/gcmrange"
	"github.com/dimora/playhead/internal/source/objectstore"
)

const (
	// digestCacheBytes holds the digests of about 25 GB.
	digestCacheBytes         = 8 << 20
	digestEntryOverheadBytes = 256
	// digestLifetime bounds the time for which each worker reads a repaired chunk by itself.
	digestLifetime = 10 * time.Minute
)

// SliceHolder reads slices of GCM chunks, for this worker and others, and keeps their ciphertext and digests.
type SliceHolder struct {
	store      objectstore.Store
	identities []Identity
	digests    *otter.Cache[SliceID, sliceDigests]
	// loadingBytes bounds the memory of reads in progress.
	loadingBytes *semaphore.Weighted

	mutex       sync.Mutex
	ciphertexts *blockcache.LRU[SliceID, []byte]
}

// NewSliceHolder returns a holder that keeps up to cacheBytes of ciphertext.
func NewSliceHolder(store objectstore.Store, identities []Identity, cacheBytes int64) *SliceHolder {
	return &SliceHolder{
		store: store, identities: identities, digests: newDigestCache(func(value sliceDigests) []byte { return value.Digests }),
		loadingBytes: semaphore.NewWeighted(max(cacheBytes/2, MaxGCMChunkBytes/maxSliceCount)),
		ciphertexts:  blockcache.NewLRU(cacheBytes, func(data []byte) int64 { return int64(len(data)) }, func(SliceID, []byte) {}),
	}
}

func newDigestCache[Value any](getDigests func(Value) []byte) *otter.Cache[SliceID, Value] {
	return otter.Must(&otter.Options[SliceID, Value]{
		MaximumWeight: digestCacheBytes, ExpiryCalculator: otter.ExpiryWriting[SliceID, Value](digestLifetime),
		Weigher: func(_ SliceID, value Value) uint32 { return uint32(len(getDigests(value)) + digestEntryOverheadBytes) },
	})
}

// GetUsedBytes returns the size of the cached ciphertext.
func (h *SliceHolder) GetUsedBytes() int64 {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.ciphertexts.GetUsedBytes()
}

// FindCiphertext returns a read-only range of a slice, relative to the slice's start, or nil if it is not cached.
func (h *SliceHolder) FindCiphertext(id SliceID, within source.Range) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	ciphertext, _ := h.ciphertexts.Get(id)
	if within.Start < 0 || within.Start > within.End || within.End > int64(len(ciphertext)) {
		return nil
	}
	return ciphertext[within.Start:within.End]
}

// AnswerDigestRequest returns the response to a request of Peers.RequestDigests.
func (h *SliceHolder) AnswerDigestRequest(ctx context.Context, request []byte) ([]byte, error) {
	var slice chunkSlice
	index := slices.IndexFunc(h.identities, func(identity Identity) bool { return identity.openMessage(&slice, request, nil) })
	if index < 0 {
		return nil, errors.New("no key of --identity opens the request")
	} else if err := slice.validate(); err != nil {
		return nil, err
	}
	digests, err := h.getDigests(ctx, slice)
	if err != nil {
		return nil, err
	}
	return h.identities[index].sealMessage(digests, request), nil
}

// getDigests shares one read among its callers, so it ignores the cancellation of ctx.
func (h *SliceHolder) getDigests(ctx context.Context, slice chunkSlice) (sliceDigests, error) {
	return h.digests.Get(context.WithoutCancel(ctx), slice.computeID(), otter.LoaderFunc[SliceID, sliceDigests](
		func(ctx context.Context, id SliceID) (sliceDigests, error) { return h.readSlice(ctx, id, slice) }))
}

func (h *SliceHolder) readSlice(ctx context.Context, id SliceID, slice chunkSlice) (sliceDigests, error) {
	chunk, length := slice.Chunk, slice.Length()
	key, err := gcmrange.NewKey(chunk.Key)
	if err != nil {
		return sliceDigests{}, err
	}
	_ = h.loadingBytes.Acquire(ctx, length) // ctx is never cancelled.
	defer h.loadingBytes.Release(length)
	stored := source.Range{Start: chunk.computeHeaderBytes() + slice.Start, End: chunk.computeHeaderBytes() + slice.End}
	if slice.End == chunk.Size {
		stored.End = chunk.StoredSize
	}
	var nonceBytes int64
	if slice.Start == 0 && chunk.ETag != "" {
		nonceBytes, stored.Start = stored.Start, 0
	}
	data, err := objectstore.ReadBytes(ctx, h.store, chunk.getObject(), stored.Start, stored.Length())
	if err != nil {
		return sliceDigests{}, err
	}
	ciphertext := data[nonceBytes:][:length]
	digests := sliceDigests{
		Digests: key.ComputeDigests(ciphertext), StoredNonce: bytes.Clone(data[:nonceBytes]),
		StoredTag: bytes.Clone(data[nonceBytes+length:]),
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ciphertexts.Add(id, ciphertext)
	return digests, nil
}
