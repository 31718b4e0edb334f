package load

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/bench/trace"
	"github.com/dimora/playhead/internal/problem"
	"github.com/dimora/playhead/internal/profile"
)

const (
	// HeldRequestTimeout exceeds the 8 s for which a gateway holds a request.
	HeldRequestTimeout = 12 * time.Second
	dialTimeout        = 2 * time.Second
	maxIdleConnections = 1 << 14
	// statusLeadTime is how long before a fixed start time the status is read.
	statusLeadTime = 200 * time.Millisecond
)

// Gateways is the set of gateways of one cluster.
type Gateways struct {
	clients []*client.Client
}

// NewGateways validates baseURLs. token is empty for a cluster without access control.
func NewGateways(baseURLs []string, token string) (*Gateways, error) {
	if len(baseURLs) == 0 {
		return nil, errors.New("--gateway lists no URL")
	}
	gateways := &Gateways{}
	for _, baseURL := range baseURLs {
		if parsed, err := url.Parse(baseURL); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
			return nil, fmt.Errorf("--gateway is %q, expected a URL such as http://127.0.0.1:8080", baseURL)
		}
		gateways.clients = append(gateways.clients, newClient(baseURL, token, nil))
	}
	return gateways, nil
}

func newClient(baseURL, token string, localAddress net.Addr) *client.Client {
	transport := &http.Transport{
		DialContext:         discardingDialer{&net.Dialer{Timeout: dialTimeout, LocalAddr: localAddress}}.DialContext,
		MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true,
	}
	pools := connectionPools{playing: transport, waiting: transport.Clone()}
	return &client.Client{BaseURL: baseURL, Token: token, HTTPClient: &http.Client{Transport: pools}}
}

// newClientFrom returns a client of the first gateway that connects from localIP, or from any address if that is empty.
func (g *Gateways) newClientFrom(localIP string) *client.Client {
	return newClient(g.clients[0].BaseURL, g.clients[0].Token, &net.TCPAddr{IP: net.ParseIP(localIP)})
}

// Close closes the idle connections.
func (g *Gateways) Close() {
	for _, gateway := range g.clients {
		gateway.HTTPClient.CloseIdleConnections()
	}
}

// ListClients returns the client of each gateway.
func (g *Gateways) ListClients() []*client.Client { return g.clients }

// GetStatus returns the status from the first gateway that answers.
func (g *Gateways) GetStatus(ctx context.Context) (status *client.Status, err error) {
	err = g.callAny(ctx, 0, func(ctx context.Context, gateway *client.Client) (err error) {
		status, err = gateway.GetStatus(ctx)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("get the cluster status: %w", err)
	}
	return status, nil
}

func (g *Gateways) getTitle(ctx context.Context, title *trace.Title) (document *client.Title, err error) {
	err = g.callAny(ctx, int(title.Index), func(ctx context.Context, gateway *client.Client) (err error) {
		document, err = gateway.GetTitle(ctx, title.ID)
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("resolve title %.80q: %w", title.ID, err)
	}
	return document, nil
}

// callAny tries each gateway once, from the one that firstIndex selects, until call succeeds.
func (g *Gateways) callAny(ctx context.Context, firstIndex int, call func(context.Context, *client.Client) error) (err error) {
	for attempt := range g.clients {
		attemptCtx, cancel := context.WithTimeout(ctx, HeldRequestTimeout)
		err = call(attemptCtx, g.getClient(firstIndex+attempt))
		cancel()
		if err == nil {
			break
		}
	}
	return err
}

func (g *Gateways) getClient(index int) *client.Client { return g.clients[index%len(g.clients)] }

func isBusy(err error) bool {
	response, isResponse := errors.AsType[*client.Problem](err)
	return isResponse && response.Code == string(problem.Busy)
}

// needsFailover reports whether another gateway may do better. Overload causes
// neither an isolated response nor a busy must window.
func (e *Exchange) needsFailover() bool {
	if e.Err == nil {
		return e.DemandResult != nil && slices.ContainsFunc(e.DemandResult.Windows, func(window client.WindowStatus) bool {
			return window.Tier == client.TierMust && window.Status == client.StatusBusy
		})
	}
	response, _ := errors.AsType[*client.Problem](e.Err)
	return !isBusy(e.Err) || response.IsIsolated
}

func convertSettings(settings client.EncoderSettings) profile.Settings {
	converted := profile.Settings{
		Name: settings.Name, FakeCost: trace.ConvertSeconds(settings.FakeCostSeconds), FakeSlowRatio: settings.FakeSlowRatio,
	}
	for _, seconds := range settings.FakeGOPSeconds {
		converted.FakeGOPs = append(converted.FakeGOPs, trace.ConvertSeconds(seconds))
	}
	return converted
}
