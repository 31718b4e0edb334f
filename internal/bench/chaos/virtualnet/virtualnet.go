// Package virtualnet connects processes through an IP router in this process,
// which drops the packets that a test selects. Each host is a network namespace
// whose only link is a TUN device.
package virtualnet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

const (
	// maxPacketBytes is large so that routing takes little CPU time.
	maxPacketBytes    = 60000
	destinationOffset = 16
	// portOffset is that of the destination port of TCP, after an IP header without options.
	portOffset = 22
)

// Network is a /24 of hosts. It lasts until the process exits, and is safe for concurrent use.
type Network struct {
	// Local is the host of this process.
	Local *Host

	mutex sync.RWMutex
	hosts map[netip.Addr]*Host
	rules map[*Rule]bool
}

// Host is one network namespace.
type Host struct {
	Address netip.Addr
	device  *os.File
	// calls are run by the thread that is in the namespace.
	calls chan func()
}

// Rule drops LossRatio of the packets from any of Sources to any of Destinations.
type Rule struct {
	Sources, Destinations []*Host
	// DestinationPort, unless it is 0, restricts the rule to the connections that Sources open to that TCP port.
	DestinationPort uint16
	LossRatio       float64
}

// New returns a network of one host. It fails unless the process is in a new
// network namespace, so it never changes the machine's own network.
func New() (network *Network, err error) {
	interfaces, err := net.Interfaces()
	if err != nil || slices.ContainsFunc(interfaces, func(link net.Interface) bool { return link.Flags&net.FlagUp != 0 }) {
		return nil, cmp.Or(err, errors.New("the process is not in a new network namespace"))
	}
	network = &Network{hosts: map[netip.Addr]*Host{}, rules: map[*Rule]bool{}}
	network.Local, err = network.attachThread()
	return network, err
}

// AddHost creates a host with the next free address.
func (n *Network) AddHost() (host *Host, err error) {
	done := make(chan struct{})
	go func() {
		// The thread stays locked, so no other goroutine runs in its namespace.
		runtime.LockOSThread()
		if err = unix.Unshare(unix.CLONE_NEWNET); err == nil {
			host, err = n.attachThread()
		}
		attached := host
		close(done)
		for attached != nil {
			(<-attached.calls)()
		}
	}()
	<-done
	return host, err
}

// attachThread connects the network namespace of the calling thread to the router.
func (n *Network) attachThread() (*Host, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	address := netip.AddrFrom4([4]byte{192, 0, 2, byte(len(n.hosts) + 1)})
	device, err := createDevice(address)
	if err != nil {
		return nil, fmt.Errorf("create a TUN device for %s: %w", address, err)
	}
	n.hosts[address] = &Host{Address: address, device: device, calls: make(chan func())}
	go n.routePackets(n.hosts[address])
	return n.hosts[address], nil
}

func createDevice(address netip.Addr) (*os.File, error) {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	defer unix.Close(socket)
	device, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	request, err := unix.NewIfreq("tun0")
	sendRequest := func(descriptor int, code uint) { err = cmp.Or(err, unix.IoctlIfreq(descriptor, code, request)) }
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	sendRequest(device, unix.TUNSETIFF)
	_ = request.SetInet4Addr(address.AsSlice())
	sendRequest(socket, unix.SIOCSIFADDR)
	_ = request.SetInet4Addr(net.CIDRMask(24, 32))
	sendRequest(socket, unix.SIOCSIFNETMASK)
	request.SetUint32(maxPacketBytes)
	sendRequest(socket, unix.SIOCSIFMTU)
	for _, name := range []string{"lo", request.Name()} {
		request, _ = unix.NewIfreq(name)
		request.SetUint16(unix.IFF_UP)
		sendRequest(socket, unix.SIOCSIFFLAGS)
	}
	return os.NewFile(uintptr(device), request.Name()), err
}

func (n *Network) routePackets(source *Host) {
	for packet := make([]byte, maxPacketBytes); ; {
		count, err := source.device.Read(packet)
		if err != nil {
			return
		}
		if isIPv4 := count >= portOffset+2 && packet[0]>>4 == 4; !isIPv4 {
			continue
		}
		address, port := netip.AddrFrom4([4]byte(packet[destinationOffset:])), binary.BigEndian.Uint16(packet[portOffset:])
		if destination := n.findDestination(source, address, port); destination != nil {
			_, _ = destination.device.Write(packet[:count])
		}
	}
}

// findDestination returns nil for a packet that is dropped.
func (n *Network) findDestination(source *Host, address netip.Addr, port uint16) *Host {
	n.mutex.RLock()
	defer n.mutex.RUnlock()
	destination := n.hosts[address]
	for rule := range n.rules {
		if slices.Contains(rule.Sources, source) && slices.Contains(rule.Destinations, destination) &&
			cmp.Or(rule.DestinationPort, port) == port && rand.Float64() < rule.LossRatio {
			return nil
		}
	}
	return destination
}

// AddRules applies rules until removeRules is called.
func (n *Network) AddRules(rules ...Rule) (removeRules func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for index := range rules {
		n.rules[&rules[index]] = true
	}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for index := range rules {
			delete(n.rules, &rules[index])
		}
	}
}

// StartCommand starts command on the host.
func (h *Host) StartCommand(command *exec.Cmd) error {
	result := make(chan error)
	h.calls <- func() { result <- command.Start() }
	return <-result
}
