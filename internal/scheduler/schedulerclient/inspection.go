package schedulerclient

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
)

const (
	inspectionTimeout = time.Second
	hotTitleCount     = 10
)

type inspectionMethod func(
	schedulerpb.InspectionServiceClient, context.Context, *schedulerpb.InspectionRequest, ...grpc.CallOption,
) (*schedulerpb.Document, error)

// Explain returns the scheduling state of one segment.
func (r *Router) Explain(ctx context.Context, key segment.Key) (explanation client.SegmentExplanation, err error) {
	err = r.inspectOwner(ctx, schedulerpb.InspectionServiceClient.ExplainSegment, key, &explanation)
	return explanation, err
}

// GetTimeline returns the Encoding and Demanded members of each track of title that the scheduler knows.
func (r *Router) GetTimeline(
	ctx context.Context, title segment.TitleVersion,
) (timelines map[segment.Track]client.TrackTimeline, err error) {
	err = r.inspectOwner(ctx, schedulerpb.InspectionServiceClient.GetTimeline, segment.Key{Title: title}, &timelines)
	return timelines, err
}

// GetStatus returns the scheduler, worker and gateway nodes and the scheduling figures, merged
// over the schedulers. An unreachable scheduler is an unhealthy node; the error is set only if all are.
func (r *Router) GetStatus(ctx context.Context) (client.Status, error) {
	parts, errs := make([]schedulerpb.SchedulerStatus, len(r.schedulers)), make([]error, len(r.schedulers))
	var group sync.WaitGroup
	for offset, scheduler := range r.schedulers {
		group.Go(func() {
			part := &parts[offset]
			errs[offset] = scheduler.inspect(ctx, schedulerpb.InspectionServiceClient.GetStatus, segment.Key{}, part)
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if errs[offset] != nil {
				part.Status.Nodes = []client.Node{{Name: cmp.Or(scheduler.name, scheduler.address), Role: "scheduler", Detail: "unreachable"}}
			}
			own := &part.Status.Nodes[0]
			own.Address, own.Detail = scheduler.address, cmp.Or(own.Detail, scheduler.reachFault)
		})
	}
	group.Wait()
	merged := mergeStatus(parts)
	if merged.HasSchedulerData = slices.Contains(errs, nil); !merged.HasSchedulerData {
		return merged, errors.New("no scheduler answers, so no segment is encoded: start one")
	}
	return merged, nil
}

// ReportDamage lists a title, whose copied segment has failed with cause, in the status of its scheduler.
func (r *Router) ReportDamage(ctx context.Context, title segment.TitleRef, cause error) {
	if owner := r.findOwner(title.TitleHash); owner != nil {
		owner.sendDamageReport(ctx, schedulerpb.DamageReport{TitleID: title.ID, Version: title.Version, Detail: cause.Error()})
	}
}

// ReportRepair sends report, which has no Detail, to all schedulers. Any of them can have owned the title.
func (r *Router) ReportRepair(ctx context.Context, report schedulerpb.DamageReport) {
	var group sync.WaitGroup
	for _, scheduler := range r.schedulers {
		group.Go(func() { scheduler.sendDamageReport(ctx, report) })
	}
	group.Wait()
}

// sendDamageReport ignores a failure, because the next observation of the title is reported again.
func (s *scheduler) sendDamageReport(ctx context.Context, report schedulerpb.DamageReport) {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	encoded, _ := json.Marshal(report) // All its members are strings in JSON.
	_, _ = schedulerpb.NewInspectionServiceClient(s.connection).ReportDamage(ctx, &schedulerpb.Document{Json: encoded})
}

func (r *Router) findOwner(titleHash uint64) *scheduler {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.findOwnerLocked(titleHash)
}

func (r *Router) inspectOwner(ctx context.Context, method inspectionMethod, key segment.Key, document any) error {
	owner := r.findOwner(key.Title.TitleHash)
	if owner == nil {
		return problem.Errorf(problem.Busy, "no scheduler is reachable")
	}
	return owner.inspect(ctx, method, key, document)
}

func (s *scheduler) inspect(ctx context.Context, method inspectionMethod, key segment.Key, document any) error {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	request := &schedulerpb.InspectionRequest{Key: key.AppendTo(nil)}
	reply, err := method(schedulerpb.NewInspectionServiceClient(s.connection), ctx, request)
	if err != nil {
		return fmt.Errorf("scheduler %s: %w", s.address, err)
	}
	return json.Unmarshal(reply.GetJson(), document)
}

func mergeStatus(parts []schedulerpb.SchedulerStatus) client.Status {
	merged := client.Status{BusyTiers: []string{}}
	for _, part := range parts {
		merged.Nodes = append(merged.Nodes, part.Status.Nodes...)
		if merged.Encoder.Name == "" {
			merged.Encoder = part.Status.Encoder
		}
		addByTier(&merged.EncodeTime.ByTier, part.Status.EncodeTime.ByTier)
		merged.EncodeTime.Total += part.Status.EncodeTime.Total
		merged.EncodeTime.Wasted += part.Status.EncodeTime.Wasted
		merged.Faults = append(merged.Faults, part.Status.Faults...)
		merged.DamagedTitles = append(merged.DamagedTitles, part.Status.DamagedTitles...)
		merged.OverdueCount += part.Status.OverdueCount
		merged.WaitingSessionCount += part.Status.WaitingSessionCount
		merged.AdmissionLimit = max(merged.AdmissionLimit, part.Status.AdmissionLimit)
		merged.MustLoad += part.Status.MustLoad
		addByTier(&merged.QueueDepth, part.Status.QueueDepth)
		merged.BusyTiers = append(merged.BusyTiers, part.Status.BusyTiers...)
	}
	addViewers(&merged, parts)
	addDeferredSessions(&merged, mergeAudiences(parts))
	merged.DamagedTitles = mergeDamagedTitles(merged.DamagedTitles)
	slices.Sort(merged.BusyTiers)
	merged.BusyTiers = slices.Compact(merged.BusyTiers)
	merged.Nodes = mergeNodes(merged.Nodes)
	for offset, listed := range merged.Nodes {
		if listed.IsHealthy {
			merged.Nodes[offset].IsHealthy, merged.Nodes[offset].IsRunning = listed.Detail == "", true
			merged.WorkerSlots += listed.Slots
			merged.BusySlots += listed.BusySlots
		}
	}
	return merged
}

// mergeDamagedTitles keeps the latest entry of each title, which has two after a failover.
func mergeDamagedTitles(titles []client.DamagedTitle) []client.DamagedTitle {
	slices.SortFunc(titles, func(left, right client.DamagedTitle) int { return cmp.Compare(left.AgeSeconds, right.AgeSeconds) })
	isListed := map[string]bool{}
	return slices.DeleteFunc(titles, func(title client.DamagedTitle) (isDuplicate bool) {
		isDuplicate, isListed[title.ID] = isListed[title.ID], true
		return isDuplicate
	})
}

// mergeNodes sorts nodes and keeps one entry for each: a healthy one if any scheduler
// reports one, because the others may be cut off, and among those one with a fault.
func mergeNodes(nodes []client.Node) []client.Node {
	healthRanks := map[bool]int{true: 0, false: 1}
	slices.SortFunc(nodes, func(left, right client.Node) int {
		return cmp.Or(cmp.Compare(left.Role, right.Role), len(left.Name)-len(right.Name),
			cmp.Compare(left.Name, right.Name), healthRanks[left.IsHealthy]-healthRanks[right.IsHealthy],
			cmp.Compare(right.Detail, left.Detail))
	})
	return slices.CompactFunc(nodes, func(left, right client.Node) bool {
		return left.Role == right.Role && left.Name == right.Name
	})
}

func addByTier[Value int64 | float64](sum *client.ByTier[Value], added client.ByTier[Value]) {
	sum.Must += added.Must
	sum.Soon += added.Soon
	sum.Background += added.Background
}
