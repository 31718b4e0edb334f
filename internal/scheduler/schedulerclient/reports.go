package schedulerclient

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/histogram"
)

// reportedTitleCount exceeds hotTitleCount, because the gateways differ in their most watched titles.
const reportedTitleCount = 5 * hotTitleCount

// ExchangeReports sends audience and self to every scheduler, and keeps the departures in its answer. It returns
// the peers of all answers, ignores failures, and is not safe for concurrent use with itself.
func (r *Router) ExchangeReports(ctx context.Context, audience schedulerpb.Audience, self schedulerpb.Peer) []schedulerpb.Peer {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	hotTitles := listHotTitles(audience.ViewerCounts, reportedTitleCount)
	audience.ViewerCounts = map[string]int{}
	for _, title := range hotTitles {
		audience.ViewerCounts[title.ID] = title.ViewerCount
	}
	var group sync.WaitGroup
	peers := make([][]schedulerpb.Peer, len(r.schedulers))
	for index, scheduler := range r.schedulers {
		group.Go(func() { peers[index], _ = scheduler.exchangeReports(ctx, audience, self) })
	}
	group.Wait()
	return slices.Concat(peers...)
}

func (s *scheduler) exchangeReports(
	ctx context.Context, audience schedulerpb.Audience, self schedulerpb.Peer,
) ([]schedulerpb.Peer, error) {
	encoded, err := json.Marshal(schedulerpb.GatewayReport{
		GatewayName: s.router.config.GatewayName, Audience: audience, Peer: self,
		Departures: s.departures, DeparturesAge: time.Since(s.departuresReceivedAt),
	})
	if err != nil {
		return nil, err
	}
	reply, err := schedulerpb.NewInspectionServiceClient(s.connection).ExchangeReports(ctx, &schedulerpb.Document{Json: encoded})
	if err != nil {
		return nil, err
	}
	var decoded schedulerpb.ReportReply
	err = json.Unmarshal(reply.GetJson(), &decoded)
	s.departures, s.departuresReceivedAt = decoded.Departures, time.Now()
	return decoded.Peers, err
}

// listHotTitles returns up to maxCount titles, highest count first. It sets no names.
func listHotTitles(viewerCounts map[string]int, maxCount int) []client.HotTitle {
	ids := slices.SortedFunc(maps.Keys(viewerCounts), func(left, right string) int {
		return cmp.Or(viewerCounts[right]-viewerCounts[left], cmp.Compare(left, right))
	})
	titles := []client.HotTitle{}
	for _, id := range ids[:min(len(ids), maxCount)] {
		titles = append(titles, client.HotTitle{TitleSummary: client.TitleSummary{ID: id}, ViewerCount: viewerCounts[id]})
	}
	return titles
}

// mergeViewers combines the viewers of encodes with those of originals, whom every scheduler reports.
func mergeViewers(parts []schedulerpb.SchedulerStatus) ([]client.HotTitle, client.Distribution) {
	var waits histogram.Histogram
	viewerCounts := map[string]int{}
	for _, part := range parts {
		waits.Merge(part.MustWaits)
		for _, title := range part.Status.HotTitles {
			viewerCounts[title.ID] += title.ViewerCount
		}
	}
	for _, audience := range mergeAudiences(parts) {
		waits.Merge(audience.Waits)
		for id, count := range audience.ViewerCounts {
			viewerCounts[id] += count
		}
	}
	return listHotTitles(viewerCounts, hotTitleCount), waits.Summarize()
}

// mergeAudiences is keyed by the name of a gateway.
func mergeAudiences(parts []schedulerpb.SchedulerStatus) map[string]schedulerpb.Audience {
	audiences := map[string]schedulerpb.Audience{}
	for _, part := range parts {
		maps.Copy(audiences, part.Audiences)
	}
	return audiences
}

// remuxAdvice is keyed by schedulerpb.Audience.RemuxLimit.
var remuxAdvice = map[string]string{
	client.LimitWorkers: "remuxes fill the workers: add workers",
	client.LimitStore: "the store is the limit: add store nodes or, if the source is durable, " +
		"store no bytes of originals with --original-digest-only on the workers",
	client.LimitSource: "remuxes wait for the source: check its bandwidth and request rate, and the workers' links and CPU quotas",
}

// addDeferredSessions adds the sessions that wait on a gateway, which no scheduler knows, to status.
func addDeferredSessions(status *client.Status, audiences map[string]schedulerpb.Audience) {
	addFault := func(format string, arguments ...any) {
		status.Faults = append(status.Faults, client.Fault{Health: client.HealthOverloaded, Detail: fmt.Sprintf(format, arguments...)})
	}
	countsByLimit := map[string]int64{}
	for _, name := range slices.Sorted(maps.Keys(audiences)) {
		count, limit := audiences[name].DeferredCount, audiences[name].RemuxLimit
		if status.WaitingSessionCount += count; count > 0 && limit != "" {
			countsByLimit[limit] += count
		} else if count > 0 {
			addFault("%s is saturated, and %d sessions wait: add gateways", name, count)
		}
	}
	for _, limit := range slices.Sorted(maps.Keys(countsByLimit)) {
		status.AdmissionLimit = cmp.Or(status.AdmissionLimit, limit)
		addFault("%d sessions wait for an original, because %s", countsByLimit[limit], remuxAdvice[limit])
	}
}
