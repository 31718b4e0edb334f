package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/wait"
)

// A gateway holds a request during an encode, so only a second request shows that it is silent.
// The sum of both durations leaves 2 s of a must segment's deadline.
const healthCheckInterval, healthCheckTimeout = 400 * time.Millisecond, 600 * time.Millisecond

// maxDrainDuration is the time within which a gateway that shuts down completes its requests.
const maxDrainDuration = 5 * time.Second

// silentGatewayError ends a call to a gateway that fails a health check while gateway number responsiveIndex passes one.
type silentGatewayError struct {
	baseURL         string
	responsiveIndex int
}

func (e silentGatewayError) Error() string {
	return fmt.Sprintf("gateway %s did not answer a health check within %s", e.baseURL, healthCheckTimeout)
}

// progressKey is the context key of the progressReader.hasProgress of a call.
type progressKey struct{}

// progressReader records that a body is arriving. On a slow link, a health check can time out behind it.
type progressReader struct {
	io.ReadCloser
	hasProgress *atomic.Bool
}

func (r progressReader) Read(buffer []byte) (int, error) {
	defer r.hasProgress.Store(true)
	return r.ReadCloser.Read(buffer)
}

// callWithFailover returns the first result of call that another gateway would not improve, or else the last response.
// A result with PrefersOtherGateway holds, and keeps its gateway, unless another gateway serves the session as well.
func callWithFailover[Result any](
	ctx context.Context, c *Client, call func(ctx context.Context, target gateway) (Result, error),
) (result Result, err error) {
	gateways := c.listGateways(ctx)
	if len(gateways) == 1 {
		return call(ctx, gateways[0])
	}
	firstIndex := atomic.LoadInt32(&c.gatewayIndex)
	index, hasResponse := int(firstIndex)%len(gateways), false
	keptRank, keptIndex := rankFailed, index
	for range gateways {
		attemptContext, cancel := context.WithCancelCause(ctx)
		var hasProgress atomic.Bool
		go c.detectSilence(attemptContext, cancel, gateways, index, &hasProgress)
		attemptResult, attemptErr := call(context.WithValue(attemptContext, progressKey{}, &hasProgress), gateways[index])
		cancel(nil)
		rank := rankStatement(attemptResult, attemptErr)
		if !needsFailover(attemptResult, attemptErr) && rank >= keptRank {
			atomic.CompareAndSwapInt32(&c.gatewayIndex, firstIndex, int32(index))
			return attemptResult, attemptErr
		}
		if ctx.Err() != nil && keptRank == rankFailed {
			return attemptResult, attemptErr
		}
		atomic.OrUint32(&c.leftGateways, 1<<(index%32))
		_, isProblem := errors.AsType[*Problem](attemptErr)
		if isResponse := isProblem || attemptErr == nil; rank > keptRank || keptRank == rankFailed && (isResponse || !hasResponse) {
			result, err, hasResponse, keptRank, keptIndex = attemptResult, attemptErr, isResponse, rank, index
		}
		index = (index + 1) % len(gateways)
		if silence, isSilent := errors.AsType[silentGatewayError](context.Cause(attemptContext)); isSilent {
			index = silence.responsiveIndex
		}
	}
	if keptRank > rankFailed {
		atomic.CompareAndSwapInt32(&c.gatewayIndex, firstIndex, int32(keptIndex))
	} else if !hasResponse && gateways[0].transport != nil {
		return call(ctx, gateway{baseURL: c.BaseURL}) // The host can have other addresses by now.
	}
	return result, err
}

// The ranks order the outcomes of a demand statement. Those of all other calls have rankFailed.
const (
	rankFailed = iota
	rankDeferred
	rankAccepted
)

func rankStatement(result any, err error) int {
	// Overload never makes a must window busy.
	isRefused := func(window WindowStatus) bool { return window.Tier == TierMust && window.Status == StatusBusy }
	if demand, isDemand := result.(*DemandResult); !isDemand || err != nil || slices.ContainsFunc(demand.Windows, isRefused) {
		return rankFailed
	} else if demand.Waiting.GetRetryDelay() > 0 {
		return rankDeferred
	}
	return rankAccepted
}

// needsFailover reports whether the outcome of a call shows a fault of its gateway.
func needsFailover(result any, err error) bool {
	if problem, isProblem := errors.AsType[*Problem](err); isProblem {
		return problem.IsIsolated || problem.Code == "" && problem.Status >= http.StatusInternalServerError
	}
	if demand, isDemand := result.(*DemandResult); isDemand && err == nil {
		return demand.PrefersOtherGateway || rankStatement(result, err) == rankFailed
	}
	return err != nil && !errors.Is(err, ErrDigestMismatch)
}

// detectSilence runs until ctx ends. It keeps the call to gateways[index] if the other gateways are as slow.
func (c *Client) detectSilence(
	ctx context.Context, cancel context.CancelCauseFunc, gateways []gateway, index int, hasProgress *atomic.Bool,
) {
	for answeredAt := time.Now(); wait.Sleep(ctx, healthCheckInterval) == nil; {
		var err error
		if !hasProgress.Swap(false) {
			err = c.checkHealth(ctx, gateways[index], "/healthz")
		}
		if _, isResponse := errors.AsType[*Problem](err); err == nil || isResponse || hasProgress.Load() {
			answeredAt = time.Now()
			continue
		} else if suggestsDrain(err) && time.Since(answeredAt) < healthCheckInterval+maxDrainDuration {
			continue
		}
		checkReadiness := func(ctx context.Context, other int) error { return c.checkHealth(ctx, gateways[other], "/readyz") }
		if other, isFound := hedge.FindResponsive(ctx, len(gateways), index, checkReadiness); isFound {
			cancel(silentGatewayError{baseURL: gateways[index].baseURL, responsiveIndex: other})
		}
	}
}

// suggestsDrain reports whether the gateway's machine has refused or closed the connection of a health check. A gateway that
// shuts down does so, and still completes its requests. So does a firewall, while the call's connection gets no error.
func suggestsDrain(err error) bool {
	if failure, isNetworkError := errors.AsType[*net.OpError](err); isNetworkError && failure.Op == "dial" {
		return errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, syscall.ECONNRESET)
	}
	return !errors.Is(err, context.DeadlineExceeded)
}

func (c *Client) checkHealth(ctx context.Context, target gateway, path string) error {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	response, err := c.sendRequest(ctx, target, http.MethodGet, path, nil, "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
