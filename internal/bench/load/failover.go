package load

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/dimora/playhead/client"
)

// Failover names the rule by which a viewer leaves a gateway. It implements pflag.Value. See journal/peak.md.
type Failover int

const (
	// FailoverTimeout moves a session to the next gateway after a failure, or after Config.DemandTimeout without
	// an answer to its demand, and cancels all of its requests. No shipped client moves as soon.
	FailoverTimeout Failover = iota
	// FailoverClient gives each session a client.Client that lists all gateways, and leaves every move to that.
	FailoverClient
)

var failoverNames = []string{"timeout", "client"}

func (f *Failover) String() string { return failoverNames[*f] }

// Type names the value in the help of a flag.
func (*Failover) Type() string { return strings.Join(failoverNames, "|") }

// Set parses the result of String.
func (f *Failover) Set(name string) error {
	index := slices.Index(failoverNames, name)
	if index < 0 {
		return fmt.Errorf("expected one of %q", failoverNames)
	}
	*f = Failover(index)
	return nil
}

// calledIndexKey is the context key of the *atomic.Int32 that receives the index of the last gateway that a call has tried.
type calledIndexKey struct{}

// RoundTrip uses the connections of the gateway that request names.
func (g *Gateways) RoundTrip(request *http.Request) (*http.Response, error) {
	target := request.URL.String()
	root, _, isAPICall := strings.Cut(target, "/v1/")
	if !isAPICall {
		root = target[:strings.LastIndex(target, "/")] // A health check.
	}
	hasRoot := func(gateway *client.Client) bool { return strings.TrimSuffix(gateway.BaseURL, "/") == root }
	index := slices.IndexFunc(g.clients, hasRoot)
	if calledIndex, isSet := request.Context().Value(calledIndexKey{}).(*atomic.Int32); isSet && isAPICall && index >= 0 {
		calledIndex.Store(int32(index))
	}
	return g.clients[max(index, 0)].HTTPClient.Transport.RoundTrip(request)
}

// newFailoverClient returns a client of all gateways, which starts at the one that firstIndex selects.
func (g *Gateways) newFailoverClient(firstIndex int) *client.Client {
	first := g.getClient(firstIndex)
	combined := &client.Client{BaseURL: first.BaseURL, Token: first.Token, HTTPClient: &http.Client{Transport: g}}
	for offset := 1; offset < len(g.clients); offset++ {
		combined.FallbackURLs = append(combined.FallbackURLs, g.getClient(firstIndex+offset).BaseURL)
	}
	return combined
}

// sendWithClient calls send once on the session's client, which tries other gateways by itself.
func (r *replay) sendWithClient(
	ctx context.Context, session *session, exchange *Exchange, send func(context.Context, *client.Client) error,
) {
	route := session.getRoute()
	previousIndex := route.gatewayIndex % len(r.Gateways.clients)
	var calledIndex atomic.Int32
	calledIndex.Store(int32(previousIndex))
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, calledIndexKey{}, &calledIndex), HeldRequestTimeout)
	defer cancel()
	session.sendAttempt(ctx, session.client, exchange, send)
	index := int(calledIndex.Load())
	exchange.GatewayURL = r.Gateways.clients[index].BaseURL
	r.recordExchange(exchange)
	r.Balancer.recordExchange(index, exchange)
	if exchange.Err == nil && index != previousIndex && session.failOver(route, index) {
		r.Balancer.markDown(previousIndex)
	}
}
