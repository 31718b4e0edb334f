package gateway

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/gateway/capacity"
	"github.com/dimora/playhead/internal/gateway/health"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/peercache"
	"github.com/dimora/playhead/internal/gateway/sessions"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	reportInterval = time.Second
	// drainNoticeDelay lets the last report reach the schedulers before the gateway exits.
	drainNoticeDelay = 100 * time.Millisecond
)

// startReports tells the schedulers the gateway's fault. stop tells them that it has drained.
func startReports(router *schedulerclient.Router, monitor *health.Monitor) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var reporter sync.WaitGroup
	reporter.Go(func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, reportInterval) {
			router.ReportState(monitor.DescribeFault(), false)
		}
	})
	return func() {
		cancel()
		reporter.Wait()
		router.ReportState("", true)
		time.Sleep(drainNoticeDelay)
	}
}

// sampleDisks feeds forecast until ctx is done, so that the first status request already has a history.
func sampleDisks(ctx context.Context, store httpapi.Store, forecast *health.DiskForecast) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, reportInterval) {
		status, _ := store.GetStatus(ctx) // An unreachable store has no members.
		forecast.AddSamples(time.Now(), status)
	}
}

// exchangeCapacity compares the gateway with the others until ctx is done. group can be nil.
func exchangeCapacity(ctx context.Context, table *sessions.Table, group *peercache.Group, contacts httpapi.Contacts) {
	for group != nil && wait.Sleep(ctx, capacity.TickInterval) == nil {
		// An isolated gateway has no delay only because it serves nobody.
		isConnected := cmp.Or(contacts.GetClusterContext().Err(), contacts.GetSchedulerLinkContext().Err(),
			contacts.GetWorkerLinkContext().Err(), contacts.GetSourceLinkContext().Err()) == nil
		delay, isAvailable := table.GetOwnDelay()
		table.PeersHaveCapacity.Store(group.ExchangeCapacity(isConnected && table.HasSpareCapacity()))
		table.PeerDelay.Store(int64(group.ExchangeDelay(delay, isConnected && isAvailable)))
	}
}

// reportAudience tells the schedulers of the viewers of originals until ctx is done. It also updates group, which can be nil.
func reportAudience(
	ctx context.Context, router *schedulerclient.Router, table *sessions.Table, monitor *health.Monitor, group *peercache.Group,
) {
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, reportInterval) {
		audience := schedulerpb.Audience{
			ViewerCounts: table.CountOriginalViewers(), Waits: monitor.RemuxWaits.MergeWaits(),
			DeferredCount: table.EstimateWaitingCount(), RemuxLimit: table.FindRemuxLimit(),
		}
		if group == nil {
			router.ExchangeReports(ctx, audience, schedulerpb.Peer{})
		} else {
			group.UpdatePeers(ctx, router.ExchangeReports(ctx, audience, group.GetSelf()))
		}
	}
}
