package sealed

import (
	"context"
	"crypto/sha256"
	"errors"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/fairshare"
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
	// From maxSliceReadCount reads in progress, a worker is taken to be short of CPU time, and delegates those for remuxes.
	maxSliceReadCount = 5
	// memoryWaitTime is the wait for SliceHolder.loadingBytes after which a read may take SliceHolder.respondingBytes.
	memoryWaitTime = time.Second
	maxSliceBytes  = MaxGCMChunkBytes / maxSliceCount
)

// SliceHolder reads slices of GCM chunks, for this worker and others, and keeps their digests.
// It also keeps ciphertext on request, and the chunk manifests that this worker owns.
type SliceHolder struct {
	// ReadBytes is the size of all slices that were read.
	ReadBytes atomic.Int64
	// IsBusy reports whether urgent work needs all cores. The worker then has another
	// one read the slices that it would not cache. It may be replaced only before the first call.
	IsBusy func() bool

	store      objectstore.Store
	identities []Identity
	// peers may be nil.
	peers          Peers
	manifests      *otter.Cache[objectstore.Object, []byte]
	digests        *otter.Cache[SliceID, sliceDigests]
	sliceReadCount atomic.Int32
	// loadingBytes bounds the memory of reads in progress. Its key is the directory of the chunk, which stands for the title.
	// respondingBytes is further memory for chunks that have just answered a request, which hung reads therefore cannot fill.
	loadingBytes, respondingBytes *fairshare.Semaphore[string]

	mutex       sync.Mutex
	ciphertexts *blockcache.LRU[SliceID, *cachedSlice]
}

// cachedSlice holds the ciphertext of a slice, which lies within buffer.
type cachedSlice struct{ buffer, ciphertext []byte }

// NewSliceHolder returns a holder that keeps up to cacheBytes of ciphertext.
func NewSliceHolder(store objectstore.Store, peers Peers, identities []Identity, cacheBytes int64) *SliceHolder {
	holder := &SliceHolder{
		store: store, identities: identities, digests: newDigestCache(func(value sliceDigests) []byte { return value.Digests }),
		manifests: newManifestCache(), peers: peers, IsBusy: func() bool { return false },
		loadingBytes:    fairshare.NewSemaphoreWithExtraReserve[string](max(cacheBytes/4, maxSliceBytes)),
		respondingBytes: fairshare.NewSemaphore[string](maxSliceBytes),
	}
	holder.ciphertexts = blockcache.NewLRU(cacheBytes, func(cached *cachedSlice) int64 { return int64(cap(cached.buffer)) },
		func(_ SliceID, evicted *cachedSlice) { bufferpool.Put(evicted.buffer) })
	return holder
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

// FindCiphertext returns a copy of a range of a slice, relative to the slice's start, or nil if it is not cached.
func (h *SliceHolder) FindCiphertext(id SliceID, within source.Range) []byte {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	cached, isCached := h.ciphertexts.Get(id)
	if !isCached || within.Start < 0 || within.Start > within.End || within.End > int64(len(cached.ciphertext)) {
		return nil
	}
	return append(bufferpool.Get(int(within.Length()))[:0], cached.ciphertext[within.Start:within.End]...)
}

// AnswerRequest returns the response to a request of Peers.AskOwner.
func (h *SliceHolder) AnswerRequest(ctx context.Context, request []byte) ([]byte, error) {
	var opened ownerRequest
	index := slices.IndexFunc(h.identities, func(identity Identity) bool { return identity.openMessage(&opened, request, nil) })
	if index < 0 {
		return nil, errors.New("no key of --identity opens the request")
	}
	var answer any
	var err error
	if opened.Manifest != nil {
		answer, err = h.getManifest(ctx, *opened.Manifest)
	} else if err = opened.Slice.validate(); err == nil {
		answer, err = h.getDigests(ctx, h.identities[index], opened.Slice, opened.Options)
	}
	if err != nil {
		return nil, err
	}
	return h.identities[index].sealMessage(answer, request), nil
}

// getDigests shares one read among its callers, so it ignores the cancellation of ctx.
func (h *SliceHolder) getDigests(
	ctx context.Context, identity Identity, slice chunkSlice, options readOptions,
) (sliceDigests, error) {
	ctx = context.WithoutCancel(ctx)
	if options.IsDelegated { // Two workers that delegate one slice to each other would deadlock in shared loads.
		return h.readSlice(ctx, slice.computeID(), slice, options)
	}
	load := func(ctx context.Context, id SliceID) (sliceDigests, error) {
		if options.IsDelegated = h.shouldDelegate(options); options.IsDelegated {
			if digests, address := h.askForDigests(ctx, identity, sha256.Sum256(id[:]), slice, options); address != "" {
				return digests, nil
			}
		}
		return h.readSlice(ctx, id, slice, options)
	}
	return h.digests.Get(ctx, slice.computeID(), otter.LoaderFunc[SliceID, sliceDigests](load))
}

func (h *SliceHolder) shouldDelegate(options readOptions) bool {
	return !options.ShouldKeep && h.peers != nil &&
		(options.PrefersFewRequests && h.sliceReadCount.Load() >= maxSliceReadCount || h.IsBusy())
}

// askForDigests asks the owner of ownerID. address is empty unless that is another worker, and its answer is valid.
func (h *SliceHolder) askForDigests(
	ctx context.Context, identity Identity, ownerID SliceID, slice chunkSlice, options readOptions,
) (digests sliceDigests, address string) {
	request := identity.sealMessage(ownerRequest{Slice: slice, Options: options}, nil)
	if options.PrefersFewRequests {
		ctx = source.PreferFewRequests(ctx)
	}
	response, address := h.peers.AskOwner(ctx, ownerID, request)
	if !identity.openMessage(&digests, response, request) {
		return sliceDigests{}, ""
	}
	return digests, address
}

func (h *SliceHolder) readSlice(ctx context.Context, id SliceID, slice chunkSlice, options readOptions) (sliceDigests, error) {
	key, err := gcmrange.NewKey(slice.Chunk.Key)
	if err != nil {
		return sliceDigests{}, err
	}
	h.sliceReadCount.Add(1)
	defer h.sliceReadCount.Add(-1)
	var digests sliceDigests
	if options.ShouldKeep {
		digests, err = h.cacheSlice(ctx, id, slice, key)
	} else {
		digests, err = slice.scanRanges(ctx, h.store, key, options.PrefersFewRequests)
	}
	if err != nil {
		return sliceDigests{}, err
	}
	h.ReadBytes.Add(slice.Length())
	digests.IsKept = options.ShouldKeep
	return digests, nil
}

// acquireMemory returns the semaphore that has first admitted slice. ctx is never cancelled.
func (h *SliceHolder) acquireMemory(ctx context.Context, slice chunkSlice) *fairshare.Semaphore[string] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	admitted, directory := make(chan *fairshare.Semaphore[string]), path.Dir(slice.Chunk.Name)
	acquire := func(semaphore *fairshare.Semaphore[string]) {
		if semaphore.Acquire(ctx, directory, slice.Length()) == nil {
			select {
			case admitted <- semaphore:
			case <-ctx.Done():
				semaphore.Release(directory, slice.Length())
			}
		}
	}
	go acquire(h.loadingBytes)
	defer time.AfterFunc(memoryWaitTime, func() {
		if h.store.ReadRange(ctx, slice.Chunk.getObject(), make([]byte, 1), slice.End) == nil {
			acquire(h.respondingBytes)
		}
	}).Stop()
	return <-admitted
}

// cacheSlice reads slice into the cache.
func (h *SliceHolder) cacheSlice(ctx context.Context, id SliceID, slice chunkSlice, key gcmrange.Key) (sliceDigests, error) {
	defer h.acquireMemory(ctx, slice).Release(path.Dir(slice.Chunk.Name), slice.Length())
	cached, digests, err := slice.loadCiphertext(ctx, h.store, key)
	if err != nil {
		return sliceDigests{}, err
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.ciphertexts.Add(id, cached)
	return digests, nil
}
