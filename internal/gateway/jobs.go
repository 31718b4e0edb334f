package gateway

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/gateway/httpapi"
	"github.com/dimora/playhead/internal/gateway/jobs"
	"github.com/dimora/playhead/internal/gateway/prepare"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/store/storeclient"
)

const jobStatusTimeout = 2 * time.Second

// jobSource is the jobs.Source of a gateway.
type jobSource struct{ *httpapi.Config }

func (s jobSource) IsTitle(ctx context.Context, name string) (bool, error) {
	_, err := s.Catalog.GetRevision(ctx, name)
	if code := problem.GetCode(err); err == nil || code.IsPermanent() {
		return code != problem.TitleNotFound, nil
	}
	return false, err
}

func (s jobSource) ListDirectory(ctx context.Context, directory, after string) (iter.Seq[string], error) {
	if err := s.Titles.LoadMountPoints(ctx); err != nil {
		return nil, err
	}
	return s.TitleIndex.ListEntries(ctx, directory, after)
}

// addJobs sets api.Preparer and api.Jobs, which the caller must run until ctx is done.
func addJobs(ctx context.Context, api *httpapi.Config, store *storeclient.Client, profile string, failures *prepare.Failures) {
	api.Preparer = prepare.New(ctx, prepare.Config{
		Titles: api.Titles, View: api.View, Store: store, StateDemand: api.Sessions.StateDemand, Failures: failures,
		IsSourceReadable: api.Monitor.IsSourceReadable, Profile: profile, ReportRepair: api.Schedulers.ReportRepair,
	})
	api.Jobs = jobs.NewManager(jobs.Config{
		Store: store, Source: jobSource{api}, Logger: api.Logger, ProcessTitle: api.Preparer.ProcessTitle,
		IsIsolated: func() bool { return api.GetSchedulerContext().Err() != nil || api.GetSourceLinkContext().Err() != nil },
		GetCapacity: func(ctx context.Context) jobs.Capacity {
			ctx, cancel := context.WithTimeout(ctx, jobStatusTimeout)
			defer cancel()
			status, _ := api.Schedulers.GetStatus(ctx) // Without a scheduler, it has no slots.
			capacity := jobs.Capacity{SlotCount: status.WorkerSlots}
			switch {
			case status.WorkerSlots == 0:
				capacity.WaitReason = "no worker is connected"
			case store.GetBackpressure().IsBusy[demand.Background]:
				capacity.WaitReason = "the store refuses background work"
			case !api.Monitor.IsSourceReadable():
				capacity.WaitReason = "the source is unavailable"
			case slices.ContainsFunc(status.Faults, func(fault client.Fault) bool { return source.DescribesOutage(fault.Detail) }):
				capacity.WaitReason = "the workers cannot read the source"
			}
			return capacity
		},
	})
}
