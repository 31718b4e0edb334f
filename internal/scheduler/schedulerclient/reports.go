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
)

// ExchangeReports sends audience and self to every scheduler, and keeps the departures in its answer. It returns
// the peers of all answers, ignores failures, and is not safe for concurrent use with itself.
func (r *Router) ExchangeReports(ctx context.Context, audience schedulerpb.Audience, self schedulerpb.Peer) []schedulerpb.Peer {
	ctx, cancel := context.WithTimeout(ctx, inspectionTimeout)
	defer cancel()
	audience.KeepHotTitles()
	var group sync.WaitGroup
	peers, gatewayNames := make([][]schedulerpb.Peer, len(r.schedulers)), make([][]string, len(r.schedulers))
	for index, scheduler := range r.schedulers {
		group.Go(func() {
			reply, _ := scheduler.exchangeReports(ctx, audience, self)
			peers[index], gatewayNames[index] = reply.Peers, reply.GatewayNames
		})
	}
	if group.Wait(); r.config.OnGateways != nil {
		r.config.OnGateways(r.config.GatewayName, slices.Concat(gatewayNames...))
	}
	return slices.Concat(peers...)
}

func (s *scheduler) exchangeReports(
	ctx context.Context, audience schedulerpb.Audience, self schedulerpb.Peer,
) (decoded schedulerpb.ReportReply, _ error) {
	encoded, err := json.Marshal(schedulerpb.GatewayReport{
		GatewayName: s.router.config.GatewayName, Audience: audience, Peer: self,
		Departures: s.departures, DeparturesAge: time.Since(s.departuresReceivedAt),
	})
	if err != nil {
		return decoded, err
	}
	reply, err := schedulerpb.NewInspectionServiceClient(s.connection).ExchangeReports(ctx, &schedulerpb.Document{Json: encoded})
	if err != nil {
		return decoded, err
	}
	err = json.Unmarshal(reply.GetJson(), &decoded)
	s.departures, s.departuresReceivedAt = decoded.Departures, time.Now()
	return decoded, err
}

// addViewers combines the viewers of encodes with those of originals, from the scheduler that hears the most gateways.
func addViewers(status *client.Status, parts []schedulerpb.SchedulerStatus) {
	compareAudienceCounts := func(a, b schedulerpb.SchedulerStatus) int { return len(a.Audiences) - len(b.Audiences) }
	reported := slices.MaxFunc(parts, compareAudienceCounts).Viewers
	viewers, waits := schedulerpb.Audience{ViewerCounts: map[string]int{}}, reported.Waits
	maps.Copy(viewers.ViewerCounts, reported.ViewerCounts)
	for _, part := range parts {
		waits.Merge(part.MustWaits)
		for _, title := range part.Status.HotTitles {
			viewers.ViewerCounts[title.ID] += title.ViewerCount
		}
	}
	status.MustWait, status.HotTitles = waits.Summarize(), []client.HotTitle{}
	for _, id := range viewers.SortTitles()[:min(len(viewers.ViewerCounts), hotTitleCount)] {
		title := client.HotTitle{TitleSummary: client.TitleSummary{ID: id}, ViewerCount: viewers.ViewerCounts[id]}
		status.HotTitles = append(status.HotTitles, title)
	}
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
