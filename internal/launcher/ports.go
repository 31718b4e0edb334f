package launcher

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

// Ports come from below the ephemeral range, so that no outgoing connection can
// take the port of a node while that node is down.
const (
	firstPort       = 10000
	portCount       = 22000
	maxPortAttempts = 200
)

// portAllocator finds free TCP ports. It holds the UDP port of the same number
// until it is closed, which reserves the number among the launchers on a machine.
type portAllocator struct {
	reservations []net.PacketConn
}

func (a *portAllocator) allocateAddress(host string) (address string, err error) {
	for range maxPortAttempts {
		address = net.JoinHostPort(host, strconv.Itoa(firstPort+rand.IntN(portCount)))
		if err = a.reserveAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free port on %s: %w", host, err)
}

func (a *portAllocator) reserveAddress(address string) error {
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	a.reservations = append(a.reservations, reservation)
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	return listener.Close()
}

func (a *portAllocator) close() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
}
