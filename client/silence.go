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

	"golang.org/x/sync/singleflight"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// A gateway holds a request during an encode, so only a second request shows that it is silent.
	firstCheckDelay, healthCheckInterval = 250 * time.Millisecond, 400 * time.Millisecond
	// searchDelay is the age of an unanswered health check at which other gateways are checked, each for healthCheckTimeout.
	searchDelay, healthCheckTimeout = 150 * time.Millisecond, 600 * time.Millisecond
	// Once another gateway has answered, the silent one gets as long as the search took, within these bounds. A long search
	// means that the others were paused too. With the delays above, a call leaves a lost gateway after 0.75 s.
	minGracePeriod, maxGracePeriod = 350 * time.Millisecond, time.Second
	// maxDrainDuration is the time within which a gateway that shuts down completes its requests.
	maxDrainDuration = 5 * time.Second
)

// silentGatewayError ends a call to a gateway that fails a health check while gateway number responsiveIndex passes one.
type silentGatewayError struct {
	baseURL         string
	responsiveIndex int
}

func (e silentGatewayError) Error() string {
	return fmt.Sprintf("gateway %s did not answer a health check, while another gateway did", e.baseURL)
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

// comparisons lets the concurrent calls of a client share their health checks, which would multiply a slow gateway's load.
var comparisons singleflight.Group

// comparison is a result of comparisons. Its key names the address of client, which no other Client may get until it has ended.
type comparison struct {
	client     *Client
	otherIndex int
}

// detectSilence watches the call to the last of calledIndexes until ctx ends. It keeps the call if the others are as slow.
func (c *Client) detectSilence(
	ctx context.Context, cancel context.CancelCauseFunc, gateways []gateway, calledIndexes []int, hasProgress *atomic.Bool,
) {
	target, earlierIndexes := gateways[calledIndexes[len(calledIndexes)-1]], calledIndexes[:len(calledIndexes)-1]
	for answeredAt, delay := time.Now(), firstCheckDelay; wait.Sleep(ctx, delay) == nil; {
		if hasProgress.Swap(false) {
			answeredAt, delay = time.Now(), healthCheckInterval
			continue
		}
		mayBeDraining := time.Since(answeredAt) < healthCheckInterval+maxDrainDuration
		key := fmt.Sprintf("%p %v %v %t", c, target, calledIndexes, mayBeDraining)
		results := comparisons.DoChan(key, func() (any, error) {
			// The end of one call cancels no check: others wait for it, and a cancellation would close its connection.
			ctx := context.WithoutCancel(ctx)
			candidates := slices.Concat(c.listUncalledGateways(len(gateways), calledIndexes), earlierIndexes)
			other, err := c.compareGateways(ctx, gateways, target, candidates, mayBeDraining)
			if err != nil {
				time.Sleep(healthCheckInterval)
			}
			return comparison{client: c, otherIndex: other}, err
		})
		select {
		case result := <-results:
			if delay = 0; errors.Is(result.Err, errAnswered) || hasProgress.Load() {
				answeredAt = time.Now().Add(-healthCheckInterval)
			} else if result.Err == nil {
				cancel(silentGatewayError{baseURL: target.baseURL, responsiveIndex: result.Val.(comparison).otherIndex})
				return
			}
		case <-ctx.Done():
			return
		}
	}
}

// The errors of compareGateways.
var (
	errAnswered       = errors.New("the gateway has answered a health check")
	errNoReadyGateway = errors.New("no other gateway is ready")
)

// compareGateways returns one of candidates that is ready, unless target answers a health check within the grace period.
func (c *Client) compareGateways(
	ctx context.Context, gateways []gateway, target gateway, candidates []int, mayBeDraining bool,
) (other int, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	checkTarget := func() {
		err := c.checkHealth(ctx, target, "/healthz")
		if _, isResponse := errors.AsType[*Problem](err); err == nil || isResponse {
			cancel(errAnswered)
		} else if mayBeDraining && suggestsDrain(err) {
			cancel(err)
		}
	}
	go checkTarget()
	if wait.Sleep(ctx, searchDelay) != nil {
		return 0, context.Cause(ctx)
	}
	searchStartTime := time.Now()
	other, isFound := c.findReadyGateway(ctx, gateways, candidates)
	if searchDuration := time.Since(searchStartTime); isFound {
		if searchDuration > minGracePeriod {
			go checkTarget() // After a pause, the first check can be in the backoff of TCP.
		}
		_ = wait.Sleep(ctx, min(max(searchDuration, minGracePeriod), maxGracePeriod)) // The cause of ctx is the result.
	} else {
		cancel(errNoReadyGateway)
	}
	return other, context.Cause(ctx)
}

// findReadyGateway returns the first of candidates to pass a readiness check.
func (c *Client) findReadyGateway(ctx context.Context, gateways []gateway, candidates []int) (index int, isFound bool) {
	return hedge.FindResponsive(ctx, candidates, func(ctx context.Context, index int) error {
		ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
		defer cancel()
		return c.checkHealth(ctx, gateways[index], "/readyz")
	})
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
	response, err := c.sendRequest(ctx, target, http.MethodGet, path, nil, "")
	if err != nil {
		return err
	}
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	return err
}
