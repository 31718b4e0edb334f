package httpapi

import (
	"net/http"
	"net/netip"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// clientPrefixBits is the size of the IPv6 network within which one host chooses its addresses.
const clientPrefixBits = 64

// findClientAddress returns the last address on the request's path that is not a trusted proxy.
func findClientAddress(request *http.Request, trustedProxies []netip.Prefix) netip.Addr {
	peer, _ := netip.ParseAddrPort(request.RemoteAddr)
	address := peer.Addr().Unmap()
	isTrusted := func(proxies netip.Prefix) bool { return proxies.Contains(address) }
	if !slices.ContainsFunc(trustedProxies, isTrusted) {
		return address
	}
	for _, text := range slices.Backward(strings.Split(strings.Join(request.Header["X-Forwarded-For"], ","), ",")) {
		forwarded, err := netip.ParseAddr(strings.TrimSpace(text))
		if err != nil || !slices.ContainsFunc(trustedProxies, isTrusted) {
			break
		}
		address = forwarded.Unmap()
	}
	return address
}

// hashClient returns demand.Session.Client, which is equal on all gateways.
func hashClient(subject string, address netip.Addr) uint64 {
	if subject != "" {
		return xxhash.Sum64String(subject)
	}
	bytes := address.As16()
	if address.Is6() {
		return xxhash.Sum64(bytes[:clientPrefixBits/8])
	}
	return xxhash.Sum64(bytes[:])
}
