package sourceproxy

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyTheSourceIsServedAndOnlyWithThePassword(t *testing.T) {
	var proxy *url.URL
	sendRequest := func(target string, user *url.Userinfo) (string, error) {
		transport := &http.Transport{Proxy: http.ProxyURL(&url.URL{Scheme: "http", Host: proxy.Host, User: user})}
		response, err := (&http.Client{Transport: transport}).Get(target)
		if err != nil {
			return "", err
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		return response.Status[:3] + string(body), err
	}
	source := io.NewSectionReader(strings.NewReader("plaintext"), 0, 9)
	server, err := Listen()
	require.NoError(t, err)
	require.NoError(t, server.Serve(t.Context(), source, func(context.Context) error {
		proxy, err = url.Parse(strings.TrimPrefix(server.FormatVariable(), "http_proxy="))
		require.NoError(t, err)
		for _, testCase := range []struct {
			target   string
			user     *url.Userinfo
			expected string
		}{
			{sourceURL, proxy.User, "200plaintext"},
			{sourceURL, nil, "407"},
			{sourceURL, url.UserPassword("ffmpeg", "wrong"), "407"},
			{sourceURL + "other.ts", proxy.User, "403"},
		} {
			actual, err := sendRequest(testCase.target, testCase.user)
			require.NoError(t, err)
			require.Equal(t, testCase.expected, actual)
		}
		return nil
	}))
	_, err = sendRequest(sourceURL, proxy.User)
	require.Error(t, err, "the proxy outlives Serve")
}
