package scheduler

import (
	"context"
	"maps"
	"net"
	"slices"

	"google.golang.org/grpc/peer"

	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/scheduler/dispatch"
)

// workerAddresses tells gateways where the connected workers listen. The zero value is empty.
type workerAddresses struct {
	byWorker map[dispatch.WorkerID]string
	// list is nil after a change.
	list *schedulerpb.WorkerList
}

// addWorker ignores a nil registration. A worker that listens on all interfaces is reached at the origin of its stream.
func (a *workerAddresses) addWorker(stream context.Context, id dispatch.WorkerID, registration *claim.Registration) {
	if registration == nil || registration.Address == "" {
		return
	}
	host, port, _ := net.SplitHostPort(registration.Address)
	if origin, isKnown := peer.FromContext(stream); isKnown && net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(origin.Addr.String())
	}
	if a.byWorker == nil {
		a.byWorker = map[dispatch.WorkerID]string{}
	}
	a.byWorker[id], a.list = net.JoinHostPort(host, port), nil
}

func (a *workerAddresses) removeWorker(id dispatch.WorkerID) {
	delete(a.byWorker, id)
	a.list = nil
}

// getList returns the same read-only message until the addresses change.
func (a *workerAddresses) getList() *schedulerpb.WorkerList {
	if a.list == nil {
		a.list = &schedulerpb.WorkerList{Addresses: slices.Collect(maps.Values(a.byWorker))}
	}
	return a.list
}
