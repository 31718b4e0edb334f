package chaos

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/dimora/playhead/internal/bench/chaos/faultfs"
	"github.com/dimora/playhead/internal/bench/chaos/virtualnet"
	"github.com/dimora/playhead/internal/bench/checker"
	"github.com/dimora/playhead/internal/bench/history"
	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/wait"
)

const (
	servicePort, metricsPort = 7000, 7001
	replacementPort          = 7002
	pollInterval             = 20 * time.Millisecond
	// drainTimeout is twice the documented time for a node to exit after SIGTERM.
	drainTimeout = 10 * time.Second
	// recoveryTimeout bounds each wait for the cluster while no fault is in force.
	recoveryTimeout = 90 * time.Second
)

// node is one machine: a host, a disk if it is a store node, and a process.
type node struct {
	launcher.Node
	// id is the ID of a store node.
	id            int
	peerArguments []string
	host          *virtualnet.Host
	disk          *faultfs.Disk
	skipsScrubs   bool
	history       *history.Writer
	process       atomic.Pointer[process]
}

type process struct {
	*exec.Cmd
	exited chan struct{}
	// stopSignal is zero until the process is told to exit.
	stopSignal atomic.Int32
}

func (n *node) configure(config Config, role string, ordinal int) error {
	n.Name, n.Role, n.id = fmt.Sprintf("%s-%d", role, ordinal), role, ordinal+1
	metricsAddress := fmt.Sprint(n.host.Address, ":", metricsPort)
	n.Address, n.MetricsURL = fmt.Sprint(n.host.Address, ":", servicePort), "http://"+metricsAddress+"/metrics"
	n.LogFile = filepath.Join(config.Directory, n.Name+".log")
	n.Argv = []string{config.Program, role, "--name", n.Name, "--metrics-listen", metricsAddress, "--insecure"}
	if role == launcher.RoleWorker {
		n.Argv = append(n.Argv, "--slots=1")
	} else {
		n.Argv = append(n.Argv, "--listen", n.Address)
	}
	switch role {
	case launcher.RoleWorker, launcher.RoleGateway:
		n.Argv = append(n.Argv, config.listEncoderArguments(role)...)
		if cacheBytes := config.getScenario().gatewayCacheBytes; cacheBytes > 0 && role == launcher.RoleGateway {
			n.Argv = append(n.Argv, fmt.Sprint("--cache-bytes=", cacheBytes))
		}
	case launcher.RoleStore:
		n.DataDir, n.disk = filepath.Join(config.Directory, n.Name), faultfs.NewDisk()
		// Each start scrubs the disk, and a repair is complete only after that.
		scrubRate := "256MiB"
		if n.skipsScrubs = config.getScenario().skipsScrubs; n.skipsScrubs {
			scrubRate = "1B"
		}
		n.Argv = append(n.Argv, fmt.Sprint("--id=", n.id), "--data-dir", filepath.Join(n.DataDir, "data"), "--scrub-rate", scrubRate)
		if config.usesFFmpeg() && config.Encoder.FakeSegmentBytes == largeSegmentBytes {
			// The generated titles have segments of 1 to 3 KiB.
			n.Argv = append(n.Argv, "--max-copy-size=1KiB")
		}
		if err := os.Mkdir(n.DataDir, 0o700); err != nil {
			return err
		}
		return n.disk.Mount(n.DataDir)
	}
	return nil
}

func (n *node) formatPeer() string { return fmt.Sprint(n.id, "=", n.Address) }

// remountDisk calls changeDisk while the disk of the stopped node is unmounted.
func (n *node) remountDisk(changeDisk func()) error {
	if err := syscall.Unmount(n.DataDir, 0); err != nil {
		return err
	}
	changeDisk()
	return n.disk.Mount(n.DataDir)
}

func (n *node) start() error {
	log, err := os.OpenFile(n.LogFile, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	started := &process{Cmd: exec.Command(n.Argv[0], slices.Concat(n.Argv[1:], n.peerArguments)...), exited: make(chan struct{})}
	started.Stdout, started.Stderr = log, log
	if err := n.host.StartCommand(started.Cmd); err != nil {
		return fmt.Errorf("start %s: %w", n.Name, err)
	}
	n.process.Store(started)
	go func() {
		defer close(started.exited)
		err := started.Wait()
		if signal := syscall.Signal(started.stopSignal.Load()); signal == 0 || signal == syscall.SIGTERM && err != nil {
			output, _ := os.ReadFile(n.LogFile)
			n.history.WriteFailure(checker.Recovery, fmt.Errorf("%s ended with %s: %.300s",
				n.Name, started.ProcessState, findLastLine(output)))
		}
	}()
	return nil
}

func findLastLine(output []byte) []byte {
	output = bytes.TrimSpace(output)
	return output[bytes.LastIndexByte(output, '\n')+1:]
}

// sendSignal does nothing if the process has exited, which start records.
func (n *node) sendSignal(signal syscall.Signal) { _ = n.process.Load().Process.Signal(signal) }

// dumpGoroutines makes the process log its stacks and exit.
func (n *node) dumpGoroutines() {
	n.process.Load().stopSignal.Store(int32(syscall.SIGQUIT))
	n.sendSignal(syscall.SIGQUIT)
}

// stop returns once the process has exited.
func (n *node) stop(signal syscall.Signal) {
	running := n.process.Load()
	running.stopSignal.Store(int32(signal))
	n.sendSignal(signal)
	for timeout := time.After(drainTimeout); ; {
		if n.disk != nil && signal == syscall.SIGKILL {
			n.disk.AbortSyncs()
		}
		select {
		case <-running.exited:
			return
		case <-time.After(pollInterval):
		case <-timeout:
			n.history.WriteFailure(checker.Recovery,
				fmt.Errorf("%s did not exit within %s of signal %d", n.Name, drainTimeout, signal))
			n.dumpGoroutines()
		}
	}
}

// scrapeMetrics returns nil if the node does not answer.
func (n *node) scrapeMetrics(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	values, _ := localcluster.ScrapeMetrics(ctx, n.Node)
	return values
}

func (n *node) waitForRepair(ctx context.Context) error {
	// The health gauge can be older than the end of the scrub, so only a later reading counts.
	for isScrubbed := false; wait.Sleep(ctx, 10*pollInterval) == nil; {
		values := n.scrapeMetrics(ctx)
		if isScrubbed && values["playhead_store_healthy"] == 1 {
			return nil
		}
		isScrubbed = n.skipsScrubs || values["playhead_store_scrubs_total"] > 0
	}
	return fmt.Errorf("%s has not completed its repair", n.Name)
}
