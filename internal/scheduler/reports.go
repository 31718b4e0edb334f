package scheduler

import (
	"context"
	"encoding/json"
	"maps"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
)

// audienceLifetime is the time for which the audience of a silent gateway still counts.
const audienceLifetime = 5 * time.Second

type reportedAudience struct {
	schedulerpb.Audience
	peer       schedulerpb.Peer
	receivedAt time.Duration
}

// ExchangeReports implements schedulerpb.InspectionServiceServer.
func (s *server) ExchangeReports(ctx context.Context, request *schedulerpb.Document) (*schedulerpb.Document, error) {
	var report schedulerpb.GatewayReport
	if err := json.Unmarshal(request.GetJson(), &report); err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(readLocked(s, func() (reply schedulerpb.ReportReply) {
		now := time.Since(s.startedAt)
		report.Peer.Address, _ = s.resolveAddressLocked(ctx, report.Peer.Address)
		maps.DeleteFunc(s.audiences, func(_ string, old reportedAudience) bool { return now-old.receivedAt > audienceLifetime })
		s.audiences[report.GatewayName] = reportedAudience{report.Audience, report.Peer, now}
		for _, reported := range s.audiences {
			if reported.peer.Address != "" {
				reply.Peers = append(reply.Peers, reported.peer)
			}
		}
		for name, entry := range s.gatewayNodes {
			if entry.streamCount > 0 {
				reply.GatewayNames = append(reply.GatewayNames, name)
			}
		}
		reply.Departures = schedulerpb.Departures{
			Gateways: s.gatewayNodes.exchangeDepartures(now, report.Departures.Gateways, report.DeparturesAge),
			Workers:  s.workerNodes.exchangeDepartures(now, report.Departures.Workers, report.DeparturesAge),
		}
		return reply
	}))
	return &schedulerpb.Document{Json: encoded}, err
}

func (s *server) listAudiencesLocked() map[string]schedulerpb.Audience {
	audiences := map[string]schedulerpb.Audience{}
	for name, reported := range s.audiences {
		audiences[name] = reported.Audience
	}
	return audiences
}
