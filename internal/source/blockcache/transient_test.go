package blockcache

import (
	"bytes"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/source"
)

func TestTransientCacheLoadsAPlanAndItsNeighborsAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		file, plan := newRemoteFile(), source.Range{Start: 1 << 20, End: 3 << 20}
		ctx, release := WithTransientCache(t.Context())
		defer release()
		reader, startTime := source.NewReader(source.PreferFewRequests(ctx), file), time.Now()
		for _, read := range []source.Range{plan, {Start: plan.Start - interleaveBytes, End: plan.End + interleaveBytes}} {
			source.SetReadPlan(reader, source.ReadPlan{read})
			_, err := reader.ReadAt(make([]byte, read.Length()), read.Start)
			require.NoError(t, err)
		}
		require.Equal(t, file.latency, time.Since(startTime))
		require.Equal(t, plan.Length()+2*BlockBytes, file.loadedBytes.Load())
		require.Zero(t, file.cache.GetUsedBytes())
	})
}

func TestConsecutiveTransientCachesLoadTheirOverlapOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const segmentBytes, overlapBytes, segmentCount = 1_400_000, 130_000, 20
		file := newRemoteFile()
		file.extentBytes = 16<<20 + 100
		_, _ = rand.NewChaCha8([32]byte{}).Read(file.data)
		for index := range int64(segmentCount) {
			ctx, release := WithTransientCache(t.Context())
			reader := source.NewReader(ctx, file)
			read := source.Range{Start: index * segmentBytes, End: (index+1)*segmentBytes + overlapBytes}
			source.SetReadPlan(reader, source.ReadPlan{read})
			buffer := make([]byte, read.Length())
			_, err := reader.ReadAt(buffer, read.Start)
			require.NoError(t, err)
			require.True(t, bytes.Equal(file.data[read.Start:read.End], buffer), "segment %d", index)
			release()
		}
		require.InEpsilon(t, segmentCount*segmentBytes, file.loadedBytes.Load(), 0.02)
		require.Less(t, file.cache.GetUsedBytes(), int64(segmentBytes/2))
	})
}
