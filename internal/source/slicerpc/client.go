// Package slicerpc connects the sealed.SliceHolder of each worker to those of the others.
package slicerpc

import (
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/maypok86/otter/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/average"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
	"github.com/dimora/playhead/internal/wait"
)

const (
	// DefaultMaxDirectCount is the default of Client.MaxDirectCount.
	DefaultMaxDirectCount = 128
	// A neighbor that has had no call for maxIdleTime gets an empty one, at most one neighbor in each pingInterval.
	maxIdleTime, pingInterval = 20 * time.Second, 20 * time.Millisecond

	defaultSilenceTimeout = 200 * time.Millisecond
	// While all workers are short of CPU, the timeout rises by silenceDelayRatio times Client.responseDelay.
	silenceDelayRatio, responseDelaySpan = 20, 64
	maxSilenceExtension                  = 2 * time.Second
	// extraHeartbeatInterval applies to source.PreferFewRequests. Those reads last longer, and would mostly send heartbeats.
	extraHeartbeatInterval = 350 * time.Millisecond
	// transferTimeout is the further time that a response with ciphertext may take.
	transferTimeout = 300 * time.Millisecond
)

// Client implements sealed.Peers.
type Client struct {
	// SilenceTimeout is the least time without a heartbeat after which the next owner is asked.
	SilenceTimeout time.Duration
	// MaxDirectCount is the number of workers above which calls pass through a relay, which bounds the connections.
	MaxDirectCount int

	connections *rpc.ConnectionPool
	members     atomic.Pointer[memberList]
	// recentNeighbors holds the addresses that had a call within maxIdleTime.
	recentNeighbors *otter.Cache[string, struct{}]
	// stalledOwners holds the addresses of owners that have left a request unanswered which another owner has answered.
	stalledOwners           *otter.Cache[string, struct{}]
	failureCount, readBytes prometheus.Counter

	mutex sync.Mutex
	// responseDelay is the time by which first responses exceed the heartbeat interval, in nanoseconds.
	responseDelay average.Moving
	// loadTimes is indexed by the hash of the owner's address.
	loadTimes [64]loadTimeEstimator
}

// NewClient returns a client without peers. metrics may be nil.
func NewClient(connections *rpc.ConnectionPool, metrics prometheus.Registerer) *Client {
	client := &Client{
		SilenceTimeout: defaultSilenceTimeout, MaxDirectCount: DefaultMaxDirectCount, connections: connections,
		recentNeighbors: otter.Must(&otter.Options[string, struct{}]{
			ExpiryCalculator: otter.ExpiryWriting[string, struct{}](maxIdleTime),
		}),
		stalledOwners: otter.Must(&otter.Options[string, struct{}]{
			ExpiryCalculator: otter.ExpiryWriting[string, struct{}](ownerExclusionTime),
		}),
		failureCount: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "playhead_source_peer_failures_total", Help: "Requests for digests or manifests that their owner did not answer.",
		}),
		readBytes: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "playhead_source_peer_bytes_total", Help: "Source ciphertext read from other workers.",
		}),
	}
	client.SetPeers("", nil)
	return client
}

// SetPeers replaces the list of healthy workers.
func (c *Client) SetPeers(ownAddress string, addresses []string) {
	c.members.Store(newMemberList(ownAddress, addresses, c.MaxDirectCount))
}

// KeepConnected keeps the connections to all neighbors open until ctx is done, so that no read waits for a handshake.
func (c *Client) KeepConnected(ctx context.Context) {
	for wait.Sleep(ctx, time.Second) == nil {
		for _, address := range c.members.Load().listNeighbors() {
			if _, isRecent := c.recentNeighbors.GetIfPresent(address); !isRecent && wait.Sleep(ctx, pingInterval) == nil {
				go c.RequestCiphertext(ctx, address, sealed.SliceID{}, source.Range{})
			}
		}
	}
}

// FindNextHop returns address or its relay, or "" if address is not that of a healthy worker.
func (c *Client) FindNextHop(address string) string {
	return c.members.Load().byAddress[address].nextHop
}

// findRoute returns the worker to call for the one at address, and the owner_address of that call.
func (c *Client) findRoute(address string) (nextHop, ownerAddress string) {
	if nextHop = c.FindNextHop(address); nextHop == address {
		return nextHop, ""
	}
	return nextHop, address
}

// connect fails for an address that is not listed, so a request cannot make a relay dial anything else.
func (c *Client) connect(address string) (workerpb.SliceServiceClient, error) {
	if _, isListed := c.members.Load().byAddress[address]; !isListed {
		return nil, status.Errorf(codes.Unavailable, "%q is not the address of a healthy worker", address)
	}
	c.recentNeighbors.Set(address, struct{}{})
	connection, err := c.connections.GetConnection(address)
	return workerpb.NewSliceServiceClient(connection), err
}

// HasOtherOwner implements sealed.Peers.
func (c *Client) HasOtherOwner(id sealed.SliceID) bool {
	return c.members.Load().findOwner(id, nil) != ""
}

func (c *Client) callLoad(ctx context.Context, address string, request *workerpb.LoadRequest) ([]byte, error) {
	service, err := c.connect(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interval := getHeartbeatInterval(request)
	startTime, timeout := time.Now(), c.computeSilenceTimeout()+2*(interval-heartbeatInterval)
	silence := time.AfterFunc(timeout, cancel)
	defer silence.Stop()
	var response []byte
	stream, err := service.Load(ctx, request)
	for isFirst := true; err == nil; isFirst = false {
		var message *workerpb.SealedMessage
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return response, nil
		}
		response = message.GetData()
		silence.Reset(timeout)
		if isFirst && err == nil {
			c.recordResponseDelay(time.Since(startTime) - interval)
		}
	}
	return nil, err
}

func (c *Client) computeSilenceTimeout() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.SilenceTimeout + min(time.Duration(silenceDelayRatio*c.responseDelay.Mean), maxSilenceExtension)
}

func (c *Client) recordResponseDelay(delay time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.responseDelay.AddSample(float64(max(delay, 0)), responseDelaySpan)
}

// RequestCiphertext implements sealed.Peers.
func (c *Client) RequestCiphertext(ctx context.Context, address string, id sealed.SliceID, within source.Range) []byte {
	nextHop, ownerAddress := c.findRoute(address)
	response, _ := c.callGetCiphertext(ctx, nextHop,
		&workerpb.CiphertextRequest{SliceId: id[:], Start: within.Start, End: within.End, OwnerAddress: ownerAddress})
	c.readBytes.Add(float64(len(response.GetData())))
	return response.GetData()
}

func (c *Client) callGetCiphertext(
	ctx context.Context, address string, request *workerpb.CiphertextRequest,
) (*workerpb.Ciphertext, error) {
	service, err := c.connect(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, c.SilenceTimeout+transferTimeout)
	defer cancel()
	return service.GetCiphertext(ctx, request)
}
