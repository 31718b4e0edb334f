package store_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
	"google.golang.org/grpc/mem"

	"github.com/dimora/playhead/internal/memory"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/store"
	"github.com/dimora/playhead/internal/wait"
)

const (
	subprocessVariable   = "PLAYHEAD_VIRTUAL_TIME_TEST"
	virtualTimeCoreCount = 3
	// subprocessBytes covers a subprocess, which takes up to 4.5 GiB, and its files in memory.
	subprocessBytes = 6 << 30
	// deliveryInterval is the one-way delay. Arrival times are multiples of it, so that the virtual clock takes few steps.
	deliveryInterval = 5 * time.Millisecond
)

// subprocessPermits lets the subprocesses use half of the memory.
var subprocessPermits = make(chan struct{}, max(memory.ReadCapacity()/2/subprocessBytes, 1))

// expectedFailurePattern matches the message of knownbug.Report.
var expectedFailurePattern = regexp.MustCompile(`expected failure: .*`)

// runInVirtualTime passes test a healthy cluster on a simulated network. Computation and disk access take
// no virtual time, so rates do not depend on the machine or its load.
//
// The test runs in a subprocess, because libraries pool channels, which must not leave a synctest bubble.
func runInVirtualTime(t *testing.T, nodeCount int, configure func(*store.Config), test func(*testCluster)) {
	if os.Getenv(subprocessVariable) != "" {
		synctest.Test(t, func(t *testing.T) { test(newCluster(t, &simulatedNetwork{}, nodeCount, configure)) })
		return
	}
	t.Parallel()
	subprocessPermits <- struct{}{}
	t.Cleanup(func() { <-subprocessPermits })
	pattern := "^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"
	// Tests in real time get the cores first.
	command := exec.CommandContext(t.Context(), "nice", "-n", "19", os.Args[0], "-test.v", "-test.timeout=15m", "-test.run="+pattern)
	command.Args = append(command.Args, fmt.Sprint("-scale-divisor=", *scaleDivisor))
	command.Env = append(os.Environ(), subprocessVariable+"=1", "GOGC=300", fmt.Sprint("GOMAXPROCS=", virtualTimeCoreCount))
	command.Env = append(command.Env, "TMPDIR="+chooseDataDirectory(t))
	var output strings.Builder
	command.Stdout = io.MultiWriter(t.Output(), &output)
	command.Stderr = command.Stdout
	require.NoError(t, command.Run())
	if symptom := expectedFailurePattern.FindString(output.String()); symptom != "" {
		t.Skip(symptom)
	}
}

// chooseDataDirectory prefers memory, because the virtual clock waits for each sync. Containers often have too little.
func chooseDataDirectory(t *testing.T) string {
	const memoryDirectory = "/dev/shm"
	minFreeBytes := int64(cap(subprocessPermits)) * subprocessBytes
	var usage unix.Statfs_t
	if unix.Statfs(memoryDirectory, &usage) != nil || int64(usage.Bavail)*usage.Bsize < minFreeBytes {
		return t.TempDir()
	}
	directory, err := os.MkdirTemp(memoryDirectory, "playhead-test-") //nolint:usetesting // t.TempDir has no parent parameter.
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

// simulatedNetwork connects hosts in memory. A nil network stands for loopback sockets.
type simulatedNetwork struct {
	mutex sync.Mutex
	// hosts is indexed by port number.
	hosts []*simulatedHost
}

// simulatedLink is a FIFO queue with an unbounded buffer. The zero value is infinitely fast.
type simulatedLink struct {
	secondsPerByte, secondsPerPacket float64
	latency                          time.Duration
	idleTime                         time.Time
}

func (l *simulatedLink) transmitPacket(byteCount int) (endTime time.Time) {
	seconds := l.secondsPerPacket + l.secondsPerByte*float64(byteCount)
	l.idleTime = time.Now().Add(max(time.Until(l.idleTime), 0) + time.Duration(seconds*float64(time.Second)))
	return l.idleTime.Add(l.latency)
}

// simulatedHost is a net.Listener. The network's mutex guards its links, which may be one and the same.
type simulatedHost struct {
	network           *simulatedNetwork
	address           *net.TCPAddr
	accepted          chan net.Conn
	closed            chan struct{}
	inbound, outbound *simulatedLink
}

func (n *simulatedNetwork) addHost() *simulatedHost {
	if n == nil {
		return nil
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	host := &simulatedHost{
		network: n, address: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: len(n.hosts)},
		accepted: make(chan net.Conn), closed: make(chan struct{}), inbound: &simulatedLink{}, outbound: &simulatedLink{},
	}
	n.hosts = append(n.hosts, host)
	return host
}

func (h *simulatedHost) setLinks(inbound, outbound *simulatedLink) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	h.inbound, h.outbound = inbound, outbound
}

func (h *simulatedHost) setRate(bytesPerSecond float64) {
	h.setLinks(&simulatedLink{secondsPerByte: 1 / bytesPerSecond}, &simulatedLink{secondsPerByte: 1 / bytesPerSecond})
}

// pauseLinks makes the host silent for the rest of the test, without closing its connections.
func (h *simulatedHost) pauseLinks() {
	paused := &simulatedLink{idleTime: time.Now().Add(testTimeout)}
	h.setLinks(paused, paused)
}

// stallLinks delays all traffic of the host once.
func (h *simulatedHost) stallLinks(duration time.Duration) {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	for _, link := range []*simulatedLink{h.inbound, h.outbound} {
		link.idleTime = link.transmitPacket(0).Add(duration)
	}
}

// getQueuedBytes returns the backlog of the inbound link, or zero if that has no rate.
func (h *simulatedHost) getQueuedBytes() float64 {
	h.network.mutex.Lock()
	defer h.network.mutex.Unlock()
	if h.inbound.secondsPerByte == 0 {
		return 0
	}
	return max(time.Until(h.inbound.idleTime), 0).Seconds() / h.inbound.secondsPerByte
}

// getTransport returns the transport of a process whose connections close when processContext ends, as after SIGKILL.
func (h *simulatedHost) getTransport(processContext context.Context) rpc.Transport {
	if h == nil {
		return rpc.Transport{}
	}
	return rpc.Transport{DialContext: func(ctx context.Context, address string) (net.Conn, error) {
		return h.dialHost(ctx, processContext, address)
	}}
}

func (h *simulatedHost) dialHost(ctx, processContext context.Context, address string) (net.Conn, error) {
	resolved, err := net.ResolveTCPAddr("tcp", address)
	if err != nil {
		return nil, err
	}
	h.network.mutex.Lock()
	remote := h.network.hosts[resolved.Port]
	h.network.mutex.Unlock()
	closed, markClosed := context.WithCancel(processContext)
	dialed := &simulatedConnection{host: h, closed: closed, markClosed: markClosed, hasPackets: wait.NewSignal()}
	dialed.peer = &simulatedConnection{
		host: remote, peer: dialed, closed: closed, markClosed: markClosed, hasPackets: wait.NewSignal(),
	}
	select {
	case remote.accepted <- dialed.peer:
		return dialed, nil
	case <-remote.closed:
		return nil, net.ErrClosed
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (h *simulatedHost) Accept() (net.Conn, error) {
	select {
	case connection := <-h.accepted:
		return connection, nil
	case <-h.closed:
		return nil, net.ErrClosed
	}
}

func (h *simulatedHost) Close() error {
	close(h.closed)
	return nil
}

func (h *simulatedHost) Addr() net.Addr { return h.address }

type packet struct {
	buffer      *[]byte
	unread      []byte
	arrivalTime time.Time
}

type simulatedConnection struct {
	host       *simulatedHost
	peer       *simulatedConnection
	closed     context.Context
	markClosed context.CancelFunc
	hasPackets wait.Signal
	// The network's mutex guards packets. current belongs to the reader.
	packets []packet
	current packet
}

func (c *simulatedConnection) Write(data []byte) (int, error) {
	if c.closed.Err() != nil {
		return 0, net.ErrClosed
	}
	buffer := mem.DefaultBufferPool().Get(len(data))
	copy(*buffer, data)
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	delay := max(time.Until(c.host.outbound.transmitPacket(len(data))), time.Until(c.peer.host.inbound.transmitPacket(len(data))))
	arrivalTime := time.Now().Add(delay + deliveryInterval).Truncate(deliveryInterval)
	c.peer.packets = append(c.peer.packets, packet{buffer, *buffer, arrivalTime})
	c.peer.hasPackets.Notify()
	return len(data), nil
}

func (c *simulatedConnection) takePacket() (next packet) {
	c.host.network.mutex.Lock()
	defer c.host.network.mutex.Unlock()
	if len(c.packets) > 0 {
		next, c.packets[0], c.packets = c.packets[0], packet{}, c.packets[1:]
	}
	return next
}

func (c *simulatedConnection) Read(buffer []byte) (int, error) {
	for c.current.buffer == nil {
		if c.current = c.takePacket(); c.current.buffer != nil {
			break
		}
		select {
		case <-c.hasPackets:
		case <-c.closed.Done():
			return 0, io.EOF
		}
	}
	if delay := time.Until(c.current.arrivalTime); delay > 0 && wait.Sleep(c.closed, delay) != nil {
		return 0, io.EOF
	}
	byteCount := copy(buffer, c.current.unread)
	if c.current.unread = c.current.unread[byteCount:]; len(c.current.unread) == 0 {
		mem.DefaultBufferPool().Put(c.current.buffer)
		c.current = packet{}
	}
	return byteCount, nil
}

func (c *simulatedConnection) Close() error {
	c.markClosed()
	return nil
}

func (c *simulatedConnection) LocalAddr() net.Addr            { return c.host.address }
func (c *simulatedConnection) RemoteAddr() net.Addr           { return c.peer.host.address }
func (*simulatedConnection) SetDeadline(time.Time) error      { return nil }
func (*simulatedConnection) SetReadDeadline(time.Time) error  { return nil }
func (*simulatedConnection) SetWriteDeadline(time.Time) error { return nil }
