package httpapi

import (
	"cmp"
	"context"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/credential/keyfile"
	"github.com/dimora/playhead/internal/credential/token"
	"github.com/dimora/playhead/internal/gateway/playlist"
	"github.com/dimora/playhead/internal/gateway/titleindex"
)

func requireTokens(t testing.TB, publicDirectories ...string) func(*Config) {
	path := filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, keyfile.Create(path, token.GenerateKey()))
	tokens, err := token.NewVerifier(t.Context(), token.Config{KeysPath: path, PublicDirectories: publicDirectories}, nil)
	require.NoError(t, err)
	return func(config *Config) { config.Tokens = tokens }
}

func (h *harness) mintToken(grant token.Grant) string {
	grant.ExpiresAt = time.Now().Add(time.Minute)
	text, err := h.Tokens.Keys.Mint(grant)
	require.NoError(h, err)
	return text
}

func formatRequest(route route) (url, body string) {
	url = strings.NewReplacer(
		"{id}", filmID, "{version}", film.Version.String(), "{track}", "360p", "{file}", "0.m4s", "{session_id}", "s",
		"{job_id}", jobID, "{key_id}", firstSegmentKeyID,
	).Replace(route.path) + "?position_s=0&title=" + filmID
	body = map[string]string{
		http.MethodPut: formatDemand(`"position_s": 0`), http.MethodPost: formatJob(`"kind": "index"`),
	}[route.method]
	return url, body
}

func TestEveryRouteChecksTheToken(t *testing.T) {
	for _, route := range routes {
		runTest(t, func(h *harness) {
			h.publishSegment(0)
			h.addOriginal()
			url, body := formatRequest(route)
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
		}, requireTokens(t), encryptDelivery(t, firstSegmentKey))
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

func (h *harness) mintDirectoryToken(names ...string) string {
	directories, err := token.ParseDirectories(names)
	require.NoError(h, err)
	return h.mintToken(token.Grant{Directories: directories})
}

func TestEveryRouteChecksDirectoriesOfTokensAndPublicOnes(t *testing.T) {
	for _, route := range routes {
		for _, publicDirectory := range []string{"films", "film"} {
			runTest(t, func(h *harness) {
				h.publishSegment(0)
				h.addOriginal()
				url, body := formatRequest(route)
				isForViewers := strings.Contains(route.path, "{") && !strings.HasPrefix(route.path, "/v1/jobs")
				for text, refusal := range map[string]int{
					h.mintDirectoryToken("music", "films"): 0, h.mintDirectoryToken("*"): 0, h.mintDirectoryToken("films/a"): 403,
					h.mintToken(token.Grant{TitleID: "other"}): 403, "": 401, "invalid": 401,
				} {
					response := h.sendRequest(route.method, url+"&token="+text, body)
					if isForViewers && (refusal == 0 || publicDirectory == "films" || route.method == http.MethodDelete) {
						require.Less(h, response.Code, 300, url)
					} else {
						require.Equal(h, cmp.Or(refusal, 403), response.Code, url)
					}
					isSegment := strings.Contains(url, ".m4s") || strings.Contains(url, playlist.InitFileName)
					require.Equal(h, isSegment && publicDirectory == "films",
						strings.Contains(response.Header().Get("Cache-Control"), "public"), url)
				}
			}, requireTokens(t, publicDirectory), encryptDelivery(t, firstSegmentKey))
		}
	}
}

func TestViewersListOnlyTheirDirectories(t *testing.T) {
	var stopIndex context.CancelFunc
	runTest(t, func(h *harness) {
		defer stopIndex()
		text := h.mintDirectoryToken("films")
		for _, query := range []string{"directory=films", "directory=/films/&q=mp4", "name=films/a+b.mp4"} {
			titles := decodeResponse[client.TitleList](h, h.sendGet("/v1/titles?"+query+"&token="+text)).Titles
			require.Len(h, titles, 1)
			require.Regexp(h, "^films/", titles[0].Name)
			h.requireProblem(h.sendGet("/v1/titles?"+query), 401, "unauthorized")
		}
		require.Equal(h, 200, h.sendGet("/v1/titles?directory=open&q=mp4").Code)
		for _, query := range []string{
			"", "q=films", "directory=", "directory=films/..", "directory=films2", "directory=films&name=other.mp4",
			"directory=films&listing_id=1",
		} {
			h.requireProblem(h.sendGet("/v1/titles?"+query+"&token="+text), 403, "forbidden")
		}
	}, requireTokens(t, "open"), func(config *Config) {
		var ctx context.Context
		ctx, stopIndex = context.WithCancel(context.Background())
		config.TitleIndex = titleindex.New(ctx, directoryCatalog{"films", "films2", "open"}, 1<<20)
	})
}
