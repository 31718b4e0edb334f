package slicerpc

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dimora/playhead/api/workerpb"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/source/sealed"
)

// stallableOwner only sends heartbeats while isStalled is set.
type stallableOwner struct {
	workerpb.UnimplementedSliceServiceServer

	isStalled atomic.Bool
	callCount atomic.Int32
}

func (o *stallableOwner) Load(_ *workerpb.LoadRequest, stream grpc.ServerStreamingServer[workerpb.SealedMessage]) error {
	for o.callCount.Add(1); o.isStalled.Load(); time.Sleep(heartbeatInterval / 8) {
		if err := stream.Send(&workerpb.SealedMessage{}); err != nil {
			return err
		}
	}
	return stream.Send(&workerpb.SealedMessage{Data: []byte("digests")})
}

func TestStalledOwnerIsHedgedAndExcludedUntilItAnswers(t *testing.T) {
	owners, addresses := map[string]*stallableOwner{}, []string{}
	for range 2 {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server, address := rpc.Transport{}.NewServer(), listener.Addr().String()
		t.Cleanup(server.Stop)
		owners[address], addresses = &stallableOwner{}, append(addresses, address)
		workerpb.RegisterSliceServiceServer(server, owners[address])
		go func() { _ = server.Serve(listener) }()
	}
	connections := rpc.Transport{}.NewConnectionPool()
	t.Cleanup(connections.Close)
	client := NewClient(connections, nil)
	// The load of the machine must not cause a silence.
	client.SilenceTimeout, client.responseDelay.Mean, client.responseDelay.SampleCount = 2*time.Second, float64(time.Hour), 1
	client.SetPeers("reader", addresses)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	getAnsweringOwner := func() *stallableOwner {
		response, address := client.AskOwner(ctx, sealed.SliceID{}, nil)
		require.Equal(t, "digests", string(response))
		return owners[address]
	}
	first := getAnsweringOwner()
	first.isStalled.Store(true)
	for range 3 {
		require.NotSame(t, first, getAnsweringOwner())
	}
	require.EqualValues(t, 2, first.callCount.Load())
	first.isStalled.Store(false)
	for getAnsweringOwner() != first {
		time.Sleep(heartbeatInterval)
	}
}

func TestHedgeDelayFollowsTheSpeedOfTheArchive(t *testing.T) {
	client := NewClient(nil, nil)
	client.recordLoadTime("healthy", 30*time.Millisecond)
	for range 100 {
		client.recordLoadTime("recovered", 20*time.Second)
	}
	require.Less(t, client.computeHedgeDelay(t.Context()), time.Second)
	client.recordLoadTime("healthy", 2*time.Second)
	require.Equal(t, 4*time.Second, client.computeHedgeDelay(t.Context()))
}

func TestHedgeDelayRecoversAfterAnArchiveOutage(t *testing.T) {
	const ownerCount, normalLoadTime, outageDuration = 8, 30 * time.Millisecond, 8 * time.Second
	synctest.Test(t, func(t *testing.T) {
		client := &Client{SilenceTimeout: 200 * time.Millisecond}
		recordLoads := func(elapsed time.Duration) {
			time.Sleep(elapsed)
			for index := range 3 * ownerCount {
				client.recordLoadTime(fmt.Sprint("worker-", index%ownerCount), elapsed)
			}
		}
		recordLoads(normalLoadTime)
		expected := client.computeHedgeDelay(t.Context())
		recordLoads(outageDuration)
		time.Sleep(10 * time.Second)
		require.Equal(t, expected, client.computeHedgeDelay(t.Context()))
		recordLoads(normalLoadTime)
		require.Equal(t, expected, client.computeHedgeDelay(t.Context()))
	})
}

func TestHedgeDelayStaysLongForRareLoadsFromASlowArchive(t *testing.T) {
	const loadTime = 2 * time.Second
	synctest.Test(t, func(t *testing.T) {
		client := &Client{SilenceTimeout: 200 * time.Millisecond}
		for range 2 {
			client.recordLoadTime("worker", loadTime)
			time.Sleep(time.Minute)
		}
		require.Greater(t, client.computeHedgeDelay(t.Context()), loadTime)
	})
}
