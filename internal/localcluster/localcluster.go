// Package localcluster drives a "playhead up" process from the outside, for
// end-to-end tests and benchmarks.
package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/launcher"
)

const pollInterval = 10 * time.Millisecond

// Cluster is a running cluster. Its methods are safe for concurrent use.
type Cluster struct {
	DataDirectory string
	// Gateways holds the base URL of each gateway.
	Gateways []string
	// StartPrefix precedes the command line of each node that StartNode starts.
	StartPrefix []string

	launcher *process

	mutex sync.Mutex
	// restarted holds the nodes started by StartNode, by name.
	restarted map[string]*process
}

type process struct {
	*exec.Cmd
	exited chan struct{}
}

func startProcess(argv []string, logPath string) (*process, error) {
	log, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	started := &process{Cmd: exec.Command(argv[0], argv[1:]...), exited: make(chan struct{})}
	started.Stdout, started.Stderr = log, log
	if err := started.Start(); err != nil {
		return nil, errors.Join(err, log.Close())
	}
	go func() {
		defer close(started.exited)
		defer log.Close()
		// A process that a signal kills writes nothing itself.
		if err := started.Wait(); err != nil {
			_ = json.NewEncoder(log).Encode(map[string]any{"time": time.Now(), "msg": "process ended", "status": err.Error()})
		}
	}()
	return started, nil
}

// Start runs "executable up" on free ports with extra arguments, and waits until
// the cluster can serve. The caller must Stop it.
func Start(ctx context.Context, executable, dataDirectory string, arguments ...string) (*Cluster, error) {
	if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	logPath := filepath.Join(dataDirectory, "up.log")
	argv := append([]string{executable, "up", "--data-dir", dataDirectory, "--listen", "127.0.0.1:0"}, arguments...)
	started, err := startProcess(argv, logPath)
	if err != nil {
		return nil, err
	}
	cluster := &Cluster{DataDirectory: dataDirectory, launcher: started, restarted: map[string]*process{}}
	for {
		if file, err := launcher.ReadClusterFile(dataDirectory); err == nil {
			cluster.Gateways = file.Gateways
			return cluster, nil
		}
		select {
		case <-time.After(pollInterval):
			continue
		case <-started.exited:
		case <-ctx.Done():
		}
		stopErr := cluster.Stop()
		output, _ := os.ReadFile(logPath)
		return nil, errors.Join(fmt.Errorf("the cluster did not start: %s", output), stopErr, ctx.Err())
	}
}

// Stop ends every node, and fails if the launcher did not exit cleanly. It can be called again.
func (c *Cluster) Stop() error {
	_ = c.launcher.Process.Signal(syscall.SIGTERM)
	<-c.launcher.exited
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, node := range c.restarted {
		_ = node.Process.Kill()
		<-node.exited
	}
	if !c.launcher.ProcessState.Success() {
		return fmt.Errorf("playhead up ended with %s", c.launcher.ProcessState)
	}
	return nil
}

// ListNodes returns the nodes of role, or all nodes if role is empty, with their current PIDs.
func (c *Cluster) ListNodes(role string) ([]launcher.Node, error) {
	file, err := launcher.ReadClusterFile(c.DataDirectory)
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for offset, node := range file.Nodes {
		if restarted := c.restarted[node.Name]; restarted != nil {
			file.Nodes[offset].PID = restarted.Process.Pid
		}
	}
	return slices.DeleteFunc(file.Nodes, func(node launcher.Node) bool { return role != "" && node.Role != role }), nil
}

// FindNode returns the node called name.
func (c *Cluster) FindNode(name string) (launcher.Node, error) {
	nodes, err := c.ListNodes("")
	offset := slices.IndexFunc(nodes, func(node launcher.Node) bool { return node.Name == name })
	if offset < 0 {
		return launcher.Node{}, errors.Join(fmt.Errorf("the cluster has no node %q", name), err)
	}
	return nodes[offset], nil
}

// SignalNode sends signal to the node called name.
func (c *Cluster) SignalNode(name string, signal syscall.Signal) error {
	node, err := c.FindNode(name)
	if err != nil {
		return err
	}
	return syscall.Kill(node.PID, signal)
}

// StopNode sends signal to the node called name, and waits until its process is gone.
func (c *Cluster) StopNode(ctx context.Context, name string, signal syscall.Signal) error {
	node, err := c.FindNode(name)
	if err != nil {
		return err
	}
	for err = syscall.Kill(node.PID, signal); err == nil && ctx.Err() == nil; err = syscall.Kill(node.PID, 0) {
		time.Sleep(pollInterval)
	}
	return ctx.Err()
}

// StartNode runs the argv of a dead node of a cluster started with
// --restart=false, followed by extraArguments. It does not wait for readiness.
func (c *Cluster) StartNode(name string, extraArguments ...string) (launcher.Node, error) {
	node, err := c.FindNode(name)
	if err != nil {
		return node, err
	}
	started, err := startProcess(slices.Concat(c.StartPrefix, node.Argv, extraArguments), node.LogFile)
	if err != nil {
		return node, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.restarted[name] = started
	node.PID = started.Process.Pid
	return node, nil
}
