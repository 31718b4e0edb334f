package httpapi

import (
	"net/http"
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestForwardedAddressesCountOnlyBehindTrustedProxies(t *testing.T) {
	proxies := []netip.Prefix{netip.MustParsePrefix("192.0.2.0/24")}
	for _, testCase := range []struct{ peer, header, expected string }{
		{"198.51.100.1:80", "203.0.113.9", "198.51.100.1"},
		{"192.0.2.1:80", "", "192.0.2.1"},
		{"192.0.2.1:80", "203.0.113.9, 198.51.100.1, 192.0.2.2", "198.51.100.1"},
		{"[::ffff:192.0.2.1]:80", "unknown, 2001:db8::1", "2001:db8::1"},
	} {
		request := &http.Request{RemoteAddr: testCase.peer, Header: http.Header{"X-Forwarded-For": {testCase.header}}}
		require.Equal(t, testCase.expected, findClientAddress(request, proxies).String())
	}
}

func TestAClientIsASubjectAnAddressOrAnIPv6Network(t *testing.T) {
	hash := func(subject, address string) uint64 { return hashClient(subject, netip.MustParseAddr(address)) }
	require.Equal(t, hash("ada", "192.0.2.1"), hash("ada", "192.0.2.2"))
	require.Equal(t, hash("", "2001:db8::1"), hash("", "2001:db8::2"))
	require.NotEqual(t, hash("ada", "192.0.2.1"), hash("bob", "192.0.2.1"))
	require.NotEqual(t, hash("", "192.0.2.1"), hash("", "192.0.2.2"))
}
