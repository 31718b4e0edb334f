package gateway

import (
	"bufio"
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStalledAccessLogBlocksNeitherRequestsNorTheExit(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "access.log")
	require.NoError(t, syscall.Mkfifo(path, 0o600))
	reader, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer reader.Close()
	accessLog, flush, err := openAccessLog(path, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	const lineBytes = 16 << 10
	require.Eventually(t, func() bool {
		for range 3 * maxAccessLogBacklogBytes / lineBytes {
			accessLog.Info(strings.Repeat("a", lineBytes))
		}
		flush()
		return true
	}, 30*time.Second, time.Millisecond)
	lines := bufio.NewScanner(reader)
	for range 100 {
		require.True(t, lines.Scan() && json.Valid(lines.Bytes()))
	}
}
