package blockcache

import (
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
