// Package node holds what the processes of all roles have in common: a name,
// structured logs, the RPC transport, and the metrics and health endpoints.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/dimora/playhead/internal/buildinfo"
	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/rpc"
)

// Config holds the flags that every role accepts.
type Config struct {
	// Name identifies the node in logs and status. It defaults to ROLE-HOST-PID.
	Name string
	// MetricsListen is the address of /metrics, /healthz, /readyz and, on loopback only, /debug/pprof.
	MetricsListen string
	LogLevel      string
	Security      rpc.Security
}

// AddFlags registers the configuration on flags.
func (c *Config) AddFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.Name, "name", "", "node name in logs and status (default ROLE-HOST-PID)")
	flags.StringVar(&c.MetricsListen, "metrics-listen", "127.0.0.1:0", "address of /metrics, /healthz and /readyz")
	flags.StringVar(&c.LogLevel, "log-level", "info", "lowest level logged: debug, info, warn or error")
	c.Security.AddFlags(flags)
}

// Node is the environment in which a role runs.
type Node struct {
	Name      string
	Logger    *slog.Logger
	Metrics   *prometheus.Registry
	Transport rpc.Transport
	// IsInsecure is the operator's opt-out of mutual TLS and tokens off loopback.
	IsInsecure bool

	checkReadiness atomic.Pointer[func() error]
}

// New returns a node with an empty metrics registry and a plaintext transport.
func New(name string, logger *slog.Logger) *Node {
	return &Node{Name: name, Logger: logger.With("node", name), Metrics: prometheus.NewRegistry()}
}

// SetReadinessCheck installs the function behind /readyz. It returns nil when
// the role can do its job, and otherwise what the role is waiting for.
func (n *Node) SetReadinessCheck(check func() error) { n.checkReadiness.Store(&check) }

// Listen opens a listener for other nodes, if the transport allows address.
func (n *Node) Listen(ctx context.Context, address string) (net.Listener, error) {
	if err := n.Transport.CheckAddress(address); err != nil {
		return nil, err
	}
	return n.ListenHTTP(ctx, address)
}

// ListenForPeers is Listen for an address that schedulers pass on to other nodes. An empty
// address is a free port, which is on loopback if all schedulers are.
func (n *Node) ListenForPeers(ctx context.Context, address string, schedulers []string) (net.Listener, error) {
	if slices.ContainsFunc(schedulers, func(scheduler string) bool { return !rpc.IsLoopback(scheduler) }) {
		return n.Listen(ctx, cmp.Or(address, ":0"))
	}
	return n.Listen(ctx, cmp.Or(address, "127.0.0.1:0"))
}

// ListenHTTP opens a listener for clients that are not nodes. Access control is up to the caller.
func (n *Node) ListenHTTP(ctx context.Context, address string) (net.Listener, error) {
	return new(net.ListenConfig).Listen(ctx, "tcp", address)
}

// timerSlack is the time by which the kernel may delay the timers of a gateway or a worker.
const timerSlack = 500 * time.Microsecond

// Run serves the metrics endpoint and calls runRole, which blocks until its
// context is done. Cancellation of ctx is a clean shutdown.
func Run(ctx context.Context, role string, config Config, runRole func(context.Context, *Node) error) error {
	node, err := newFromConfig(role, config)
	if err != nil {
		return err
	}
	// A core dump of the node or of its ffmpeg would write keys or plaintext to disk.
	if err := syscall.Setrlimit(syscall.RLIMIT_CORE, &syscall.Rlimit{}); err != nil {
		return fmt.Errorf("disable core dumps: %w", err)
	}
	memory.ReadLimit().ApplyToRuntime()
	if role == "gateway" || role == "worker" {
		// This lengthens the 20 µs sleeps of the runtime's monitor thread: see journal/remux-cost.md. It fails only with cgo.
		_, _, _ = syscall.AllThreadsSyscall(syscall.SYS_PRCTL, syscall.PR_SET_TIMERSLACK, uintptr(timerSlack), 0)
	}
	listener, err := node.ListenHTTP(ctx, config.MetricsListen)
	if err != nil {
		return fmt.Errorf("--metrics-listen: %w", err)
	}
	node.Logger.Info("node started", "role", role, "version", buildinfo.GetVersion(), "metrics_address", listener.Addr().String())
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error { return serveHTTP(groupContext, node.newAdminHandler(listener.Addr()), listener) })
	group.Go(func() error { return runRole(groupContext, node) })
	// A role that fails with context.Canceled while ctx is not done has not been asked to stop.
	if err := group.Wait(); err != nil && (ctx.Err() == nil || !errors.Is(err, context.Canceled)) {
		return err
	}
	node.Logger.Info("node stopped", "cause", context.Cause(ctx))
	return nil
}

func newFromConfig(role string, config Config) (*Node, error) {
	var level slog.Level
	if err := level.UnmarshalText([]byte(config.LogLevel)); err != nil {
		return nil, fmt.Errorf("--log-level is %q, expected debug, info, warn or error", config.LogLevel)
	}
	if config.Name == "" {
		host, err := os.Hostname()
		if err != nil {
			return nil, fmt.Errorf("derive the default --name: %w", err)
		}
		config.Name = fmt.Sprintf("%s-%s-%d", role, host, os.Getpid())
	}
	transport, err := config.Security.NewTransport()
	if err != nil {
		return nil, err
	}
	node := New(config.Name, slog.New(slog.NewJSONHandler(&logWriter{output: os.Stderr}, &slog.HandlerOptions{Level: level})))
	transport.Logger = node.Logger
	node.Transport, node.IsInsecure = transport, config.Security.IsInsecure
	node.registerMetrics()
	return node, nil
}
