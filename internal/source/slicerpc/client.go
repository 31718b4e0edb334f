// Package slicerpc connects the sealed.SliceHolder of each worker to those of the others.
package slicerpc

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/scheduler/schedulerclient"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/source"
	"github.com/dimora/playhead/internal/source/sealed"
)

const (
	defaultSilenceTimeout = 200 * time.Millisecond
	// maxOwnerCount is the number of owners that are asked before a worker reads a slice by itself.
	maxOwnerCount = 2
	// transferTimeout is the further time that a response with ciphertext may take.
	transferTimeout = 300 * time.Millisecond
)

// Client implements sealed.Peers.
type Client struct {
	// SilenceTimeout is the time without a heartbeat after which the next owner is asked. It does not
	// depend on the speed of the archive, so a slow archive gets no further requests.
	SilenceTimeout time.Duration

	connections             *rpc.ConnectionPool
	members                 atomic.Pointer[memberList]
	failureCount, readBytes prometheus.Counter
}

type memberList struct {
	ownAddress    string
	hashByAddress map[string]uint64
}

// NewClient returns a client without peers. metrics may be nil.
func NewClient(connections *rpc.ConnectionPool, metrics prometheus.Registerer) *Client {
	client := &Client{
		SilenceTimeout: defaultSilenceTimeout, connections: connections,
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
	members := &memberList{ownAddress: ownAddress, hashByAddress: map[string]uint64{}}
	for _, address := range addresses {
		members.hashByAddress[address] = segment.HashTitle(address)
	}
	c.members.Store(members)
}

// findOwner returns the worker outside excluded with the highest rendezvous weight, or "" if that is this one.
func (c *Client) findOwner(id sealed.SliceID, excluded []string) (owner string) {
	members, sliceHash := c.members.Load(), binary.BigEndian.Uint64(id[:])
	var maxWeight uint64
	for address, hash := range members.hashByAddress {
		if weight := schedulerclient.ComputeShardWeight(hash, sliceHash); weight >= maxWeight && !slices.Contains(excluded, address) {
			owner, maxWeight = address, weight
		}
	}
	if owner == members.ownAddress {
		return ""
	}
	return owner
}

// HasOtherOwner implements sealed.Peers.
func (c *Client) HasOtherOwner(id sealed.SliceID) bool { return c.findOwner(id, nil) != "" }

// AskOwner implements sealed.Peers.
func (c *Client) AskOwner(ctx context.Context, id sealed.SliceID, request []byte) (response []byte, address string) {
	for failed := []string(nil); len(failed) < maxOwnerCount; failed = append(failed, address) {
		if address = c.findOwner(id, failed); address == "" {
			break
		}
		response, err := c.callLoad(ctx, address, request)
		if err == nil {
			return response, address
		}
		if c.failureCount.Inc(); status.Code(err) == codes.FailedPrecondition {
			break // This worker's own read finds the cause.
		}
	}
	return nil, ""
}

func (c *Client) callLoad(ctx context.Context, address string, request []byte) ([]byte, error) {
	connection, err := c.connections.GetConnection(address)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(c.SilenceTimeout, cancel)
	defer silence.Stop()
	var response []byte
	stream, err := workerpb.NewSliceServiceClient(connection).Load(ctx, &workerpb.SealedMessage{Data: request})
	for err == nil {
		var message *workerpb.SealedMessage
		if message, err = stream.Recv(); errors.Is(err, io.EOF) {
			return response, nil
		}
		response = message.GetData()
		silence.Reset(c.SilenceTimeout)
	}
	return nil, err
}

// RequestCiphertext implements sealed.Peers.
func (c *Client) RequestCiphertext(ctx context.Context, address string, id sealed.SliceID, within source.Range) []byte {
	if _, isHealthy := c.members.Load().hashByAddress[address]; !isHealthy {
		return nil
	}
	connection, err := c.connections.GetConnection(address)
	if err != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, c.SilenceTimeout+transferTimeout)
	defer cancel()
	response, _ := workerpb.NewSliceServiceClient(connection).GetCiphertext(ctx,
		&workerpb.CiphertextRequest{SliceId: id[:], Start: within.Start, End: within.End})
	c.readBytes.Add(float64(len(response.GetData())))
	return response.GetData()
}
