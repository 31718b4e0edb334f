package localrun

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/procfs"

	"github.com/dimora/playhead/internal/launcher"
)

// node is one role of a Machine. ordinal counts the nodes of that role in the Layout.
type node struct {
	machine       *Machine
	role, cores   string
	ordinal, port int
	// command is nil unless the node runs on this machine.
	command *exec.Cmd
	// signalMutex guards isPaused, and orders the signals of a pause and those of throttleProcess.
	signalMutex          sync.Mutex
	isPaused             bool
	throttledNanoseconds atomic.Int64
}

func (n *node) getName() string { return fmt.Sprint(n.role, "-", n.ordinal) }

func (n *node) formatAddress() string { return net.JoinHostPort(n.machine.Host, strconv.Itoa(n.port)) }

// formatMetricsAddress is on loopback, where a node also serves profiles.
func (n *node) formatMetricsAddress() string { return fmt.Sprint("127.0.0.1:", n.port+1) }

func (n *node) describeNode() launcher.Node {
	return launcher.Node{Name: n.getName(), MetricsURL: "http://" + n.formatMetricsAddress() + "/metrics"}
}

// sendSignal also reaches the encoders of a worker.
func (n *node) sendSignal(signal syscall.Signal) {
	n.signalMutex.Lock()
	defer n.signalMutex.Unlock()
	n.isPaused = signal == syscall.SIGSTOP
	_ = n.command.Process.Signal(signal) // The samples show a node that has exited.
	processes, _ := procfs.AllProcs()
	for _, process := range processes {
		if status, err := process.Stat(); err == nil && status.PPID == n.command.Process.Pid {
			_ = syscall.Kill(status.PID, signal)
		}
	}
}

func (n *node) killProcess() {
	if n.command != nil {
		_ = n.command.Process.Kill()
		_ = n.command.Wait() // It reports the signal.
		n.command = nil
	}
}

// listSettings returns the variables that configure all nodes and commands.
func (r *peakRun) listSettings() []string {
	var peers []string
	for index, address := range r.storeAddresses {
		peers = append(peers, fmt.Sprint(index+1, "=", address))
	}
	settings := []string{
		"stores=" + strings.Join(r.storeAddresses, ","), "peers=" + strings.Join(peers, ","),
		"schedulers=" + strings.Join(listAddresses(r.Layout.listNodes(launcher.RoleScheduler), ""), ","),
		"source=" + r.source, "identity=" + r.getPath("source.key"), "segment-keys=" + r.getPath("segment.keys"),
		"original-digest-only=true", fmt.Sprint("insecure=", !r.IsSecure),
	}
	if r.IsSecure {
		settings = append(settings, "tls-dir="+r.getPath(certificateDirectory), "token-keys="+r.getPath("token.keys"))
	}
	settings = append(settings, r.Settings...)
	for index, setting := range settings {
		name, value, _ := strings.Cut(setting, "=")
		settings[index] = "PLAYHEAD_" + strings.ToUpper(strings.ReplaceAll(name, "-", "_")) + "=" + value
	}
	return settings
}

func (r *peakRun) startNode(ctx context.Context, n *node) error {
	arguments := []string{
		r.Program, n.role, "--name", n.getName(), "--listen", n.formatAddress(), "--metrics-listen", n.formatMetricsAddress(),
	}
	environment := os.Environ()
	if n.role == launcher.RoleStore {
		arguments = append(arguments, "--id", strconv.Itoa(n.ordinal+1), "--zone", n.machine.Zone,
			"--data-dir", filepath.Join(r.RunDirectory, n.getName()))
		environment = r.storeEnvironment
	}
	if n.cores != "" {
		arguments = append([]string{"taskset", "--cpu-list", n.cores}, arguments...)
	}
	log, err := os.OpenFile(filepath.Join(r.RunDirectory, n.getName()+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Env, command.Stdout, command.Stderr = slices.Concat(environment, r.listSettings()), log, log
	if err = command.Start(); err == nil {
		n.command = command
	}
	return err
}
