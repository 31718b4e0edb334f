package e2e

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dimora/playhead/client"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/rpc"
)

func TestClusterWithTokensAndMutualTLS(t *testing.T) {
	t.Parallel()
	archive, secrets := writeSampleArchive(t), t.TempDir()
	tokenKeysFile, tlsDirectory := filepath.Join(secrets, "token.keys"), filepath.Join(secrets, "node")
	runProgram(t, playheadPath, "keygen", "--kind", "token", tokenKeysFile)
	runProgram(t, playheadPath, "certs", secrets)
	mintToken := func(arguments ...string) string {
		return strings.TrimSpace(runProgram(t, playheadPath, append([]string{"token", "--token-keys", tokenKeysFile}, arguments...)...))
	}
	playbackToken, otherTitleToken, operatorToken := mintToken("sealed.mp4.age"), mintToken("clear.mp4"), mintToken("--operator")
	expiredToken := mintToken("sealed.mp4.age", "--ttl", "1ns")
	cluster := startCluster(t, append(archive.getUpArguments(), "--token-keys", tokenKeysFile, "--tls-dir", tlsDirectory)...)
	gateway := &client.Client{BaseURL: cluster.Gateways[0], Token: playbackToken}
	title, err := gateway.GetTitle(t.Context(), "sealed.mp4.age")
	require.NoError(t, err)

	// ffmpeg is a stock player: it knows only the first URL.
	frames := runProgram(t, "ffmpeg", "-nostdin", "-v", "error", "-i", gateway.BaseURL+title.PlaylistURL+"?token="+playbackToken,
		"-map", "0:v:0", "-f", "framecrc", "-")
	require.Equal(t, 15*25, strings.Count(frames, "\n0,"))

	const demand = `{"title": "sealed.mp4.age", "rendition": "360p", "position_s": 0, "rate": 1}`
	for route, playbackStatus := range map[string]int{
		"GET " + title.PlaylistURL: http.StatusOK, "GET " + title.Renditions[0].FormatSegmentURL(1): http.StatusOK,
		"GET /v1/titles/sealed.mp4.age": http.StatusOK, "PUT /v1/sessions/viewer/demand": http.StatusOK,
		"GET /v1/titles": http.StatusForbidden, "GET /v1/status": http.StatusForbidden,
	} {
		for token, expected := range map[string]int{
			playbackToken: playbackStatus, operatorToken: http.StatusOK, otherTitleToken: http.StatusForbidden,
			"": http.StatusUnauthorized, expiredToken: http.StatusUnauthorized, playbackToken + "A": http.StatusUnauthorized,
		} {
			method, path, _ := strings.Cut(route, " ")
			result := sendRequest(t, method, gateway.BaseURL+path+"?token="+token, strings.NewReader(demand))
			require.Equal(t, expected, result.Status, "%s: %.200s", route, result.Body)
			require.Regexp(t, "private|no-store", result.Header.Get("Cache-Control"), route)
		}
	}
	requireMutualTLS(t, cluster, tlsDirectory)
	requireNoSecretIsVisible(t, cluster)
}

func requireMutualTLS(t *testing.T, cluster *localcluster.Cluster, tlsDirectory string) {
	for _, role := range []string{launcher.RoleStore, launcher.RoleScheduler} {
		node, err := cluster.FindNode(role + "-0")
		require.NoError(t, err)
		require.Equal(t, codes.Unimplemented, callUnknownMethod(t, node.Address, rpc.Security{TLSDirectory: tlsDirectory}))
		require.Equal(t, codes.Unavailable, callUnknownMethod(t, node.Address, rpc.Security{}))
	}
}

// callUnknownMethod returns codes.Unimplemented if the node accepts the connection.
func callUnknownMethod(t *testing.T, address string, security rpc.Security) codes.Code {
	transport, err := security.NewTransport()
	require.NoError(t, err)
	connection, err := transport.Dial(address)
	require.NoError(t, err)
	defer connection.Close()
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	return status.Code(connection.Invoke(ctx, "/test.Unknown/Call", &emptypb.Empty{}, &emptypb.Empty{}))
}

func requireNoSecretIsVisible(t *testing.T, cluster *localcluster.Cluster) {
	nodes, err := cluster.ListNodes("")
	require.NoError(t, err)
	for _, node := range nodes {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		// The prefixes of a JWT and of each kind of key.
		require.NotRegexp(t, "eyJhbGci|AGE-SECRET-KEY|PLAYHEAD-[A-Z]+-KEY|PRIVATE KEY", fmt.Sprint(node.Argv, string(log)))
	}
}

func TestCertsSucceedsAfterAFullDisk(t *testing.T) {
	t.Parallel()
	newMountNamespace(t).runScript(`mkdir disk; mount -t tmpfs -o nr_blocks=1 disk disk; program='` + playheadPath + `'
		if "$program" certs disk/tls; then exit 1; fi
		cp -r disk/tls tls; "$program" certs tls`)
}
