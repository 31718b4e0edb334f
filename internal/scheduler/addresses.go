package scheduler

import (
	"cmp"
	"context"
	"fmt"
	"net"

	"google.golang.org/grpc/peer"

	"github.com/dimora/playhead/internal/rpc"
)

// resolveAddressLocked replaces an unspecified host in the address that a node has stated by the origin of its call. A node on
// this machine can call through loopback, so it gets externalHost. isProvisional means that no such host is known yet.
func (s *server) resolveAddressLocked(stream context.Context, address string) (resolved string, isProvisional bool) {
	host, port, _ := net.SplitHostPort(address)
	origin, isKnown := peer.FromContext(stream)
	if !isKnown || !net.ParseIP(host).IsUnspecified() {
		return address, false
	}
	if host, _, _ = net.SplitHostPort(origin.Addr.String()); rpc.IsLoopback(origin.Addr.String()) {
		host, isProvisional = cmp.Or(s.externalHost, host), s.externalHost == ""
	}
	return net.JoinHostPort(host, port), isProvisional
}

// learnExternalHostLocked sets externalHost from a new stream, and makes the workers with a provisional address register again.
func (s *server) learnExternalHostLocked(stream context.Context) {
	origin, isKnown := peer.FromContext(stream)
	if s.externalHost != "" || !isKnown || rpc.IsLoopback(origin.LocalAddr.String()) {
		return
	}
	s.externalHost, _, _ = net.SplitHostPort(origin.LocalAddr.String())
	for _, connected := range s.workers {
		if connected.hasProvisionalAddress {
			connected.outbox.Close(fmt.Errorf("other machines need the host %s instead of %s", s.externalHost, connected.address))
		}
	}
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
