package client

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/wait"
)

// familyFallbackDelay is the default of net.Dialer.FallbackDelay.
const familyFallbackDelay = 300 * time.Millisecond

// resolveInterval is the age at which the addresses of a host name are looked up again.
const resolveInterval = 5 * time.Second

// gateway is a URL, with the transport that selects one address of its host.
type gateway struct {
	baseURL string
	// transport is nil for that of Client.HTTPClient.
	transport *http.Transport
}

// hostKey includes the default transport, which a program can replace.
type hostKey struct {
	name string
	base *http.Transport
}

// resolvedHost is immutable. It has one transport for each of its addresses.
type resolvedHost struct {
	addresses  []netip.Addr
	transports []*http.Transport
	resolvedAt time.Time
}

// resolvedHosts maps a hostKey to its *resolvedHost. Clients share these connection pools, as they share the default one.
var resolvedHosts sync.Map

// listGateways returns BaseURL and FallbackURLs, or else BaseURL once for each address of its host.
func (c *Client) listGateways(ctx context.Context) (gateways []gateway) {
	if transports := c.findAddressTransports(ctx); len(transports) > 1 {
		for _, transport := range transports {
			gateways = append(gateways, gateway{baseURL: c.BaseURL, transport: transport})
		}
		return gateways
	}
	gateways = append(gateways, gateway{baseURL: c.BaseURL})
	for _, baseURL := range c.FallbackURLs {
		gateways = append(gateways, gateway{baseURL: baseURL})
	}
	return gateways
}

// findAddressTransports returns nil if the program or a proxy chooses the address.
func (c *Client) findAddressTransports(ctx context.Context) []*http.Transport {
	base, isStandard := http.DefaultTransport.(*http.Transport)
	if len(c.FallbackURLs) > 0 || cmp.Or(c.HTTPClient, http.DefaultClient).Transport != nil ||
		!isStandard || base.DialContext == nil {
		return nil
	}
	target, err := url.Parse(c.BaseURL)
	if err != nil || target.Hostname() == "localhost" || net.ParseIP(target.Hostname()) != nil {
		return nil
	}
	if base.Proxy != nil {
		if proxy, err := base.Proxy(&http.Request{URL: target}); proxy != nil || err != nil {
			return nil
		}
	}
	key := hostKey{name: target.Hostname(), base: base}
	host := &resolvedHost{}
	if cached, isCached := resolvedHosts.Load(key); isCached {
		host = cached.(*resolvedHost)
	}
	switch {
	case time.Since(host.resolvedAt) <= resolveInterval:
	case len(host.addresses) == 1: // The call uses the default transport, so it does not need the result.
		go resolveHost(context.WithoutCancel(ctx), key, storeAddresses(key, host.addresses, host))
	default:
		host = resolveHost(ctx, key, host)
	}
	return host.transports
}

// resolveHost keeps the addresses of previous if the look-up fails.
func resolveHost(ctx context.Context, key hostKey, previous *resolvedHost) *resolvedHost {
	ctx, cancel := context.WithTimeout(ctx, healthCheckTimeout)
	defer cancel()
	addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip", key.name)
	if err != nil {
		addresses = previous.addresses
	}
	return storeAddresses(key, addresses, previous)
}

// storeAddresses keeps the order and the connections of the addresses that previous has too.
func storeAddresses(key hostKey, addresses []netip.Addr, previous *resolvedHost) *resolvedHost {
	host := &resolvedHost{resolvedAt: time.Now()}
	for index, address := range previous.addresses {
		if slices.Contains(addresses, address) {
			host.addresses, host.transports = append(host.addresses, address), append(host.transports, previous.transports[index])
		}
	}
	for _, address := range addresses {
		if !slices.Contains(host.addresses, address) {
			host.addresses, host.transports = append(host.addresses, address), append(host.transports, newAddressTransport(key, address))
		}
	}
	resolvedHosts.Store(key, host)
	return host
}

// newAddressTransport connects to address in place of key.name. The Host header and TLS keep the name.
func newAddressTransport(key hostKey, address netip.Addr) *http.Transport {
	transport := key.base.Clone()
	transport.DialContext = func(ctx context.Context, network, target string) (net.Conn, error) {
		if name, port, _ := net.SplitHostPort(target); name == key.name {
			return key.dialAddress(ctx, address.Unmap(), port)
		}
		return key.base.DialContext(ctx, network, target)
	}
	return transport
}

// dialAddress also dials the host in the other IP family if address is silent for familyFallbackDelay.
func (k hostKey) dialAddress(ctx context.Context, address netip.Addr, port string) (net.Conn, error) {
	otherNetwork := "tcp4"
	if address.Is4() {
		otherNetwork = "tcp6"
	}
	ctx, cancel := context.WithCancel(ctx)
	fallbacks := make(chan net.Conn, 1)
	go func() {
		defer close(fallbacks)
		if wait.Sleep(ctx, familyFallbackDelay) != nil {
			return
		}
		if fallback, err := k.base.DialContext(ctx, otherNetwork, net.JoinHostPort(k.name, port)); err == nil {
			fallbacks <- fallback
			cancel()
		}
	}()
	connection, err := k.base.DialContext(ctx, "tcp", net.JoinHostPort(address.String(), port))
	cancel()
	if fallback := <-fallbacks; fallback != nil {
		if err != nil {
			return fallback, nil
		}
		_ = fallback.Close()
	}
	return connection, err
}

// getHTTPClient returns the client that reaches target.
func (c *Client) getHTTPClient(target gateway) *http.Client {
	httpClient := cmp.Or(c.HTTPClient, http.DefaultClient)
	if target.transport != nil {
		httpClient = new(*httpClient)
		httpClient.Transport = target.transport
	}
	return httpClient
}
