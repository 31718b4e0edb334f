package scheduler

import (
	"context"
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/peer"

	"github.com/dimora/playhead/internal/rpc/stream"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

func TestAGatewayGetsOnlyTheChangedWorkerAddresses(t *testing.T) {
	s := &server{workerAddresses: map[string]int{}}
	workers := make([]workerStream, 800)
	for index := range workers {
		workers[index].address = fmt.Sprint("worker-", index)
		s.setWorkerListedLocked(&workers[index], true)
	}
	receiver := &gateway{workerChanges: map[string]bool{}}
	s.gateways = map[dispatch.GatewayID]*gateway{1: receiver}
	s.setWorkerListedLocked(&workers[7], false)
	s.setWorkerListedLocked(&workerStream{address: "added"}, true)
	require.Equal(t, map[string]bool{"worker-7": false, "added": true}, receiver.workerChanges)
	require.Len(t, s.listWorkerAddressesLocked(), len(workers))
}

func TestANodeOnTheSchedulersMachineGetsTheAddressThatOtherMachinesDial(t *testing.T) {
	newStream := func(origin, local string) context.Context {
		return peer.NewContext(t.Context(),
			&peer.Peer{Addr: &net.TCPAddr{IP: net.ParseIP(origin)}, LocalAddr: &net.TCPAddr{IP: net.ParseIP(local)}})
	}
	local, remote := newStream("127.0.0.1", "127.0.1.1"), newStream("192.0.2.2", "192.0.2.1")
	colocated := &workerStream{outbox: stream.NewOutbox[queuedAssignment](t.Context())}
	s := &server{workers: map[dispatch.WorkerID]*workerStream{1: colocated}}
	s.learnExternalHostLocked(local)
	colocated.address, colocated.hasProvisionalAddress = s.resolveAddressLocked(local, "[::]:7200")
	require.Equal(t, "127.0.0.1:7200", colocated.address)
	s.learnExternalHostLocked(remote)
	require.True(t, colocated.outbox.IsClosed())
	for stated, expected := range map[string]string{"[::]:7200": "192.0.2.1:7200", "127.0.0.1:7200": "127.0.0.1:7200"} {
		address, isProvisional := s.resolveAddressLocked(local, stated)
		require.Equal(t, expected, address)
		require.False(t, isProvisional)
	}
}
