package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

func requireBrowser(t *testing.T) {
	t.Helper()
	requirePrograms(t, "chromium", "node", "../web/node_modules/.bin/playwright-core")
}

// newBrowserTest returns the command that runs web/test/NAME.test.js against gatewayURL.
func newBrowserTest(t *testing.T, name, gatewayURL string, environment ...string) *exec.Cmd {
	command := newChildCommand(t, "node", "--test-reporter=spec", "../web/test/"+name+".test.js")
	command.Env = append(append(os.Environ(), "GATEWAY_URL="+gatewayURL), environment...)
	return command
}

// runBrowserTestWithKnownBug runs the script name. The subtest bugName reports any symptom that it writes to KNOWN_BUG_FILE.
func runBrowserTestWithKnownBug(t *testing.T, name, gatewayURL, bugName string) {
	t.Helper()
	symptomPath := filepath.Join(t.TempDir(), "symptom")
	require.NoError(t, newBrowserTest(t, name, gatewayURL, "KNOWN_BUG_FILE="+symptomPath).Run())
	t.Run(bugName, func(t *testing.T) {
		var symptom error
		if text, err := os.ReadFile(symptomPath); err == nil {
			symptom = errors.New(string(text))
		}
		knownbug.Report(t, symptom)
	})
}

// This test is not parallel, because it requires real-time playback without a stall.
func TestBrowserPlaysTheDemo(t *testing.T) {
	requireBrowser(t)
	directory := t.TempDir()
	runProgram(t, "make", "-C", "..", "DEMO_DIRECTORY="+directory, filepath.Join(directory, "archive"))
	// The script tests cold encodes, which the originals of these titles would avoid.
	startServer(t, newChildCommand(t, "make", "-C", "..", "DEMO_DIRECTORY="+directory, "DEMO_LISTEN=127.0.0.1:0",
		"PLAYHEAD_ORIGINAL_MAX_BITRATE=0", "demo"))
	require.NoError(t, newBrowserTest(t, "player", waitForGatewayURL(t, filepath.Join(directory, "data"))).Run())
}

func TestBrowserHandlesTokensAndErrors(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	source, keyFile := createFilmSource(t, 10*time.Second), filepath.Join(t.TempDir(), "token.keys")
	require.NoError(t, os.WriteFile(filepath.Join(source, "<b>notes.mp4"), []byte("not video"), 0o600))
	require.NoError(t, os.MkdirAll(filepath.Join(source, "course", "week"), 0o700))
	for _, name := range []string{"film.mp4", "other.mp4", "week/nested.mp4"} {
		require.NoError(t, os.Link(filepath.Join(source, "film.mp4"), filepath.Join(source, "course", name)))
	}
	runProgram(t, playheadPath, "keygen", "--kind", "token", keyFile)
	mintToken := func(scope ...string) string {
		return strings.TrimSpace(runProgram(t, playheadPath, append([]string{"token", "--token-keys", keyFile}, scope...)...))
	}
	cluster := startCluster(t, source, "--workers", "1", "--token-keys", keyFile)
	require.NoError(t, newBrowserTest(t, "access", cluster.Gateways[0], "DIRECTORY_TOKEN="+mintToken("--directory=course"),
		"TWO_DIRECTORIES_TOKEN="+mintToken("--directory=course/week", "--directory=seminar"),
		"PLAYBACK_TOKEN="+mintToken("film.mp4"), "OPERATOR_TOKEN="+mintToken("--operator")).Run())
}

func TestBrowserShowsTheCluster(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	cluster := startOperatorCluster(t, "--restart=false")
	store, err := cluster.FindNode("store-2")
	require.NoError(t, err)
	require.NoError(t, newBrowserTest(t, "cluster", cluster.Gateways[0], fmt.Sprint("STORE_PID=", store.PID)).Run())
}

func TestBrowserDoesNotFreezeAfterASeek(t *testing.T) {
	t.Parallel()
	requireBrowser(t)
	cluster := startCluster(t, createFilmSource(t, 2*time.Minute), "--workers", "1", "--original-max-bitrate", "0")
	require.NoError(t, newBrowserTest(t, "seek", cluster.Gateways[0]).Run())
}
