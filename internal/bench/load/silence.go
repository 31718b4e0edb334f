package load

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"github.com/dimora/playhead/internal/hedge"
	"github.com/dimora/playhead/internal/wait"
)

// A viewer looks for another gateway after searchDelay without an answer. It stays if its own one answers
// within minLead after that other one, as when both have been paused. See journal/stalls-and-failover.md.
const searchDelay, minLead = 300 * time.Millisecond, 250 * time.Millisecond

// silentGatewayError is the timeout of a request whose gateway is slower than the one with responsiveIndex.
type silentGatewayError struct{ responsiveIndex int }

func (e silentGatewayError) Error() string {
	return fmt.Sprintf("gateway %d answers, and this one does not", e.responsiveIndex)
}

func (silentGatewayError) Unwrap() error { return context.DeadlineExceeded }

// watchForSilence returns the context of a request to the gateway with index.
// It ends with a silentGatewayError from failoverTimeout on, if another gateway is ready.
func (g *Gateways) watchForSilence(ctx context.Context, index int) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	deadline := time.Now().Add(failoverTimeout)
	timer := time.AfterFunc(searchDelay, func() {
		other, isFound := hedge.FindResponsive(ctx, len(g.clients), index%len(g.clients), g.checkReadiness)
		if isFound && wait.Sleep(ctx, max(time.Until(deadline), minLead)) == nil {
			cancel(silentGatewayError{other})
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// checkReadiness outlasts ctx, because a cancellation would close the connection.
func (g *Gateways) checkReadiness(ctx context.Context, index int) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), slowDemandTimeout)
	defer cancel()
	gateway := g.clients[index]
	request, _ := http.NewRequestWithContext(ctx, http.MethodHead, strings.TrimSuffix(gateway.BaseURL, "/")+"/readyz", nil)
	response, err := gateway.HTTPClient.Do(request) // NewGateways has validated the URL.
	if err != nil {
		return err
	} else if _ = response.Body.Close(); response.StatusCode != http.StatusOK {
		return fmt.Errorf("gateway %s is not ready: %s", gateway.BaseURL, response.Status)
	}
	return nil
}
