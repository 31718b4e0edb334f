package scheduler

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"

	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

// resolveWorkerAddress replaces an unspecified host in the address of a registration by the origin of its stream.
func resolveWorkerAddress(stream context.Context, address string) string {
	host, port, _ := net.SplitHostPort(address)
	if origin, isKnown := peer.FromContext(stream); isKnown && net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(origin.Addr.String())
		return net.JoinHostPort(host, port)
	}
	return address
}

// addWorkerAddressLocked ignores an empty address.
func (s *server) addWorkerAddressLocked(address string, id dispatch.WorkerID) {
	if address != "" {
		s.workerAddresses[address] = id
		s.queueWorkerChangeLocked(address, true)
	}
}

// removeWorkerAddressLocked keeps an address that a stream later than id has registered.
func (s *server) removeWorkerAddressLocked(address string, id dispatch.WorkerID) {
	if s.workerAddresses[address] == id {
		delete(s.workerAddresses, address)
		s.queueWorkerChangeLocked(address, false)
	}
}

func (s *server) queueWorkerChangeLocked(address string, hasJoined bool) {
	for _, receiver := range s.gateways {
		receiver.workerChanges[address] = hasJoined
	}
}

func (s *server) listWorkerAddressesLocked() map[string]bool {
	addresses := make(map[string]bool, len(s.workerAddresses))
	for address := range s.workerAddresses {
		addresses[address] = true
	}
	return addresses
}
