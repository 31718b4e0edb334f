package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync/atomic"
)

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
	var calledIndexes []int
	for mayBeReady := true; ; {
		calledIndexes = append(calledIndexes, index)
		attemptContext, cancel := context.WithCancelCause(ctx)
		var hasProgress atomic.Bool
		go c.detectSilence(attemptContext, cancel, gateways, calledIndexes, &hasProgress)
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
		if len(calledIndexes) == len(gateways) {
			break
		}
		if silence, isSilent := errors.AsType[silentGatewayError](context.Cause(attemptContext)); isSilent {
			index = silence.responsiveIndex
			continue
		}
		index, mayBeReady = c.selectNextGateway(ctx, gateways, calledIndexes, mayBeReady)
	}
	if keptRank > rankFailed {
		atomic.CompareAndSwapInt32(&c.gatewayIndex, firstIndex, int32(keptIndex))
	} else if !hasResponse && gateways[0].transport != nil {
		return call(ctx, gateway{baseURL: c.BaseURL}) // The host can have other addresses by now.
	}
	return result, err
}

// selectNextGateway prefers an uncalled gateway that is ready, because a call to a silent one would cost far more than a check.
// It checks none unless mayBeReady is set.
func (c *Client) selectNextGateway(
	ctx context.Context, gateways []gateway, calledIndexes []int, mayBeReady bool,
) (index int, isReady bool) {
	uncalled := c.listUncalledGateways(len(gateways), calledIndexes)
	if mayBeReady && len(uncalled) > 1 {
		ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
		defer cancel()
		if index, isReady = c.findReadyGateway(ctx, gateways, uncalled); isReady {
			return index, true
		}
	}
	return uncalled[0], false
}

// listUncalledGateways returns the indexes below gatewayCount that are not in calledIndexes, in this client's own random
// order. So the clients of a lost gateway spread evenly, and the concurrent calls of one client move to the same gateway.
func (c *Client) listUncalledGateways(gatewayCount int, calledIndexes []int) []int {
	atomic.CompareAndSwapUint32(&c.orderSeed, 0, rand.Uint32()|1)
	order := rand.New(rand.NewPCG(uint64(atomic.LoadUint32(&c.orderSeed)), 0)).Perm(gatewayCount)
	return slices.DeleteFunc(order, func(index int) bool { return slices.Contains(calledIndexes, index) })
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
