package launcher

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runScript(t *testing.T, logFile, script string) error {
	node := Node{Name: "worker-0", LogFile: logFile, Argv: []string{"sh", "-ec", script}}
	return runProcess(t.Context(), node, newNodeLog(logFile), nil, func(int) {})
}

func TestLogIsBoundedAndKeepsItsLastLine(t *testing.T) {
	directory := t.TempDir()
	logFile := filepath.Join(directory, "worker-0.log")
	err := runScript(t, logFile, fmt.Sprintf("yes | head -c %d; echo cause", 3*maxLogMebibytes<<20))
	require.ErrorContains(t, err, ":\ncause")
	require.Eventually(t, func() bool {
		entries, _ := os.ReadDir(directory)
		return len(entries) == 2
	}, time.Minute, time.Millisecond)
	info, err := os.Stat(logFile)
	require.NoError(t, err)
	require.LessOrEqual(t, info.Size(), int64(maxLogMebibytes<<20))
}

func TestNodeSurvivesAnUnwritableLog(t *testing.T) {
	regularFile := filepath.Join(t.TempDir(), "logs")
	require.NoError(t, os.WriteFile(regularFile, nil, 0o600))
	require.ErrorContains(t, runScript(t, filepath.Join(regularFile, "worker-0.log"), "seq 100000"), "exit status 0")
}
