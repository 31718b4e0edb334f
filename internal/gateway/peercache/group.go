// Package peercache joins the segment caches of all gateways. Each segment has one owner, by rendezvous
// hashing, which reads it from the store for the others. journal/shared-caches.md has the measurements.
package peercache

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dimora/playhead/api/gatewaypb"
	"github.com/dimora/playhead/api/schedulerpb"
	"github.com/dimora/playhead/internal/gateway/storeview"
	"github.com/dimora/playhead/internal/rendezvous"
	"github.com/dimora/playhead/internal/rpc"
	"github.com/dimora/playhead/internal/segment"
	"github.com/dimora/playhead/internal/store/storeclient"
	"github.com/dimora/playhead/internal/wait"
)

const (
	pingInterval = 200 * time.Millisecond
	// maxSilentIntervals is counted in wake-ups, so that a gateway that was itself paused does not exclude every other.
	maxSilentIntervals = 4
	// Without reads or signs of a fault, pingsPerInterval peers get a ping in each pingInterval, in turn.
	pingsPerInterval = 8
	// minOmittedBytes is the saving for which a range is sent instead of the segment, which could be cached.
	minOmittedBytes = 64 << 10
	// groupedSegmentCount consecutive segments have one owner, so that a title with one viewer is subscribed on few gateways.
	groupedSegmentCount = 4
)

// Config configures a Group.
type Config struct {
	// Listener accepts the other gateways. Run closes it.
	Listener  net.Listener
	Transport rpc.Transport
	// Sealer is nil without segment keys.
	Sealer storeclient.Sealer
	Titles TitleList
	Logger *slog.Logger
}

// Group is one gateway's membership. It implements storeview.Peers, and is safe for concurrent use.
type Group struct {
	config                    Config
	self                      schedulerpb.Peer
	hasScheduler, hasCapacity atomic.Bool
	ownDelayMilliseconds      atomic.Pointer[uint32]
	// overduePingCount counts the healthy peers whose ping has had no answer for pingInterval.
	overduePingCount atomic.Int32

	mutex sync.RWMutex
	peers []*peer
}

type peer struct {
	schedulerpb.Peer
	client           gatewaypb.CacheServiceClient
	isListed         atomic.Bool
	pendingReadCount atomic.Int32
	// The following fields are the answer to the last ping.
	hasScheduler, hasTitleList, hasCapacity atomic.Bool
	ownDelayMilliseconds                    atomic.Pointer[uint32]
	// isAnswering is also set if the last ping was refused, as it is while the store is down.
	isAnswering atomic.Bool
	// health is nil while the peer owns nothing.
	health atomic.Pointer[healthyPeriod]
}

// healthyPeriod is a context that ends when its peer is excluded.
type healthyPeriod struct {
	context.Context
	cancel context.CancelFunc
}

// New returns a group of only this gateway.
func New(config Config) *Group {
	return &Group{config: config, self: schedulerpb.Peer{ID: rand.Uint64(), Address: config.Listener.Addr().String()}}
}

// GetSelf returns what the other gateways must pass to UpdatePeers.
func (g *Group) GetSelf() schedulerpb.Peer { return g.self }

// Run offers cache to the other gateways until ctx is done.
func (g *Group) Run(ctx context.Context, cache Cache) error {
	grpcServer := g.config.Transport.NewServer()
	gatewaypb.RegisterCacheServiceServer(grpcServer, &server{group: g, cache: cache})
	return rpc.Serve(ctx, grpcServer, g.config.Listener)
}

// UpdatePeers adds the gateways in listed, until ctx is done. One that is not
// listed stays while it answers, so the group outlasts the schedulers.
func (g *Group) UpdatePeers(ctx context.Context, listed []schedulerpb.Peer) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, known := range g.peers {
		known.isListed.Store(slices.Contains(listed, known.Peer))
	}
	for _, candidate := range listed {
		if candidate.ID == g.self.ID || slices.ContainsFunc(g.peers, func(known *peer) bool { return known.ID == candidate.ID }) {
			continue
		}
		// An address that the transport does not allow is no peer.
		if connection, err := g.config.Transport.Dial(candidate.Address); err == nil {
			added := &peer{Peer: candidate, client: gatewaypb.NewCacheServiceClient(connection)}
			added.isListed.Store(true)
			g.peers = append(g.peers, added)
			go g.monitorPeer(ctx, added, connection)
		}
	}
}

func (g *Group) monitorPeer(ctx context.Context, monitored *peer, connection *grpc.ClientConn) {
	defer connection.Close()
	for ; ctx.Err() == nil && (monitored.isListed.Load() || monitored.health.Load() != nil); g.waitForNextPing(ctx, monitored) {
		if err := g.sendPing(ctx, monitored); err != nil {
			g.excludePeer(monitored, err)
		} else if monitored.health.Load() == nil {
			period := &healthyPeriod{}
			period.Context, period.cancel = context.WithCancel(ctx)
			monitored.health.Store(period)
		}
		if monitored.hasTitleList.Load() {
			g.config.Titles.StartScans() // The copy outlasts a restart of that gateway.
		}
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.peers = slices.DeleteFunc(g.peers, func(known *peer) bool { return known == monitored })
}

func (g *Group) waitForNextPing(ctx context.Context, monitored *peer) {
	for isDue := false; !isDue; {
		tick, err := wait.SleepUntilTick(ctx, pingInterval)
		g.mutex.RLock()
		isTurn := (tick+slices.Index(g.peers, monitored))%((len(g.peers)+pingsPerInterval-1)/pingsPerInterval) == 0
		g.mutex.RUnlock()
		// Without a scheduler, ExchangeSchedulerContact needs current answers.
		isDue = err != nil || isTurn || monitored.pendingReadCount.Load() > 0 || monitored.health.Load() == nil ||
			g.overduePingCount.Load() > 0 || !g.hasScheduler.Load()
	}
}

// sendPing shares the connection of the reads, so it also fails if they queue for the peer's CPU or link. A timeout
// on each read would instead add reads to a store that is slow.
func (g *Group) sendPing(ctx context.Context, p *peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		if wait.Sleep(ctx, pingInterval) == nil && p.health.Load() != nil {
			g.overduePingCount.Add(1)
			defer g.overduePingCount.Add(-1)
		}
		for range maxSilentIntervals - 1 {
			_ = wait.Sleep(ctx, pingInterval)
		}
	}()
	response, err := p.client.Ping(ctx, &gatewaypb.PingRequest{PeerId: p.ID})
	p.isAnswering.Store(err == nil || status.Code(err) == codes.Unknown)
	p.hasScheduler.Store(response.GetHasScheduler())
	p.hasTitleList.Store(response.GetHasTitleList())
	p.hasCapacity.Store(response.GetHasCapacity())
	p.ownDelayMilliseconds.Store(cmp.Or(response, &gatewaypb.PingResponse{}).OwnDelayMs)
	return err
}

// excludePeer moves the segments of a peer, and the reads in progress, to the next owners.
func (g *Group) excludePeer(excluded *peer, cause error) {
	if period := excluded.health.Swap(nil); period != nil && period.Err() == nil {
		period.cancel()
		g.config.Logger.Info("gateway left the shared cache", "address", excluded.Address, "error", cause)
	}
}

// findOwner returns nil if this gateway owns key.
func (g *Group) findOwner(key segment.Key) (owner *peer, period *healthyPeriod) {
	key.Track, key.Index = 0, key.Index/groupedSegmentCount
	keyHash := xxhash.Sum64(key.AppendTo(make([]byte, 0, segment.KeySize)))
	maxWeight := rendezvous.ComputeWeight(g.self.ID, keyHash)
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for _, candidate := range g.peers {
		weight, health := rendezvous.ComputeWeight(candidate.ID, keyHash), candidate.health.Load()
		if health != nil && weight > maxWeight {
			owner, period, maxWeight = candidate, health, weight
		}
	}
	return owner, period
}

// CountPeers implements storeview.Peers.
func (g *Group) CountPeers() int64 {
	return g.countPeersIf(func(known *peer) bool { return known.health.Load() != nil })
}

// CountAnsweringPeers returns the number of gateways that this one reaches, whether or not they share their caches.
func (g *Group) CountAnsweringPeers() int64 {
	return g.countPeersIf(func(known *peer) bool { return known.isAnswering.Load() })
}

func (g *Group) countPeersIf(isCounted func(*peer) bool) (count int64) {
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	for _, known := range g.peers {
		if isCounted(known) {
			count++
		}
	}
	return count
}

// ExchangeSchedulerContact tells the other gateways whether this one reaches a scheduler, and reports whether one of them does.
func (g *Group) ExchangeSchedulerContact(hasScheduler bool) (hasPeerWithScheduler bool) {
	g.hasScheduler.Store(hasScheduler)
	g.mutex.RLock()
	defer g.mutex.RUnlock()
	return slices.ContainsFunc(g.peers, func(known *peer) bool { return known.hasScheduler.Load() })
}

// ExchangeCapacity tells the other gateways whether this one has spare capacity, and reports whether a quarter of them have.
// A deferred newcomer loses nothing by asking four.
func (g *Group) ExchangeCapacity(hasCapacity bool) (peersHaveCapacity bool) {
	g.hasCapacity.Store(hasCapacity)
	return 4*g.countPeersIf(func(known *peer) bool { return known.hasCapacity.Load() }) >= max(g.CountAnsweringPeers(), 1)
}

// ExchangeDelay tells the other gateways this one's delay, unless isAvailable is false. It returns the median of theirs,
// in which those that are not available count as infinite.
func (g *Group) ExchangeDelay(delay time.Duration, isAvailable bool) (peerDelay time.Duration) {
	var milliseconds *uint32
	if isAvailable {
		milliseconds = new(uint32(delay.Milliseconds()))
	}
	g.ownDelayMilliseconds.Store(milliseconds)
	var delays []uint32
	g.countPeersIf(func(known *peer) bool {
		if reported := known.ownDelayMilliseconds.Load(); reported != nil {
			delays = append(delays, *reported)
		}
		return false
	})
	slices.Sort(delays)
	if index := int(max(g.CountAnsweringPeers()-1, 0) / 2); index < len(delays) {
		return time.Duration(delays[index]) * time.Millisecond
	}
	return math.MaxInt64
}

// IsOwner implements storeview.Peers.
func (g *Group) IsOwner(key segment.Key) bool {
	owner, _ := g.findOwner(key)
	return owner == nil
}

// Read implements storeview.Peers.
func (g *Group) Read(ctx context.Context, key segment.Key, requested storeview.ByteRange) (*storeview.Object, error) {
	// A second failure suggests that the fault is this gateway's own.
	for range 2 {
		owner, period := g.findOwner(key)
		if owner == nil {
			break
		}
		callContext, cancel := context.WithCancel(ctx)
		stopWatching := context.AfterFunc(period.Context, cancel)
		owner.pendingReadCount.Add(1)
		response, err := owner.client.Read(callContext, &gatewaypb.ReadRequest{
			PeerId: owner.ID, Key: key.AppendTo(nil), Offset: uint32(requested.Offset), Length: uint32(requested.Length),
		})
		owner.pendingReadCount.Add(-1)
		stopWatching()
		cancel()
		switch {
		case err == nil:
			return decodeContent(g.config.Sealer, key, requested, response)
		case status.Code(err) == codes.Unavailable:
			g.excludePeer(owner, err)
		case period.Err() == nil:
			return nil, err
		}
	}
	return nil, errors.New("no other gateway serves the segment")
}
