package worker

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/worker/executor"
)

type executorFunc func(executor.Task)

func (f executorFunc) Execute(_ context.Context, task executor.Task) error {
	f(task)
	return nil
}

func TestWorkerIsBusyWhileAnEncodeLacksSlack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		monitor := &UrgencyMonitor{CoreCount: 1}
		var states []bool
		monitor.Executor = executorFunc(func(task executor.Task) {
			states = append(states, monitor.IsBusy())
			time.Sleep(4 * time.Second)
			states = append(states, monitor.IsBusy())
			task.OnEncoded(0, nil)
			states = append(states, monitor.IsBusy())
			time.Sleep(time.Minute)
		})
		require.NoError(t, monitor.Execute(t.Context(), executor.Task{
			Track: segment.NewTrack(segment.KindVideo, 0), Tier: demand.Soon, Slack: time.Second, OnEncoded: func(uint32, []byte) {},
		}))
		require.Equal(t, []bool{false, true, false, false}, append(states, monitor.IsBusy()))
	})
}

func TestOnlyTheFirstSegmentOfAClaimBlocksViewers(t *testing.T) {
	monitor := &UrgencyMonitor{CoreCount: 2}
	var states []bool
	monitor.Executor = executorFunc(func(task executor.Task) {
		states = append(states, monitor.IsBlockingViewers())
		task.OnEncoded(0, nil)
		states = append(states, monitor.IsBlockingViewers())
	})
	for _, threadCount := range []int{2, 1} {
		require.NoError(t, monitor.Execute(t.Context(), executor.Task{
			Track: segment.Track360p, IsBlocking: true, Threads: threadCount, OnEncoded: func(uint32, []byte) {},
		}))
	}
	require.Equal(t, []bool{true, false, false, false}, states)
}
