package e2e

import (
	"crypto/ed25519"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"
)

func TestTokensOfAnIdentityProvider(t *testing.T) {
	t.Parallel()
	source, revocations := t.TempDir(), filepath.Join(t.TempDir(), "revoked.txt")
	require.NoError(t, os.WriteFile(revocations, nil, 0o600))
	for _, directory := range []string{"open", "course", "course 2"} {
		require.NoError(t, os.Mkdir(filepath.Join(source, directory), 0o700))
		writeSampleVideo(t, filepath.Join(source, directory, "a.mp4"), 4*time.Second)
	}
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	provider := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprintf(writer, `{"keys": [{"kty": "OKP", "crv": "Ed25519", "x": %q}]}`,
			base64.RawURLEncoding.EncodeToString(publicKey))
	}))
	cluster := startCluster(t, source, "--token-jwks", provider.URL, "--token-issuer", "campus", "--revoked-tokens", revocations,
		"--public-directories", "open", "--worker-slots", "2")
	provider.Close()
	text, err := jwt.NewWithClaims(jwt.SigningMethodEdDSA, jwt.MapClaims{
		"iss": "campus", "aud": "playhead", "sub": "ada", "directory": "course", "exp": time.Now().Add(time.Hour).Unix(),
	}).SignedString(privateKey)
	require.NoError(t, err)
	formatURL := func(directory, token string) string {
		return cluster.Gateways[0] + "/v1/titles/" + directory + "~2Fa.mp4/playlist.m3u8?token=" + token
	}
	for _, url := range []string{formatURL("course", text), formatURL("open", "")} {
		frames := runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", url, "-map", "0:v:0", "-f", "framecrc", "-")
		require.Equal(t, 4*25, strings.Count(frames, "\n0,"))
	}
	getStatus := func(url string) int { return sendRequest(t, http.MethodGet, url, nil).Status }
	require.Equal(t, http.StatusForbidden, getStatus(formatURL("course~202", text)))
	require.Equal(t, http.StatusUnauthorized, getStatus(formatURL("course", "")))
	require.NoError(t, os.WriteFile(revocations, []byte("sub ada\n"), 0o600))
	require.Eventually(t, func() bool { return getStatus(formatURL("course", text)) == http.StatusUnauthorized },
		10*time.Second, 100*time.Millisecond)
	require.Equal(t, http.StatusOK, getStatus(formatURL("open", text)))
	requireNoSecretIsVisible(t, cluster)
}
