package client

import (
	"io"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// failedHostTransport fails the health checks of the host "first" with dialErr, and answers its other requests after delay.
type failedHostTransport struct {
	dialErr error
	delay   time.Duration
}

func (f failedHostTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if request.URL.Host == "first" && request.URL.Path == "/healthz" {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: f.dialErr}
	} else if request.URL.Host == "first" {
		select {
		case <-time.After(f.delay):
		case <-request.Context().Done():
			return nil, request.Context().Err()
		}
	}
	body := strings.NewReader(`{"name": "` + request.URL.Host + `"}`)
	return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(body)}, nil
}

func TestClientLeavesAnUnreachableGatewayAndWaitsForADrainingOne(t *testing.T) {
	for _, test := range []struct {
		failedHostTransport
		expectedHost string
		maxDuration  time.Duration
	}{
		{failedHostTransport{syscall.EHOSTUNREACH, time.Hour}, "second", time.Second},
		{failedHostTransport{syscall.ENETUNREACH, time.Hour}, "second", time.Second},
		{failedHostTransport{&net.DNSError{IsNotFound: true}, time.Hour}, "second", time.Second},
		{failedHostTransport{syscall.ECONNREFUSED, time.Hour}, "second", 6 * time.Second},
		{failedHostTransport{syscall.ECONNREFUSED, 4500 * time.Millisecond}, "first", 5 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			defer time.Sleep(time.Minute) // The last health checks outlast their call.
			api := &Client{
				BaseURL: "http://first", FallbackURLs: []string{"http://second"},
				HTTPClient: &http.Client{Transport: test.failedHostTransport},
			}
			startedAt := time.Now()
			title, err := api.GetTitle(t.Context(), "film")
			require.NoError(t, err)
			require.Equal(t, test.expectedHost, title.Name, test.dialErr)
			require.LessOrEqual(t, time.Since(startedAt), test.maxDuration, test.dialErr)
		})
	}
}
