package workerclient

import (
	"context"
	"slices"
	"time"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/encoder"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// routingPeriod is the media time of a title that goes to one worker, which then has its index
	// and source blocks cached. It is short enough to spread a popular title over many workers.
	routingPeriod = time.Minute
	// maxFailureCount is the number of workers that must report a failure before the caller gets it. Every
	// failure can be that of one worker, with an outdated or damaged copy of the source or without a key.
	maxFailureCount = 3
	// maxFailedSegments bounds Pool.failedWorkers.
	maxFailedSegments = 10_000
	// replacementHedgeDelay leaves a second worker time to start its encode before the request times out.
	replacementHedgeDelay = 5 * time.Second
	// workerPollInterval applies while no worker is reachable.
	workerPollInterval = 50 * time.Millisecond
	probeTimeout       = 8 * time.Second
)

// Remux returns the segment of request, which starts at position, and whether this call made it ready.
// It tries other workers while they are slow or unreachable, until ctx is done.
// After encoder.ErrNeedsEncode, the caller repeats the request with ShouldEncode.
func (p *Pool) Remux(
	ctx context.Context, request *workerpb.RemuxRequest, position time.Duration,
) (built storeclient.Object, isCommitted bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	key := request.GetTitle().Decode().Key(segment.Track(request.GetTrack()), request.GetIndex())
	routingHash := uint64(key.Title.Version) + uint64(position/routingPeriod)
	if request.GetShouldEncode() {
		routingHash += uint64(key.Index) // Consecutive replacements are encoded in parallel.
	}
	for err == nil {
		var response *workerpb.RemuxResponse
		if response, err = p.sendHedged(ctx, request, key, routingHash); response.GetNeedsEncode() {
			return built, false, encoder.ErrNeedsEncode
		} else if response != nil {
			built, err = p.openResponse(key, response)
			return built, response.GetIsCommitted(), err
		} else if err == nil {
			err = wait.Sleep(ctx, workerPollInterval)
		}
	}
	return built, false, err
}

func (p *Pool) openResponse(key segment.Key, response *workerpb.RemuxResponse) (built storeclient.Object, err error) {
	if built.Data, built.IsSealed = response.GetData(), response.GetIsSealed(); built.IsSealed && p.unsealer == nil {
		err = problem.Errorf(problem.WrongKey, "%s is sealed and no segment key is configured", key)
	} else if built.IsSealed {
		built.Data, err = p.unsealer.OpenInPlace(key, built.Data)
	}
	built.Digest = segment.ComputeDigest(built.Data)
	return built, err
}

// sendHedged asks each worker at most once. It returns neither a response nor an error if none answers.
func (p *Pool) sendHedged(
	ctx context.Context, request *workerpb.RemuxRequest, key segment.Key, routingHash uint64,
) (*workerpb.RemuxResponse, error) {
	failed, _ := p.failedWorkers.GetIfPresent(key)
	if p.selectWorker(routingHash, failed) == nil {
		failed = nil
	}
	asked := slices.Clone(failed)
	var lastFailure error
	responses, pendingCount, failureCount := make(chan workerResponse), 0, 0
	hedgeDelay := p.computeHedgeDelay()
	if request.GetShouldEncode() {
		hedgeDelay = replacementHedgeDelay
	}
	for {
		if next := p.selectWorker(routingHash, asked); next != nil {
			asked, pendingCount = append(asked, next), pendingCount+1
			go p.sendRequest(ctx, next, request, responses)
		} else if pendingCount == 0 {
			return nil, lastFailure
		}
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(hedgeDelay):
			hedgeDelay *= 2
		case response := <-responses:
			pendingCount--
			if failure := response.GetFailure(); failure != nil {
				failed = append(slices.Clip(failed), response.member)
				p.failedWorkers.Set(key, failed)
				// A transient failure takes precedence, because a retry on that worker may succeed.
				if lastFailure == nil || problem.GetCode(lastFailure).IsPermanent() {
					lastFailure = problem.Errorf(problem.Code(failure.GetCode()), "%s", failure.GetMessage())
				}
				if failureCount++; failureCount == maxFailureCount {
					return nil, lastFailure
				}
			} else if response.RemuxResponse != nil {
				return response.RemuxResponse, nil
			}
		}
	}
}

// workerResponse has no RemuxResponse if the call failed.
type workerResponse struct {
	*workerpb.RemuxResponse
	member *worker
}

func (p *Pool) sendRequest(
	ctx context.Context, member *worker, request *workerpb.RemuxRequest, responses chan<- workerResponse,
) {
	startTime := time.Now()
	var response *workerpb.RemuxResponse
	if service := workerpb.NewRemuxServiceClient(member.connection); request.GetShouldEncode() {
		response, _ = service.Remux(ctx, request) // An encode must neither delay copies nor count as their latency.
	} else {
		if member.callSlots.Acquire(ctx, 1) == nil {
			response, _ = service.Remux(ctx, request)
			member.callSlots.Release(1)
		}
		p.recordLatency(member, time.Since(startTime))
	}
	select {
	case responses <- workerResponse{response, member}:
	case <-ctx.Done():
	}
}

// StartProbe asks a worker to probe title at once, unless such a call is in progress. The caller also demands the probe.
func (p *Pool) StartProbe(title segment.TitleRef) {
	p.probes.DoChan(title.String(), func() (any, error) {
		member := p.selectWorker(uint64(title.Version), nil)
		if member == nil {
			return nil, nil
		}
		ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
		defer cancel()
		return workerpb.NewRemuxServiceClient(member.connection).Probe(ctx, schedulerpb.EncodeTitleRef(title))
	})
}
