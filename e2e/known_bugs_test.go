package e2e

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/knownbug"
)

const knownBugTimeout = 7 * time.Minute

// TestKnownBugs runs the script of each open bug. Those in knownbugs/timing show their bug only at times.
func TestKnownBugs(t *testing.T) {
	t.Parallel()
	knownIssues, err := os.ReadFile("../docs/known-issues.md")
	require.NoError(t, err)
	for pattern, endTest := range map[string]func(knownbug.Test, error){
		"knownbugs/*.py":        knownbug.Expect,
		"knownbugs/timing/*.py": knownbug.Report,
	} {
		scripts, err := filepath.Glob(pattern)
		require.NoError(t, err)
		for _, script := range scripts {
			name := strings.TrimSuffix(filepath.Base(script), ".py")
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				require.True(t, strings.Contains(string(knownIssues), "`"+name+"`"), "docs/known-issues.md must list %s", name)
				endTest(t, runBugScript(t, script))
			})
		}
	}
}

// runBugScript returns the symptom that script reports with exit status 1, or nil after exit status 0.
// The script has its own network and process namespaces, so that no firewall rule, mount or process outlives it.
func runBugScript(t *testing.T, script string) (symptom error) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("the scripts of known bugs need root, for namespaces and firewall rules")
	}
	requirePrograms(t, "unshare", "ip", "python3")
	text, err := os.ReadFile(script)
	require.NoError(t, err)
	if strings.Contains(string(text), `"nft"`) {
		if output, err := exec.Command("unshare", "--net", "nft", "add", "table", "inet", "faults").CombinedOutput(); err != nil {
			t.Skipf("%s needs nftables: %v: %s", script, err, output)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), knownBugTimeout)
	defer cancel()
	checkout, err := filepath.Abs("..")
	require.NoError(t, err)
	// The workers of nginx run as another user.
	directory := t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	command := exec.CommandContext(ctx, "unshare", "--net", "--pid", "--mount-proc", "--kill-child",
		"sh", "-c", `ip link set lo up || exit 2; python3 -B "$0"; exit $?`, script)
	command.Env = append(os.Environ(), "PYTHONPATH="+filepath.Join(checkout, "e2e/knownbugs/support"),
		"PLAYHEAD_SRC="+checkout, "PLAYHEAD_BIN="+filepath.Dir(playheadPath), "TMPDIR="+directory)
	outputBytes, err := command.CombinedOutput()
	if err == nil {
		return nil
	}
	// Python and unshare also exit with 1 after an error of their own.
	output := strings.TrimSpace(string(outputBytes))
	lastLine := output[strings.LastIndexByte(output, '\n')+1:]
	isBug := command.ProcessState.ExitCode() == 1 && strings.HasPrefix(lastLine, "BUG")
	require.True(t, isBug, "the set-up of %s failed: %v\n%s", script, err, output)
	return errors.New(lastLine)
}
