// Package freeport finds TCP ports for child processes to listen on.
package freeport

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

// Allocator finds free TCP ports. It holds the UDP port of the same number
// until it is closed, which reserves the number among the allocators on a machine.
type Allocator struct {
	reservations []net.PacketConn
}

// AllocateAddress reserves a free port on host and returns its address.
func (a *Allocator) AllocateAddress(host string) (address string, err error) {
	for range maxPortAttempts {
		address = net.JoinHostPort(host, strconv.Itoa(firstPort+rand.IntN(portCount)))
		if err = a.ReserveAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("find a free port on %s: %w", host, err)
}

// ReserveAddress reserves address. It fails if the port is reserved or in use.
func (a *Allocator) ReserveAddress(address string) error {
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

// Close releases all reservations.
func (a *Allocator) Close() {
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
}
