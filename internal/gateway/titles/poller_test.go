package titles

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPollerBoundsTheBytesOfTitleIDs(t *testing.T) {
	polled, prefix := newPoller[int](t.Context(), nil), strings.Repeat("a", 3000)
	for number := range 30_000 {
		polled.getLatest(prefix + strconv.Itoa(number))
	}
	polled.states.CleanUp()
	require.Less(t, polled.states.EstimatedSize()*len(prefix), 32<<20)
}

func TestPollerQueuesNoBackgroundLoadBehindOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var callCount atomic.Int64
		polled := newPoller(t.Context(), func(context.Context, string, int64) (int64, error) {
			time.Sleep(time.Second)
			return callCount.Add(1), nil
		})
		for number := range 4 * maxSourceCalls {
			polled.reloadValue(t.Context(), strconv.Itoa(number), 0)
		}
		require.NoError(t, polled.reloadValue(t.Context(), "awaited", sourceTimeout).err)
		time.Sleep(sourceTimeout)
		require.EqualValues(t, maxSourceCalls+1, callCount.Load())
	})
}
