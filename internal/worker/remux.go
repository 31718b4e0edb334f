package worker

import (
	"context"
	"net"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/node"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
)

// maxConcurrentRemuxes bounds memory. It covers the latency of S3 at 300 remuxes a second.
const maxConcurrentRemuxes = 48

// Remuxer builds the segments of copied tracks. It follows executor.Executor.
type Remuxer interface {
	Remux(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error)
	Probe(ctx context.Context, title segment.TitleRef) error
}

type remuxServer struct {
	workerpb.UnimplementedRemuxServiceServer

	node                   *node.Node
	remuxer                Remuxer
	slots, probeSlot       *semaphore.Weighted
	remuxCount, remuxBytes prometheus.Counter
}

// serveRemuxes answers gateways on listener until ctx is done.
func serveRemuxes(ctx context.Context, self *node.Node, remuxer Remuxer, listener net.Listener) error {
	metrics, server := promauto.With(self.Metrics), self.Transport.NewServer()
	workerpb.RegisterRemuxServiceServer(server, &remuxServer{
		node: self, remuxer: remuxer, slots: semaphore.NewWeighted(maxConcurrentRemuxes), probeSlot: semaphore.NewWeighted(1),
		remuxCount: metrics.NewCounter(prometheus.CounterOpts{Name: "playhead_remuxes_total", Help: "Copied segments built."}),
		remuxBytes: metrics.NewCounter(prometheus.CounterOpts{Name: "playhead_remux_bytes_total", Help: "Size of those segments."}),
	})
	return rpc.Serve(ctx, server, listener)
}

// Remux implements workerpb.RemuxServiceServer.
func (s *remuxServer) Remux(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	if err := s.slots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.slots.Release(1)
	response, err := s.remuxer.Remux(ctx, request)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		s.node.Logger.Warn("remux failed", "title", request.GetTitle().GetId(),
			"track", segment.Track(request.GetTrack()).String(), "index", request.GetIndex(), "error", err)
		return &workerpb.RemuxResponse{Failure: &schedulerpb.Failure{Code: string(problem.GetCode(err)), Message: err.Error()}}, nil
	}
	s.remuxCount.Inc()
	s.remuxBytes.Add(float64(len(response.GetData())))
	return response, nil
}

// Probe implements workerpb.RemuxServiceServer.
func (s *remuxServer) Probe(ctx context.Context, title *schedulerpb.TitleRef) (*workerpb.ProbeResponse, error) {
	if err := s.probeSlot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.probeSlot.Release(1)
	return &workerpb.ProbeResponse{}, s.remuxer.Probe(ctx, title.Decode())
}
