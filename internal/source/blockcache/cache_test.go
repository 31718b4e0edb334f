package blockcache

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dimora/playhead/internal/bufferpool"
	"github.com/dimora/playhead/internal/source"
)

// testFile is a source.File, and the Content behind it.
type testFile struct {
	source.File
	cache       *Cache
	data        []byte
	extentBytes int64
	latency     time.Duration
	loadedBytes atomic.Int64
}

func (f *testFile) Size() int64 { return int64(len(f.data)) }

func (f *testFile) LocateExtent(offset int64) source.Range {
	return source.Range{End: f.Size()}.LocatePiece(offset, f.extentBytes)
}

func (f *testFile) LoadBlocks(_ context.Context, blocks source.Range) ([]byte, error) {
	extent := f.LocateExtent(blocks.Start)
	if blocks.Start != extent.LocatePiece(blocks.Start, BlockBytes).Start ||
		blocks.End != extent.LocatePiece(blocks.End-1, BlockBytes).End {
		return nil, fmt.Errorf("%v is not whole blocks of extent %v", blocks, extent)
	}
	f.loadedBytes.Add(blocks.Length())
	time.Sleep(f.latency)
	return append(bufferpool.Get(int(blocks.Length()))[:0], f.data[blocks.Start:blocks.End]...), nil
}

func (f *testFile) ReadAt(ctx context.Context, buffer []byte, offset int64) (int, error) {
	return f.cache.ReadAt(ctx, "title", f, buffer, offset)
}

func newRemoteFile() *testFile {
	return &testFile{cache: New(64<<20, 6<<20), data: make([]byte, 32<<20), extentBytes: 4 << 20, latency: time.Second}
}

func TestReadAheadStaysWithinTheLimitOfTheContext(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for limit, expectedBytes := range map[int64]int64{0: minLoadBytes, 1 << 20: 1 << 20, math.MaxInt64: 3 << 20} {
			file := newRemoteFile()
			_, err := file.ReadAt(source.LimitReadAhead(t.Context(), limit), make([]byte, 100), 10<<20+50)
			require.NoError(t, err)
			require.Equal(t, expectedBytes, file.loadedBytes.Load(), "limit %d", limit)
		}
	})
}

func TestPrivateCacheLoadsEachByteOnceAndLeavesTheSharedCacheEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newRemoteFile()
		_, err := io.Copy(io.Discard, source.NewReader(WithPrivateCache(t.Context(), 8<<20), file))
		require.NoError(t, err)
		require.Equal(t, file.Size(), file.loadedBytes.Load())
		require.Zero(t, file.cache.GetUsedBytes())
	})
}

func TestPlanLoadsOnlyItsRangesInOneRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, plan := newRemoteFile(), source.ReadPlan{{Start: 3 << 20, End: 6 << 20}, {Start: 7 << 20, End: 7<<20 + 100}}
		reader, startTime := source.NewReader(source.LimitReadAhead(t.Context(), 0), file), time.Now()
		source.SetReadPlan(reader, plan)
		for _, planned := range plan {
			_, err := io.Copy(io.Discard, io.NewSectionReader(reader, planned.Start, planned.Length()))
			require.NoError(t, err)
		}
		require.Equal(t, file.latency, time.Since(startTime))
		require.EqualValues(t, 3<<20+BlockBytes, file.loadedBytes.Load())
	})
}

func TestReadAheadOfASparsePlanCountsItsRangesInsteadOfItsGaps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, plan := newRemoteFile(), source.ReadPlan{}
		for offset := int64(0); offset < 16<<20; offset += 1 << 20 {
			plan = append(plan, source.Range{Start: offset, End: offset + 8000})
		}
		source.SetReadPlan(source.NewReader(t.Context(), file), plan)
		time.Sleep(2 * file.latency)
		require.EqualValues(t, len(plan)*BlockBytes, file.loadedBytes.Load())
	})
}

func TestDeferrablePlanStaysWithinTheReadAheadLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newRemoteFile()
		reader := source.NewReader(source.MarkDeferrable(source.LimitReadAhead(t.Context(), 2<<20)), file)
		source.SetReadPlan(reader, source.ReadPlan{{End: 6 << 20}})
		time.Sleep(2 * file.latency)
		require.EqualValues(t, 2<<20, file.loadedBytes.Load())
	})
}

func TestLoadsGrowAfterAPlanThatWasTooShort(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for overrunBytes, roundTripCount := range map[int64]time.Duration{400_000: 2, 3_000_000: 4} {
			file := newRemoteFile()
			reader, startTime := source.NewReader(source.LimitReadAhead(t.Context(), 0), file), time.Now()
			source.SetReadPlan(reader, source.ReadPlan{{End: 1_000_000}})
			for offset := int64(0); offset < 1_000_000+overrunBytes; offset += 100_000 {
				_, err := reader.ReadAt(make([]byte, 100_000), offset)
				require.NoError(t, err)
			}
			require.Equal(t, roundTripCount*file.latency, time.Since(startTime))
		}
	})
}

func TestALoadEvictsIdleBlocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file := newRemoteFile()
		for _, offset := range []int64{0, 4 << 20, 0, 8 << 20} {
			_, err := file.ReadAt(source.PreferFewRequests(source.LimitReadAhead(t.Context(), 0)), make([]byte, 100), offset)
			require.NoError(t, err)
			time.Sleep(maxIdleTime * 2 / 3)
		}
		require.EqualValues(t, 3*maxLoadBytes, file.loadedBytes.Load())
		require.EqualValues(t, 2*(maxLoadBytes+entryOverheadBytes), file.cache.GetUsedBytes())
	})
}

func TestLoadsReuseTheMemoryOfEvictedBlocks(t *testing.T) {
	file := &testFile{cache: New(4<<20, 0), data: make([]byte, 64<<20), extentBytes: 4 << 20}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := io.Copy(io.Discard, source.NewReader(t.Context(), file))
	runtime.ReadMemStats(&after)
	require.NoError(t, err)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20))
}

func TestEvictionRecyclesNoBlockThatIsBeingRead(t *testing.T) {
	file := &testFile{cache: New(1<<20, 1<<20), data: make([]byte, 8<<20), extentBytes: 4 << 20}
	_, _ = rand.NewChaCha8([32]byte{}).Read(file.data)
	var readers sync.WaitGroup
	for seed := range uint64(16) {
		readers.Go(func() {
			random, buffer := rand.New(rand.NewPCG(seed, 0)), make([]byte, 200_000)
			for range 100 {
				offset := random.Int64N(7 << 20)
				_, err := file.ReadAt(t.Context(), buffer, offset)
				assert.True(t, bytes.Equal(file.data[offset:][:len(buffer)], buffer), err)
			}
		})
	}
	readers.Wait()
}

func TestReadsAreRightUnderAnyPlan(t *testing.T) {
	data := make([]byte, 3<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	offsets := rapid.Map(rapid.Int64Range(0, 400), func(step int64) int64 { return step * 8191 })
	rapid.Check(t, func(t *rapid.T) {
		const cacheBytes = 2 << 20
		file := &testFile{cache: New(cacheBytes, offsets.Draw(t, "read-ahead")), data: data}
		file.extentBytes = 999 + offsets.Draw(t, "extent")
		reader := source.NewReader(t.Context(), file)
		for range 8 {
			var plan source.ReadPlan
			bounds := slices.Sorted(slices.Values(rapid.SliceOfNDistinct(offsets, 0, 6, rapid.ID).Draw(t, "plan")))
			for ; len(bounds) >= 2; bounds = bounds[2:] {
				plan = append(plan, source.Range{Start: bounds[0], End: bounds[1]})
			}
			source.SetReadPlan(reader, plan)
			offset, buffer := offsets.Draw(t, "offset"), make([]byte, 1+offsets.Draw(t, "length"))
			count, err := reader.ReadAt(buffer, offset)
			expected := data[min(offset, file.Size()):min(offset+int64(len(buffer)), file.Size())]
			require.True(t, bytes.Equal(expected, buffer[:count]), err)
			require.LessOrEqual(t, file.cache.GetUsedBytes(), int64(cacheBytes))
		}
	})
}
