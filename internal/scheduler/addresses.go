package scheduler

import (
	"context"
	"net"

	"google.golang.org/grpc/peer"
)

// resolveAddress replaces an unspecified host in the address that a node has stated by the origin of its call.
func resolveAddress(stream context.Context, address string) string {
	host, port, _ := net.SplitHostPort(address)
	if origin, isKnown := peer.FromContext(stream); isKnown && net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(origin.Addr.String())
		return net.JoinHostPort(host, port)
	}
	return address
}

// updateWorkerAddressesLocked lists the workers that the dispatcher considers healthy, unless they drain.
// The last address stays until its stream ends, because a doubtful worker is better than none.
func (s *server) updateWorkerAddressesLocked() {
	for id, connected := range s.workers {
		isListed := s.dispatcher.IsWorkerHealthy(id) && !connected.isDraining
		if isListed != connected.isListed && (isListed || len(s.workerAddresses) > 1) {
			s.setWorkerListedLocked(connected, isListed)
		}
	}
}

// setWorkerListedLocked queues the change for all gateways and workers. An address stays while any of its streams is listed.
func (s *server) setWorkerListedLocked(changed *workerStream, isListed bool) {
	address := changed.address
	if address == "" || isListed == changed.isListed {
		return
	}
	if changed.isListed = isListed; isListed {
		s.workerAddresses[address]++
	} else if s.workerAddresses[address]--; s.workerAddresses[address] == 0 {
		delete(s.workerAddresses, address)
	}
	_, isListed = s.workerAddresses[address]
	for _, receiver := range s.gateways {
		receiver.workerChanges[address] = isListed
	}
	for _, receiver := range s.workers {
		if receiver.peerChanges == nil {
			receiver.peerChanges = map[string]bool{}
		}
		receiver.peerChanges[address] = isListed
	}
}

func (s *server) listWorkerAddressesLocked() map[string]bool {
	addresses := make(map[string]bool, len(s.workerAddresses))
	for address := range s.workerAddresses {
		addresses[address] = true
	}
	return addresses
}
