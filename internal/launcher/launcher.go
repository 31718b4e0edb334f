// Package launcher starts and supervises a whole cluster on one machine, with
// one child process for each node.
package launcher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/dimora/playhead/internal/freeport"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/wait"
)

const (
	minRestartDelay = 50 * time.Millisecond
	maxRestartDelay = 5 * time.Second
	// progressInterval is the time between reports of what start-up waits for.
	progressInterval = 10 * time.Second
)

// Config describes the cluster to run.
type Config struct {
	// Executable and DataDirectory are absolute paths.
	Executable    string
	DataDirectory string
	// Listen is the address of the first gateway.
	Listen string
	// NodeCounts holds the number of nodes of each role. Zero store nodes means
	// as many as DataDirectory already has.
	NodeCounts map[string]int
	// RoleArguments holds extra arguments for the nodes of each role.
	RoleArguments map[string][]string
	Environment   []string
	// ShouldRestart starts a node again whenever it exits.
	ShouldRestart bool
	// ConnectToStore returns a client of the store nodes at addresses.
	ConnectToStore func(addresses []string) (*admin.Client, error)
	// Output receives messages for the operator.
	Output io.Writer
}

type launcher struct {
	config Config
	layout layout
	// requestedStoreCount is the number of members that the operator asked for, or 0.
	requestedStoreCount int
	// failStartUp ends Run with the given cause.
	failStartUp context.CancelCauseFunc

	mutex   sync.Mutex
	cluster *ClusterFile
	// isServing is true while the cluster file exists.
	isServing bool
}

// Run starts the cluster, and stops it once ctx is done. It fails if a node
// exits before the cluster can serve.
func Run(ctx context.Context, config Config) error {
	lock, err := lockDataDirectory(config.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = runCluster(ctx, config, 0)
	if restart, needsRestart := errors.AsType[storeCountError](err); needsRestart {
		return runCluster(ctx, config, int(restart))
	}
	return err
}

// runCluster starts storeCount store nodes, or all of the layout if that is 0.
func runCluster(ctx context.Context, config Config, storeCount int) error {
	storeLayout, err := resolveLayout(config.DataDirectory, config.NodeCounts[RoleStore])
	if err != nil {
		return err
	}
	if !storeLayout.IsCreating && !hasStoreFiles(config.DataDirectory) {
		return newEmptyStoreError(config.DataDirectory)
	}
	l := &launcher{layout: storeLayout, requestedStoreCount: config.NodeCounts[RoleStore]}
	config.NodeCounts = maps.Clone(config.NodeCounts)
	config.NodeCounts[RoleStore] = cmp.Or(storeCount, storeLayout.StoreCount)
	var ports freeport.Allocator
	defer ports.Close()
	cluster, err := planCluster(config, &ports)
	if err != nil {
		return err
	}
	runContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	l.config, l.cluster, l.failStartUp = config, cluster, cancel
	err = l.runNodes(runContext)
	if ctx.Err() != nil {
		return err
	}
	return errors.Join(context.Cause(runContext), err)
}

func (l *launcher) runNodes(ctx context.Context) error {
	// A launcher that was killed has left its cluster file.
	if err := l.setServing(false); err != nil {
		return err
	}
	nodes, storeAddresses := slices.Clone(l.cluster.Nodes), l.cluster.ListAddresses(RoleStore)
	for _, role := range Roles {
		defer l.startRole(role, nodes)()
	}
	if err := l.waitForCluster(ctx, nodes, storeAddresses); ctx.Err() != nil {
		return nil
	} else if errors.Is(err, errNeedsOperator) {
		l.printf("%v", err) // The operator's commands need the cluster file.
	} else if err != nil {
		return err
	}
	if err := l.setServing(true); err != nil {
		return err
	}
	l.printf("playhead is ready at %s/ (%d nodes, logs in %s)",
		l.cluster.Gateways[0], len(nodes), filepath.Dir(nodes[0].LogFile))
	<-ctx.Done()
	return l.setServing(false)
}

// startRole supervises the nodes of role, and returns the function that stops them.
func (l *launcher) startRole(role string, nodes []Node) (stopRole func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	for offset, node := range nodes {
		if node.Role == role {
			group.Go(func() { l.superviseNode(ctx, offset, node) })
		}
	}
	return func() {
		cancel()
		group.Wait()
	}
}

func (l *launcher) superviseNode(ctx context.Context, offset int, node Node) {
	log := newNodeLog(node.LogFile)
	for backoff := wait.NewBackoff(minRestartDelay, maxRestartDelay); ctx.Err() == nil; _ = backoff.Sleep(ctx) {
		startedAt := time.Now()
		err := os.MkdirAll(node.DataDir, 0o700)
		if err == nil {
			err = runProcess(ctx, node, log, l.config.Environment, func(pid int) { l.recordPID(offset, pid) })
		}
		if node.Role == RoleStore {
			err = fmt.Errorf("store node %d: %w", offset+1, err) // Names count from 0, and IDs from 1.
		}
		if ctx.Err() != nil || !l.reportExit(err) {
			return
		}
		if time.Since(startedAt) > maxRestartDelay {
			backoff.Reset()
		}
	}
}

// reportExit reports why a node ended, and returns whether to restart it.
func (l *launcher) reportExit(cause error) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.isServing {
		l.failStartUp(cause)
		return false
	}
	l.printf("%v", cause)
	return l.config.ShouldRestart
}

// waitForNode reports whether node became ready before ctx was done.
func (l *launcher) waitForNode(ctx context.Context, node Node) bool {
	for {
		waitContext, cancel := context.WithTimeout(ctx, progressInterval)
		err := node.WaitUntilReady(waitContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return ctx.Err() == nil
		}
		l.printf("waiting: %v", err)
	}
}

func (l *launcher) recordPID(offset, pid int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.cluster.Nodes[offset].PID = pid
	if err := l.syncClusterFileLocked(); err != nil {
		l.printf("update %s: %v", ClusterFileName, err)
	}
}

func (l *launcher) setServing(isServing bool) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isServing = isServing
	return l.syncClusterFileLocked()
}

func (l *launcher) syncClusterFileLocked() error {
	path := filepath.Join(l.config.DataDirectory, ClusterFileName)
	if l.isServing {
		return writeJSON(path, l.cluster)
	}
	if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (l *launcher) printf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(l.config.Output, format+"\n", arguments...)
}
