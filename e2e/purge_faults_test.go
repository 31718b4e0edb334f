package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/admin"
)

// auditedCluster holds four segments of each of auditedTitles.
type auditedCluster struct {
	*localcluster.Cluster
	t             *testing.T
	tierDirectory string
	segmentPaths  map[string]string
}

var auditedTitles = []string{"synthetic-1", "synthetic-2"}

func startAuditedCluster(t *testing.T) *auditedCluster {
	c := &auditedCluster{t: t, tierDirectory: filepath.Join(t.TempDir(), "tier"), segmentPaths: map[string]string{}}
	c.Cluster = startCluster(t, buildFakeArguments("--restart=false", "--schedulers=1", "--fake-segment-bytes=200000",
		"--background-bytes-per-second=0", "--capacity=10MB", "--cold-tier", c.tierDirectory)...)
	for _, title := range auditedTitles {
		for index := range 4 {
			c.segmentPaths[title], _ = fetchCurrentSegment(t, c.Cluster, title, index)
		}
	}
	c.requireCommand("store", "wait")
	return c
}

func (c *auditedCluster) newCommand(ctx context.Context, arguments ...string) *exec.Cmd {
	return exec.CommandContext(ctx, playheadPath, append(arguments, "--data-dir", c.DataDirectory)...)
}

func (c *auditedCluster) runCommand(arguments ...string) (output, errorOutput string, err error) {
	var errorBuffer bytes.Buffer
	command := c.newCommand(c.t.Context(), arguments...)
	command.Stderr = &errorBuffer
	encoded, err := command.Output()
	return string(encoded), errorBuffer.String(), err
}

func (c *auditedCluster) requireCommand(arguments ...string) {
	runProgram(c.t, playheadPath, append(arguments, "--data-dir", c.DataDirectory)...)
}

func (c *auditedCluster) listPacks(title string) []string {
	paths, err := filepath.Glob(filepath.Join(c.tierDirectory, "*", "*", fmt.Sprintf("%016x-*", segment.HashTitle(title)), "*.pack"))
	require.NoError(c.t, err)
	return paths
}

func (c *auditedCluster) startMoves() {
	c.requireCommand("store", "retention", "--min-free-percent=90")
}

func (c *auditedCluster) moveTitles() {
	require.NoError(c.t, c.Stop())
	moveAllSegments(c.t, c.DataDirectory, buildFakeArguments("--cold-tier", c.tierDirectory)...)
	c.Cluster = startClusterIn(c.t, c.DataDirectory, buildFakeArguments("--restart=false", "--cold-tier", c.tierDirectory)...)
}

func (c *auditedCluster) hideTier() (restoreTier func()) {
	require.NoError(c.t, os.Rename(c.tierDirectory, c.tierDirectory+".unmounted"))
	return func() { require.NoError(c.t, os.Rename(c.tierDirectory+".unmounted", c.tierDirectory)) }
}

func (c *auditedCluster) restartNode(name string, arguments ...string) {
	require.NoError(c.t, c.StopNode(c.t.Context(), name, syscall.SIGKILL))
	c.startNode(name, arguments...)
}

func (c *auditedCluster) startNode(name string, arguments ...string) {
	node, err := c.StartNode(name, arguments...)
	require.NoError(c.t, err)
	waitUntilNodeIsReady(c.t, node)
}

// interruptPurge kills a purge of synthetic-2 that a fault keeps waiting, and repeats it after endFault.
func (c *auditedCluster) interruptPurge(endFault func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	command := c.newCommand(ctx, "purge", "synthetic-2")
	require.NoError(c.t, command.Start())
	require.Eventually(c.t, func() bool {
		return sendRequest(c.t, http.MethodGet, c.Gateways[0]+c.segmentPaths["synthetic-2"], nil).Status == http.StatusGone
	}, startTimeout, serverPollInterval)
	cancel()
	require.Error(c.t, command.Wait())
	endFault()
	c.requireCommand("purge", "synthetic-2")
	c.requireStatuses("synthetic-2")
}

// requireStatuses waits until the segment of each of purgedTitles answers 410, and those of the others 200.
func (c *auditedCluster) requireStatuses(purgedTitles string) {
	for title, path := range c.segmentPaths {
		expected := http.StatusOK
		if strings.Contains(purgedTitles, title) {
			expected = http.StatusGone
			require.Empty(c.t, c.listPacks(title))
		}
		require.Eventually(c.t, func() bool { return sendRequest(c.t, http.MethodGet, c.Gateways[0]+path, nil).Status == expected },
			startTimeout, serverPollInterval, "%s answers %d", title, expected)
	}
}

// auditCase is a fault, and what it leaves of auditedTitles.
type auditCase struct {
	// injectFault returns the function that ends the fault, or nil.
	injectFault func(*auditedCluster) func()
	// destroyedTitle has an unreadable segment.
	destroyedTitle string
	// purgedTitle is purged by injectFault.
	purgedTitle string
	// isUninspectable means that no title can be read.
	isUninspectable bool
	// hasUnreadableFiles keeps even an empty purge waiting, so that is a dry run. The index shows that those segments have no key.
	hasUnreadableFiles bool
}

var auditCases = map[string]auditCase{
	"unmounted tier": {isUninspectable: true, injectFault: func(c *auditedCluster) func() {
		c.moveTitles()
		return c.hideTier()
	}},
	"unmounted tier, and one node with an old copy": {isUninspectable: true, injectFault: func(c *auditedCluster) func() {
		c.moveTitles()
		oldDirectory := c.t.TempDir()
		require.NoError(c.t, os.CopyFS(oldDirectory, os.DirFS(c.tierDirectory)))
		packs, _ := filepath.Glob(filepath.Join(oldDirectory, "*", "*", "*", "*.pack"))
		for _, path := range packs {
			require.NoError(c.t, os.Remove(path))
		}
		c.restartNode("store-2", "--cold-tier", oldDirectory)
		return c.hideTier()
	}},
	"deleted pack": {destroyedTitle: "synthetic-1", injectFault: func(c *auditedCluster) func() {
		c.moveTitles()
		require.NoError(c.t, os.Remove(c.listPacks("synthetic-1")[0]))
		return nil
	}},
	"concurrent moves": {injectFault: func(c *auditedCluster) func() {
		c.startMoves()
		return nil
	}},
	"lost node": {injectFault: func(c *auditedCluster) func() {
		require.NoError(c.t, c.StopNode(c.t.Context(), "store-0", syscall.SIGKILL))
		c.requireCommand("store", "declare-lost", "1")
		c.requireCommand("store", "wait")
		return nil
	}},
	"interrupted purge": {purgedTitle: "synthetic-2", injectFault: func(c *auditedCluster) func() {
		c.moveTitles()
		c.interruptPurge(c.hideTier())
		return nil
	}},
	"interrupted purge with a node down": {purgedTitle: "synthetic-2", injectFault: func(c *auditedCluster) func() {
		require.NoError(c.t, c.StopNode(c.t.Context(), "store-0", syscall.SIGKILL))
		c.interruptPurge(func() { c.startNode("store-0") })
		return nil
	}},
	"unreadable shard files": {isUninspectable: true, hasUnreadableFiles: true, injectFault: func(c *auditedCluster) func() {
		c.requireCommand("purge", "--dry-run", "--unwatched-for=1h") // This commits the title IDs.
		hiddenPaths := map[string]string{}
		for _, name := range storeNames[:2] {
			require.NoError(c.t, c.StopNode(c.t.Context(), name, syscall.SIGTERM))
			paths, _ := filepath.Glob(filepath.Join(c.DataDirectory, name, "shards", "*"))
			for _, path := range paths { // A link to itself fails with ELOOP, also for root.
				hiddenPaths[path] = filepath.Join(c.DataDirectory, name, filepath.Base(path))
				require.NoError(c.t, errors.Join(os.Rename(path, hiddenPaths[path]), os.Symlink(path, path)))
			}
		}
		// Neither starts while the other has its shards, or it would repair its own from them.
		first, err := c.StartNode(storeNames[0])
		require.NoError(c.t, err)
		c.startNode(storeNames[1])
		waitUntilNodeIsReady(c.t, first)
		return func() {
			for path, hiddenPath := range hiddenPaths {
				require.NoError(c.t, os.Rename(hiddenPath, path))
			}
		}
	}},
	"interrupted removal": {injectFault: func(c *auditedCluster) func() {
		ctx, cancel := context.WithCancel(c.t.Context())
		command := c.newCommand(ctx, "store", "remove", "1")
		progress, err := command.StderrPipe()
		require.NoError(c.t, errors.Join(err, command.Start()))
		_, _ = progress.Read(make([]byte, 1))
		cancel()
		_ = command.Wait() // A short drain ends without a line of progress.
		c.requireCommand("store", "wait")
		return nil
	}},
	"concurrent commands against running nodes": {injectFault: func(c *auditedCluster) func() {
		var commands sync.WaitGroup
		for _, line := range []string{"store remove 1 2", "store remove 2 3", "store declare-lost 1", "store init"} {
			commands.Go(func() { assert.Error(c.t, c.newCommand(c.t.Context(), strings.Fields(line)...).Run(), line) })
		}
		return commands.Wait
	}},
	"concurrent purge": {purgedTitle: "synthetic-2", injectFault: func(c *auditedCluster) func() {
		c.moveTitles()
		command := c.newCommand(c.t.Context(), "purge", "synthetic-2")
		require.NoError(c.t, command.Start())
		return func() { require.NoError(c.t, command.Wait()) }
	}},
}

func TestPurgeAndVerifyActOnlyOnPositiveEvidence(t *testing.T) {
	t.Parallel()
	const unusedKeyID, emptySummary = "0123456789abcdef", " 0 title versions"
	for name, test := range auditCases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startAuditedCluster(t)
			endFault := test.injectFault(c)
			requireOutcome := func(isSuccess bool, arguments ...string) string {
				output, errorOutput, err := c.runCommand(arguments...)
				require.Equal(t, isSuccess, err == nil, "%v: %s%s", arguments, output, errorOutput)
				if test.isUninspectable {
					require.Contains(t, errorOutput, strings.Join(auditedTitles, ", "), arguments)
				}
				return output
			}
			isIntact := !test.isUninspectable && test.destroyedTitle == ""
			var audit admin.Audit
			require.NoError(t, json.Unmarshal([]byte(requireOutcome(isIntact, "verify", "--json")), &audit))
			require.Equal(t, test.destroyedTitle != "", audit.UnreadableCount > 0)
			require.Equal(t, test.isUninspectable, audit.UncheckedCount > 0)
			dryRunFlag := fmt.Sprint("--dry-run=", test.hasUnreadableFiles)
			if !test.hasUnreadableFiles {
				require.Contains(t, requireOutcome(isIntact, "purge", "--segment-key", unusedKeyID), emptySummary)
			}
			output := requireOutcome(!test.isUninspectable, "purge", dryRunFlag, "--unreadable")
			require.Equal(t, test.destroyedTitle != "", strings.Contains(output, "Purged 1 title"), output)
			require.Equal(t, test.destroyedTitle == "", strings.Contains(output, emptySummary), output)
			output, _, _ = c.runCommand("purge", dryRunFlag, "--unwatched-for=1h")
			require.Contains(t, output, emptySummary)
			if endFault != nil {
				endFault()
			}
			c.requireStatuses(test.destroyedTitle + test.purgedTitle)
		})
	}
}
