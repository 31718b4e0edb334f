package node

import (
	"bufio"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreadLogDoesNotBlockTheNode(t *testing.T) {
	const lineCount = 4000
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	defer writer.Close()
	stderr := os.Stderr
	os.Stderr = writer
	node, err := newFromConfig("store", Config{LogLevel: "info"})
	os.Stderr = stderr
	require.NoError(t, err)

	isDone := make(chan struct{})
	go func() {
		defer close(isDone)
		for range lineCount {
			node.Logger.Info(strings.Repeat("x", 1000))
		}
	}()
	select {
	case <-isDone:
	case <-time.After(30 * time.Second):
		require.Fail(t, "the logger blocked")
	}

	// Each line is either written or counted.
	require.NoError(t, reader.SetReadDeadline(time.Now().Add(30*time.Second)))
	for lines, count := bufio.NewScanner(reader), 0; count != lineCount; {
		var line struct {
			DroppedCount int `json:"line_count"`
		}
		require.True(t, lines.Scan(), "the log ends after %d lines", count)
		require.NoError(t, json.Unmarshal(lines.Bytes(), &line))
		count += max(line.DroppedCount, 1)
	}
}
