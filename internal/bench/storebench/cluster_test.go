// Package storebench measures the store alone, with each node in its own process.
//
//	go test ./internal/bench/storebench -bench . -benchtime 1x
package storebench

import (
	"flag"
	"fmt"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dimora/playhead/internal/launcher"
	"github.com/dimora/playhead/internal/localcluster"
	"github.com/dimora/playhead/internal/store/admin"
	"github.com/dimora/playhead/internal/store/storeclient"
)

var (
	nodeCount      = flag.Int("nodes", 5, "number of store nodes")
	executablePath = flag.String("executable", "", "playhead program to measure (default: build this tree)")
)

// designs holds the store argument that forces each design at every size.
var designs = []struct{ name, argument string }{{"copies", "--max-copy-size=1GB"}, {"coded", "--max-copy-size=0"}}

type cluster struct {
	b         *testing.B
	nodes     []launcher.Node
	addresses []string
	processes []*os.Process
	// usesCoordinator configures new clients.
	usesCoordinator bool
}

// startCluster returns a healthy store whose nodes have the extra arguments.
func startCluster(b *testing.B, arguments ...string) *cluster {
	executable := provideExecutable(b)
	addresses := findFreeAddresses(b, 2**nodeCount)
	c := &cluster{b: b, addresses: addresses[:*nodeCount]}
	var peers []string
	for offset, address := range c.addresses {
		peers = append(peers, fmt.Sprint(offset+1, "=", address))
	}
	for offset, metricsAddress := range addresses[*nodeCount:] {
		directory := b.TempDir()
		c.nodes = append(c.nodes, launcher.Node{
			DataDir: directory, MetricsURL: "http://" + metricsAddress + "/metrics",
			Argv: append([]string{
				executable, "store", fmt.Sprint("--id=", offset+1), "--peers=" + strings.Join(peers, ","),
				"--data-dir=" + directory, "--metrics-listen=" + metricsAddress, "--log-level=error",
			}, arguments...),
		})
		c.processes = append(c.processes, c.startProcess(c.nodes[offset]))
	}
	require.NoError(b, c.openClient().CreateStore(b.Context(), func(error) {}))
	require.NoError(b, c.newClient().WaitHealthy(b.Context(), func(storeclient.Status) {}))
	return c
}

func (c *cluster) startProcess(node launcher.Node) *os.Process {
	command := exec.CommandContext(c.b.Context(), node.Argv[0], node.Argv[1:]...)
	command.Stderr, command.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.b, command.Start())
	c.b.Cleanup(func() { _ = command.Wait() })
	return command.Process
}

func provideExecutable(b *testing.B) string {
	if *executablePath != "" {
		return *executablePath
	}
	path := filepath.Join(b.TempDir(), "playhead")
	build := exec.CommandContext(b.Context(), "go", "build", "-o", path, "../../../cmd/playhead")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	output, err := build.CombinedOutput()
	require.NoError(b, err, "%s", output)
	return path
}

func findFreeAddresses(b *testing.B, count int) (addresses []string) {
	for range count {
		listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
		require.NoError(b, err)
		defer listener.Close()
		addresses = append(addresses, listener.Addr().String())
	}
	return addresses
}

func (c *cluster) openClient() *admin.Client {
	client, err := admin.New(storeclient.Config{
		Addresses: c.addresses, Logger: slog.New(slog.DiscardHandler), UsesCoordinator: c.usesCoordinator,
	})
	require.NoError(c.b, err)
	c.b.Cleanup(client.Close)
	return client
}

// newClient returns a client that is ready to publish.
func (c *cluster) newClient() *admin.Client {
	client := c.openClient()
	require.Eventually(c.b, func() bool { return client.CheckReadiness() == nil }, time.Minute, time.Millisecond)
	return client
}

func (c *cluster) sumMetric(name string) (sum float64) {
	for _, node := range c.nodes {
		metrics, err := localcluster.ScrapeMetrics(c.b.Context(), node)
		require.NoError(c.b, err)
		sum += metrics[name]
	}
	return sum
}
