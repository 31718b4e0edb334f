package httpapi

import (
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/token"
)

func requireTokens(t testing.TB) func(*Config) {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, keyfile.Create(path, token.GenerateKey()))
	keys, err := token.Load(path)
	require.NoError(t, err)
	return func(config *Config) { config.TokenKeys = keys }
}

func (h *harness) mintToken(grant token.Grant) string {
	grant.ExpiresAt = time.Now().Add(time.Minute)
	text, err := h.TokenKeys.Mint(grant)
	require.NoError(h, err)
	return text
}

func TestEveryRouteChecksTheToken(t *testing.T) {
	for _, route := range routes {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			h.addOriginal()
			url := strings.NewReplacer(
				"{id}", filmID, "{version}", film.Version.String(), "{track}", "360p", "{file}", "0.m4s", "{session_id}", "s",
				"{job_id}", jobID,
			).Replace(route.path) + "?position_s=0&title=" + filmID
			body := map[string]string{
				http.MethodPut: formatDemand(`"position_s": 0`), http.MethodPost: formatJob(`"kind": "index"`),
			}[route.method]
			playback, operator := h.mintToken(token.Grant{TitleID: filmID}), h.mintToken(token.Grant{IsOperator: true})
			h.sendRequest(http.MethodPost, "/v1/jobs?token="+operator, formatJob(`"kind": "index"`))

			response := h.sendRequest(route.method, url, body, "Authorization", "Bearer "+operator)
			require.Less(h, response.Code, 300, url)
			require.NotContains(h, response.Header().Get("Cache-Control"), "public")
			require.NotContains(h, response.Body.String(), operator)
			h.requireProblem(h.sendRequest(route.method, url, body), 401, "unauthorized")
			h.requireProblem(h.sendRequest(http.MethodPost, url, ""), 401, "unauthorized")
			h.requireProblem(h.sendRequest(route.method, url+"&token=A"+operator, body), 401, "unauthorized")
			isForViewers := strings.Contains(route.path, "{") && !strings.HasPrefix(route.path, "/v1/jobs")
			require.Equal(h, isForViewers, h.sendRequest(route.method, url+"&token="+playback, body).Code < 300, url)
			if route.method != http.MethodDelete || !isForViewers {
				foreign := h.mintToken(token.Grant{TitleID: "other"})
				h.requireProblem(h.sendRequest(route.method, url+"&token="+foreign, body), 403, "forbidden")
			}
			time.Sleep(61 * time.Second)
			h.requireProblem(h.sendRequest(route.method, url+"&token="+operator, body), 401, "token_expired")
		}, requireTokens(t))
	}
}

func TestPlaylistsPassTheQueryTokenDown(t *testing.T) {
	runTest(t, func(h *harness) {
		query := "?session=s&token=" + h.mintToken(token.Grant{TitleID: filmID})
		require.Equal(h, 5, strings.Count(h.sendGet(filmURL+"/playlist.m3u8"+query).Body.String(), query))
		require.Equal(h, 501, strings.Count(h.sendGet(formatTrackURL(film, "playlist.m3u8"+query)).Body.String(), query))
	}, requireTokens(t))
}

func TestTokenForAnotherTitleCannotEndASession(t *testing.T) {
	runTest(t, func(h *harness) {
		own, foreign := h.mintToken(token.Grant{TitleID: filmID}), h.mintToken(token.Grant{TitleID: "other"})
		h.sendRequest(http.MethodPut, "/v1/sessions/s/demand?token="+own, formatDemand(`"position_s": 0`))
		h.sendRequest(http.MethodDelete, "/v1/sessions/s?token="+foreign, "")
		h.requireOneDemand()
		h.sendRequest(http.MethodDelete, "/v1/sessions/s?token="+own, "")
		require.Empty(h, h.schedulers.listDemands())
	}, requireTokens(t))
}

func TestPlaylistsRepeatNoLongOrInvalidToken(t *testing.T) {
	url := formatTrackURL(film, "playlist.m3u8?token=")
	runTest(t, func(h *harness) {
		require.Contains(h, h.sendGet(url+"short").Body.String(), "0.m4s?token=short\n")
		require.Contains(h, h.sendGet(url+strings.Repeat("a", 16_000)).Body.String(), "0.m4s\n")
	})
	runTest(t, func(h *harness) {
		response := h.sendGet(url+"invalid", "Authorization", "Bearer "+h.mintToken(token.Grant{TitleID: filmID}))
		require.Contains(h, response.Body.String(), "0.m4s\n")
	}, requireTokens(t))
}
