package sourceproxy

import (
	"cmp"
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/problem"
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

// damagedSource has zeros up to intactBytes, and closes isReached at the first read beyond them.
type damagedSource struct{ isReached chan struct{} }

const intactBytes = 64 << 10

func (s damagedSource) ReadAt(buffer []byte, offset int64) (int, error) {
	if offset < intactBytes {
		return len(buffer), nil
	}
	defer close(s.isReached)
	return 0, problem.Errorf(problem.SourceDamaged, "chunk 1 is missing")
}

func TestDamageFailsOnlyAProcessThatReadsIt(t *testing.T) {
	for _, neededBytes := range []int{intactBytes, 2 * intactBytes} {
		server, err := Listen()
		require.NoError(t, err)
		proxy, err := url.Parse(strings.TrimPrefix(server.FormatVariable(), "http_proxy="))
		require.NoError(t, err)
		source := damagedSource{isReached: make(chan struct{})}
		err = server.Serve(t.Context(), io.NewSectionReader(source, 0, 1<<20), func(ctx context.Context) error {
			response, err := (&http.Client{Transport: &http.Transport{Proxy: http.ProxyURL(proxy)}}).Get(sourceURL)
			require.NoError(t, err)
			defer response.Body.Close()
			_, err = io.ReadFull(response.Body, make([]byte, neededBytes))
			<-source.isReached
			_, _ = io.Copy(io.Discard, response.Body) // The handler has returned at the end of the response.
			return cmp.Or(context.Cause(ctx), err)
		})
		if neededBytes == intactBytes {
			require.NoError(t, err)
		} else {
			require.Equal(t, problem.SourceDamaged, problem.GetCode(err))
		}
	}
}
