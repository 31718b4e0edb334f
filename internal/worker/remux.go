package worker

import (
	"context"
	"errors"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/fairshare"
	"github.com/dimora/playhead/internal/media"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/wait"
	"github.com/dimora/playhead/internal/worker/executor"
)

const (
	// remuxesPerCore bounds the runnable goroutines, behind which heartbeats and responses wait.
	remuxesPerCore = 64
	// minFaultInterval makes one failed read, which several remuxes share, count as one fault.
	minFaultInterval = time.Second
	// spareDelay precedes a remux with is_spare while urgent encodes need all cores. It makes gateways send fewer of
	// those, and is short enough for a viewer who joins one.
	spareDelay = 300 * time.Millisecond
)

// Remuxer builds the segments of copied tracks. It follows executor.Executor.
type Remuxer interface {
	Remux(ctx context.Context, request *workerpb.RemuxRequest, requestScan executor.ScanRequester) (*workerpb.RemuxResponse, error)
}

type remuxServer struct {
	workerpb.UnimplementedRemuxServiceServer

	*worker

	remuxer                              Remuxer
	remuxPermits                         *fairshare.Limiter[string]
	isBusy                               func() bool
	onFault                              func(message string)
	faultLimiter                         rate.Sometimes
	remuxCount, remuxBytes, declineCount prometheus.Counter
}

func newRemuxServer(owner *worker, config Config) *remuxServer {
	metrics, permitCount := promauto.With(owner.node.Metrics), int64(remuxesPerCore*max(config.Cores, config.Slots))
	return &remuxServer{
		worker: owner, remuxer: config.Remuxer, isBusy: config.IsBusy,
		remuxPermits: fairshare.NewLimiter(fairshare.NewSemaphore[string](permitCount), &fairshare.Stalls[string]{},
			fairshare.StallLimits{RetryWeight: permitCount / 2, OverflowWeight: 8 * permitCount}),
		faultLimiter: rate.Sometimes{Interval: minFaultInterval},
		remuxCount:   metrics.NewCounter(prometheus.CounterOpts{Name: "playhead_remuxes_total", Help: "Copied segments built."}),
		remuxBytes: metrics.NewCounter(
			prometheus.CounterOpts{Name: "playhead_remux_bytes_total", Help: "Size of those segments."}),
		declineCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "playhead_remuxes_declined_total", Help: "Remuxes left to another worker during urgent encodes.",
		}),
	}
}

// Remux is a workerpb.RemuxHandler.
func (s *remuxServer) Remux(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	if request.GetMayDecline() && s.isBusy() {
		s.declineCount.Inc()
		return &workerpb.RemuxResponse{IsDeclined: true}, nil
	}
	buildSegment := s.copySegment
	if request.GetAwaitedScan() != nil {
		buildSegment = s.runRequest
	} else {
		s.load.addRemux(request.GetIsSpare())
	}
	var trace stage.Trace
	trace.EnterStage(stage.RemuxQueue)
	if request.GetIsSpare() && s.isBusy() {
		_ = wait.Sleep(ctx, spareDelay) // The response is dropped below if ctx has ended.
	}
	response, err := buildSegment(stage.WithTrace(ctx, &trace), request)
	if ctx.Err() != nil {
		return nil, ctx.Err()
	} else if err != nil {
		s.node.Logger.Warn("remux failed", "title", request.GetTitle().GetId(),
			"track", segment.Track(request.GetTrack()).String(), "index", request.GetIndex(), "error", err)
		if errors.Is(err, media.ErrNeedsEncode) && len(request.GetStoredDigests()) == 0 {
			return &workerpb.RemuxResponse{NeedsEncode: true}, nil
		} else if err = convertStoreOutage(err); problem.GetCode(err) == problem.Internal && errors.Is(err, context.DeadlineExceeded) {
			err = problem.Errorf(problem.Busy, "%w", err) // The store has not answered.
		}
		return &workerpb.RemuxResponse{Failure: &schedulerpb.Failure{Code: string(problem.GetCode(err)), Message: err.Error()}}, nil
	}
	if len(response.GetSegments()) > 0 {
		response.StagesUs = new(trace.GetTimes()).EncodeMicroseconds()
	}
	for _, data := range response.GetSegments() {
		s.remuxCount.Inc()
		s.remuxBytes.Add(float64(len(data)))
	}
	return response, nil
}

func (s *remuxServer) copySegment(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	permit, err := s.remuxPermits.AcquirePermit(ctx, request.GetTitle().GetId(), 1, stage.GetTrace(ctx).GetSourceWaitTime)
	if err != nil {
		return nil, err
	}
	response, err := s.runRequest(ctx, request)
	permit.Release(err == nil)
	return response, err
}

func (s *remuxServer) runRequest(ctx context.Context, request *workerpb.RemuxRequest) (*workerpb.RemuxResponse, error) {
	track := segment.Track(request.GetTrack()).ListMembers()[0]
	return s.remuxer.Remux(ctx, request, s.newScanRequester(request.GetTitle().Decode(), track, request.GetIndex(), 0))
}

// ReportFault implements workerpb.RemuxServiceServer.
func (s *remuxServer) ReportFault(_ context.Context, failure *schedulerpb.Failure) (*workerpb.FaultResponse, error) {
	s.faultLimiter.Do(func() { s.onFault("remux: " + failure.GetMessage()) })
	return &workerpb.FaultResponse{}, nil
}
