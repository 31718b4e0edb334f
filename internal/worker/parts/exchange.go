// Package parts moves the parts of split segments from the workers that encode them to the worker that joins them.
package parts

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/claim"
	"github.com/dimora/playhead/internal/rpc"
)

const (
	// retentionTime is the time for which an unused part stays in memory, and for which a prefetch waits for an encode.
	retentionTime = 10 * time.Second
	// collectTimeout bounds the transfer of parts that are already encoded.
	collectTimeout = 1500 * time.Millisecond
	// relayTimeout is the time after which such a part is also requested without its relay.
	relayTimeout = 100 * time.Millisecond
)

// Router returns the worker through which to call the one at address, or "" if that is not a healthy worker.
type Router func(address string) (nextHop string)

// Exchange holds the parts that a worker has encoded or requested. It is safe for concurrent use.
type Exchange struct {
	workerpb.UnimplementedPartServiceServer

	peers       *rpc.ConnectionPool
	findNextHop Router
	futures     *otter.Cache[claim.ID, *future]
}

// future is a part or its error, once isResolved is closed.
type future struct {
	isResolved chan struct{}
	once       sync.Once
	data       []byte
	err        error
}

func (f *future) resolve(data []byte, err error) {
	f.once.Do(func() {
		f.data, f.err = data, err
		close(f.isResolved)
	})
}

func (f *future) waitForResult(ctx context.Context) ([]byte, error) {
	select {
	case <-f.isResolved:
		return f.data, f.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// NewExchange returns an exchange without parts. Without findNextHop it uses no relays.
func NewExchange(peers *rpc.ConnectionPool, findNextHop Router) *Exchange {
	if findNextHop == nil {
		findNextHop = func(string) string { return "" }
	}
	return &Exchange{peers: peers, findNextHop: findNextHop, futures: otter.Must(&otter.Options[claim.ID, *future]{
		ExpiryCalculator: otter.ExpiryAccessing[claim.ID, *future](retentionTime),
	})}
}

func (e *Exchange) ensureFuture(id claim.ID) (_ *future, isNew bool) {
	return e.futures.SetIfAbsent(id, &future{isResolved: make(chan struct{})})
}

// AddPart offers the result of the claim id.
func (e *Exchange) AddPart(id claim.ID, data []byte) {
	part, _ := e.ensureFuture(id)
	part.resolve(data, nil)
}

// GetPart implements workerpb.PartServiceServer.
func (e *Exchange) GetPart(ctx context.Context, request *workerpb.PartRequest) (*workerpb.PartResponse, error) {
	if address := request.GetHolderAddress(); address != "" {
		if e.findNextHop(address) == "" {
			return nil, fmt.Errorf("holder_address %q is not that of a healthy worker", address)
		}
		return e.callGetPart(ctx, address, &workerpb.PartRequest{ClaimId: request.GetClaimId()})
	}
	part, _ := e.ensureFuture(claim.ID(request.GetClaimId()))
	data, err := part.waitForResult(ctx)
	return &workerpb.PartResponse{Data: data}, err
}

// PrefetchParts requests parts that may still be encoding. Each is sent when its encode ends.
func (e *Exchange) PrefetchParts(locations []claim.PartLocation) { e.requestParts(locations) }

// CollectParts returns encoded parts in the order of locations, or a *claim.MissingPartError.
func (e *Exchange) CollectParts(ctx context.Context, locations []claim.PartLocation) (parts [][]byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, collectTimeout)
	defer cancel()
	parts, futures := make([][]byte, len(locations)), e.requestParts(locations)
	defer time.AfterFunc(relayTimeout, func() {
		for index, part := range futures {
			go e.bypassRelay(ctx, locations[index], part)
		}
	}).Stop()
	for index, part := range futures {
		if parts[index], err = part.waitForResult(ctx); err != nil {
			missing := &claim.MissingPartError{ID: locations[index].ID}
			return nil, fmt.Errorf("%w at worker address %q: %w", missing, locations[index].Address, err)
		}
	}
	return parts, nil
}

func (e *Exchange) requestParts(locations []claim.PartLocation) (parts []*future) {
	for _, location := range locations {
		part, isNew := e.ensureFuture(location.ID)
		if parts = append(parts, part); isNew {
			go func() {
				data, err := e.fetchPart(location)
				if err != nil {
					e.futures.Invalidate(location.ID)
				}
				part.resolve(data, err)
			}()
		}
	}
	return parts
}

// findRelay returns "" if the worker at address is called directly.
func (e *Exchange) findRelay(address string) string {
	if nextHop := e.findNextHop(address); nextHop != address {
		return nextHop
	}
	return ""
}

func (e *Exchange) fetchPart(location claim.PartLocation) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), retentionTime)
	defer cancel()
	if relay := e.findRelay(location.Address); relay != "" {
		request := &workerpb.PartRequest{ClaimId: uint64(location.ID), HolderAddress: location.Address}
		if response, err := e.callGetPart(ctx, relay, request); err == nil {
			return response.GetData(), nil
		}
	}
	response, err := e.callGetPart(ctx, location.Address, &workerpb.PartRequest{ClaimId: uint64(location.ID)})
	return response.GetData(), err
}

func (e *Exchange) bypassRelay(ctx context.Context, location claim.PartLocation, part *future) {
	select {
	case <-part.isResolved:
	default:
		if e.findRelay(location.Address) == "" {
			return
		}
		if response, err := e.callGetPart(ctx, location.Address, &workerpb.PartRequest{ClaimId: uint64(location.ID)}); err == nil {
			part.resolve(response.GetData(), nil)
		}
	}
}

func (e *Exchange) callGetPart(
	ctx context.Context, address string, request *workerpb.PartRequest,
) (*workerpb.PartResponse, error) {
	connection, err := e.peers.GetConnection(address)
	if err != nil {
		return nil, err
	}
	return workerpb.NewPartServiceClient(connection).GetPart(ctx, request)
}
