package worker

import (
	"context"
	"log/slog"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/worker/executor"
)

// stalledRemuxer waits for the source of every title that has an ID.
type stalledRemuxer struct{ Remuxer }

func (stalledRemuxer) Remux(
	ctx context.Context, request *workerpb.RemuxRequest, _ executor.ScanRequester,
) (*workerpb.RemuxResponse, error) {
	if stage.GetTrace(ctx).EnterStage(stage.RemuxRead); request.GetTitle().GetId() != "" {
		<-ctx.Done()
	}
	return &workerpb.RemuxResponse{}, ctx.Err()
}

func TestManyStalledTitlesLeaveRemuxesToOtherTitles(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := &worker{node: &node.Node{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}}
		server := newRemuxServer(owner, Config{Remuxer: stalledRemuxer{}, Slots: 1})
		for number := range 2 * remuxesPerCore {
			request := &workerpb.RemuxRequest{Title: &schedulerpb.TitleRef{Id: strconv.Itoa(number)}}
			go func() { _, _ = server.Remux(t.Context(), request) }()
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
		defer cancel()
		_, err := server.Remux(ctx, &workerpb.RemuxRequest{})
		require.NoError(t, err)
	})
}

func TestOnlyASpareRemuxYieldsToUrgentEncodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		owner := &worker{node: &node.Node{Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry()}}
		var isBusy bool
		server := newRemuxServer(owner, Config{Remuxer: stalledRemuxer{}, Slots: 1, IsBusy: func() bool { return isBusy }})
		var delays []time.Duration
		for _, isBusy = range []bool{false, true} {
			for _, isSpare := range []bool{false, true} {
				startTime := time.Now()
				_, err := server.Remux(t.Context(), &workerpb.RemuxRequest{IsSpare: isSpare})
				require.NoError(t, err)
				delays = append(delays, time.Since(startTime))
			}
		}
		require.Equal(t, []time.Duration{0, 0, 0, spareDelay}, delays)
		require.EqualValues(t, 2, owner.load.spareCount.Load())
	})
}
