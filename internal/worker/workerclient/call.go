package workerclient

import (
	"context"
	"errors"
	"maps"
	"math"
	"net/http/httptrace"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/stage"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// maxFailureCount is the number of workers that must report a failure before the caller gets it. Every
	// failure can be that of one worker, with an outdated or damaged copy of the source or without a key.
	maxFailureCount = 3
	// maxDeclineCount is the number of workers that may pass a request on.
	maxDeclineCount = 2
	// maxFailedSegments and failureLifetime bound Pool.failedWorkers.
	maxFailedSegments, failureLifetime = 10_000, 10 * time.Second
	// expectedRemuxTime is the duration for hedge.Run. It covers the authentication of a chunk, which a hedge cannot shorten.
	expectedRemuxTime = 240 * time.Millisecond
	// A request that found no hedge credit moves to the next worker after timeoutLatencyRatio times the mean latency.
	timeoutLatencyRatio, minRequestTimeout = 10, 1500 * time.Millisecond
	// timeoutsPerSecond is the rate of Pool.timeoutBudget.
	timeoutsPerSecond = 2
	// A request leaves a stalled worker from minStalledWait on. That and its timeout are checked at timeoutCheckInterval.
	minStalledWait, timeoutCheckInterval = 750 * time.Millisecond, 250 * time.Millisecond
	// A mean of slowTransferTime for the bodies of all responses shows that the gateway's own link or CPU is their limit.
	slowTransferTime = 100 * time.Millisecond
	// slowStartRoundCount is the number of round trips that TCP needs for a usual segment on an idle network.
	slowStartRoundCount = 8
)

var errNoWorkerLeft = errors.New("no further worker is reachable")

// remuxCall asks each worker at most once for one segment. It is safe for concurrent use.
type remuxCall struct {
	pool        *Pool
	request     *workerpb.RemuxRequest
	key         segment.Key
	routingHash uint64
	// scanning is the latest worker whose response had a pending scan.
	scanning atomic.Pointer[worker]
	// transferCount is the number of responses that are arriving.
	transferCount atomic.Int32

	// failedEarlier holds the workers that failed in earlier calls. They are asked last.
	failedEarlier []*worker

	mutex        sync.Mutex
	asked        []*worker
	failures     map[*worker]*schedulerpb.Failure
	declineCount int
	lastFailure  error
	// declined is asked again if no other worker is left.
	declined *worker
	// unanswered lists the requests that have had no response, in the order of their start.
	unanswered []sentRequest
}

type sentRequest struct {
	member      *worker
	startTime   time.Time
	answerCount int64
}

// sendHedged returns neither a response nor an error if no worker answers.
func (p *Pool) sendHedged(
	ctx context.Context, request *workerpb.RemuxRequest, key segment.Key, routingHash uint64,
) (*workerpb.RemuxResponse, error) {
	call := &remuxCall{pool: p, request: request, key: key, routingHash: routingHash, failures: map[*worker]*schedulerpb.Failure{}}
	if failed, _ := p.failedWorkers.GetIfPresent(key); p.selectWorker(routingHash, failed) != nil {
		call.failedEarlier = failed
	}
	response, err := call.runHedged(ctx)
	p.recordDeclines(call.declineCount)
	switch {
	case response.GetPendingScan() != nil:
		if err := call.waitForScan(ctx, response.GetPendingScan()); err != nil {
			return nil, err
		}
		return p.sendHedged(ctx, request, key, routingHash)
	case err == nil:
		for member, failure := range call.failures {
			// The first two are states of the cluster, which a quarantine would make worse. The last is one of the title.
			if !slices.Contains([]problem.Code{problem.Busy, problem.StoreFull, problem.SourceDamaged}, problem.Code(failure.GetCode())) {
				go member.reportFault(failure)
			}
		}
		return response, nil
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case len(call.failures) == 1 && len(call.unanswered) > 0 && problem.GetCode(call.lastFailure).IsPermanent():
		return nil, problem.Errorf(problem.Busy, "no second worker has answered to confirm a failure: %s", call.lastFailure.Error())
	default:
		return nil, p.reportDamage(ctx, request, call.lastFailure)
	}
}

// reportDamage returns failure.
func (p *Pool) reportDamage(ctx context.Context, request *workerpb.RemuxRequest, failure error) error {
	if problem.GetCode(failure) == problem.SourceDamaged && p.OnDamage != nil {
		p.OnDamage(ctx, request.GetTitle().Decode(), failure)
	}
	return failure
}

// waitForScan returns nil when the request should be repeated. The wait is neither hedged nor counted as the worker's latency.
func (c *remuxCall) waitForScan(ctx context.Context, pending *workerpb.Scan) error {
	request := proto.CloneOf(c.request)
	for request.AwaitedScan = pending; request.GetAwaitedScan() != nil; {
		pollContext, cancel := context.WithTimeout(ctx, minRequestTimeout)
		// After an error, the repeated request finds a worker that answers.
		response, _ := c.scanning.Load().callRemux(pollContext, request)
		if cancel(); response.GetFailure() != nil {
			return problem.Errorf(problem.Code(response.GetFailure().GetCode()), "%s", response.GetFailure().GetMessage())
		}
		request.AwaitedScan = response.GetPendingScan()
	}
	return context.Cause(ctx)
}

// reportFault lets the schedulers quarantine a worker that fails where others succeed.
func (w *worker) reportFault(failure *schedulerpb.Failure) {
	ctx, cancel := context.WithTimeout(context.Background(), minRequestTimeout)
	defer cancel()
	_, _ = workerpb.NewRemuxServiceClient(w.connection).ReportFault(ctx, failure) // Its next failure is reported again.
}

// runHedged hedges a slow hedge too.
func (c *remuxCall) runHedged(ctx context.Context) (*workerpb.RemuxResponse, error) {
	// hedgeCount excludes the hedges that have failed.
	var hedgeCount atomic.Int32
	runAttempt := func(ctx context.Context, isHedge bool) (*workerpb.RemuxResponse, error) {
		if isHedge && c.waitsForOwnLink() {
			return nil, errNoWorkerLeft
		} else if isHedge {
			hedgeCount.Add(1)
			response, err := c.runHedged(ctx)
			if err != nil {
				hedgeCount.Add(-1)
			}
			return response, err
		}
		for member := c.takeNextWorker(); member != nil && ctx.Err() == nil; member = c.takeNextWorker() {
			if response, err := c.sendRequest(ctx, member); response.GetFailure() != nil {
				c.recordFailure(member, response.GetFailure())
			} else if response.GetIsDeclined() {
				c.recordDecline(member)
			} else if err == nil {
				return response, nil
			}
		}
		// A failure of the first attempt would cancel the hedges. The success of one ends ctx.
		for hedgeCount.Load() > 0 && !c.hasConfirmedFailure() && ctx.Err() == nil {
			_ = wait.Sleep(ctx, workerPollInterval)
		}
		return nil, errNoWorkerLeft
	}
	return hedge.Run(ctx, &c.pool.remuxHedging, expectedRemuxTime, runAttempt)
}

// waitsForOwnLink reports whether another worker would only add bytes to a full link.
func (c *remuxCall) waitsForOwnLink() bool {
	return c.transferCount.Load() > 0 && time.Duration(c.pool.meanTransferTime.Load()) > slowTransferTime
}

// traceTransfer returns the context of one request, and the function that ends its transfer and returns its duration.
func (c *remuxCall) traceTransfer(ctx context.Context) (_ context.Context, endTransfer func() time.Duration) {
	var startTime atomic.Pointer[time.Time]
	ended := &time.Time{}
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() {
			if startTime.CompareAndSwap(nil, new(time.Now())) {
				c.transferCount.Add(1)
				if hook, hasHook := ctx.Value(overdueHookKey{}).(overdueHook); hasHook {
					time.AfterFunc(hook.delay+c.pool.getPathLatency(), func() {
						if startTime.Load() != ended {
							hook.call()
						}
					})
				}
			}
		}}), func() (bodyTime time.Duration) {
			if started := startTime.Swap(ended); started != nil {
				c.transferCount.Add(-1)
				bodyTime = time.Since(*started)
				addSample(&c.pool.meanTransferTime, bodyTime)
			}
			return bodyTime
		}
}

// subtractPathLatency returns the positive Result.TransferTime of a call that has spent transferTime, which includes bodyTime.
func (p *Pool) subtractPathLatency(transferTime, bodyTime time.Duration) time.Duration {
	if roundTrip, least := int64(max(transferTime-bodyTime, 1)), p.minRoundTrip.Load(); least == 0 || roundTrip < least {
		p.minRoundTrip.CompareAndSwap(least, roundTrip)
	}
	return max(transferTime-p.getPathLatency(), 1)
}

func (p *Pool) getPathLatency() time.Duration {
	return slowStartRoundCount * time.Duration(p.minRoundTrip.Load())
}

func (c *remuxCall) hasConfirmedFailure() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.failures) >= maxFailureCount
}

func (c *remuxCall) takeNextWorker() (next *worker) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.failures) < maxFailureCount {
		if next = c.selectPreferredWorker(); next == nil {
			next, c.declined = c.declined, nil
		}
		if next == nil {
			next = c.pool.selectWorker(c.routingHash, c.asked)
		}
		c.asked = append(c.asked, next)
	}
	return next
}

// selectPreferredWorker returns a worker outside asked and failedEarlier, or nil. The caller holds mutex.
func (c *remuxCall) selectPreferredWorker() *worker {
	return c.pool.selectWorker(c.routingHash, slices.Concat(c.asked, c.failedEarlier))
}

// isUnhedged reports whether only one request is in progress, although another worker is reachable.
func (c *remuxCall) isUnhedged() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.asked) == len(c.failures)+c.declineCount+1 && c.selectPreferredWorker() != nil
}

// shouldLeave reports whether the request that member got at startTime should move to the next worker.
// A delay of the store or the source holds later requests too, and another worker would only repeat the work.
func (c *remuxCall) shouldLeave(member *worker, startTime time.Time, timeout time.Duration) bool {
	if c.waitsForOwnLink() {
		return false
	} else if c.pool.isStalled(member) && c.hasUnstalledAlternative() {
		return true
	}
	latest := c.pool.latestAnsweredStart.Load()
	isOvertaken := latest != nil && latest.Sub(startTime) > timeout/3
	return time.Since(startTime) >= timeout && c.isUnhedged() && (isOvertaken || c.pool.timeoutBudget.TakeCredit(1) > 0)
}

// hasUnstalledAlternative is false while a hedge is in progress on a worker that is not stalled.
func (c *remuxCall) hasUnstalledAlternative() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	next := c.selectPreferredWorker()
	return next != nil && !c.pool.isStalled(next) &&
		!slices.ContainsFunc(c.unanswered, func(sent sentRequest) bool { return !c.pool.isStalled(sent.member) })
}

// buildRequest lets a worker decline unless an earlier one was slow or has failed.
func (c *remuxCall) buildRequest() *workerpb.RemuxRequest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	request := proto.CloneOf(c.request)
	request.MayDecline = c.declineCount < maxDeclineCount && len(c.asked) == c.declineCount+1 && len(c.failedEarlier) == 0 &&
		c.pool.hasFewDeclines() && c.pool.selectWorker(c.routingHash, c.asked) != nil
	return request
}

func (c *remuxCall) recordDecline(member *worker) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.declined, c.declineCount = member, c.declineCount+1
}

func (c *remuxCall) recordFailure(member *worker, failure *schedulerpb.Failure) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.failures[member] = failure
	c.pool.failedWorkers.Set(c.key, slices.AppendSeq(slices.Clip(c.failedEarlier), maps.Keys(c.failures)))
	// A transient failure takes precedence, because a retry on that worker may succeed.
	if c.lastFailure == nil || problem.GetCode(c.lastFailure).IsPermanent() {
		c.lastFailure = problem.Errorf(problem.Code(failure.GetCode()), "%s", failure.GetMessage())
	}
}

func (c *remuxCall) recordRequest(member *worker) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.unanswered = append(c.unanswered, sentRequest{member, time.Now(), member.answerCount.Load()})
}

// recordResponse marks the requests that a copied segment has overtaken as stalled.
func (c *remuxCall) recordResponse(member *worker, response *workerpb.RemuxResponse) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.unanswered, func(sent sentRequest) bool { return sent.member == member })
	if response.GetFailure() == nil && !response.GetIsDeclined() {
		member.answerCount.Add(1)
		for _, sent := range c.unanswered[:index] {
			sent.member.latestStall.Store(&stalledRequest{latencySample{time.Since(sent.startTime), time.Now()}, sent.answerCount})
		}
	}
	c.unanswered = slices.Delete(c.unanswered, index, index+1)
}

func (c *remuxCall) sendRequest(ctx context.Context, member *worker) (response *workerpb.RemuxResponse, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	startTime, wasStalled := time.Now(), c.pool.stalls.IsMarked(c.key.Title)
	c.recordRequest(member)
	defer func() {
		if response != nil {
			c.recordResponse(member, response)
		}
		// The repeated wait of a stalled title says nothing about the worker.
		if !response.GetIsDeclined() && (!wasStalled || len(response.GetSegments()) > 0) {
			if c.pool.recordLatency(member, time.Since(startTime)); response != nil {
				c.pool.recordAnswer(startTime, len(response.GetSegments()) > 0)
			}
		}
	}()
	timeout := max(timeoutLatencyRatio*time.Duration(c.pool.meanLatency.Load()), minRequestTimeout)
	defer time.AfterFunc(minStalledWait, func() {
		for ctx.Err() == nil && !c.shouldLeave(member, startTime, timeout) {
			_ = wait.Sleep(ctx, timeoutCheckInterval)
		}
		cancel()
	}).Stop()
	var hasResponse atomic.Bool
	permit, err := member.callPermits.AcquirePermit(ctx, c.key.Title, 1, func() time.Duration {
		if hasResponse.Load() {
			return 0
		}
		return math.MaxInt64
	})
	if err != nil {
		return nil, err
	}
	trace, sentAt := stage.GetTrace(ctx), time.Now()
	callContext, endTransfer := c.traceTransfer(
		httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: func() { hasResponse.Store(true) }}))
	response, err = member.callRemux(callContext, c.buildRequest())
	permit.Release(err == nil && response.GetFailure() == nil && !response.GetIsDeclined())
	if bodyTime := endTransfer(); response.GetStagesUs() != nil {
		times, callTime := stage.DecodeTimes(response.GetStagesUs()), time.Since(sentAt)
		trace.AddRemux(times, callTime)
		times[stage.RemuxTransfer] = c.pool.subtractPathLatency(callTime-times.ComputeTotal(), bodyTime)
		response.StagesUs = times.EncodeMicroseconds()
	}
	if err == nil {
		c.pool.silentCheckCount.Store(0)
	}
	if response.GetPendingScan() != nil {
		c.scanning.Store(member)
	}
	return response, err
}
