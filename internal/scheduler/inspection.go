package scheduler

import (
	"context"
	"encoding/json"
	"errors"
	"runtime"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/demand"
	"github.com/dimora/playhead/internal/segment"
)

// GetStatus implements schedulerpb.InspectionServiceServer.
func (s *server) GetStatus(_ context.Context, _ *schedulerpb.InspectionRequest) (*schedulerpb.Document, error) {
	status := readLocked(s, s.buildStatusLocked)
	status.SumAudiences()
	encoded, err := json.Marshal(status)
	return &schedulerpb.Document{Json: encoded}, err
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

// ReportDamage implements schedulerpb.InspectionServiceServer.
func (s *server) ReportDamage(_ context.Context, request *schedulerpb.Document) (*schedulerpb.Document, error) {
	var report schedulerpb.DamageReport
	if err := json.Unmarshal(request.GetJson(), &report); err != nil {
		return nil, err
	}
	s.update(func(now time.Duration) {
		if report.Detail == "" {
			s.dispatcher.RecordRepair(report.TitleID, report.Version)
		} else {
			s.dispatcher.RecordDamage(now, report.TitleID, report.Version, errors.New(report.Detail))
		}
	})
	return &schedulerpb.Document{}, nil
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
func (s *server) buildStatusLocked() schedulerpb.SchedulerStatus {
	status, waits := s.dispatcher.BuildStatus(func() {
		s.mutex.Unlock()
		runtime.Gosched()
		s.mutex.Lock()
	})
	status.Nodes = s.listNodesLocked(status.Nodes)
	for tier, isBusy := range s.dispatcher.GetBackpressure().IsBusy {
		if isBusy {
			status.BusyTiers = append(status.BusyTiers, demand.Tier(tier).String())
		}
	}
	return schedulerpb.SchedulerStatus{Status: status, MustWaits: waits, Audiences: s.listAudiencesLocked()}
}

// listNodesLocked returns the scheduler and then its peers. A node that runs with a fault is healthy and has a detail.
func (s *server) listNodesLocked(workers []client.Node) []client.Node {
	nodes := []client.Node{{Name: s.node.Name, Role: "scheduler", Version: buildinfo.GetVersion(), IsHealthy: true}}
	if err := s.checkAcceptanceLocked(); err != nil {
		nodes[0].IsHealthy, nodes[0].IsRunning, nodes[0].Detail = false, true, err.Error()
	}
	for _, listed := range s.gateways {
		if state := s.gatewayNodes.getState(listed.name); listed.name != "" {
			nodes = append(nodes,
				client.Node{Name: listed.name, Role: "gateway", Version: state.GetVersion(), IsHealthy: true, Detail: state.GetFault()})
		}
	}
	for offset, listed := range workers {
		workers[offset].Version = s.workerNodes.getState(listed.Name).GetVersion()
	}
	workers = slices.DeleteFunc(workers, func(listed client.Node) bool {
		return s.workerNodes.getState(listed.Name).GetIsDraining()
	})
	now := time.Since(s.startedAt)
	return slices.Concat(nodes, workers,
		s.gatewayNodes.listDepartures(now, "gateway"), s.workerNodes.listDepartures(now, "worker"))
}
