package scheduler

import (
	"context"
	"encoding/json"
	"runtime"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// GetStatus implements schedulerpb.InspectionServiceServer.
func (s *server) GetStatus(_ context.Context, request *schedulerpb.InspectionRequest) (*schedulerpb.Document, error) {
	return s.buildDocument(request, func(segment.Key) any { return s.buildStatusLocked() })
}

// ExplainSegment implements schedulerpb.InspectionServiceServer.
func (s *server) ExplainSegment(_ context.Context, request *schedulerpb.InspectionRequest) (*schedulerpb.Document, error) {
	return s.buildDocument(request, func(key segment.Key) any {
		explanation := s.dispatcher.ExplainSegment(time.Since(s.startedAt), key)
		explanation.Scheduler = s.node.Name
		return explanation
	})
}

// GetTimeline implements schedulerpb.InspectionServiceServer.
func (s *server) GetTimeline(_ context.Context, request *schedulerpb.InspectionRequest) (*schedulerpb.Document, error) {
	return s.buildDocument(request, func(key segment.Key) any { return s.dispatcher.BuildTimeline(key.Title) })
}

func (s *server) buildDocument(
	request *schedulerpb.InspectionRequest, buildLocked func(segment.Key) any,
) (*schedulerpb.Document, error) {
	key, err := segment.DecodeKey(request.GetKey())
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(readLocked(s, func() any { return buildLocked(key) }))
	return &schedulerpb.Document{Json: encoded}, err
}

// buildStatusLocked releases the mutex at intervals.
func (s *server) buildStatusLocked() schedulerpb.ShardStatus {
	status := s.dispatcher.BuildStatus(func() {
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	})
	nodes := []client.Node{{Name: s.node.Name, Role: "scheduler", IsHealthy: true}}
	if err := s.checkAcceptanceLocked(); err != nil {
		nodes[0].IsHealthy, nodes[0].Detail = false, err.Error()
	}
	for _, listed := range s.gateways {
		if listed.name != "" {
			nodes = append(nodes, client.Node{Name: listed.name, Role: "gateway", IsHealthy: true})
		}
	}
	status.Nodes = append(nodes, status.Nodes...)
	for tier, isBusy := range s.dispatcher.GetAdmission().IsBusy {
		if isBusy {
			status.BusyTiers = append(status.BusyTiers, demand.Tier(tier).String())
		}
	}
	return schedulerpb.ShardStatus{Status: status, MustWaits: s.dispatcher.MergeMustWaits()}
}
