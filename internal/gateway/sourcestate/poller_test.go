package sourcestate

import (
	"context"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/knownbug"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/wait"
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
		for number := range 4 * MaxSourceCalls {
			polled.reloadValue(t.Context(), strconv.Itoa(number), 0)
		}
		require.NoError(t, polled.reloadValue(t.Context(), "awaited", SourceTimeout).Err)
		time.Sleep(SourceTimeout)
		require.EqualValues(t, MaxSourceCalls+1, callCount.Load())
	})
}

func TestSlowAnswerExtendsNoTimeoutDuringAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isHung atomic.Bool
		polled := newPoller(t.Context(), func(ctx context.Context, _ string, _ int) (int, error) {
			if isHung.Load() {
				return 0, wait.Sleep(ctx, time.Hour)
			}
			time.Sleep(2 * time.Second)
			source.ReportAnswer(ctx)
			return 1, nil
		})
		polled.observesAnswers, polled.isSourceReadable = true, func() bool { return !isHung.Load() }
		require.NoError(t, polled.reloadValue(t.Context(), "before", SourceTimeout).Err)
		isHung.Store(true)
		startedAt := time.Now()
		require.ErrorIs(t, polled.reloadValue(t.Context(), "during", sourceWaitTimeout).Err, errSourceTimeout)
		require.Equal(t, sourceWaitTimeout, time.Since(startedAt))
		time.Sleep(SourceTimeout)
		isHung.Store(false)
		require.NoError(t, polled.reloadValue(t.Context(), "after", sourceWaitTimeout).Err)
	})
}

// newSaturatedPoller returns a poller whose loads take 1 s, and that has found only the title "known".
// Loads of missing titles fill its queue for longer than SourceTimeout.
func newSaturatedPoller(t *testing.T) *poller[bool] {
	polled := newPoller(t.Context(), func(ctx context.Context, id string, _ bool) (bool, error) {
		return id == "known" || id == "new" || id == "listed", wait.Sleep(ctx, time.Second)
	})
	polled.isFound = func(exists bool) bool { return exists }
	polled.isListed = func(id string) bool { return id == "listed" }
	require.True(t, polled.reloadValue(t.Context(), "known", SourceTimeout).Value)
	for number := range 8 * MaxSourceCalls {
		go polled.reloadValue(t.Context(), strconv.Itoa(number), SourceTimeout)
	}
	synctest.Wait()
	return polled
}

func TestUnknownTitlesDelayNoLoadOfAFoundTitle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		require.NoError(t, newSaturatedPoller(t).reloadValue(t.Context(), "known", 2*time.Second).Err)
	})
}

func TestUnknownTitlesDelayNoFirstLoad(t *testing.T) {
	for _, flow := range []storeview.Flow{{}, {ID: 1}} {
		synctest.Test(t, func(t *testing.T) {
			polled := newSaturatedPoller(t)
			time.Sleep(time.Millisecond) // A load that gets the first free permit would otherwise end together with its timeout.
			require.NoError(t, polled.reloadValue(storeview.WithFlow(t.Context(), flow), "new", 2*time.Second).Err)
		})
	}
}

// loadDuringOwnFlood returns the error of the first load of id, whose client keeps requesting unknown titles.
func loadDuringOwnFlood(t *testing.T, id string) (err error) {
	synctest.Test(t, func(t *testing.T) {
		polled := newSaturatedPoller(t)
		for number := range 2 * MaxSourceCalls {
			time.AfterFunc(time.Millisecond, func() { polled.reloadValue(t.Context(), "later"+strconv.Itoa(number), time.Second) })
		}
		err = polled.reloadValue(t.Context(), id, 3*time.Second).Err
	})
	return err
}

func TestUnknownTitlesDelayNoFirstLoadOfTheirOwnClient(t *testing.T) {
	require.NoError(t, loadDuringOwnFlood(t, "listed"))
}

func TestUnknownTitlesDelayNoUnlistedTitleOfTheirOwnClient(t *testing.T) {
	knownbug.Expect(t, loadDuringOwnFlood(t, "new"))
}
