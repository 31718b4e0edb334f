package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func respondWith(status int, body string) http.HandlerFunc {
	return func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(status)
		_, _ = io.WriteString(writer, body)
	}
}

func blockUntilDisconnect(_ http.ResponseWriter, request *http.Request) {
	_, _ = io.Copy(io.Discard, request.Body)
	<-request.Context().Done()
}

func abortConnection(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }

var (
	respondAsHealthy  = respondWith(http.StatusOK, `{"ready_until_s": 6}`)
	respondAsIsolated = respondWith(http.StatusServiceUnavailable, `{"code": "busy", "isolated": true}`)
)

func TestClientLeavesAGatewayThatCannotServe(t *testing.T) {
	t.Parallel()
	for name, handler := range map[string]http.HandlerFunc{
		"isolated":          respondAsIsolated,
		"busy must window":  respondWith(http.StatusOK, `{"windows": [{"tier": "must", "status": "busy"}]}`),
		"slow or full":      respondWith(http.StatusOK, `{"prefers_other_gateway": true}`),
		"proxy error":       respondWith(http.StatusBadGateway, "<html>"),
		"broken connection": abortConnection,
		"silent":            blockUntilDisconnect,
		"silent within a body": func(writer http.ResponseWriter, request *http.Request) {
			_, _ = io.Copy(io.Discard, request.Body)
			_ = http.NewResponseController(writer).Flush()
			<-request.Context().Done()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var statementCount atomic.Int32
			api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
				if request.Method == http.MethodPut {
					statementCount.Add(1)
				}
				handler(writer, request)
			})
			api.FallbackURLs = []string{newTestClient(t, handler).BaseURL, newTestClient(t, respondAsHealthy).BaseURL}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			for range 2 {
				result, err := api.PutDemand(ctx, "session", Demand{Title: "film"})
				require.NoError(t, err)
				require.Equal(t, 6.0, result.ReadyUntilSeconds)
			}
			require.LessOrEqual(t, statementCount.Load(), int32(1))
		})
	}
}

func TestAMoveThatAGatewayPrefersLosesNoResult(t *testing.T) {
	t.Parallel()
	const accepted, deferred = `{"prefers_other_gateway": true, "ready_until_s": 2}`,
		`{"prefers_other_gateway": true, "ready_until_s": 2, "waiting": {"retry_after_s": 1}}`
	for name, testCase := range map[string]struct {
		firstBody string
		other     http.HandlerFunc
	}{
		"isolated":           {accepted, respondAsIsolated},
		"isolated, deferred": {deferred, respondAsIsolated},
		"proxy error":        {accepted, respondWith(http.StatusBadGateway, "<html>")},
		"draining":           {accepted, respondWith(http.StatusServiceUnavailable, `{"code": "busy"}`)},
		"busy must window":   {accepted, respondWith(http.StatusOK, `{"windows": [{"tier": "must", "status": "busy"}]}`)},
		"full":               {accepted, respondWith(http.StatusOK, `{"waiting": {"retry_after_s": 1}}`)},
		"mutual preference":  {accepted, respondWith(http.StatusOK, `{"prefers_other_gateway": true}`)},
		"silent":             {accepted, blockUntilDisconnect},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			api := newTestClient(t, respondWith(http.StatusOK, testCase.firstBody))
			api.FallbackURLs = []string{newTestClient(t, testCase.other).BaseURL}
			result, err := api.PutDemand(t.Context(), "session", Demand{Title: "film"})
			require.NoError(t, err)
			require.Equal(t, 2.0, result.ReadyUntilSeconds)
			require.Zero(t, atomic.LoadInt32(&api.gatewayIndex))
		})
	}
}

func TestClientMovesToTheSlowGatewayThatHasAdmittedIt(t *testing.T) {
	api := newTestClient(t, respondWith(http.StatusOK, `{"prefers_other_gateway": true, "waiting": {"retry_after_s": 1}}`))
	api.FallbackURLs = []string{newTestClient(t, respondWith(http.StatusOK, `{"prefers_other_gateway": true}`)).BaseURL}
	result, err := api.PutDemand(t.Context(), "session", Demand{Title: "film"})
	require.NoError(t, err)
	require.Nil(t, result.Waiting)
	require.EqualValues(t, 1, atomic.LoadInt32(&api.gatewayIndex))
}

func TestClientStaysOnAGatewayThatIsBusy(t *testing.T) {
	api := newTestClient(t, respondWith(http.StatusServiceUnavailable, `{"code": "busy", "waiting": true}`))
	api.FallbackURLs = []string{newTestClient(t, respondAsHealthy).BaseURL}
	_, err := api.GetTitle(t.Context(), "film")
	require.ErrorContains(t, err, "503 busy")
}

func TestClientWaitsForASlowGatewayIfNoOtherIsReady(t *testing.T) {
	t.Parallel()
	api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		time.Sleep(2*healthCheckInterval + healthCheckTimeout)
		respondAsHealthy(writer, request)
	})
	api.FallbackURLs = []string{newTestClient(t, blockUntilDisconnect).BaseURL, newTestClient(t, respondAsIsolated).BaseURL}
	_, err := api.GetTitle(t.Context(), "film")
	require.NoError(t, err)
}

func TestClientKeepsAResponseThatIsArriving(t *testing.T) {
	t.Parallel()
	api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		for range 75 {
			_, _ = io.WriteString(writer, " ")
			_ = http.NewResponseController(writer).Flush()
			time.Sleep(20 * time.Millisecond)
		}
		respondAsHealthy(writer, request)
	})
	api.FallbackURLs = []string{newTestClient(t, respondWith(http.StatusOK, "{}")).BaseURL}
	result, err := api.PutDemand(t.Context(), "session", Demand{Title: "film"})
	require.NoError(t, err)
	require.Equal(t, 6.0, result.ReadyUntilSeconds)
}

func TestClientReturnsTheProblemIfNoGatewayCanServe(t *testing.T) {
	api := newTestClient(t, respondAsIsolated)
	api.FallbackURLs = []string{newTestClient(t, abortConnection).BaseURL}
	var problem *Problem
	require.ErrorAs(t, api.DeleteSession(t.Context(), "session"), &problem)
	require.True(t, problem.IsIsolated)
}

// newMultiAddressClient returns a client with one URL, whose host name has one loopback address for each of handlers.
func newMultiAddressClient(t *testing.T, hostName string, handlers ...http.HandlerFunc) *Client {
	var addresses []netip.Addr
	port := "0"
	for index, handler := range handlers {
		addresses = append(addresses, netip.AddrFrom4([4]byte{127, 0, 77, byte(index + 1)}))
		listener, err := net.Listen("tcp", net.JoinHostPort(addresses[index].String(), port))
		require.NoError(t, err)
		_, port, _ = net.SplitHostPort(listener.Addr().String())
		server := &http.Server{Handler: handler, ReadHeaderTimeout: time.Minute}
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(func() { _ = server.Close() })
	}
	host := storeAddresses(hostKey{name: hostName, base: http.DefaultTransport.(*http.Transport)}, addresses, &resolvedHost{})
	host.resolvedAt = time.Now().Add(time.Hour) // The test sends no DNS query.
	return &Client{BaseURL: "http://" + net.JoinHostPort(hostName, port)}
}

func TestClientWithOneURLMovesToAnotherAddressOfItsHost(t *testing.T) {
	standard := http.DefaultTransport
	withoutProxy := standard.(*http.Transport).Clone()
	withoutProxy.Proxy, http.DefaultTransport = nil, withoutProxy
	defer func() { http.DefaultTransport = standard }()
	for hostName, handler := range map[string]http.HandlerFunc{
		"isolated.test": respondAsIsolated, "silent.test": blockUntilDisconnect,
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		result, err := newMultiAddressClient(t, hostName, handler, respondAsHealthy).PutDemand(ctx, "session", Demand{Title: "film"})
		cancel()
		require.NoError(t, err, hostName)
		require.Equal(t, 6.0, result.ReadyUntilSeconds)
	}
}

func TestClientFollowsAChangeOfAllAddresses(t *testing.T) {
	standard, current := http.DefaultTransport, strings.TrimPrefix(newTestClient(t, respondAsHealthy).BaseURL, "http://")
	http.DefaultTransport = &http.Transport{DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
		if strings.HasPrefix(address, "moved.test:") {
			address = strings.TrimSuffix(current, "/")
		}
		return net.Dial(network, address)
	}}
	defer func() { http.DefaultTransport = standard }()
	_, err := newMultiAddressClient(t, "moved.test", abortConnection, abortConnection).GetTitle(t.Context(), "film")
	require.NoError(t, err)
}

func TestClientDialsIPv4IfIPv6IsSilent(t *testing.T) {
	// Without /readyz, only the dial can leave the silent address.
	mux := http.NewServeMux()
	mux.Handle("/v1/", respondAsHealthy)
	standard, server := http.DefaultTransport, strings.TrimPrefix(newTestClient(t, mux.ServeHTTP).BaseURL, "http://")
	defer func() { http.DefaultTransport = standard }()
	base := &http.Transport{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
		if network == "tcp6" || strings.HasPrefix(address, "[") {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		return net.Dial(network, strings.TrimSuffix(server, "/"))
	}}
	http.DefaultTransport = base
	addresses := []netip.Addr{netip.IPv6Loopback(), netip.MustParseAddr("127.0.0.1")}
	storeAddresses(hostKey{name: "dual.test", base: base}, addresses, &resolvedHost{}).resolvedAt = time.Now().Add(time.Hour)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	_, err := (&Client{BaseURL: "http://dual.test"}).GetTitle(ctx, "film")
	require.NoError(t, err)
}

func TestCallToAHostWithOneAddressWaitsForNoLookUp(t *testing.T) {
	standardTransport, standardResolver := http.DefaultTransport, net.DefaultResolver
	defer func() { http.DefaultTransport, net.DefaultResolver = standardTransport, standardResolver }()
	var hasQuery atomic.Bool
	base := &http.Transport{DialContext: new(net.Dialer).DialContext}
	http.DefaultTransport = base
	net.DefaultResolver = &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		hasQuery.Store(true)
		<-ctx.Done()
		return nil, ctx.Err()
	}}
	addresses := []netip.Addr{netip.MustParseAddr("127.0.0.1")}
	storeAddresses(hostKey{name: "single.test", base: base}, addresses, &resolvedHost{}).resolvedAt = time.Time{}
	start := time.Now()
	require.Len(t, (&Client{BaseURL: "http://single.test"}).listGateways(t.Context()), 1)
	require.Less(t, time.Since(start), healthCheckTimeout)
	require.Eventually(t, hasQuery.Load, 10*time.Second, time.Millisecond)
}

func TestDeleteSessionReachesTheGatewayThatTheClientHasLeft(t *testing.T) {
	var isDeleted atomic.Bool
	api := newTestClient(t, func(writer http.ResponseWriter, request *http.Request) {
		if isDeleted.Store(request.Method == http.MethodDelete); request.Method == http.MethodPut {
			respondWith(http.StatusOK, `{"windows": [{"tier": "must", "status": "busy"}]}`)(writer, request)
		}
	})
	api.FallbackURLs = []string{newTestClient(t, respondAsHealthy).BaseURL}
	_, err := api.PutDemand(t.Context(), "session", Demand{Title: "film"})
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		return api.DeleteSession(t.Context(), "session") == nil && isDeleted.Load()
	}, 10*time.Second, time.Millisecond)
}
